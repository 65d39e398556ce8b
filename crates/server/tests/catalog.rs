//! PostgreSQL's own tools read our catalog as they read PostgreSQL's, and move databases in and out.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use shardline_oracle::Reference;

use crate::harness::{self, Cluster, Payments, eventually, shardline, succeed};

/// PostgreSQL must be able to restore this too.
const EXPIRY: &str = "ALTER TABLE trips SET (ttl_expiration_expression =
    $$now() + interval '2 days' /* it's */ / (rider % 2 + 2)$$)";
const SCHEMA: &str = "tests/catalog/schema.sql";
const ROLES: &str = "CREATE ROLE gate LOGIN; CREATE ROLE clerks; GRANT clerks TO gate";
/// Counts the accounts that disagree with the ledger of [`Payments`].
const WRONG_BALANCES: &str = "SELECT count(*) FROM accounts a WHERE balance <>
    (SELECT count(*) FILTER (WHERE l.id * 7919 % 97 = a.id) - count(*) FILTER (WHERE l.id % 100 = a.id)
     FROM ledger l)";

/// A database on a server of either kind.
struct Database {
    host: String,
    port: u16,
    name: &'static str,
}

impl Database {
    fn of_cluster(cluster: &Cluster) -> Database {
        Database { host: "127.0.0.1".into(), port: cluster.sql_port(0), name: "shardline" }
    }

    fn of_postgres(postgres: &Reference) -> Database {
        let host = postgres.host().display().to_string();
        Database { host, port: 5432, name: "postgres" }.create("shardline")
    }

    fn create(&self, name: &'static str) -> Database {
        self.ask(&format!("CREATE DATABASE {name}"));
        Database { host: self.host.clone(), port: self.port, name }
    }

    fn tool(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.args(["-h", &self.host, "-p", &self.port.to_string()]);
        command.args(["-U", "shardline", "-d", self.name]);
        command
    }

    #[track_caller]
    fn ask(&self, sql: &str) -> String {
        succeed(self.tool("psql").args(["-XAqt", "-c", sql]))
    }

    #[track_caller]
    fn run(&self, script: impl AsRef<Path>) {
        succeed(
            self.tool("psql").args(["-Xq", "-v", "ON_ERROR_STOP=1", "-f"]).arg(script.as_ref()),
        );
    }

    /// By way of an archive or of a plain script. No error may be ignored.
    #[track_caller]
    fn copy_to(&self, target: &Database, format: &str) {
        let file = tempfile::NamedTempFile::new().unwrap();
        succeed(self.tool("pg_dump").args(["--format", format, "--file"]).arg(file.path()));
        match format {
            "plain" => target.run(file.path()),
            _ => _ = succeed(target.tool("pg_restore").arg("--exit-on-error").arg(file.path())),
        }
    }

    /// The lines of a dump. Rows come in no order.
    fn contents(&self) -> BTreeSet<String> {
        let dump = succeed(&mut self.tool("pg_dump"));
        let is_noise = |line: &str| line.starts_with("--") || line.contains("restrict ");
        let lines =
            dump.lines().filter(|line| !is_noise(line) && !line.contains("SCHEMA public OWNER"));
        lines.map(String::from).collect()
    }
}

#[track_caller]
fn assert_same(left: &Database, right: &Database) {
    let (left, right) = (left.contents(), right.contents());
    assert_eq!(Vec::from_iter(left.symmetric_difference(&right)), Vec::<&String>::new());
}

#[test]
fn psql_and_drivers_get_postgresqls_answers() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let [theirs, ours] =
        [Database::of_postgres(&postgres), Database::of_cluster(&cluster)].map(|it| {
            it.ask(ROLES);
            it.run(SCHEMA);
            let output =
                it.tool("psql").args(["-XAe", "-f", "tests/catalog/questions.sql"]).output();
            let output = output.unwrap();
            String::from_utf8([output.stderr, output.stdout].concat()).unwrap()
        });
    for (number, (theirs, ours)) in theirs.lines().zip(ours.lines()).enumerate() {
        assert_eq!(ours, theirs, "in line {number}");
    }
    assert_eq!(ours, theirs);
}

