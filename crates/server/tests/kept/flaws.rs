//! What release 0.2 stored and later releases would not: outdated index entries and values, missing
//! foreign keys, and definitions that are now refused. `tests/kept/sql/flaws-of-2.sql` has the schemas.

use super::{answer, restore, unpack};
use crate::harness::{self, Cluster, eventually, fail, succeed};
use postgres::error::SqlState;

/// For `abc01234xyz` release 0.2 gave `01234`, and this one gives `0`.
const DIGITS: &str = r"(regexp_match(code, '(.*?)(\d+)(.*)'))[2]";

fn open(case: &str) -> Cluster {
    let cluster = Cluster::unstarted();
    unpack("flaws-of-2", case, cluster.dir());
    succeed(&mut cluster.start_command());
    cluster
}

/// For a cluster at version 2, which rebuilds what it can as it opens.
fn open_and_rebuild(case: &str) -> Cluster {
    let cluster = open(case);
    eventually("the rebuild ends", || cluster.messages(0).contains("an older release stored"));
    cluster
}

/// A new cluster, by way of a backup.
fn copy_of(source: &Cluster) -> Cluster {
    let (target, dir) =
        (Cluster::start_with(1, &["--partitions", "4"]), source.dir().join("backup"));
    succeed(harness::shardline().args(["backup", &source.sql_address(0), "--to"]).arg(&dir));
    restore(&target, &dir);
    target
}

