//! Rolls a loaded cluster from the previous release to this one, back, and forward again, and then
//! finalizes it. `make test-upgrade` builds that release and runs this.

#[path = "../harness/mod.rs"]
mod harness;

use std::io::Write;
use std::path::{Path, PathBuf};

use harness::{Cluster, Payments, Record, eventually, fail, succeed};
use postgres::SimpleQueryMessage;
use postgres::error::SqlState;

const NODES: [u16; 4] = [0, 1, 2, 3];

struct Upgrade {
    cluster: Cluster,
    /// The schemas that have been made, and what using each of them must give.
    schemas: Vec<&'static str>,
    answers: Vec<Vec<Option<String>>>,
    /// Of every payment so far.
    record: Record,
}

impl Upgrade {
    fn make_objects(&mut self, schema: &'static str, node: u16) {
        let mut client = self.cluster.connect(node);
        client
            .batch_execute(&format!("CREATE SCHEMA {schema}; SET search_path = {schema}"))
            .unwrap();
        client.batch_execute(include_str!("objects.sql")).unwrap();
        self.schemas.push(schema);
        if self.answers.is_empty() {
            self.answers = self.use_objects(schema, node);
        }
    }

    fn use_objects(&self, schema: &str, node: u16) -> Vec<Vec<Option<String>>> {
        let sql = format!("SET search_path = {schema}; {}", include_str!("use.sql"));
        let mut messages = Vec::new();
        // A block loses its locks if a busy machine makes a partition fail over.
        eventually("the block ends", || match self.cluster.connect(node).simple_query(&sql) {
            Err(error) if error.code() == Some(&SqlState::T_R_SERIALIZATION_FAILURE) => false,
            result => {
                messages = result.unwrap();
                true
            }
        });
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(row),
            _ => None,
        });
        rows.map(|row| (0..row.len()).map(|at| row.get(at).map(String::from)).collect()).collect()
    }

    /// Asks each node, whichever release it runs, for what either release has written.
    fn check(&self) {
        let mut holders = NODES.map(|node| self.cluster.connect(node));
        for (key, holder) in holders.iter_mut().enumerate() {
            holder.batch_execute(&format!("SELECT pg_advisory_lock({key})")).unwrap();
        }
        for node in NODES {
            self.record.check_none_failed(&self.cluster, node);
            for schema in &self.schemas {
                assert_eq!(self.use_objects(schema, node), self.answers, "{schema} on {node}");
            }
            eventually("a node sees the sessions of all", || {
                let sql = "SELECT FROM pg_locks WHERE locktype = 'advisory' AND granted";
                self.cluster.connect(node).query(sql, &[]).unwrap().len() == NODES.len()
            });
        }
    }

    /// Through a node of this release, whichever the coordinator runs.
    fn check_columns_are_not_mistaken(&self, node: u16) {
        let (mut client, mut admin) = (self.cluster.connect(node), self.cluster.connect(node));
        let create = "CREATE TABLE entries (id int PRIMARY KEY, debit int, credit int)";
        admin.batch_execute(create).unwrap();
        let select = client.prepare("SELECT * FROM entries WHERE id = 1").unwrap();
        let mut copy = client.copy_in("COPY entries FROM STDIN").unwrap();
        copy.write_all(b"1\t500\t0\n").unwrap();
        admin.batch_execute("ALTER TABLE entries DROP debit, ADD fee int").unwrap();
        assert_eq!(copy.finish().unwrap_err().code(), Some(&SqlState::T_R_SERIALIZATION_FAILURE));
        let error = client.query(&select, &[]).unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::FEATURE_NOT_SUPPORTED));
    }

    /// Does something while payments go through all nodes but one.
    fn under_load(&mut self, spared: u16, act: impl FnOnce(&Cluster)) {
        let others = Vec::from_iter(NODES.into_iter().filter(|&node| node != spared));
        let payments = Payments::start(&self.cluster, &others);
        act(&self.cluster);
        self.cluster.wait();
        payments.await_more();
        let Record { acknowledged, refused, errors } = payments.finish();
        self.record.acknowledged.extend(acknowledged);
        self.record.refused.extend(refused);
        self.record.errors.extend(errors);
    }

    /// As the operator is told to.
    fn roll(&mut self, nodes: &[u16], program: &Path) {
        for &node in nodes {
            self.under_load(node, |cluster| {
                cluster.run(&["drain", "--node", &node.to_string()]);
                restart(cluster, node, program);
            });
        }
        self.check();
    }

    /// With no drain, so that the node replays a full log and its partitions fail over.
    fn crash_into(&mut self, nodes: &[u16], program: &Path) {
        for &node in nodes {
            self.under_load(node, |cluster| {
                cluster.kill(node);
                restart(cluster, node, program);
            });
        }
        self.check();
    }

    /// What each node takes the cluster version to be.
    fn versions(&self) -> Vec<u64> {
        let report: serde_json::Value =
            serde_json::from_str(&self.cluster.run(&["status", "--json"])).unwrap();
        let answers = report["answers"].as_array().unwrap();
        answers.iter().map(|status| status["version"].as_u64().unwrap()).collect()
    }
}