#[test]
fn a_database_moves_in_and_out_unchanged() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let (original, ours) = (Database::of_postgres(&postgres), Database::of_cluster(&cluster));
    original.ask(ROLES);
    original.run(SCHEMA);
    ours.ask(ROLES);
    for format in ["plain", "custom"] {
        let (moved, returned) = (ours.create(format), original.create(format));
        original.copy_to(&moved, format);
        moved.copy_to(&returned, format);
        assert_same(&original, &returned);
    }
    // What was written here, and not printed by PostgreSQL, means the same there.
    let returned = original.create("returned");
    ours.run(SCHEMA);
    ours.copy_to(&returned, "plain");
    assert_same(&original, &returned);
}

#[test]
fn a_dump_compares_citext_as_the_original_does() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start(1);
    let (theirs, ours) = (Database::of_postgres(&postgres), Database::of_cluster(&cluster));
    ours.ask(
        "CREATE EXTENSION citext;  CREATE TABLE users (name citext CHECK (name<>'root'));
         INSERT INTO users VALUES ('Ada');
         CREATE VIEW v AS SELECT name = 'ada' a, name > 'a' b, name IN ('x', 'ADA') c,
             name NOT IN ('ADA') d, name LIKE 'a' || '%' e, name NOT LIKE 'ada' f, name ~ '^a' g,
             name = ANY ('{ADA}') h, name IN (SELECT 'ADA'::citext) i, name::text = 'ada' j,
             name NOT IN (SELECT 'ADA'::citext) k, name <> ALL (SELECT 'ADA'::citext) l,
             users.name BETWEEN 'a' AND 'B' m, name NOT BETWEEN SYMMETRIC 'b'::citext AND 'a' n,
             true AND (name) IS DISTINCT FROM 'ADA' o, coalesce(name, 'x') IS NOT DISTINCT FROM 'ada' p,
             CASE name WHEN 'x' THEN CASE WHEN true THEN 1 END WHEN 'ADA' THEN 2 END q,
             (SELECT max(x) FROM (VALUES ('a'::citext), ('B')) s (x)) r,
             NULLIF(name, 'ADA') IS NULL s, (name, 1) = ('ADA', 1) t, (name, 1) IN (('ADA', 1), ('x', 2)) u,
             (name, 1) IN (SELECT 'ADA'::citext, 1) v, (name, 1) IS DISTINCT FROM ('ADA', 1) w,
             (SELECT count(*) FROM users JOIN (SELECT 'ada'::citext AS name) s USING (name)) x,
             (SELECT count(*) FROM users NATURAL JOIN (SELECT 'ada'::citext AS name) s) y,
             length(name) z FROM users;
         CREATE FUNCTION length(citext) RETURNS int RETURN 99",
    );
    let again = ours.create("again");
    for target in [&theirs, &again] {
        ours.copy_to(target, "plain");
        assert_eq!(target.ask("TABLE v"), ours.ask("TABLE v"));
        assert!(
            harness::fail(target.tool("psql").args(["-c", "INSERT INTO users VALUES ('ROOT')"]))
                .contains("check")
        );
    }
}

#[test]
fn a_dump_under_load_is_consistent_and_keeps_the_distribution() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start_with(3, &["--partitions", "8"]);
    let source = Database::of_cluster(&cluster);
    Payments::create_tables(&cluster);
    source.ask(
        "CREATE TABLE fares (id int PRIMARY KEY, fare int); SELECT create_reference_table('fares');
         CREATE TABLE trips (id int PRIMARY KEY, rider int); SELECT create_distributed_table('trips', 'rider');
         CREATE TABLE days (day date PRIMARY KEY); SELECT create_distributed_table('days', 'day', interval '7 days');
         INSERT INTO fares VALUES (1, 150); INSERT INTO trips VALUES (1, 7), (2, 8)",
    );
    let (ours, theirs) = (source.create("copy"), Database::of_postgres(&postgres));
    source.ask(EXPIRY);
    source.ask("CREATE PUBLICATION archive FOR TABLE trips WITH (publish_expiry = false)");
    let payments = Payments::start(&cluster, &[1, 2]);
    source.copy_to(&ours, "custom");
    payments.await_more();
    payments.finish().check_none_failed(&cluster, 0);
    ours.copy_to(&theirs, "plain");

    assert_eq!(theirs.ask(WRONG_BALANCES), "0\n");
    let all = "SELECT count(*) > 0, count(*), sum(id) FROM ledger; TABLE fares; SELECT sum(rider) FROM trips";
    assert!(ours.ask(all).starts_with("t|"));
    assert_eq!(ours.ask(all), theirs.ask(all));
    let publication = "SELECT sql FROM shardline_dump WHERE sql LIKE '% PUBLICATION %'";
    assert_eq!(ours.ask(publication), source.ask(publication));
    let distribution = "SELECT * FROM shardline_tables ORDER BY 1";
    assert_eq!(ours.ask(distribution), source.ask(distribution));
}

