//! Clients and files from western Europe: other encodings, and the day before the month.

use std::io::Write;
use std::process::{Command, Stdio};

use crate::harness::Cluster;
use crate::sessions::ask;
use crate::wire::{Wire, encode};

fn psql(cluster: &Cluster, encoding: &str, script: &[u8]) -> (Vec<u8>, String) {
    let mut psql = Command::new("psql");
    psql.args([
        "-XAtq",
        "-vVERBOSITY=sqlstate",
        &format!("postgresql://shardline@{}", cluster.sql_address(0)),
    ]);
    psql.env("PGCLIENTENCODING", encoding).env("PGDATESTYLE", "ISO, DMY");
    let mut psql =
        psql.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    psql.stdin.take().unwrap().write_all(script).unwrap();
    let output = psql.wait_with_output().unwrap();
    (output.stdout, String::from_utf8(output.stderr).unwrap())
}

#[test]
fn text_and_dates_are_read_and_written_as_the_client_says() {
    let cluster = Cluster::start(3);
    let client = &mut cluster.connect(1);
    let script = b"CREATE TABLE caf\xe9 (id int PRIMARY KEY, rider text, paid date DEFAULT '05/06/2026' CHECK (paid > '02/03/2026'));
        CREATE VIEW late AS SELECT id FROM caf\xe9 WHERE paid > '01/06/2026';
        INSERT INTO caf\xe9 VALUES (1, 'Zo\xeb \x80', '03/04/2026');
        COPY caf\xe9 FROM STDIN (FORMAT csv, DELIMITER ';', FORCE_NULL (paid), FORCE_NOT_NULL (rider));
2;\x8cuf;04.05.2026\r\n3;;\"\"\r\n\\.\r
        SELECT rider FROM caf\xe9 WHERE paid = '03/04/2026';
        COPY (SELECT rider FROM caf\xe9 WHERE id = 2) TO STDOUT;";
    assert_eq!(
        psql(&cluster, "WIN1252", script),
        (b"Zo\xeb \x80\n\x8cuf\n".to_vec(), String::new())
    );
    let rows = "INSERT INTO café (id) VALUES (4); SELECT id, rider, paid, rider IS NULL FROM café ORDER BY id";
    assert_eq!(
        ask(client, rows),
        "1|Zoë €|2026-04-03|f\n2|Œuf|2026-05-04|f\n3|||f\n4||2026-06-05|t"
    );
    assert_eq!(ask(client, "SELECT id, '03/04/2026'::date FROM late"), "4|2026-03-04");

    // Latin-1 has no euro, and a statement whose result cannot be sent must not commit.
    let (_, error) = psql(&cluster, "LATIN1", b"DELETE FROM caf\xe9 WHERE id = 1 RETURNING rider");
    assert_eq!(error.trim(), "ERROR:  22P05");
    let (binary, _) = psql(
        &cluster,
        "LATIN9",
        b"COPY (SELECT ARRAY[rider] FROM caf\xe9 WHERE id = 1) TO STDOUT (FORMAT binary)",
    );
    assert!(binary.ends_with(b"\0\0\0\x05Zo\xeb \xa4\xff\xff"), "{binary:?}");

    let mut copy = client
        .copy_in("COPY café (id, rider) FROM STDIN (FORMAT csv, ENCODING 'latin-1')")
        .unwrap();
    copy.write_all(b"5,Jos\xe9\n").unwrap();
    copy.finish().unwrap();
    let mut copy = client.copy_in("COPY café (id, rider) FROM STDIN (FORMAT csv)").unwrap();
    copy.write_all("\u{feff}6,Inès\n".as_bytes()).unwrap();
    copy.finish().unwrap();
    assert_eq!(ask(client, "SELECT rider FROM café WHERE id > 4 ORDER BY id"), "José\nInès");
}

#[test]
fn the_escapes_of_a_copy_spell_utf8_in_any_encoding() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    ask(client, "CREATE TABLE t (name text)");
    let mut copy = client.copy_in("COPY t FROM STDIN (ENCODING 'LATIN1')").unwrap();
    copy.write_all(b"\xe9 \\303\\251\n").unwrap();
    copy.finish().unwrap();
    assert_eq!(ask(client, "TABLE t"), "é é");
}

#[test]
fn copy_to_is_held_to_its_own_encoding_and_not_the_clients() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    ask(client, "CREATE TABLE signs AS SELECT '€' AS sign");
    let script = b"COPY (DELETE FROM signs RETURNING sign) TO STDOUT (ENCODING 'LATIN1')";
    assert_eq!(psql(&cluster, "UTF8", script).1.trim(), "ERROR:  22P05");
    let copied = psql(&cluster, "LATIN1", b"COPY signs TO STDOUT (ENCODING 'UTF8')");
    assert_eq!(copied, ("€\n".into(), String::new()));
}

