//! A definition that cannot be restored costs no row, and opens no table.

use std::path::Path;

use super::restorable::{forge, small};
use super::{ask, backup, restore};
use crate::harness::{self, Cluster, fail, succeed};

/// Restores a backup in whose manifest some texts have been replaced. Returns what the command said.
fn restore_spoiled(setup: &str, changes: &[(&str, &str)]) -> (Cluster, String) {
    let (source, target) = (small(), small());
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    changes.iter().for_each(|(old, new)| spoil(&dir, old, new));
    let report = fail(&mut restore(&target, &dir));
    (target, report)
}

fn spoil(dir: &Path, old: &str, new: &str) {
    assert!(std::fs::read_to_string(dir.join("manifest.json")).unwrap().contains(old), "{old}");
    forge(dir, "manifest.json", old, new);
}

fn ask_as(cluster: &Cluster, role: &str, sql: &str) -> String {
    harness::ask(&mut cluster.connect(0), &format!("SET ROLE {role}; {sql}"))
}

const TAPS: &str = "CREATE ROLE app;  CREATE TYPE mode AS ENUM ('bus');
    CREATE FUNCTION zone(int) RETURNS int IMMUTABLE RETURN $1 / 10;
    CREATE TABLE taps (id int PRIMARY KEY, stop int NOT NULL, mode mode,
        zone int GENERATED ALWAYS AS (zone(stop)) STORED, twice int GENERATED ALWAYS AS (2 * id) STORED);
    INSERT INTO taps SELECT n, n, 'bus' FROM generate_series(1, 100) n;
    CREATE INDEX first ON taps (zone(id));  CREATE INDEX second ON taps (zone(stop + 10));
    GRANT SELECT ON taps TO app";

#[test]
fn an_index_that_is_lost_takes_no_rows_with_it() {
    let (target, report) =
        restore_spoiled(TAPS, &[("CREATE INDEX first ON", "CREATE INDEX first ON no_")]);
    assert!(report.contains("1 part(s)"), "{report}");
    assert_eq!(ask_as(&target, "app", "SELECT count(*) FROM taps"), "100");
    assert_eq!(
        ask(&target, "SELECT min(id), count(*) FROM taps WHERE zone(stop + 10) = 3"),
        "20|10"
    );
}

#[test]
fn a_table_that_cannot_be_made_gets_a_substitute_with_its_rows() {
    let changes = [
        ("FUNCTION public.zone(", "FUNCTION no.zone("),
        ("TYPE public.mode AS", "TYPE no.mode AS"),
    ];
    let (target, report) = restore_spoiled(TAPS, &changes);
    assert_eq!(
        ask(&target, "SELECT count(*), sum(zone), sum(twice), min(mode) FROM taps"),
        "100|460|10100|bus"
    );
    assert_eq!(harness::ask(&mut target.connect(0), "INSERT INTO taps VALUES (1, 1)"), "23505");
    assert_eq!(ask_as(&target, "app", "TABLE taps"), "42501", "{report}");
}

#[test]
fn rows_that_no_table_takes_are_kept_as_text() {
    let no_table = ("CREATE TABLE public.taps", "CREATE TABLE no.taps");
    let too_strict = ("INDEX first ON", "UNIQUE INDEX first ON");
    for (change, kept) in [(no_table, "100"), (too_strict, "89")] {
        let (target, report) = restore_spoiled(TAPS, &[change]);
        let (_, strays) = report.split_once("and are in ").expect(&report);
        let count = format!("SELECT count(DISTINCT id) FROM {}", strays.lines().next().unwrap());
        assert_eq!(ask(&target, &count), kept);
        assert_eq!(ask_as(&target, "app", &count), "42501");
    }
}

#[test]
fn an_owner_that_does_not_exist_costs_no_rows_and_gains_no_rights() {
    let setup = "CREATE ROLE gone;  CREATE ROLE app;  CREATE TABLE secret AS SELECT 1 n;
        CREATE TABLE t AS SELECT 7 n;  CREATE VIEW v AS TABLE secret;  GRANT SELECT ON t, v TO app;
        ALTER TABLE t OWNER TO gone;  ALTER VIEW v OWNER TO gone";
    let (target, _) = restore_spoiled(setup, &[("CREATE ROLE gone", "CREATE ROLE other")]);
    assert_eq!(ask_as(&target, "app", "TABLE t"), "7");
    assert_eq!(ask_as(&target, "app", "TABLE v"), "42501");
}

