//! No cache, error or view shows a role what it has no right to.

use postgres::Client;

use super::PASSWORD;
use crate::harness::{Cluster, ask, shardline, succeed};

/// With the superuser, and a role that has no right to the wallets.
fn with_guest(nodes: u16) -> (Cluster, Client, Client) {
    let flags = ["--", "--cores", "1", "--memory-limit", "256MiB"];
    let cluster = Cluster::start_with(nodes, &flags);
    let mut admin = cluster.connect(0);
    let setup = format!(
        "CREATE TABLE wallets (id int PRIMARY KEY, card text UNIQUE, balance int CHECK (balance > 0));
         INSERT INTO wallets SELECT n, 'secret' || n, 100 FROM generate_series(1, 20) n;
         CREATE USER guest PASSWORD '{PASSWORD}';  CREATE SCHEMA own AUTHORIZATION guest"
    );
    admin.batch_execute(&setup).unwrap();
    let mut config = postgres::Config::new();
    config.host("127.0.0.1").port(cluster.sql_port(nodes - 1)).dbname("shardline");
    let guest = config.user("guest").password(PASSWORD).connect(postgres::NoTls).unwrap();
    (cluster, admin, guest)
}

/// Of two functions that call each other, only the one that is compiled first has the other's needs.
#[test]
fn a_function_that_is_compiled_again_has_its_rights_checked() {
    let (_cluster, mut admin, mut guest) = with_guest(1);
    let function = |name: &str, body: &str| {
        format!(
            "CREATE FUNCTION own.{name}(k int) RETURNS int LANGUAGE plpgsql
                 AS $$ DECLARE r int; BEGIN {body} END $$;"
        )
    };
    let mut setup = "CREATE TABLE own.anchor (id int PRIMARY KEY);".to_owned();
    let trio = [
        function(
            "inner#",
            "UPDATE public.wallets SET balance = balance * 2 WHERE id = k RETURNING balance INTO r;
             IF k < 0 THEN r := own.middle#(k); END IF;  RETURN r;",
        ),
        function("middle#", "RETURN own.inner#(k);"),
        function(
            "outer#",
            "PERFORM FROM own.anchor WHERE id = k;
             FOR i IN 1..400 LOOP EXECUTE format('SELECT own.filler%s(0)', i); END LOOP;
             RETURN own.middle#(k);",
        ),
    ];
    // Which functions are evicted depends on their OIDs.
    let numbers = ["1", "2", "3", "4", "5", "6"];
    setup.extend(numbers.map(|n| trio.concat().replace('#', n)));
    for i in 1..=400 {
        setup += &function(&format!("filler{i}"), &("k := k + 1; ".repeat(200) + "RETURN k;"));
    }
    guest.batch_execute(&setup).unwrap();
    for n in numbers {
        assert_eq!(ask(&mut guest, &format!("SELECT own.inner{n}(7)")), "42501");
        assert_eq!(ask(&mut guest, &format!("SELECT own.outer{n}(7)")), "42501");
    }
    assert_eq!(ask(&mut admin, "SELECT max(balance) FROM wallets"), "100");
}

#[test]
fn an_error_shows_no_row_by_borrowed_rights() {
    let (_cluster, mut admin, mut guest) = with_guest(2);
    let setup = "
        CREATE FUNCTION tap(rider int, fare int) RETURNS void SECURITY DEFINER LANGUAGE sql
            AS 'UPDATE wallets SET balance = balance - fare WHERE id = rider';
        CREATE FUNCTION tap_all(fare int) RETURNS void SECURITY DEFINER LANGUAGE sql
            AS 'UPDATE wallets SET balance = balance - fare';
        CREATE FUNCTION give(a int, b int, fare int) RETURNS void SECURITY DEFINER LANGUAGE plpgsql
            AS 'BEGIN PERFORM tap(a, 1); UPDATE wallets SET balance = balance + fare WHERE id = b; END';
        CREATE FUNCTION share(a int, b int) RETURNS void SECURITY DEFINER LANGUAGE sql
            AS 'UPDATE wallets SET card = (SELECT card FROM wallets WHERE id = a) WHERE id = b';
        CREATE TABLE lines (id int PRIMARY KEY);  INSERT INTO lines VALUES (1);
        CREATE TABLE rides (card text, line int NOT NULL REFERENCES lines ON DELETE SET NULL);
        INSERT INTO rides VALUES ('secret', 1);  GRANT DELETE ON lines TO guest";
    admin.batch_execute(setup).unwrap();
    for sql in [
        "SELECT tap(7, 1000)",
        "SELECT tap_all(1000)",
        "SELECT give(1, 2, -1000)",
        "SELECT give(1, 3, -1000)",
        "SELECT share(1, 2)",
        "DELETE FROM lines",
    ] {
        let shows = |client: &mut Client| {
            let error = client.batch_execute(sql).unwrap_err();
            assert!(error.code().unwrap().code().starts_with("23"), "{sql}: {error:?}");
            format!("{error:?}").contains("secret")
        };
        assert_eq!((shows(&mut guest), shows(&mut admin)), (false, true), "{sql}");
    }
}

#[test]
fn a_monitor_sees_no_password_in_a_statement_that_is_cut_short() {
    let (_cluster, mut admin, mut guest) = with_guest(2);
    admin.batch_execute("GRANT pg_monitor TO guest;  CREATE USER dba SUPERUSER").unwrap();
    let long = format!(
        "DO $$ DECLARE it text := 'battery staple'; BEGIN {}
             EXECUTE format('ALTER ROLE dba PASSWORD %L', it); END $$",
        "PERFORM 1; ".repeat(100)
    );
    let shown = "SELECT query FROM pg_stat_activity WHERE query LIKE 'DO%'";
    admin.batch_execute(&long).unwrap();
    assert_eq!(ask(&mut guest, shown), "DO $1");
    let prepared = admin.prepare(&long).unwrap();
    admin.execute(&prepared, &[]).unwrap();
    assert_eq!(ask(&mut guest, shown), "DO $1");
}

#[test]
fn a_monitor_sees_no_value_of_a_row_that_cannot_expire() {
    let (_cluster, mut admin, mut guest) = with_guest(2);
    let setup = "GRANT pg_monitor TO guest;
        CREATE TABLE passes (until text); INSERT INTO passes VALUES ('secret');
        ALTER TABLE passes SET (ttl_expiration_expression = 'until::timestamptz')";
    admin.batch_execute(setup).unwrap();
    let shown = "SELECT max(error) FROM shardline_expiry";
    crate::harness::eventually("a sweep has failed", || ask(&mut admin, shown).contains("secret"));
    let error = ask(&mut guest, shown);
    assert!(error.contains("22007") && !error.contains("secret"), "{error}");
}

#[test]
fn other_users_can_read_nothing_that_is_written_to_directories_which_existed() {
    let cluster = Cluster::start(1);
    let vault = cluster.dir().join("vault");
    std::fs::create_dir(&vault).unwrap();
    succeed(
        shardline().args(["backup", &cluster.sql_address(0), "--continuous", "--to"]).arg(&vault),
    );
    let mut find = std::process::Command::new("find");
    find.args([vault, cluster.node_dir(0).join("log")]);
    assert_eq!(succeed(find.args(["-mindepth", "1", "-perm", "/o=rwx"])), "");
}

#[test]
fn the_sizes_of_partitions_are_only_for_monitors() {
    let (_cluster, mut admin, mut guest) = with_guest(1);
    let sizes = "SELECT count(bytes) > 0 FROM shardline_partition_sizes";
    assert_eq!([&mut admin, &mut guest].map(|it| ask(it, sizes)), ["t", "f"]);
}