/// What a successful `cluster finalize` leaves to the operator.
fn finalize(cluster: &Cluster) -> String {
    let output = cluster.command(&["finalize"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn outdated_values_are_rebuilt_as_the_cluster_opens() {
    let cluster = open_and_rebuild("rebuilt");
    let lookup = format!("SELECT digits FROM t WHERE {DIGITS} = '0'");
    assert_eq!(answer(&cluster, &lookup), "0");
    // An outdated index would refuse this.
    assert_eq!(answer(&cluster, "INSERT INTO t VALUES (2, '0') ON CONFLICT DO NOTHING"), "");
    assert_eq!(answer(&cluster, "INSERT INTO t VALUES (2, '0')"), "23505");
}

/// That release took `schema.table.column` for the nearest table of that name.
#[test]
fn a_view_that_was_misread_is_refused() {
    let cluster = open_and_rebuild("misread-view");
    let mut client = cluster.connect(0);
    assert_eq!(client.query("TABLE plain", &[]).unwrap().len(), 1);
    let error = client.query("TABLE misread", &[]).unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
    let for_backup = "SELECT sql FROM shardline_dump WHERE sql LIKE '%VIEW public.misread%'";
    let for_pg_dump = "SELECT 'CREATE VIEW misread AS' || pg_get_viewdef('misread')";
    let dumps = [for_backup, for_pg_dump].map(|it| client.query_one(it, &[]).unwrap());
    for dump in dumps {
        client.batch_execute("DROP VIEW misread").unwrap();
        client.batch_execute(dump.get(0)).unwrap();
        client.query("TABLE misread", &[]).unwrap_err();
    }
}

#[test]
fn an_index_with_old_matches_is_not_read() {
    let cluster = open("indexes");
    let plan_of = |condition: &str| {
        let (mut client, query) =
            (cluster.connect(0), format!("SELECT id FROM t WHERE {condition}"));
        assert_eq!(client.query(&query, &[]).unwrap().len(), 1, "{query}");
        let plan = client.query(&format!("EXPLAIN {query}"), &[]).unwrap();
        String::from_iter(plan.iter().map(|row| row.get::<_, &str>(0)))
    };
    plan_of(&format!("{DIGITS} = '0'"));
    plan_of(&format!("{DIGITS} = '0' AND upper(code) = 'ABC01234XYZ'"));
    assert!(plan_of("substring(code, 1, 3) = 'abc'").contains("unaffected"));
}

#[test]
fn an_index_with_old_matches_admits_no_duplicate() {
    let cluster = open("unique-indexes");
    let tables = ["few", "many", "generated", "excluding"];
    let insert = |row: &str| tables.map(|it| answer(&cluster, &format!("INSERT INTO {it} {row}")));
    assert_eq!(insert("VALUES (2, '7')"), ["", "", "", "55000"]);
    assert_eq!(insert("VALUES (3, '0')"), ["23505", "23505", "23505", "55000"]);
    assert_eq!(answer(&cluster, "UPDATE few SET code = '0' WHERE id = 2"), "23505");
    let upsert = "INSERT INTO few VALUES (3, '0') ON CONFLICT DO NOTHING";
    assert_eq!(answer(&cluster, upsert), "55000");

    cluster.run(&["finalize"]);
    assert_eq!(insert("VALUES (3, '0')"), ["23505", "23505", "23505", "23P01"]);
    assert_eq!(answer(&cluster, upsert), "");
    assert_eq!(answer(&cluster, "SELECT digits FROM generated WHERE id = 1"), "0");
    let lookup = format!("SELECT id FROM few WHERE {DIGITS} = '0'");
    assert_eq!(answer(&cluster, &lookup), "1");
    assert!(answer(&cluster, &format!("EXPLAIN {lookup}")).contains("Index Scan"));
}

#[test]
fn misplaced_rows_are_found_and_moved() {
    let cluster = open_and_rebuild("misplaced-rows");
    let lookup = format!("SELECT id FROM t WHERE {DIGITS} = '0' ORDER BY id");
    assert_eq!(answer(&cluster, &lookup), "1 2 3");
    answer(&cluster, "DELETE FROM t WHERE id = 1; UPDATE t SET id = 4 WHERE id = 2");
    assert_eq!(answer(&cluster, &lookup), "3 4");
    assert!(fail(&mut cluster.command(&["finalize"])).contains("(3, abc01234xyz)"));
    let saved = "SELECT sql FROM shardline_dump WHERE step = 'rows'";
    assert_eq!(answer(&cluster, saved), "public.t", "a restore must route the rows anew");
    answer(&cluster, "UPDATE t SET code = code");
    cluster.run(&["finalize"]);
    assert_eq!(answer(&cluster, "SELECT id FROM zero ORDER BY id"), "3 4");
    assert!(answer(&cluster, &format!("EXPLAIN {lookup}")).contains("Prune"));
}

#[test]
fn a_backup_saves_no_value_that_could_not_be_rebuilt() {
    let cluster = open_and_rebuild("checked-value");
    assert!(fail(&mut cluster.command(&["finalize"])).contains("t_digits_check"));
    let saved =
        "SET shardline.restoring = on; SELECT columns FROM shardline_dump WHERE step = 'rows'";
    assert_eq!(answer(&cluster, saved), "code");
    answer(&cluster, "ALTER TABLE t DROP CONSTRAINT t_digits_check; REINDEX TABLE t");
    assert_eq!(answer(&cluster, saved), "code, digits");
    assert_eq!(answer(&cluster, "SELECT digits FROM t"), "0");
}

#[test]
fn indexes_on_ordinary_patterns_are_read_throughout_an_upgrade() {
    let cluster = open("indexes");
    let expressions = [
        r"regexp_replace(code, '\D', '', 'g')",
        "substring(code FROM '@(.*)$')",
        "code ~ '^(GB|IE)[0-9]{2}'",
        "jsonb_path_query_first(data, '$.id')",
        "~id",
    ];
    for expression in expressions {
        let plan =
            answer(&cluster, &format!("EXPLAIN SELECT FROM ordinary WHERE ({expression}) = '1'"));
        assert!(plan.contains("Index Scan"), "{expression}: {plan}");
    }
}

#[test]
fn an_index_with_old_ties_is_not_read() {
    let cluster = open("indexes");
    assert_eq!(answer(&cluster, "SELECT id FROM tied WHERE greatest(a, 0)::text = '0.00'"), "1");
    assert_eq!(answer(&cluster, "INSERT INTO tied VALUES (2, 0.00, 0)"), "23505");
    let plan = "EXPLAIN SELECT FROM pair WHERE greatest(a, b) = 2 AND least(a, b) = 1";
    assert!(answer(&cluster, plan).contains("Index Scan"));
}

#[test]
fn a_misplaced_row_is_told_from_its_twin() {
    let cluster = open_and_rebuild("misplaced-keys");
    answer(&cluster, "INSERT INTO t SELECT generate_series(1, 2), 'abc01234xyz'");
    assert_eq!(answer(&cluster, "DELETE FROM t WHERE id = 1 RETURNING id"), "1 1");
    assert_eq!(answer(&cluster, "UPDATE t SET code = '7' WHERE id = 2"), "23505");
    let twice = "DELETE FROM t USING generate_series(1, 3) WHERE id > 1 RETURNING 'gone'";
    assert_eq!(answer(&cluster, twice), "gone gone gone");
    assert_eq!(answer(&cluster, "TABLE t"), "");
}

#[test]
fn any_rewrite_checks_the_values_that_it_corrects() {
    let cluster = open_and_rebuild("constrained-values");
    let alter = |change: &str| {
        ["parent", "child", "checked"]
            .map(|it| answer(&cluster, &format!("ALTER TABLE {it} {change}")))
    };
    assert_eq!(alter("ADD luck float DEFAULT random()"), ["23503", "23503", "23514"]);
    assert_eq!(alter("ADD luck float DEFAULT random(), DROP digits CASCADE"), ["", "", ""]);
    assert!(fail(&mut cluster.command(&["finalize"])).contains("value for domain nonzero"));
}

#[test]
fn a_write_by_way_of_the_parent_removes_stale_entries() {
    let cluster = open("stale-entries");
    for table in ["plain", "uniq", "keyed"] {
        let writes = format!(
            "DELETE FROM {table} WHERE id = 1; UPDATE {table} SET zone = 2 WHERE id = 2;
            UPDATE {table} SET code = '7' WHERE id = 3"
        );
        assert_eq!(answer(&cluster, &writes), "", "{table}");
        let lookup = format!("SELECT id FROM {table} WHERE zone = 1 ORDER BY id");
        assert_eq!(answer(&cluster, &lookup), "3 4", "{table}");
    }
}

#[test]
fn an_entry_left_behind_leads_to_no_row() {
    let cluster = open("left-entries");
    let check = || {
        assert_eq!(
            answer(&cluster, "SELECT id FROM t WHERE zone IN (1, 2, 3, 4) ORDER BY 1"),
            "1 3"
        );
        assert_eq!(answer(&cluster, "SELECT id FROM t WHERE zone = 1"), "");
        assert_eq!(answer(&cluster, "SELECT id FROM t WHERE code = 'abc01234xyz'"), "3");
        assert_eq!(answer(&cluster, "SELECT id FROM rest ORDER BY zone LIMIT 1"), "3");
    };
    check();
    let upsert = |zone: u8, action: &str| {
        let insert = format!("INSERT INTO rest VALUES (1{zone}, {zone}, 'abc01234xyz')");
        answer(
            &cluster,
            &format!(
                "BEGIN; {insert} ON CONFLICT (zone, ({DIGITS})) DO {action} RETURNING id; ROLLBACK"
            ),
        )
    };
    let update = "UPDATE SET zone = rest.zone";
    assert_eq!([1, 2, 3].map(|zone| upsert(zone, update)), ["11", "12", "3"]);
    assert_eq!([1, 2, 3].map(|zone| upsert(zone, "NOTHING")), ["11", "12", ""]);
    let undo = "BEGIN; UPDATE t SET zone = 1, code = 'abc01234xyz' WHERE id = 1 RETURNING id;
        INSERT INTO t VALUES (2, 2, 'abc01234xyz') RETURNING id; ROLLBACK";
    assert_eq!(answer(&cluster, undo), "1 2");
    cluster.run(&["finalize"]);
    check();
    assert!(answer(&cluster, "EXPLAIN SELECT id FROM t WHERE zone = 1").contains("by_zone"));
    assert_eq!([1, 2, 3].map(|zone| upsert(zone, update)), ["11", "12", "3"]);
}

#[test]
fn an_entry_left_behind_is_no_parent() {
    let cluster = open("left-parents");
    for child in ["of_root", "of_leaf"] {
        let insert =
            |id: u8| answer(&cluster, &format!("INSERT INTO {child} VALUES ({id}, 1, '0')"));
        assert_eq!([1, 2, 3, 4].map(insert), ["23503", "23503", "", "23503"], "{child}");
    }
    cluster.run(&["finalize"]);
}

#[test]
fn a_reference_tables_outdated_index_is_kept_up() {
    let cluster = open("indexes");
    assert_eq!(answer(&cluster, "INSERT INTO everywhere VALUES (1, '7')"), "");
    assert_eq!(answer(&cluster, "INSERT INTO everywhere VALUES (2, '7')"), "23505");
    assert_eq!(answer(&cluster, "TABLE everywhere"), "1");
}

#[test]
fn a_foreign_key_holds_when_the_one_that_shared_its_copy_is_dropped() {
    let cluster = open("shared-key");
    assert_eq!(answer(&cluster, "ALTER TABLE rides DROP CONSTRAINT again"), "");
    assert_eq!(answer(&cluster, "INSERT INTO rides VALUES (7, 1)"), "23503");
    assert_eq!(answer(&cluster, "DELETE FROM riders"), "23503");
    let sql = "ALTER TABLE rides DROP CONSTRAINT rides_rider_fkey; INSERT INTO rides VALUES (7, 1)";
    assert_eq!(answer(&cluster, sql), "");
}

#[test]
fn an_entry_left_behind_is_no_parent_for_a_participant_or_a_deferred_key() {
    let cluster = open("left-distant-parents");
    // The first statement picks the coordinator.
    let update = |id: u8| {
        let sql = format!(
            "SELECT 1 FROM near WHERE id = 1; UPDATE near SET digits = '0' WHERE id = {id}"
        );
        answer(&cluster, &sql)
    };
    let orphans = Vec::from_iter((1..=16).filter(|&id| update(id) != "23503"));
    let child = "INSERT INTO late VALUES (1, '0')";
    let both = format!("{child}; INSERT INTO t VALUES (1, 'abc01234xyz')");
    assert_eq!(
        (orphans, [child, &both].map(|sql| answer(&cluster, sql))),
        (vec![], ["23503", ""].map(String::from))
    );
    cluster.run(&["finalize"]);
}

#[test]
fn finalizing_gives_each_foreign_key_its_own_copies() {
    let cluster = open_and_rebuild("lost-keys");
    // An orphan is reported until it is gone, and there are no new ones meanwhile.
    for _ in 0..2 {
        let report = fail(&mut cluster.command(&["finalize"]));
        assert!(report.contains("orphaned") && report.contains("(rider)=(8)"), "{report}");
        assert_eq!(answer(&cluster, "INSERT INTO orphaned VALUES (7, 1)"), "23503");
    }
    answer(&cluster, "DELETE FROM orphaned; DELETE FROM both_");
    cluster.run(&["finalize"]);
    assert_eq!(answer(&cluster, "SELECT conname FROM pg_constraint WHERE NOT convalidated"), "");
    assert_eq!(answer(&cluster, "INSERT INTO dropped VALUES (7, 1)"), "23503");
    assert_eq!(answer(&cluster, "DELETE FROM riders"), "23503");
    assert_eq!(answer(&cluster, "ALTER TABLE both_ ALTER CONSTRAINT again INITIALLY DEFERRED"), "");
    let late = "INSERT INTO both_ VALUES (7, 1); INSERT INTO riders VALUES (7)";
    assert_eq!(answer(&cluster, late), "23503");
    assert_eq!(answer(&cluster, "ALTER TABLE both_ DROP CONSTRAINT both__rider_fkey"), "");
    assert_eq!(answer(&cluster, late), "");
}

#[test]
fn an_entry_left_behind_does_not_take_a_unique_key() {
    let cluster = open("left-keys");
    let late = |id: u8| answer(&cluster, &format!("INSERT INTO late VALUES ({id}, 'abc01234xyz')"));
    let insert = |rows: &str, rest: &str| {
        answer(
            &cluster,
            &format!("INSERT INTO t SELECT *, 'abc01234xyz' FROM (VALUES {rows}) v {rest}"),
        )
    };
    assert_eq!(insert("(11, 1), (14, 4)", ""), "");
    assert_eq!(insert("(21, 1)", ""), "23505");
    assert_eq!(insert("(12, 2), (22, 2)", ""), "23505");
    assert_eq!(insert("(13, 3), (23, 3)", "ON CONFLICT DO NOTHING RETURNING id"), "13");
    assert_eq!([late(2), late(3)], ["", "23505"]);
    cluster.run(&["finalize"]);
}

#[test]
fn a_reference_table_keeps_the_rows_that_take_a_key_from_an_entry_left_behind() {
    let cluster = open("left-reference-keys");
    let insert = |rows: &str| {
        answer(&cluster, &format!("INSERT INTO t SELECT *, 'abc01234xyz' FROM (VALUES {rows}) v"))
    };
    let answers = ["(11, 1), (13, 3)", "(21, 1), (24, 4)", "(12, 2), (22, 2)"].map(insert);
    assert_eq!(answer(&cluster, "SELECT id FROM t ORDER BY id"), "11 13");
    assert_eq!(answers, ["", "23505", "23505"]);
    cluster.run(&["finalize"]);
}

#[test]
fn finalizing_copies_a_foreign_key_to_a_table_whose_triggers_are_disabled() {
    let cluster = open_and_rebuild("disabled-key");
    cluster.run(&["finalize"]);
    assert_eq!(answer(&cluster, "CREATE TABLE second PARTITION OF rides FOR VALUES IN (2)"), "");
    assert_eq!(answer(&cluster, "INSERT INTO rides VALUES (7, 2)"), "23503");
    assert_eq!(answer(&cluster, "DELETE FROM riders RETURNING id"), "1");
}

#[test]
fn views_that_are_now_bound_otherwise_are_read_and_restored() {
    let source = open_and_rebuild("views");
    source.run(&["finalize"]);
    let target = copy_of(&source);
    for cluster in [&source, &target] {
        assert_eq!(answer(cluster, "SELECT path FROM routes ORDER BY n"), "{a} {a,b}");
        assert_eq!(answer(cluster, "TABLE long"), "22001");
    }
    assert_eq!(answer(&target, "SELECT name::text FROM named"), "t");
    assert_eq!(answer(&target, "TABLE parted"), "2030-01-01 00:00:00+00");
}

#[test]
fn a_partitioned_tables_exclusion_constraint_stops_no_other_change() {
    let source = open_and_rebuild("partitioned-tables");
    for cluster in [&source, &copy_of(&source)] {
        for (sql, expected) in [
            ("CREATE TABLE other (id int); ALTER TABLE other ADD n int; CREATE ROLE clerk", ""),
            ("ALTER TABLE stays ADD guest text; CREATE INDEX ON stays (guest)", ""),
            ("CREATE TABLE second_room PARTITION OF stays FOR VALUES IN (2)", ""),
            ("INSERT INTO stays VALUES (1, '[4,6)')", "23P01"),
            ("INSERT INTO stays VALUES (2, '[7,9)'), (2, '[8,9)')", "23P01"),
            ("CREATE TABLE new (LIKE stays INCLUDING ALL) PARTITION BY LIST (room)", "0A000"),
            ("ALTER TABLE stays ADD EXCLUDE (guest WITH =)", "0A000"),
            ("ALTER TABLE stays ADD UNIQUE (guest)", "0A000"),
            ("TABLE notes", "model"),
        ] {
            assert_eq!(answer(cluster, sql), expected, "{sql}");
        }
    }
}

#[test]
fn finalizing_names_the_partitioned_tables_that_could_not_be_made_now() {
    let cluster = open_and_rebuild("partitioned-tables");
    let report = finalize(&cluster);
    assert!(report.contains("public.notes in shardline: its partition key"), "{report}");
    assert!(report.contains("public.stays in shardline: its exclusion constraint"), "{report}");
    assert_eq!(answer(&cluster, "DROP TABLE notes, stays"), "");
    assert_eq!(finalize(&cluster), "");
}

#[test]
fn sweeps_fire_a_trigger_of_unknown_origin_only_once_it_is_vouched_for() {
    let source = open_and_rebuild("triggers");
    let known = "CREATE TABLE t3 (at date) WITH (ttl_expiration_expression = 'at');
        CREATE TRIGGER it AFTER DELETE ON t3 FOR EACH ROW WHEN (note('known')) EXECUTE FUNCTION take()";
    assert_eq!(answer(&source, known), "");
    // Only the copy is finalized.
    let clusters = [&source, &copy_of(&source)];
    for cluster in clusters {
        let inserts = (0..4).map(|n| {
            format!(
                "INSERT INTO t{n} VALUES ('2000-01-01'); SELECT shardline_resume_expiry('t{n}');"
            )
        });
        assert_eq!(answer(cluster, &String::from_iter(inserts)).trim(), "");
    }
    for cluster in clusters {
        let tried = "SELECT count(*) FROM shardline_expiry WHERE deleted + failed > 0";
        eventually("all are swept", || answer(cluster, tried) == "4");
        assert_eq!(answer(cluster, "TABLE calls ORDER BY 1"), "known");
        assert_eq!(answer(cluster, "SELECT count(*) FROM t0, t1, t2"), "1");
        let vouch = "SELECT count(shardline_restore_author(tgrelid, tgname, 'shardline'))
            FROM pg_trigger WHERE tgrelid::regclass::text IN ('t0', 't1', 't2')";
        assert_eq!(answer(cluster, vouch), "3");
    }
    for cluster in clusters {
        eventually("all have fired", || answer(cluster, "SELECT count(*) FROM calls") == "4");
    }
}

#[test]
fn no_expiry_is_set_that_would_trust_a_trigger_of_unknown_origin() {
    let source = open_and_rebuild("triggers");
    let remedies = [
        "SELECT shardline_restore_author('child', 'planted', 'shardline')",
        "CREATE OR REPLACE TRIGGER planted AFTER DELETE ON child FOR EACH ROW EXECUTE FUNCTION take('own')",
    ];
    let expire = |cluster: &Cluster| {
        ["leaf", "parent", "distant", "harmless"].map(|table| {
            let alter = format!("ALTER TABLE {table} SET (ttl_expiration_expression = 'at')");
            answer(cluster, &format!("BEGIN; {alter}; ROLLBACK"))
        })
    };
    let restored = copy_of(&source);
    for (cluster, remedy) in [&source, &restored].into_iter().zip(remedies) {
        assert_eq!(expire(cluster), ["55000", "55000", "55000", ""]);
        assert_eq!(answer(cluster, remedy), "");
        assert_eq!(expire(cluster), [""; 4]);
    }
    assert_eq!(expire(&copy_of(&restored)), [""; 4], "a backup keeps who has vouched");
}

#[test]
fn finalizing_names_the_triggers_that_expiry_trusts_until_they_are_vouched_for() {
    let cluster = open_and_rebuild("triggers");
    for vouched in 0..3 {
        let report = finalize(&cluster);
        let tables = report.lines().filter_map(|line| line.split_once(" in shardline: expiry"));
        let tables = Vec::from_iter(tables.map(|it| it.0));
        assert_eq!(tables, ["public.t0", "public.t1", "public.t2"][vouched..], "{report}");
        let vouch = &report[report.find("SELECT ").unwrap()..];
        assert_eq!(answer(&cluster, vouch.lines().next().unwrap()), "");
    }
    assert_eq!(finalize(&cluster), "");
}