#[test]
fn an_ambiguous_call_in_an_older_backup_is_named_and_not_guessed() {
    let setup = format!(
        "{TAPS};  ALTER TABLE taps ENABLE ROW LEVEL SECURITY;
        CREATE POLICY near ON taps USING (zone(stop) = 1)"
    );
    let overload =
        "CREATE FUNCTION public.zone(int, width int DEFAULT 1) RETURNS int IMMUTABLE RETURN 0";
    let owner = "REVOKE ALL ON ROUTINE public.zone(integer, integer) FROM PUBLIC, shardline";
    let both = [overload, owner, "CREATE INDEX first"].join("\", \"");
    let (target, report) = restore_spoiled(&setup, &[("CREATE INDEX first", &both)]);
    assert!(report.contains("CREATE POLICY near") && report.contains("42725"), "{report}");
    assert!(report.contains("CREATE INDEX first"), "{report}");
    assert_eq!(ask(&target, "SELECT count(*) FROM taps"), "100");
    assert_eq!(ask_as(&target, "app", "TABLE taps"), "42501");
}

#[test]
fn a_definition_that_calls_two_overloads_keeps_both() {
    let (source, target) = (small(), small());
    let setup = "CREATE ROLE app;  CREATE TABLE cards AS SELECT generate_series(1, 3) id;
        GRANT SELECT ON cards TO app;  ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION allowed(anyelement) RETURNS bool LANGUAGE sql IMMUTABLE AS $$SELECT $1::text = '1'$$;
        CREATE POLICY p ON cards USING (allowed(id));
        CREATE FUNCTION allowed(int) RETURNS bool IMMUTABLE RETURN true;
        ALTER POLICY p ON cards WITH CHECK (allowed(id));
        CREATE FUNCTION fare(int) RETURNS int IMMUTABLE RETURN $1;
        CREATE FUNCTION newer(int, int DEFAULT 10) RETURNS int IMMUTABLE RETURN $1 * $2;
        CREATE VIEW v AS SELECT fare + newer n FROM (SELECT fare(1), newer(2)) s;
        CREATE TABLE taps (a int DEFAULT fare(1) + newer(3),
            b int GENERATED ALWAYS AS (fare(a) + newer(a)) STORED);
        ALTER FUNCTION newer RENAME TO fare";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    assert_eq!(ask_as(&target, "app", "SELECT sum(id) FROM cards"), "1");
    assert_eq!(ask(&target, "TABLE v"), "21");
    assert_eq!(ask(&target, "INSERT INTO taps DEFAULT VALUES RETURNING *"), "31|341");
}

#[test]
fn a_polymorphic_call_beside_an_inlined_call_of_its_overload_is_kept() {
    let (source, target) = (small(), small());
    let setup = "CREATE FUNCTION fare(anyelement) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 1';
        CREATE FUNCTION newer(int) RETURNS int IMMUTABLE RETURN $1 * 10;
        CREATE FUNCTION total(int) RETURNS int IMMUTABLE RETURN newer($1) + 100;
        CREATE TABLE taps (a int CHECK (fare(a) + total(a) = 121));
        CREATE INDEX priced ON taps ((fare(a) + total(a)));
        ALTER FUNCTION newer RENAME TO fare";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    assert_eq!(ask(&target, "INSERT INTO taps VALUES (2) RETURNING a"), "2");
    let polymorphic = "SELECT count(*) FROM pg_depend JOIN pg_proc p ON p.oid = refobjid WHERE prosrc = 'SELECT 1'";
    assert_eq!([&source, &target].map(|it| ask(it, polymorphic)), ["2", "2"]);
}

#[test]
fn a_routine_or_a_view_that_is_lost_gives_no_answer() {
    let setup = "CREATE ROLE app;  CREATE TABLE cards AS SELECT 4242 id;
        CREATE FUNCTION hidden() RETURNS SETOF int STABLE BEGIN ATOMIC SELECT 4242; END;
        GRANT SELECT ON cards TO app;  ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON cards USING (id NOT IN (SELECT hidden()));
        CREATE VIEW v AS SELECT 1 n;
        CREATE FUNCTION source() RETURNS SETOF v LANGUAGE sql AS 'SELECT 1';
        CREATE OR REPLACE VIEW v AS SELECT 4242 n FROM source()";
    let (target, report) = restore_spoiled(setup, &[("SELECT 4242", "SELECT missing")]);
    assert_eq!(ask_as(&target, "app", "TABLE cards"), "P0001", "{report}");
    assert_eq!(harness::ask(&mut target.connect(0), "SELECT count(*) FROM v"), "22P02", "{report}");
}