fn restart(cluster: &Cluster, node: u16, program: &Path) {
    succeed(&mut cluster.command_by(program, &["restart", "--node", &node.to_string()]));
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_loaded_cluster_rolls_forward_and_back_and_is_finalized() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let new = Path::new(harness::PROGRAM);
    let flags = ["--partitions", "32", "--", "--checkpoint-bytes", "256KiB"];
    let cluster = Cluster::start_by(old, NODES.len() as u16, &flags);
    Payments::create_tables(&cluster);
    let (schemas, answers, record) = Default::default();
    let mut test = Upgrade { cluster, schemas, answers, record };
    test.make_objects("by_old", 0);
    let (before, latest) =
        (test.versions(), shardline_replication::ClusterVersion::LATEST.0.into());
    // Just after a release has been named, there is nothing to finalize.
    let is_newer = before[0] < latest;

    test.roll(&[0, 1], new);
    test.make_objects("by_new", 0);
    test.check_columns_are_not_mistaken(0);
    if is_newer {
        let refusal = fail(&mut test.cluster.command(&["finalize"]));
        assert!(refusal.contains("needs a newer release on node-2, node-3"), "{refusal}");
    }
    test.crash_into(&[2, 3], new);
    assert_eq!(test.cluster.run(&["status"]).contains("cluster finalize"), is_newer);

    test.crash_into(&[0, 1], old);
    test.roll(&[2, 3], old);
    assert_eq!(test.versions(), before);

    test.roll(&NODES, new);
    assert_eq!(test.versions(), before);
    test.under_load(0, |cluster| drop(cluster.run(&["finalize"])));
    assert_eq!(test.versions(), [latest; 4]);
    test.check();

    test.cluster.run(&["stop"]);
    if is_newer {
        let refusal = fail(&mut test.cluster.command_by(old, &["restart", "--node", "3"]));
        assert!(refusal.contains("cannot use the log") && refusal.contains("too old"), "{refusal}");
    }
    test.cluster.run(&["start"]);
    test.cluster.wait();
    if is_newer {
        test.cluster.kill(3);
        std::fs::remove_dir_all(test.cluster.node_dir(3)).unwrap();
        let heard = test.cluster.messages(3).len();
        restart(&test.cluster, 3, old);
        eventually("it is refused", || test.cluster.messages(3)[heard..].contains("too old"));
        let config = format!("host=127.0.0.1 port={} user=shardline", test.cluster.sql_port(3));
        assert!(postgres::Client::connect(&config, postgres::NoTls).is_err());
        test.crash_into(&[3], new);
    }
    assert_eq!(test.versions(), [latest; 4]);
    test.check();
}

/// That release took `schema.table.column` for the nearest table of that name.
#[test]
#[ignore = "run by make test-upgrade"]
fn a_view_that_the_previous_release_misread_is_refused() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = Cluster::start_by(old, 1, &["--partitions", "4"]);
    let setup = "CREATE SCHEMA live; CREATE TABLE live.fares (id int); INSERT INTO live.fares VALUES (1), (2);
        CREATE TABLE fares (id int); INSERT INTO fares VALUES (2);
        CREATE VIEW plain AS SELECT live.fares.id FROM live.fares WHERE id IN (SELECT public.fares.id FROM fares);
        CREATE VIEW misread AS SELECT id FROM live.fares WHERE EXISTS (SELECT FROM fares WHERE id = live.fares.id)";
    cluster.connect(0).batch_execute(setup).unwrap();
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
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