/// The dump is held up between the accounts and the ledger, by a table that overfills its pipe.
#[test]
fn a_dump_that_a_failover_interrupts_fails_or_is_consistent() {
    let cluster = Cluster::start_with(4, &["--partitions", "8"]);
    let source = Database::of_cluster(&cluster);
    Payments::create_tables(&cluster);
    source
        .ask("CREATE TABLE filler AS SELECT n, repeat('x', 1000) FROM generate_series(1, 1000) n");
    let payments = Payments::start(&cluster, &[1, 2]);
    for (name, victim) in [("undisturbed", None), ("interrupted", Some(3)), ("afterwards", None)] {
        let before = source.ask("SELECT count(*) FROM ledger");
        let mut dump = source.tool("pg_dump").stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(dump.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut script = Vec::new();
        while !script.last().is_some_and(|line: &String| line.starts_with("COPY public.filler")) {
            script.push(lines.next().unwrap());
        }
        victim.into_iter().for_each(|node| cluster.kill(node));
        payments.await_more();
        script.extend(lines);
        if !dump.wait().unwrap().success() {
            assert!(victim.is_some(), "the dump {name} failed");
            continue;
        }
        let (copy, file) = (source.create(name), tempfile::NamedTempFile::new().unwrap());
        std::fs::write(file.path(), script.join("\n")).unwrap();
        copy.run(file.path());
        assert_eq!(copy.ask(WRONG_BALANCES), "0\n", "{name}");
        assert_eq!(copy.ask(&format!("SELECT count(*) >= {before} FROM ledger")), "t\n", "{name}");
    }
    payments.finish().check(&cluster, 0);
}

#[test]
fn every_psql_listing_runs() {
    const LISTINGS: &str = "d da dA dAc dAf dAo dAp db dc dconfig dC dd dD ddp dE des det deu dew \
        df dfa dfn dfp dft dfw dF dFd dFp dFt dg di dl dL dm dn do dO dp dP dPi dPt dPn drds dRp \
        dRs ds dt dT du dv dx dX dy l z";
    let cluster = Cluster::start_with(1, &["--partitions", "4"]);
    let database = Database::of_cluster(&cluster);
    database.ask(ROLES);
    database.run(SCHEMA);
    let file = tempfile::NamedTempFile::new().unwrap();
    let variants = |it| format!("\\{it}\n\\{it}S\n\\{it}+\n\\{it}+ *r*s\n");
    std::fs::write(file.path(), String::from_iter(LISTINGS.split(' ').map(variants))).unwrap();
    let output = database.tool("psql").arg("-Xqf").arg(file.path()).output().unwrap();
    let complaints = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && !complaints.contains("ERROR"), "{complaints}");
}

#[test]
fn every_system_relation_is_there_or_is_refused_by_name() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let relations = include_str!("../../planner/src/system/postgres/relations.txt");
    assert_eq!(
        Database::of_postgres(&postgres).ask(include_str!("catalog/relations.sql")),
        relations
    );
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    for (head, columns) in relations.lines().filter_map(|line| line.split_once(": ")) {
        let (name, kind) = head.split_once(' ').unwrap();
        let columns = columns.split(", ").filter_map(|column| column.split(' ').next());
        let columns = Vec::from_iter(columns.map(|column| format!("\"{column}\""))).join(", ");
        if let Err(error) = client.batch_execute(&format!("SELECT {columns} FROM {name}")) {
            let message = error.as_db_error().unwrap().message();
            let is_catalog_table = kind.starts_with('r') && name.starts_with("pg_catalog");
            assert!(!is_catalog_table && message.contains("system relation"), "{name}: {message}");
        }
    }
}