#[test]
fn a_policy_whose_subquery_hides_its_table_is_restored_from_an_older_backup() {
    let [source, first, second] = [small(), small(), small()];
    let setup = "CREATE ROLE app;  CREATE TABLE cards AS SELECT generate_series(1, 3) id;
        CREATE TABLE blocked AS SELECT 2 number, 2 id;  GRANT SELECT ON cards, blocked TO app;
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY;  CREATE POLICY own ON cards USING (id = 0)";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    spoil(
        &dir,
        "(id = 0)",
        "(NOT EXISTS (SELECT FROM public.blocked cards WHERE number = public.cards.id))",
    );
    succeed(&mut restore(&first, &dir));
    succeed(&mut backup(&first, &first.dir().join("backup")));
    succeed(&mut restore(&second, &first.dir().join("backup")));
    for cluster in [&first, &second] {
        assert_eq!(ask_as(cluster, "app", "SELECT sum(id) FROM cards"), "4");
    }
}

#[test]
fn a_table_that_lacks_a_guard_stays_closed() {
    let setup = "CREATE ROLE app;
        CREATE TABLE cards AS SELECT 1 id;  ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
        CREATE POLICY open ON cards USING (true);  CREATE POLICY shut ON cards AS RESTRICTIVE USING (id = 2);
        CREATE TABLE entries (n int) PARTITION BY LIST (n);  CREATE TABLE leaf PARTITION OF entries DEFAULT;
        CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''no''; END';
        CREATE TRIGGER kept BEFORE DELETE ON leaf FOR EACH ROW EXECUTE FUNCTION refuse();
        CREATE TABLE stops AS SELECT 3 id;  GRANT ALL ON cards, entries, stops TO app";
    let changes = [
        ("(id = 2)", "(missing = 2)"),
        ("EXECUTE FUNCTION public.refuse", "EXECUTE FUNCTION missing"),
    ];
    let (target, report) = restore_spoiled(setup, &changes);
    assert_eq!(ask_as(&target, "app", "TABLE cards"), "42501");
    assert_eq!(ask_as(&target, "app", "DELETE FROM entries"), "42501");
    assert_eq!(ask_as(&target, "app", "TABLE stops"), "3");
    for (_, opening) in report.lines().filter_map(|line| line.split_once("again, run: ")) {
        ask(&target, opening);
    }
    assert_eq!(ask_as(&target, "app", "DELETE FROM entries; TABLE cards"), "1");
}

#[test]
fn a_check_is_validated_with_its_owners_policies_and_in_its_databases_zone() {
    let (source, target) = (small(), small());
    let setup =
        "CREATE ROLE app;  CREATE TABLE zones AS SELECT 1 id;  GRANT SELECT ON zones TO app;
        CREATE POLICY every ON zones USING (true);  ALTER TABLE zones ENABLE ROW LEVEL SECURITY;
        CREATE FUNCTION is_zone(int) RETURNS bool LANGUAGE plpgsql STABLE
            AS 'BEGIN RETURN EXISTS (SELECT FROM zones WHERE id = $1); END';
        CREATE TABLE fares (zone int CHECK (is_zone(zone)));  ALTER TABLE fares OWNER TO app;
        INSERT INTO fares VALUES (1);
        SET timezone = 'Asia/Tokyo';  ALTER DATABASE shardline SET timezone = 'Asia/Tokyo';
        CREATE TABLE days (at timestamptz, day date, CHECK (at::date = day));
        INSERT INTO days VALUES ('2026-01-02 01:00', '2026-01-02')";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    succeed(&mut restore(&target, &dir));
    assert_eq!(ask(&target, "SELECT conname FROM pg_constraint WHERE NOT convalidated"), "");
}

#[test]
fn what_the_built_in_superuser_had_does_not_go_to_whoever_restores() {
    let (source, target) = (small(), small());
    let setup =
        "CREATE DATABASE lyon;  CREATE SCHEMA pay;  CREATE EXTENSION citext;  CREATE ROLE app;
        GRANT CREATE ON DATABASE shardline TO app;  GRANT CREATE ON SCHEMA public TO app;
        SET ROLE app;  CREATE EXTENSION pgcrypto;  RESET ROLE;
        CREATE TABLE pay.wallets AS SELECT 1 id;  CREATE TYPE mode AS ENUM ();
        CREATE FUNCTION who() RETURNS text SECURITY DEFINER RETURN current_user";
    ask(&source, setup);
    let dir = source.dir().join("backup");
    succeed(&mut backup(&source, &dir));
    ask(&target, "CREATE USER ann SUPERUSER PASSWORD 'secret'");
    succeed(restore(&target, &dir).args(["--user", "ann"]).env("PGPASSWORD", "secret"));
    assert_eq!(ask(&target, "DROP ROLE ann; SELECT who() FROM pay.wallets"), "shardline");
}