/// That release divided a match among the groups as Perl does.
#[test]
#[ignore = "run by make test-upgrade"]
fn an_index_with_the_previous_releases_matches_is_not_read() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = Cluster::start_by(old, 1, &["--partitions", "4"]);
    let digits = r"(regexp_match(code, '(.*?)(\d+)(.*)'))[2]";
    let setup = format!(
        "CREATE TABLE t (id int PRIMARY KEY, code text); INSERT INTO t VALUES (1, 'abc01234xyz');
        CREATE INDEX whole ON t (({digits})); CREATE INDEX partial ON t (upper(code)) WHERE {digits} = '0';
        CREATE INDEX unaffected ON t (substring(code, 1, 3))"
    );
    cluster.connect(0).batch_execute(&setup).unwrap();
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
    let plan_of = |condition: &str| {
        let (mut client, query) =
            (cluster.connect(0), format!("SELECT id FROM t WHERE {condition}"));
        assert_eq!(client.query(&query, &[]).unwrap().len(), 1, "{query}");
        let plan = client.query(&format!("EXPLAIN {query}"), &[]).unwrap();
        String::from_iter(plan.iter().map(|row| row.get::<_, &str>(0)))
    };
    plan_of(&format!("{digits} = '0'"));
    plan_of(&format!("{digits} = '0' AND upper(code) = 'ABC01234XYZ'"));
    assert!(plan_of("substring(code, 1, 3) = 'abc'").contains("unaffected"));
}

/// For `abc01234xyz` the previous release gave `01234`, and this one gives `0`.
const DIGITS: &str = r"(regexp_match(code, '(.*?)(\d+)(.*)'))[2]";

/// A cluster of this release, not yet finalized, in which the previous one has run some statements.
fn upgraded_after(setup: &str) -> Cluster {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = Cluster::start_by(old, 1, &["--partitions", "4"]);
    cluster.connect(0).batch_execute(setup).unwrap();
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
    cluster
}