#[test]
fn a_prepared_statement_tells_which_columns_it_repeats() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE t (gone int, a int, b text); ALTER TABLE t DROP gone;
        CREATE VIEW v AS SELECT b, a FROM t";
    client.batch_execute(schema).unwrap();
    let attribute = "SELECT attrelid::regclass || '.' || attname FROM pg_attribute
        WHERE attrelid = $1 AND attnum = $2";
    for (sql, expected) in [
        ("SELECT *, a + 1, a::oid FROM t ORDER BY (SELECT a FROM v)", "t.a t.b - -"),
        ("SELECT v.a AS x, count(*), t.b FROM t LEFT JOIN v ON true GROUP BY 1, 3", "v.a - t.b"),
        ("INSERT INTO t SELECT a, b FROM v RETURNING b, 1", "t.b -"),
        ("SELECT a FROM t UNION SELECT a FROM t", "-"),
        ("EXPLAIN SELECT b FROM t", "-"),
    ] {
        let statement = client.prepare(sql).unwrap();
        let origins = statement.columns().iter().map(|it| match (it.table_oid(), it.column_id()) {
            (Some(table), Some(at)) => client.query_one(attribute, &[&table, &at]).unwrap().get(0),
            _ => String::from("-"),
        });
        assert_eq!(Vec::from_iter(origins).join(" "), expected, "{sql}");
    }
}

#[test]
fn a_dump_keeps_the_rights_to_an_extensions_functions() {
    let clusters = [(); 2].map(|()| Cluster::start_with(1, &["--partitions", "2"]));
    let [source, target] = clusters.each_ref().map(Database::of_cluster);
    for database in [&source, &target] {
        database.ask("CREATE ROLE guest; CREATE ROLE gate");
    }
    source.ask(
        "CREATE EXTENSION pgcrypto; REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC;
        GRANT ALL ON ALL FUNCTIONS IN SCHEMA public TO gate; CREATE EXTENSION \"uuid-ossp\"",
    );
    source.copy_to(&target, "custom");
    let (client, digest) = (&mut clusters[1].connect(0), "digest('a', 'md5')");
    let answers = [("guest", digest), ("gate", digest), ("guest", "uuid_generate_v4()")].map(
        |(role, call)| {
            crate::harness::ask(client, &format!("SET ROLE {role}; SELECT {call} IS NULL"))
        },
    );
    assert_eq!(answers, ["42501", "f", "f"]);
    assert_eq!(source.ask("SELECT count(*) FROM pg_proc WHERE proacl IS NOT NULL").trim(), "0");

    let Some(postgres) = Reference::start().unwrap() else { return };
    let theirs = Database::of_postgres(&postgres);
    theirs.ask("CREATE ROLE guest; CREATE ROLE gate");
    source.copy_to(&theirs, "plain");
    let rights = "SELECT bool_and(has_function_privilege('gate', objid, 'EXECUTE')
            AND NOT has_function_privilege('guest', objid, 'EXECUTE'))
        FROM pg_depend JOIN pg_extension e ON e.oid = refobjid WHERE extname = 'pgcrypto'";
    assert_eq!(theirs.ask(rights).trim(), "t");
}

