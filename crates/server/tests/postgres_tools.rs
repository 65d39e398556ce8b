//! What PostgreSQL's newer clients, and the tools that watch it, expect of a server.

use std::io::Write;
use std::process::{Command, Stdio};

use tempfile::TempDir;

use crate::harness::{Cluster, ask, shardline, succeed};

#[test]
fn a_client_may_begin_with_tls_if_it_names_the_protocol() {
    let folder = TempDir::new().unwrap();
    succeed(shardline().args(["certs", "--dir"]).arg(folder.path()));
    let cluster = Cluster::start_with(1, &["--certs", folder.path().to_str().unwrap()]);
    // The login fails, which ends the connection.
    let answer = |flags: &[&str]| {
        let mut openssl = Command::new("openssl");
        openssl.args(["s_client", "-quiet", "-connect", &cluster.sql_address(0)]).args(flags);
        let mut client = openssl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let startup = b"\0\0\0\x28\0\x03\0\0user\0shardline\0database\0absent\0\0";
        _ = client.stdin.take().unwrap().write_all(startup);
        String::from_utf8_lossy(&client.wait_with_output().unwrap().stdout).into_owned()
    };
    assert!(answer(&["-alpn", "postgresql"]).contains("database \"absent\" does not exist"));
    assert!(answer(&[]).contains("without ALPN"));
    assert_eq!(answer(&["-alpn", "http/1.1"]), "");
}

#[test]
fn a_refused_row_of_a_copy_is_named_by_its_line() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    let table =
        "CREATE TABLE topups (id int PRIMARY KEY, amount numeric(8, 2) NOT NULL CHECK (amount > 0),
        kind text DEFAULT 'cash', note text, CHECK (kind IS NOT NULL AND note <> 'bad'))";
    assert_eq!(ask(&mut client, table), "");
    let mut place = |command: &str, data: &str| {
        let mut copy = client.copy_in(&format!("COPY topups {command}")).unwrap();
        copy.write_all(data.as_bytes()).unwrap();
        let error = copy.finish().unwrap_err();
        error.as_db_error().unwrap().where_().unwrap_or_default().to_owned()
    };
    let csv = "(id, amount) FROM STDIN (FORMAT csv)";
    assert_eq!(place(csv, "1,5\n2,x\n"), "COPY topups, line 2, column amount: \"x\"");
    assert_eq!(place(csv, "1,5\n2,\n3,5\n"), "COPY topups, line 2");
    assert_eq!(place(csv, "1,5\n2,5\n3,0.001\n4,0\n"), "COPY topups, line 3");
    let with_header = "(amount, id) FROM STDIN (FORMAT csv, HEADER)";
    assert_eq!(place(with_header, "amount,id\n5,1\n0,2\n"), "COPY topups, line 3");
    let pieces = String::from_iter((1..=60_000).map(|id| format!("{id},{}\n", 60_000 - id)));
    assert_eq!(place(csv, &pieces), "COPY topups, line 60000");
    // No line is better than a wrong one, and this check needs a default.
    assert_eq!(place("(id, amount, note) FROM STDIN (FORMAT csv)", "1,5,good\n2,5,bad\n"), "");
}