/// The first value of each row, or else the error's code.
fn answer(cluster: &Cluster, sql: &str) -> String {
    let first = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => row.get(0).map(String::from),
        _ => None,
    };
    match cluster.connect(0).simple_query(sql) {
        Ok(messages) => Vec::from_iter(messages.iter().filter_map(first)).join(" "),
        Err(error) => error.code().unwrap().code().into(),
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn an_index_with_the_previous_releases_matches_admits_no_duplicate() {
    let tables = ["few", "many", "generated", "excluding"];
    let cluster = upgraded_after(&format!(
        "CREATE TABLE few (id int PRIMARY KEY, code text); CREATE UNIQUE INDEX ON few (({DIGITS}));
        CREATE TABLE many (LIKE few INCLUDING ALL);
        INSERT INTO many SELECT -i FROM generate_series(1, 11000) i;
        CREATE TABLE generated (id int, code text, digits text GENERATED ALWAYS AS ({DIGITS}) STORED PRIMARY KEY);
        CREATE TABLE excluding (id int, code text, EXCLUDE (({DIGITS}) WITH =));
        {}",
        tables.map(|it| format!("INSERT INTO {it} VALUES (1, 'abc01234xyz')")).join(";")
    ));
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
#[ignore = "run by make test-upgrade"]
fn rows_that_the_previous_release_misplaced_are_found_and_moved() {
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int, code text) PARTITION BY LIST (({DIGITS}));
        CREATE TABLE zero PARTITION OF t FOR VALUES IN ('0'); CREATE TABLE rest PARTITION OF t DEFAULT;
        INSERT INTO t SELECT generate_series(1, 3), 'abc01234xyz'"
    ));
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
#[ignore = "run by make test-upgrade"]
fn a_backup_saves_no_value_that_could_not_be_rebuilt() {
    let cluster = upgraded_after(&format!(
        "CREATE FUNCTION digits(code text) RETURNS text IMMUTABLE RETURN {DIGITS};
        CREATE TABLE t (code text, digits text GENERATED ALWAYS AS (digits(code)) STORED CHECK (digits <> '0'));
        INSERT INTO t VALUES ('abc01234xyz')"
    ));
    assert!(fail(&mut cluster.command(&["finalize"])).contains("t_digits_check"));
    let saved =
        "SET shardline.restoring = on; SELECT columns FROM shardline_dump WHERE step = 'rows'";
    assert_eq!(answer(&cluster, saved), "code");
    answer(&cluster, "ALTER TABLE t DROP CONSTRAINT t_digits_check; REINDEX TABLE t");
    assert_eq!(answer(&cluster, saved), "code, digits");
    assert_eq!(answer(&cluster, "SELECT digits FROM t"), "0");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn indexes_on_ordinary_patterns_are_read_throughout_an_upgrade() {
    let expressions = [
        r"regexp_replace(code, '\D', '', 'g')",
        "substring(code FROM '@(.*)$')",
        "code ~ '^(GB|IE)[0-9]{2}'",
        "jsonb_path_query_first(data, '$.id')",
        "~id",
    ];
    let indexes = expressions.map(|it| format!("CREATE INDEX ON t (({it}))")).join(";");
    let cluster =
        upgraded_after(&format!("CREATE TABLE t (id int, code text, data jsonb); {indexes}"));
    for expression in expressions {
        let plan = answer(&cluster, &format!("EXPLAIN SELECT FROM t WHERE ({expression}) = '1'"));
        assert!(plan.contains("Index Scan"), "{expression}: {plan}");
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn an_index_with_the_previous_releases_ties_is_not_read() {
    let cluster = upgraded_after(
        "CREATE TABLE t (id int PRIMARY KEY, a numeric, b numeric); INSERT INTO t VALUES (1, 0.00, 0);
        CREATE UNIQUE INDEX ON t ((greatest(a, 0)::text));
        CREATE TABLE pair (a int, b int); CREATE UNIQUE INDEX ON pair (greatest(a, b), least(a, b))",
    );
    assert_eq!(answer(&cluster, "SELECT id FROM t WHERE greatest(a, 0)::text = '0.00'"), "1");
    assert_eq!(answer(&cluster, "INSERT INTO t VALUES (2, 0.00, 0)"), "23505");
    let plan = "EXPLAIN SELECT FROM pair WHERE greatest(a, b) = 2 AND least(a, b) = 1";
    assert!(answer(&cluster, plan).contains("Index Scan"));
}

#[test]
#[ignore = "run by make test-upgrade"]
fn the_previous_release_can_send_writes_of_an_outdated_index() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = Cluster::start_by(old, 3, &["--partitions", "12"]);
    let setup = format!(
        "CREATE TABLE t (id int PRIMARY KEY, code text); CREATE UNIQUE INDEX ON t (id, ({DIGITS}))"
    );
    cluster.connect(0).batch_execute(&setup).unwrap();
    cluster.kill(1);
    restart(&cluster, 1, Path::new(harness::PROGRAM));
    cluster.run(&["drain", "--node", "2"]);
    let inserts = String::from_iter((0..50).map(|id| format!("INSERT INTO t VALUES ({id}, '1');")));
    let mut outcome = String::new();
    eventually("the block ends", || {
        outcome = answer(&cluster, &format!("BEGIN; {inserts} SELECT count(*) FROM t; COMMIT"));
        outcome != "40001"
    });
    assert_eq!(outcome, "50");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_misplaced_row_is_told_from_its_twin() {
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int, code text) PARTITION BY LIST (({DIGITS}));
        CREATE TABLE zero PARTITION OF t (PRIMARY KEY (id)) FOR VALUES IN ('0');
        CREATE TABLE rest PARTITION OF t (PRIMARY KEY (id)) DEFAULT;
        INSERT INTO t SELECT generate_series(1, 3), 'abc01234xyz'"
    ));
    answer(&cluster, "INSERT INTO t SELECT generate_series(1, 2), 'abc01234xyz'");
    assert_eq!(answer(&cluster, "DELETE FROM t WHERE id = 1 RETURNING id"), "1 1");
    assert_eq!(answer(&cluster, "UPDATE t SET code = '7' WHERE id = 2"), "23505");
    let twice = "DELETE FROM t USING generate_series(1, 3) WHERE id > 1 RETURNING 'gone'";
    assert_eq!(answer(&cluster, twice), "gone gone gone");
    assert_eq!(answer(&cluster, "TABLE t"), "");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn any_rewrite_checks_the_values_that_it_corrects() {
    let digits = format!("digits text GENERATED ALWAYS AS ({DIGITS}) STORED");
    let cluster = upgraded_after(&format!(
        "CREATE TABLE known (digits text PRIMARY KEY); INSERT INTO known VALUES ('01234');
        CREATE TABLE parent (code text, {digits} PRIMARY KEY); INSERT INTO parent VALUES ('abc01234xyz');
        CREATE TABLE user_of_parent (digits text REFERENCES parent); INSERT INTO user_of_parent TABLE known;
        CREATE TABLE child (code text, {digits} REFERENCES known); INSERT INTO child VALUES ('abc01234xyz');
        CREATE TABLE checked (code text, {digits} CHECK (digits <> '0')); INSERT INTO checked VALUES ('abc01234xyz');
        CREATE DOMAIN nonzero AS text CHECK (VALUE <> '0');
        CREATE TABLE typed (code text, digits nonzero GENERATED ALWAYS AS ({DIGITS}) STORED); INSERT INTO typed VALUES ('abc01234xyz')"
    ));
    let alter = |change: &str| {
        ["parent", "child", "checked"]
            .map(|it| answer(&cluster, &format!("ALTER TABLE {it} {change}")))
    };
    assert_eq!(alter("ADD luck float DEFAULT random()"), ["23503", "23503", "23514"]);
    assert_eq!(alter("ADD luck float DEFAULT random(), DROP digits CASCADE"), ["", "", ""]);
    assert!(fail(&mut cluster.command(&["finalize"])).contains("value for domain nonzero"));
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_write_by_way_of_the_parent_removes_stale_entries() {
    let tables = ["plain", "uniq", "keyed"];
    let cluster = upgraded_after(&format!(
        "CREATE TABLE plain (id int, zone int, code text) PARTITION BY RANGE (id);
        CREATE TABLE uniq (LIKE plain) PARTITION BY RANGE (id);
        CREATE TABLE keyed (LIKE plain, digits text GENERATED ALWAYS AS ({DIGITS}) STORED, PRIMARY KEY (id, digits))
            PARTITION BY RANGE (id);
        CREATE INDEX ON plain (zone, ({DIGITS})); CREATE UNIQUE INDEX ON uniq (zone, id, ({DIGITS}));
        {}",
        String::from_iter(tables.map(|it| format!(
            "CREATE TABLE {it}_rest PARTITION OF {it} DEFAULT;
            INSERT INTO {it} SELECT generate_series(1, 4), 1, 'abc01234xyz';"
        )))
    ));
    for table in tables {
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
#[ignore = "run by make test-upgrade"]
fn an_entry_that_the_previous_release_left_behind_leads_to_no_row() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, zone int, code text, digits text GENERATED ALWAYS AS ({DIGITS}) STORED)
            PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT;
        CREATE UNIQUE INDEX by_zone ON rest (zone, ({DIGITS})); CREATE INDEX ON t (code, upper(digits))"
    ));
    answer(&cluster, "INSERT INTO t SELECT id, id, 'abc01234xyz' FROM generate_series(1, 3) id");
    cluster.kill(0);
    restart(&cluster, 0, old);
    answer(&cluster, "UPDATE t SET zone = 4, code = '7' WHERE id = 1; DELETE FROM t WHERE id = 2");
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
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
#[ignore = "run by make test-upgrade"]
fn an_entry_that_the_previous_release_left_behind_is_no_parent() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, zone int, code text, digits text GENERATED ALWAYS AS ({DIGITS}) STORED,
            UNIQUE (id, zone, digits)) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT;
        CREATE TABLE of_root (id int, zone int, digits text, FOREIGN KEY (id, zone, digits) REFERENCES t (id, zone, digits));
        CREATE TABLE of_leaf (LIKE of_root, FOREIGN KEY (id, zone, digits) REFERENCES rest (id, zone, digits))"
    ));
    answer(&cluster, "INSERT INTO t SELECT generate_series(1, 3), 1, 'abc01234xyz'");
    cluster.kill(0);
    restart(&cluster, 0, old);
    answer(&cluster, "UPDATE t SET zone = 2 WHERE id = 1; DELETE FROM t WHERE id = 2");
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
    for child in ["of_root", "of_leaf"] {
        let insert =
            |id: u8| answer(&cluster, &format!("INSERT INTO {child} VALUES ({id}, 1, '0')"));
        assert_eq!([1, 2, 3, 4].map(insert), ["23503", "23503", "", "23503"], "{child}");
    }
    cluster.run(&["finalize"]);
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_reference_tables_outdated_index_is_kept_up() {
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, code text); CREATE UNIQUE INDEX ON t (({DIGITS}));
        SELECT create_reference_table('t')"
    ));
    assert_eq!(answer(&cluster, "INSERT INTO t VALUES (1, '7')"), "");
    assert_eq!(answer(&cluster, "INSERT INTO t VALUES (2, '7')"), "23505");
    assert_eq!(answer(&cluster, "TABLE t"), "1");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_foreign_key_holds_when_the_one_that_shared_its_copy_is_dropped() {
    let cluster = upgraded_after(
        "CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1);
        CREATE TABLE rides (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
        CREATE TABLE part PARTITION OF rides DEFAULT PARTITION BY LIST (rider);
        CREATE TABLE leaf PARTITION OF part DEFAULT; INSERT INTO rides VALUES (1, 1);
        ALTER TABLE rides ADD CONSTRAINT again FOREIGN KEY (rider) REFERENCES riders",
    );
    assert_eq!(answer(&cluster, "ALTER TABLE rides DROP CONSTRAINT again"), "");
    assert_eq!(answer(&cluster, "INSERT INTO rides VALUES (7, 1)"), "23503");
    assert_eq!(answer(&cluster, "DELETE FROM riders"), "23503");
    let sql = "ALTER TABLE rides DROP CONSTRAINT rides_rider_fkey; INSERT INTO rides VALUES (7, 1)";
    assert_eq!(answer(&cluster, sql), "");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn an_entry_left_behind_is_no_parent_for_a_participant_or_a_deferred_key() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, code text, digits text GENERATED ALWAYS AS ({DIGITS}) STORED,
            UNIQUE (id, digits)) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT;
        CREATE TABLE near (id int PRIMARY KEY, digits text, FOREIGN KEY (id, digits) REFERENCES rest (id, digits));
        CREATE TABLE late (id int, digits text, FOREIGN KEY (id, digits) REFERENCES t (id, digits) INITIALLY DEFERRED);
        INSERT INTO near SELECT generate_series(1, 16)"
    ));
    answer(&cluster, "INSERT INTO t SELECT generate_series(1, 16), 'abc01234xyz'");
    cluster.kill(0);
    restart(&cluster, 0, old);
    answer(&cluster, "DELETE FROM t");
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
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
#[ignore = "run by make test-upgrade"]
fn finalizing_gives_each_foreign_key_its_own_copies() {
    let tables = ["dropped", "orphaned", "both_"].map(|it| {
        format!(
            "CREATE TABLE {it} (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
            CREATE TABLE {it}_part PARTITION OF {it} DEFAULT PARTITION BY LIST (rider);
            CREATE TABLE {it}_leaf PARTITION OF {it}_part DEFAULT; INSERT INTO {it} VALUES (1, 1);
            ALTER TABLE {it} ADD CONSTRAINT again FOREIGN KEY (rider) REFERENCES riders;"
        )
    });
    let cluster = upgraded_after(&format!(
        "CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1); {}
        ALTER TABLE dropped DROP CONSTRAINT again; ALTER TABLE orphaned DROP CONSTRAINT again;
        INSERT INTO orphaned VALUES (8, 1)",
        tables.concat()
    ));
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
#[ignore = "run by make test-upgrade"]
fn an_entry_left_behind_does_not_take_a_unique_key() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, zone int, code text) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT; CREATE UNIQUE INDEX ON rest (zone, ({DIGITS}));
        CREATE TABLE late (id int PRIMARY KEY, code text, digits text GENERATED ALWAYS AS ({DIGITS}) STORED)
            PARTITION BY RANGE (id);
        CREATE TABLE later PARTITION OF late DEFAULT; ALTER TABLE later ADD UNIQUE (digits) DEFERRABLE"
    ));
    let late = |id: u8| answer(&cluster, &format!("INSERT INTO late VALUES ({id}, 'abc01234xyz')"));
    late(1);
    answer(&cluster, "INSERT INTO t SELECT i, i, 'abc01234xyz' FROM generate_series(1, 4) i");
    cluster.kill(0);
    restart(&cluster, 0, old);
    answer(
        &cluster,
        "DELETE FROM t WHERE id < 4; UPDATE t SET zone = 9, code = '5'; DELETE FROM late",
    );
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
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
#[ignore = "run by make test-upgrade"]
fn expiry_does_not_write_for_a_condition_of_unknown_origin() {
    let triggers = [
        "WHEN (note('unknown')) EXECUTE FUNCTION take()",
        "WHEN (is_wanted()) EXECUTE FUNCTION take('reading')",
        "EXECUTE FUNCTION take('audit')",
    ];
    let tables = triggers.iter().enumerate().map(|(n, action)| {
        format!(
            "CREATE TABLE t{n} AS SELECT date '2000-01-01' AS at;
            CREATE TRIGGER it AFTER DELETE ON t{n} FOR EACH ROW {action};"
        )
    });
    let cluster = upgraded_after(&format!(
        "CREATE TABLE calls (way text); CREATE TABLE t3 AS SELECT date '2000-01-01' AS at;
        CREATE FUNCTION note(way text) RETURNS bool LANGUAGE sql AS 'INSERT INTO calls VALUES (way) RETURNING false';
        CREATE FUNCTION is_wanted() RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) >= 0 FROM calls); END';
        CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM note(TG_ARGV[0]); RETURN OLD; END'; {}",
        String::from_iter(tables)
    ));
    cluster.run(&["finalize"]);
    let known = "CREATE TRIGGER it AFTER DELETE ON t3 FOR EACH ROW WHEN (note('known')) EXECUTE FUNCTION take()";
    assert_eq!(answer(&cluster, known), "");
    let (restored, dir) =
        (Cluster::start_with(1, &["--partitions", "4"]), cluster.dir().join("backup"));
    succeed(harness::shardline().args(["backup", &cluster.sql_address(0), "--to"]).arg(&dir));
    succeed(harness::shardline().args(["restore", &restored.sql_address(0), "--from"]).arg(&dir));
    for cluster in [&cluster, &restored] {
        for n in 0..4 {
            answer(cluster, &format!("ALTER TABLE t{n} SET (ttl_expiration_expression = 'at')"));
        }
        let swept = "SELECT count(swept_at) FROM shardline_expiry";
        eventually("all are swept", || answer(cluster, swept) == "16");
        assert_eq!(answer(cluster, "TABLE calls ORDER BY 1"), "audit known reading");
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_deferred_trigger_reads_no_more_while_the_previous_release_runs() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = Cluster::start_by(old, 3, &["--partitions", "6"]);
    let replace = |value: &str| {
        let body = format!("BEGIN INSERT INTO log VALUES ({value}); RETURN NULL; END");
        answer(
            &cluster,
            &format!(
                "CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS '{body}'"
            ),
        )
    };
    answer(&cluster, "CREATE TABLE t (id int PRIMARY KEY, fare int); CREATE TABLE log (n int)");
    replace("NEW.id");
    let trigger = "CREATE CONSTRAINT TRIGGER it AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note()";
    assert_eq!(answer(&cluster, trigger), "");
    let upgrade = |node| {
        cluster.kill(node);
        restart(&cluster, node, Path::new(harness::PROGRAM));
        cluster.wait();
    };
    upgrade(0);
    upgrade(1);
    assert_eq!([replace("OLD.fare"), replace("NEW.id + 1")], ["0A000", ""]);
    upgrade(2);
    assert_eq!(replace("OLD.fare"), "");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_recursive_view_whose_first_term_has_a_length_is_read_and_restored() {
    let source = upgraded_after(
        "CREATE TABLE stops (id int PRIMARY KEY, name varchar(3));
        INSERT INTO stops VALUES (1, 'a'), (2, 'b');
        CREATE VIEW routes AS WITH RECURSIVE r (n, path) AS (
            SELECT id, ARRAY[name] FROM stops WHERE id = 1
            UNION ALL SELECT id, path || name FROM r JOIN stops ON id = n + 1) TABLE r;
        CREATE VIEW long AS WITH RECURSIVE r (s) AS (
            SELECT name FROM stops UNION SELECT (s || 'x')::varchar FROM r) TABLE r",
    );
    source.run(&["finalize"]);
    let (target, dir) = (Cluster::start(1), source.dir().join("backup"));
    succeed(harness::shardline().args(["backup", &source.sql_address(0), "--to"]).arg(&dir));
    succeed(harness::shardline().args(["restore", &target.sql_address(0), "--from"]).arg(&dir));
    for cluster in [&source, &target] {
        assert_eq!(answer(cluster, "SELECT path FROM routes ORDER BY n"), "{a} {a,b}");
        assert_eq!(answer(cluster, "TABLE long"), "22001");
    }
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_view_whose_strings_the_previous_release_left_unsettled_is_restored() {
    let source = upgraded_after(
        "CREATE TABLE t (id int); CREATE TYPE stamp AS (at timestamptz);
        CREATE VIEW named AS SELECT 't'::regclass AS name UNION SELECT 't';
        CREATE VIEW parted AS SELECT (ROW('2030-01'\n'-01')::stamp).at",
    );
    source.run(&["finalize"]);
    let (target, dir) = (Cluster::start(1), source.dir().join("backup"));
    succeed(harness::shardline().args(["backup", &source.sql_address(0), "--to"]).arg(&dir));
    succeed(harness::shardline().args(["restore", &target.sql_address(0), "--from"]).arg(&dir));
    assert_eq!(answer(&target, "SELECT name::text FROM named"), "t");
    assert_eq!(answer(&target, "TABLE parted"), "2030-01-01 00:00:00+00");
}

#[test]
#[ignore = "run by make test-upgrade"]
fn a_reference_table_keeps_the_rows_that_take_a_key_from_an_entry_left_behind() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = upgraded_after(&format!(
        "CREATE TABLE t (id int PRIMARY KEY, zone int, code text) PARTITION BY RANGE (id);
        CREATE TABLE rest PARTITION OF t DEFAULT; CREATE UNIQUE INDEX ON rest (zone, ({DIGITS}));
        SELECT create_reference_table('rest')"
    ));
    let insert = |rows: &str| {
        answer(&cluster, &format!("INSERT INTO t SELECT *, 'abc01234xyz' FROM (VALUES {rows}) v"))
    };
    insert("(1, 1), (2, 2)");
    cluster.kill(0);
    restart(&cluster, 0, old);
    answer(&cluster, "DELETE FROM t");
    cluster.kill(0);
    restart(&cluster, 0, Path::new(harness::PROGRAM));
    let answers = ["(11, 1), (13, 3)", "(21, 1), (24, 4)", "(12, 2), (22, 2)"].map(insert);
    assert_eq!(answer(&cluster, "SELECT id FROM t ORDER BY id"), "11 13");
    assert_eq!(answers, ["", "23505", "23505"]);
    cluster.run(&["finalize"]);
}

#[test]
#[ignore = "run by make test-upgrade"]
fn finalizing_copies_a_foreign_key_to_a_table_whose_triggers_are_disabled() {
    let cluster = upgraded_after(
        "CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1);
        CREATE TABLE rides (rider int REFERENCES riders, n int) PARTITION BY LIST (n);
        CREATE TABLE rest PARTITION OF rides DEFAULT; INSERT INTO rides VALUES (1, 1);
        ALTER TABLE rides ADD FOREIGN KEY (rider) REFERENCES riders;
        ALTER TABLE riders DISABLE TRIGGER ALL",
    );
    cluster.run(&["finalize"]);
    assert_eq!(answer(&cluster, "CREATE TABLE second PARTITION OF rides FOR VALUES IN (2)"), "");
    assert_eq!(answer(&cluster, "INSERT INTO rides VALUES (7, 2)"), "23503");
    assert_eq!(answer(&cluster, "DELETE FROM riders RETURNING id"), "1");
}

/// That release would drop the key with the index.
#[test]
#[ignore = "run by make test-upgrade"]
fn a_partitions_key_is_not_adopted_until_the_upgrade_is_finalized() {
    let old = &PathBuf::from(std::env::var_os("PREVIOUS_RELEASE").expect("the path of its binary"));
    let cluster = Cluster::start_by(old, 1, &["--partitions", "4"]);
    let setup = "CREATE TABLE rides (id int NOT NULL) PARTITION BY LIST (id);
        CREATE TABLE rest PARTITION OF rides (PRIMARY KEY (id)) DEFAULT; INSERT INTO rides VALUES (1)";
    cluster.connect(0).batch_execute(setup).unwrap();
    let new = Path::new(harness::PROGRAM);
    for (program, sql) in
        [(new, "CREATE UNIQUE INDEX once ON rides (id)"), (old, "DROP INDEX once")]
    {
        cluster.kill(0);
        restart(&cluster, 0, program);
        cluster.connect(0).batch_execute(sql).unwrap();
    }
    let error = cluster.connect(0).batch_execute("INSERT INTO rides VALUES (1)").unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::UNIQUE_VIOLATION));
}