#[test]
fn a_dump_starts_no_expiry() {
    let clusters = [(); 2].map(|()| Cluster::start_with(1, &["--partitions", "2"]));
    let [source, target] = clusters.each_ref().map(Database::of_cluster);
    source.ask(
        "CREATE TABLE plain (at date) WITH (ttl_expiration_expression = 'at');
        CREATE TABLE parent (id int PRIMARY KEY, at date) WITH (ttl_expiration_expression = 'at');
        CREATE TABLE child (id int PRIMARY KEY REFERENCES parent ON DELETE CASCADE);
        CREATE PUBLICATION archive FOR TABLE child;
        SELECT shardline_pause_expiry('plain'), shardline_pause_expiry('parent');
        INSERT INTO plain VALUES ('2020-01-01'); INSERT INTO parent VALUES (1, '2020-01-01');
        INSERT INTO child VALUES (1)",
    );
    source.copy_to(&target, "custom");
    let count = |rows: &str| target.ask(&format!("SELECT count(*) FROM {rows}")).trim().to_owned();
    eventually("an unpublished table waits too", || {
        count("shardline_expiry WHERE error LIKE '%plain%restore%'") != "0"
    });
    assert_eq!(count("plain"), "1");
    target.ask("SELECT shardline_resume_expiry('plain')");
    eventually("it expires once resumed", || count("plain") == "0");
    eventually("the view says why", || {
        count("shardline_expiry WHERE error LIKE '%parent%restore%'") != "0"
    });
    assert_eq!(count("child"), "1");
    target.ask("SELECT shardline_resume_expiry('parent'), shardline_resume_expiry('child')");
    target.ask("ALTER TABLE plain RESET (ttl)");
    eventually("expiry goes on", || count("child") == "0");
}

/// No table has an expiry at the time of the copy.
#[test]
fn a_dump_and_a_backup_keep_the_pause_of_a_table_without_an_expiry() {
    let clusters = [(); 3].map(|()| Cluster::start_with(1, &["--partitions", "1"]));
    let [source, dumped, restored] = clusters.each_ref().map(Database::of_cluster);
    source.ask(
        "CREATE TABLE paused (n int, at date) PARTITION BY LIST (n);
        CREATE TABLE free (LIKE paused) PARTITION BY LIST (n); CREATE TABLE plain (LIKE paused);
        SELECT shardline_pause_expiry('paused'), shardline_pause_expiry('plain')",
    );
    source.copy_to(&dumped, "plain");
    let backup = clusters[0].dir().join("backup");
    succeed(shardline().args(["backup", &clusters[0].sql_address(0), "--to"]).arg(&backup));
    succeed(shardline().args(["restore", &clusters[2].sql_address(0), "--from"]).arg(&backup));
    for copy in [dumped, restored] {
        let expiry = "(ttl_expiration_expression = 'at')";
        copy.ask(&format!(
            "CREATE TABLE kept PARTITION OF paused DEFAULT WITH {expiry};
            CREATE TABLE swept PARTITION OF free DEFAULT WITH {expiry};
            ALTER TABLE plain SET {expiry}; INSERT INTO free VALUES (1, '2020-01-01');
            INSERT INTO paused TABLE free; INSERT INTO plain TABLE free"
        ));
        let count = |rows: &str| copy.ask(&format!("SELECT count(*) FROM {rows}"));
        eventually("every table has had its sweep", || {
            count("shardline_expiry WHERE swept_at IS NOT NULL OR error IS NOT NULL") == "3\n"
        });
        eventually("the free table's row expires", || count("free") == "0\n");
        assert_eq!([count("paused"), count("plain")], ["1\n", "1\n"]);
    }
}

#[test]
fn a_dumped_view_with_named_columns_takes_writes_and_a_check_follows_its_table() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start(1);
    let ours = Database::of_cluster(&cluster);
    ours.ask(
        "CREATE TABLE old (a int, b int, CHECK (old IS NOT NULL)); ALTER TABLE old RENAME TO t;
        CREATE VIEW positive (x, y) AS SELECT * FROM t WHERE a > 0 WITH CHECK OPTION;
        CREATE TABLE u (x int); CREATE VIEW joined (x) AS SELECT b FROM t, u ORDER BY x;
        CREATE VIEW common (x) AS WITH w AS (SELECT a FROM t WHERE a IN (SELECT x FROM u)) TABLE w;
        CREATE VIEW swapped (b, a) AS SELECT a AS first, b, a + b sum FROM t ORDER BY b, a",
    );
    for copy in [ours.create("copy"), Database::of_postgres(&postgres)] {
        ours.copy_to(&copy, "plain");
        copy.ask("SELECT x FROM joined JOIN common USING (x)");
        copy.ask("INSERT INTO positive (x, y) VALUES (1, 9); INSERT INTO swapped VALUES (2, 3)");
        assert_eq!(copy.ask("SELECT b, a, sum FROM swapped"), "2|3|5\n1|9|10\n");
    }
}