/// The statements are those of `pg_dumpall` and `pg_dump` 17 and 18.
#[test]
fn a_newer_dump_keeps_its_memberships_and_revokes() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let dump = "CREATE ROLE staff;  CREATE ROLE app;  CREATE ROLE lone NOINHERIT;  CREATE ROLE maker CREATEROLE;
        GRANT staff TO app WITH INHERIT TRUE GRANTED BY maker;
        GRANT staff TO lone WITH INHERIT FALSE GRANTED BY shardline;
        GRANT staff TO maker WITH ADMIN OPTION, INHERIT FALSE, SET FALSE GRANTED BY shardline;
        CREATE TABLE entries (id int);  ALTER TABLE entries OWNER TO staff;
        REVOKE ALL ON TABLE public.entries FROM staff;
        GRANT SELECT,INSERT,REFERENCES,TRIGGER,TRUNCATE,MAINTAIN ON TABLE public.entries TO staff;
        GRANT MAINTAIN ON TABLE public.entries TO lone;
        ALTER DEFAULT PRIVILEGES FOR ROLE staff GRANT SELECT,MAINTAIN ON TABLES TO app";
    client.batch_execute(dump).unwrap();
    let rights = "SELECT concat(has_table_privilege('app', 'entries', 'INSERT'),
        has_table_privilege('staff', 'entries', 'DELETE'), has_table_privilege('lone', 'entries', 'SELECT'),
        pg_has_role('lone', 'staff', 'MEMBER'), pg_has_role('maker', 'staff', 'MEMBER'))";
    assert_eq!(ask(&mut client, rights), "tfftf");
    for lacking in [
        "GRANT staff TO app WITH INHERIT FALSE",
        "GRANT staff TO lone WITH INHERIT TRUE",
        "GRANT staff TO app WITH INHERIT TRUE, SET FALSE",
        "GRANT staff TO app WITH ADMIN OPTION, INHERIT TRUE",
        "CREATE TABLE t (id uuid DEFAULT uuidv7())",
        "CREATE TABLE t (wait interval DEFAULT 'infinity'::interval)",
        "CREATE PUBLICATION p WITH (publish_generated_columns = stored)",
    ] {
        assert_eq!(ask(&mut client, lacking), "0A000", "{lacking}");
    }
}

#[test]
fn a_monitor_reads_the_statistics_of_every_database() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    ask(&mut admin, "CREATE DATABASE fares");
    ask(&mut admin, "CREATE ROLE watcher IN ROLE pg_monitor; CREATE ROLE stranger");
    let config = format!("host=127.0.0.1 port={} user=shardline dbname=fares", cluster.sql_port(1));
    let mut fares = postgres::Client::connect(&config, postgres::NoTls).unwrap();
    ask(&mut fares, "CREATE TABLE wallets (id int PRIMARY KEY)");
    ask(&mut fares, "INSERT INTO wallets SELECT generate_series(1, 321)");
    assert_eq!(ask(&mut fares, "INSERT INTO wallets VALUES (1)"), "23505");

    ask(&mut admin, "SET ROLE watcher");
    let counts = "SELECT concat_ws(' ', numbackends, xact_commit, xact_rollback, deadlocks)
        FROM pg_stat_database WHERE datname = 'fares'";
    assert_eq!(ask(&mut admin, counts), "1 2 1 0");
    let size = "SELECT pg_database_size('fares')";
    assert_eq!(ask(&mut admin, size), ask(&mut fares, size));
    for view in ["pg_stat_bgwriter", "pg_stat_archiver", "pg_stat_database_conflicts"] {
        admin.batch_execute(&format!("TABLE {view}")).unwrap();
    }
    // Prometheus's exporter takes no NULL in these.
    let nulls = "SELECT count(*) FROM pg_settings, pg_stat_bgwriter WHERE short_desc IS NULL OR stats_reset IS NULL";
    assert_eq!(ask(&mut admin, nulls), "0");
    ask(&mut admin, "SET ROLE stranger");
    assert_eq!(ask(&mut admin, size), "");
    let rows = "SELECT n_live_tup FROM pg_stat_user_tables WHERE relname = 'wallets'";
    assert_eq!(ask(&mut fares, rows), "321");

    let backup = cluster.dir().join("backup");
    let saved = succeed(shardline().args(["backup", &cluster.sql_address(0), "--to"]).arg(&backup));
    assert!(saved.contains("321 rows of 1 tables"), "{saved}");
    let check = ["restore", "--check", "--from"];
    assert!(succeed(shardline().args(check).arg(&backup)).contains("321 rows of 1 tables"));
}