#[test]
fn a_logins_own_parameters_build_on_its_options() {
    let cluster = Cluster::start(1);
    let mut psql = Command::new("psql");
    psql.args(["-XAt", "-cSHOW DateStyle", "-cSHOW application_name"])
        .arg(format!("postgresql://shardline@{}", cluster.sql_address(0)))
        .env("PGOPTIONS", "-c DateStyle=ISO,DMY -c application_name=weaker")
        .env("PGAPPNAME", "gate")
        .env("PGDATESTYLE", "ISO");
    assert_eq!(crate::harness::succeed(&mut psql).trim(), "ISO, DMY\ngate");

    // This driver names its encoding before the options.
    let login = format!("host=127.0.0.1 port={} user=shardline", cluster.sql_port(0));
    let mut config: postgres::Config = login.parse().unwrap();
    let mut client = config.options("-c client_encoding=LATIN1").connect(postgres::NoTls).unwrap();
    assert_eq!(ask(&mut client, "SHOW client_encoding"), "UTF8");
}

#[test]
fn an_upsert_finds_its_index_by_a_date_in_either_order() {
    let cluster = Cluster::start(3);
    let client = &mut cluster.connect(0);
    let upsert = |date| {
        format!("INSERT INTO prices VALUES (1) ON CONFLICT (sku) WHERE ends = '{date}' DO NOTHING")
    };
    let schema = format!(
        "CREATE TABLE prices (sku int, ends date DEFAULT '9999-12-01');
         CREATE UNIQUE INDEX ON prices (sku) WHERE ends = '12/01/9999';
         CREATE PROCEDURE price() LANGUAGE plpgsql SET DateStyle = dmy AS $$BEGIN {}; END$$;
         CREATE FUNCTION day() RETURNS date LANGUAGE sql STABLE AS $$SELECT date '01/02/2020'$$",
        upsert("01/12/9999")
    );
    client.batch_execute(&schema).unwrap();
    for (order, own, other, day) in [
        ("MDY", "12/01/9999", "01/12/9999", "2020-01-02"),
        ("DMY", "01/12/9999", "12/01/9999", "2020-02-01"),
    ] {
        ask(client, &format!("SET DateStyle = {order}"));
        assert_eq!(ask(client, &upsert(own)), "", "{order}");
        assert_eq!(ask(client, &upsert(other)), "42P10", "{order}");
        assert_eq!(ask(client, "CALL price(); SELECT day() FROM prices"), day);
    }
    let late = "CREATE FUNCTION late() RETURNS date LANGUAGE sql AS $$SELECT date '31/12/2020'$$";
    assert_eq!(ask(client, &format!("{late}; SELECT late()")), "2020-12-31");
}

#[test]
fn a_listener_is_closed_for_a_notification_that_its_encoding_cannot_spell() {
    let cluster = Cluster::start(1);
    let mut listener = Wire::log_in(cluster.sql_port(0));
    listener.send(&encode("Query SET client_encoding = 'LATIN1'; LISTEN cities"));
    listener.receive_until_ready();
    let notify = "NOTIFY cities, 'Nîmes'; NOTIFY cities, 'Łask'; NOTIFY cities, 'Lyon'";
    cluster.connect(0).batch_execute(notify).unwrap();
    assert_eq!(listener.receive().unwrap(), "Message A");
    assert_eq!(listener.receive().unwrap(), "FATAL 22P05");
}

#[test]
fn a_pipeline_is_read_in_the_encoding_that_its_statements_set() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE names (name text); CREATE FUNCTION go_west() RETURNS void
        LANGUAGE plpgsql AS $$BEGIN PERFORM set_config('client_encoding', 'LATIN1', false); END$$";
    client.batch_execute(setup).unwrap();
    for (setter, values) in [
        ("SELECT set_config('client_encoding', 'LATIN1', false)", ""),
        ("SELECT set_config($1, $2, false)", " client_encoding LATIN1"),
        ("SELECT go_west()", ""),
        ("DO $$BEGIN SET client_encoding = 'LATIN1'; END$$", ""),
    ] {
        for (value, parameter) in [("'é'", ""), ("$1", " é")] {
            let mut wire = Wire::log_in(cluster.sql_port(0));
            let insert = format!("INSERT INTO names VALUES ({value})");
            for (sql, values) in [(setter, values), (&insert, parameter)] {
                let messages =
                    [&format!("Parse _ : {sql}"), &format!("Bind _ _{values}"), "Execute _"];
                wire.send(&messages.map(encode).concat());
            }
            wire.send(&encode("Sync"));
            wire.receive_until_ready();
            let stored = crate::harness::ask(&mut client, "DELETE FROM names RETURNING name");
            assert_eq!(stored, "Ã©", "{setter}; {insert}");
        }
    }
}
