//! Our SQL gives PostgreSQL's answers, on one node and on several.
//!
//! Cases that need only statements and their answers are files, which `sql_files.rs` runs.

use std::error::Error;
use std::io::Write;

use postgres::types::private::BytesMut;
use postgres::types::{IsNull, ToSql, Type, accepts, to_sql_checked};
use shardline_oracle::{Generator, Reference, compare};

use crate::harness::Cluster;
use crate::sessions::ask;

#[track_caller]
fn assert_none(failures: Vec<String>) {
    assert!(failures.is_empty(), "{} failed:\n\n{}", failures.len(), failures.join("\n"));
}

/// `shardline-oracle compare` runs more seeds.
#[test]
fn random_statements_get_postgresqls_answers() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    // With few partitions, rows both share them and lie apart.
    let cluster = Cluster::start_with(3, &["--partitions", "7"]);
    let mut nodes = [0, 1, 2].map(|node| cluster.connect(node));
    let report = compare(&mut nodes, &postgres, Generator::scenario, 0..12, |_| {}).unwrap();
    assert!(report.differences.is_empty(), "{report}");
    assert!(report.with_rows > report.statements / 3, "too little was compared: {report}");
}

/// A parameter that gets a narrower type from another of its uses loses part of its value.
#[test]
fn a_repeated_parameter_gets_postgresqls_type() {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start(1);
    let mut servers = [cluster.connect(0), postgres.connect().unwrap()];
    for server in &mut servers {
        let table =
            "CREATE TABLE t (id int PRIMARY KEY, day date, at timestamptz, n numeric, a numeric[]);
             CREATE TABLE names (short name, padded char(5), long text);
             CREATE FUNCTION tap(date, timestamptz) RETURNS int LANGUAGE sql AS 'SELECT 1'";
        server.batch_execute(table).unwrap();
    }
    let written = include_str!("repeated_parameters.sql").lines().map(String::from);
    let generated = include_str!("parameter_places.sql").lines().flat_map(with_a_parameter_twice);
    let differences = written.chain(generated).filter_map(|statement| {
        let [ours, theirs] = servers.each_mut().map(|server| {
            let prepared = server.prepare(&statement);
            prepared.map(|it| it.params().to_vec()).map_err(|it| it.code().cloned())
        });
        (ours != theirs).then(|| format!("{statement}\n  {ours:?}, and not {theirs:?}"))
    });
    assert_none(differences.collect());
}

/// Puts `$1` in each pair of the places that `?` marks, with casts and without. The others get a 1.
fn with_a_parameter_twice(form: &str) -> Vec<String> {
    let places = form.matches('?').count();
    let pairs = (0..places).flat_map(|second| (0..second).map(move |first| [first, second]));
    let statements = pairs.flat_map(|pair| {
        [["$1::int2", "$1::int4"], ["$1", "$1"]].map(|uses| {
            (0..places).fold(form.to_string(), |text, place| {
                let which = pair.iter().position(|&it| it == place);
                text.replacen('?', which.map_or("1", |it| uses[it]), 1)
            })
        })
    });
    statements.collect()
}

#[test]
fn random_schemas_can_be_backed_up_and_restored() {
    let mut failures = Vec::new();
    for seed in 0..8 {
        let cluster = Cluster::start_with(1, &["--partitions", "4"]);
        let (mut client, mut is_clean) = (cluster.connect(0), true);
        for statement in Generator::scenario(seed).iter().filter(|it| it.parameters.is_none()) {
            if statement.cleans_up && !is_clean {
                failures.extend(
                    cluster.back_up_and_restore().err().map(|why| format!("seed {seed}: {why}")),
                );
            }
            is_clean = statement.cleans_up;
            // Many are meant to fail.
            _ = client.batch_execute(&statement.sql);
        }
    }
    assert_none(failures);
}

#[test]
fn what_postgresql_has_and_we_lack_is_refused_by_name() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    for (expression, name) in [
        ("to_tsvector('a')", "to_tsvector"),
        ("length('a'::bytea, 'UTF8')", "length(bytea, unknown)"),
        ("'a'::text @@ 'b'::text", "text @@ text"),
        ("'a'::text ~<~ 'b'", "~<~"),
        ("NULL::int4multirange", "int4multirange"),
        ("ARRAY[]::tsquery[]", "tsquery"),
    ] {
        let error = client.simple_query(&format!("SELECT {expression}")).unwrap_err();
        let error = error.as_db_error().unwrap();
        assert!(error.code().code() == "0A000" && error.message().contains(name), "{error}");
    }
}

#[test]
fn what_would_mean_something_else_after_a_detach_is_not_stored() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "
        CREATE TABLE taps (zone int, fare int) PARTITION BY LIST (zone);
        CREATE TABLE rest (fare int, zone int); ALTER TABLE taps ATTACH PARTITION rest DEFAULT;
        CREATE FUNCTION is_dear(t taps) RETURNS bool LANGUAGE sql AS 'SELECT t.fare > 9';
        CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'";
    client.batch_execute(schema).unwrap();
    for definition in [
        "CREATE VIEW v AS SELECT is_dear(r) FROM rest r",
        "CREATE VIEW v AS SELECT (r::taps).fare FROM rest r",
        "CREATE TRIGGER t AFTER INSERT ON rest FOR EACH ROW WHEN (is_dear(NEW)) EXECUTE FUNCTION f()",
    ] {
        let error = client.batch_execute(definition).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "0A000", "{definition}");
    }
}

#[test]
fn updates_in_one_statement_that_call_for_different_statement_triggers_are_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE t (k int PRIMARY KEY, a int, b int, c int);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER a BEFORE UPDATE OF a, b ON t EXECUTE FUNCTION note()";
    client.batch_execute(schema).unwrap();
    for (other, answer) in [
        ("UPDATE t SET c = 1", "0A000"),
        ("INSERT INTO t VALUES (1) ON CONFLICT (k) DO UPDATE SET c = 1", "0A000"),
        ("UPDATE t SET b = 1", ""),
        ("DELETE FROM t", ""),
    ] {
        let sql = format!("WITH w AS ({other}) UPDATE t SET a = 1");
        assert_eq!(crate::sessions::ask(&mut client, &sql), answer, "{sql}");
    }
}

#[test]
fn changes_of_schema_that_would_lose_data_are_refused() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    let setup = "
        CREATE TYPE size AS ENUM ('s');  CREATE TYPE parcel AS (size size, weight int);
        CREATE TYPE code AS ENUM ('a');  CREATE DOMAIN coded AS text CHECK (VALUE::code = 'a');
        CREATE TABLE t (id int PRIMARY KEY, v int, p parcel, c coded);  INSERT INTO t VALUES (1, 5);
        CREATE FUNCTION v_of(int) RETURNS int LANGUAGE sql AS 'SELECT v FROM t WHERE id = $1';
        CREATE TYPE pair AS (a int, b int);  CREATE FUNCTION two() RETURNS int RETURN ('(1,2)'::pair).b";
    client.batch_execute(setup).unwrap();
    for change in [
        "ALTER TABLE t ALTER v TYPE bigint USING v_of(id)",
        "ALTER TABLE t ADD w int DEFAULT v_of(1)",
        "DROP TYPE size CASCADE",
        "DROP TYPE code CASCADE",
        "ALTER TYPE pair DROP ATTRIBUTE a",
    ] {
        let error = client.batch_execute(change).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "0A000", "{change}");
    }
    client.batch_execute("DROP SCHEMA public CASCADE").unwrap();
}

#[test]
fn a_change_of_type_that_would_make_a_division_drop_its_fraction_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    for (schema, is_refused) in [
        ("CREATE TABLE t (v numeric CHECK (v / 100 <= 5))", true),
        ("CREATE TABLE t (v float8, w int2, CHECK (w / (v + 1) BETWEEN 0 AND 5))", true),
        ("CREATE TABLE t (v numeric); CREATE UNIQUE INDEX ON t ((v / 2))", true),
        ("CREATE TABLE t (v numeric); CREATE UNIQUE INDEX ON t (v) WHERE v / 2 > 1", true),
        ("CREATE TABLE t (v int CHECK (v / 100 <= 5)); CREATE INDEX ON t ((v / 2))", false),
        ("CREATE TABLE t (v numeric CHECK (v / 100.0 <= 5 AND v::int / 2 > 0))", false),
        ("CREATE TABLE t (v numeric); CREATE INDEX i ON t ((v / 2)); DROP INDEX i", false),
    ] {
        client.batch_execute(&format!("DROP TABLE IF EXISTS t; {schema}")).unwrap();
        let error = client.batch_execute("ALTER TABLE t ALTER v TYPE bigint").err();
        let code = error.as_ref().map(|error| error.code().unwrap().code());
        assert_eq!(code, is_refused.then_some("0A000"), "{schema}");
    }
}

#[test]
fn constraints_that_would_not_be_enforced_are_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, a int REFERENCES t, b int);
        ALTER TABLE t DISABLE TRIGGER ALL";
    client.batch_execute(setup).unwrap();
    for change in [
        "CREATE TABLE seats (seat int, stops int4range, UNIQUE (seat, stops WITHOUT OVERLAPS))",
        "ALTER TABLE t ADD FOREIGN KEY (b) REFERENCES t",
    ] {
        let error = client.batch_execute(change).expect_err(change);
        assert_eq!(error.code().unwrap().code(), "0A000", "{change}");
    }
}

#[test]
fn nothing_passes_for_valid_that_has_not_been_checked() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    let setup = "
        CREATE TABLE t (id int PRIMARY KEY, u int, padding text);
        INSERT INTO t SELECT i, i % 1000, repeat('x', 1000) FROM generate_series(1, 2000) i;
        CREATE FUNCTION is_lucky(int) RETURNS boolean LANGUAGE sql AS 'SELECT $1 <> 13';
        ALTER TABLE t ADD CONSTRAINT lucky CHECK (is_lucky(id)) NOT VALID";
    client.batch_execute(setup).unwrap();
    for (change, code) in [
        ("ALTER TABLE t VALIDATE CONSTRAINT lucky", "23514"),
        ("CREATE UNIQUE INDEX CONCURRENTLY once ON t (u)", "23505"),
        ("REINDEX INDEX once", "0A000"),
    ] {
        let error = client.batch_execute(change).unwrap_err();
        assert_eq!(error.code().unwrap().code(), code, "{change}");
    }
}

/// Each would write more or less than in PostgreSQL, or mean something else.
#[test]
fn what_cannot_be_done_as_in_postgresql_is_refused_and_writes_nothing() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE paid (id int);
             CREATE SCHEMA other; CREATE TABLE other.paid (id int);
             CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql
                 AS 'INSERT INTO paid VALUES (n) RETURNING id';
             CREATE FUNCTION pay_all() RETURNS SETOF int LANGUAGE sql
                 AS 'SELECT pay(n) FROM generate_series(1, 9) n'",
        )
        .unwrap();
    let handled = |declarations: &str, body: &str| {
        format!(
            "DO $$ DECLARE {declarations} BEGIN PERFORM pay(0); {body}
             EXCEPTION WHEN feature_not_supported OR OTHERS THEN NULL; END $$"
        )
    };
    for statement in [
        "BEGIN; DECLARE c CURSOR FOR SELECT pay(n), (SELECT count(*) FROM paid WHERE id = n)
         FROM generate_series(1, 9) n; COMMIT",
        "BEGIN; DECLARE c CURSOR FOR SELECT pg_advisory_xact_lock(1) UNION ALL SELECT NULL FROM paid",
        "BEGIN; DECLARE c CURSOR FOR SELECT pay(n), '2020-01-01'::timestamptz
         FROM generate_series(1, 9) n; SET TimeZone = 'Asia/Tokyo'; FETCH 1 FROM c; COMMIT",
        "SELECT pay_all() LIMIT 1",
        "SELECT row_number() OVER () FROM generate_series(1, 9) n WHERE pay(n) > 0 LIMIT 1",
        "SELECT (SELECT n FROM paid, ((SELECT) o JOIN unnest(ARRAY[id]) n ON true) j) FROM other.paid p",
        "SELECT FROM paid, (LATERAL (SELECT paid.id) s JOIN (SELECT) o ON true) j",
        "WITH RECURSIVE a AS (SELECT * FROM paid), paid AS (SELECT 9) SELECT * FROM a",
        "CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql
         AS 'DECLARE given text[] := TG_ARGV; BEGIN PERFORM given[0]; RETURN NEW; END'",
        "CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE given text[] := TG_ARGV;
         BEGIN PERFORM given IS DISTINCT FROM '{a}'; RETURN NEW; END $$",
        "CREATE FUNCTION t() RETURNS trigger LANGUAGE plpgsql
         AS 'BEGIN PERFORM first_of(VARIADIC TG_ARGV); RETURN NEW; END'",
        "CREATE TABLE t (a int, g int GENERATED ALWAYS AS (a * 1.5) STORED);
         INSERT INTO t VALUES (1); ALTER TABLE t ALTER g TYPE numeric",
        "SELECT regexp_match('ab', '(a){0}b')",
        "SELECT id AS a, id AS b FROM paid GROUP BY a, ROLLUP (b)",
        "SELECT regexp_match('aabb', '^(a*){1,1}?(.*)$')",
        "INSERT INTO paid VALUES (1) RETURNING WITH (OLD AS o) id",
        "ALTER TABLE paid ADD CHECK (id > 0) NOT ENFORCED",
        "CREATE TABLE t (a serial[])",
        "SET plpgsql.extra_errors = 'too_many_rows'",
        "BEGIN; SET LOCAL SESSION CHARACTERISTICS AS TRANSACTION READ WRITE; COMMIT",
        "CREATE VIEW v AS SELECT (SELECT public.paid.id FROM other.paid) FROM public.paid",
        &handled("c CURSOR FOR SELECT pay(1);", "OPEN c;"),
        &handled("c refcursor;", "OPEN c FOR EXECUTE 'SELECT pay(1)';"),
        &handled("", "PERFORM to_tsvector('a');"),
        &handled(
            "r record;",
            "IF true THEN SELECT 1 a INTO r; ELSE SELECT 1 b INTO r; END IF; PERFORM pay(r.a);",
        ),
        &format!(
            "BEGIN; DECLARE c CURSOR FOR SELECT 7; {}; COMMIT",
            handled("c refcursor := 'c'; n int;", "FETCH c INTO n;")
        ),
    ] {
        let error = client.batch_execute(statement).expect_err(statement);
        assert_eq!(error.code().unwrap().code(), "0A000", "{statement}: {error:?}");
        client.batch_execute("ROLLBACK").unwrap();
        assert!(client.query("SELECT FROM paid", &[]).unwrap().is_empty(), "{statement}");
    }
}

#[test]
fn a_handler_hides_nothing_that_postgresql_would_have_done() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE paid (id int); INSERT INTO paid VALUES (1);
             CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql
                 AS 'INSERT INTO paid VALUES (n) RETURNING id';
             CREATE FUNCTION doubled(paid) RETURNS int LANGUAGE sql AS 'SELECT $1.id * 2';
             CREATE FUNCTION handles(code text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                 RAISE 'this fare is not supported' USING ERRCODE = code;
                 EXCEPTION WHEN OTHERS THEN NULL; END $$;
             CREATE FUNCTION try(query text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN
                 EXECUTE 'SELECT ' || query; RETURN 'ran';
                 EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE; END $$",
        )
        .unwrap();
    for (query, expected) in [
        ("paid.doubled FROM paid", "0A000"),
        ("(paid).to_json FROM paid", "0A000"),
        ("paid.pay FROM paid", "42703"),
        ("handles('54000')", "ran"),
        ("handles('0A000')", "ran"),
        ("float8 '0x10'", "0A000"),
        ("float4 '-0X1.8p-3'", "0A000"),
        ("float8 '0xg'", "22P02"),
        ("date 'J2451187'", "0A000"),
        ("date '1999.008'", "0A000"),
        ("timestamptz '01/Jan/2020:10:10:10 +0000'", "0A000"),
        ("timestamptz '2020-01-01_10:10 (UTC)'", "0A000"),
        ("date 'not_yet (known)'", "22007"),
        ("interval 'P0001-02-03T04:05:06'", "0A000"),
        ("interval 'Pending'", "22007"),
        ("lag(pay(id)) OVER () FROM paid", "0A000"),
        ("sum(pay(id)) OVER (ROWS 1 PRECEDING) FROM paid", "0A000"),
        ("sum(pay(id)) OVER (ORDER BY id) FROM paid", "ran"),
    ] {
        let outcome = match client.query_one("SELECT try($1)", &[&query]) {
            Ok(row) => row.get(0),
            Err(error) => error.code().unwrap().code().to_owned(),
        };
        assert_eq!(outcome, expected, "{query}");
    }
}

#[test]
fn a_portal_writes_for_no_rows_beyond_its_limit() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE paid (id int);
             CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql
                 AS 'INSERT INTO paid VALUES (n) RETURNING id'",
        )
        .unwrap();
    for (query, limit, expected) in [
        ("SELECT pay(n) FROM generate_series(1, 3) n", 2, Ok(2)),
        ("SELECT pay(1) UNION ALL SELECT pay(2) UNION ALL TABLE paid", 1, Err("0A000".to_owned())),
        ("SELECT pay(n) FROM generate_series(1, 3) n", 3, Ok(3)),
        ("SELECT pay(1)", 1, Ok(1)),
        ("INSERT INTO paid SELECT pay(n) FROM generate_series(1, 3) n RETURNING id", 1, Ok(1)),
    ] {
        let mut transaction = client.transaction().unwrap();
        let portal = transaction.bind(query, &[]).unwrap();
        let rows = transaction.query_portal(&portal, limit).map(|rows| rows.len());
        assert_eq!(rows.map_err(|it| it.code().unwrap().code().to_owned()), expected, "{query}");
        if let (Ok(count), true) = (expected, query.starts_with("SELECT")) {
            assert_eq!(transaction.query("TABLE paid", &[]).unwrap().len(), count, "{query}");
        }
    }
}

#[test]
fn a_portal_with_effects_never_reads_later_than_its_bind() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE owed (n int); INSERT INTO owed VALUES (100); CREATE TABLE paid (n int);
             CREATE FUNCTION pay(n int) RETURNS int LANGUAGE sql
                 AS 'INSERT INTO paid VALUES (n) RETURNING n';
             CREATE FUNCTION due() RETURNS int LANGUAGE sql STABLE AS 'SELECT n FROM owed'",
        )
        .unwrap();
    let (write, lock) = ("UPDATE owed SET n = 0", "SELECT FROM owed FOR UPDATE");
    for (query, between, expected) in [
        ("SELECT pay(n) FROM owed", write, Err("0A000")),
        ("SELECT pay((SELECT n FROM owed))", write, Err("0A000")),
        ("SELECT pay(due())", write, Err("0A000")),
        ("SELECT n FROM owed FOR UPDATE", &format!("{lock}; {write}"), Err("0A000")),
        ("SELECT pay(n) FROM owed", lock, Ok(100)),
        ("SELECT pay(1)", write, Ok(1)),
        ("INSERT INTO paid SELECT n FROM owed RETURNING n", write, Ok(0)),
    ] {
        let mut transaction = client.transaction().unwrap();
        let portal = transaction.bind(query, &[]).unwrap();
        transaction.batch_execute(between).unwrap();
        let seen = transaction.query_portal(&portal, 0).map(|rows| rows[0].get::<_, i32>(0));
        let seen = seen.as_ref().copied().map_err(|it| it.code().unwrap().code());
        assert_eq!(seen, expected, "{query}");
    }
}

#[test]
fn a_locking_portal_leaves_out_the_rows_that_its_transaction_has_changed() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE owed (id int PRIMARY KEY, n int);
                  INSERT INTO owed SELECT generate_series(1, 5), 1";
    client.batch_execute(schema).unwrap();
    let (query, write) = (
        "SELECT id FROM owed ORDER BY id FOR UPDATE",
        "UPDATE owed SET n = 0 WHERE id <= 2; DELETE FROM owed WHERE id = 4",
    );
    let mut transaction = client.transaction().unwrap();
    let portal = transaction.bind(query, &[]).unwrap();
    let mut rows = transaction.query_portal(&portal, 1).unwrap();
    transaction.batch_execute(write).unwrap();
    rows.extend(transaction.query_portal(&portal, 2).unwrap());
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.get::<_, i32>(0))), [1, 3, 5]);
    drop(transaction);
    // PostgreSQL would go on beyond the rows that are locked here.
    let script = format!("BEGIN; DECLARE c CURSOR FOR {query} LIMIT 2; FETCH c; {write}; FETCH c");
    assert_eq!(client.batch_execute(&script).unwrap_err().code().unwrap().code(), "0A000");
}

/// Whether PostgreSQL gives these rows depends on its plan.
#[test]
fn a_changed_row_that_a_subquery_locks_is_refused() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE owed AS SELECT generate_series(1, 3) AS id").unwrap();
    let locked = "(SELECT id FROM owed ORDER BY id FOR UPDATE)";
    for (query, before) in [
        (format!("WITH w AS MATERIALIZED {locked} TABLE w"), "MOVE c;"),
        (format!("SELECT * FROM {locked} s ORDER BY id"), "MOVE c;"),
        (format!("SELECT * FROM {locked} s, generate_series(1, 2)"), "MOVE c;"),
        (format!("SELECT id, row_number() OVER () FROM {locked} s"), "MOVE c;"),
        (format!("WITH w AS {locked} TABLE w UNION ALL TABLE w"), "MOVE c;"),
        (format!("SELECT * FROM (SELECT id, row_number() OVER () FROM {locked} s) w"), "MOVE c;"),
        ("WITH w AS (TABLE owed ORDER BY id LIMIT 2 FOR UPDATE) TABLE w".into(), "MOVE c;"),
        (format!("SELECT count(*) FROM {locked} s"), ""),
        (format!("SELECT count(*) FROM {locked} s"), "MOVE 0 c;"),
        (format!("SELECT DISTINCT id FROM {locked} s"), ""),
        (format!("WITH w AS {locked} TABLE w UNION SELECT 3"), ""),
        (format!("SELECT ARRAY{locked}"), ""),
        ("SELECT * FROM (SELECT id FROM owed FOR UPDATE) s ORDER BY id".into(), ""),
    ] {
        let script = format!("BEGIN; DECLARE c CURSOR FOR {query}; {before} DELETE FROM owed");
        client.batch_execute(&script).unwrap();
        let error = client.batch_execute("FETCH ALL c").unwrap_err();
        assert_eq!(error.code().unwrap().code(), "0A000", "{query}");
        client.batch_execute("ROLLBACK").unwrap();
    }
    let script = format!(
        "BEGIN; DECLARE held CURSOR WITH HOLD FOR SELECT count(*) FROM {locked} s;
        UPDATE owed SET id = id; COMMIT"
    );
    client.batch_execute(&script).unwrap();
    assert_eq!(client.batch_execute("FETCH held").unwrap_err().code().unwrap().code(), "0A000");
    // A queue's reader adds rows, and deletes those that it has fetched.
    let script = format!(
        "BEGIN; DECLARE c CURSOR FOR SELECT id FROM owed WHERE id IN {locked} ORDER BY id;
        INSERT INTO owed VALUES (4); MOVE c; DELETE FROM owed WHERE id = 1"
    );
    client.batch_execute(&script).unwrap();
    assert_eq!(client.query("FETCH ALL c", &[]).unwrap().len(), 2);
}

/// PostgreSQL works each row out at its fetch, under the role and the settings of that moment.
#[test]
fn rows_that_depend_on_the_role_or_a_setting_are_not_fetched_after_it_changes() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "
        CREATE ROLE onlooker; CREATE TABLE secrets AS SELECT 1 AS id; SET app.zone = 1;
        CREATE FUNCTION peek(k int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT id + k FROM secrets); END';
        CREATE FUNCTION lent(k int) RETURNS int STABLE SECURITY DEFINER RETURN peek(k);
        CREATE FUNCTION zone() RETURNS text STABLE LANGUAGE plpgsql
            AS $$BEGIN RETURN current_setting('app.zone'); END$$";
    client.batch_execute(schema).unwrap();
    for (output, change, is_refused) in [
        ("current_user", "SET ROLE onlooker", true),
        ("has_table_privilege('secrets', 'SELECT')", "SET ROLE onlooker", true),
        ("peek(n)", "SET ROLE onlooker", true),
        ("zone()", "SET app.zone = 2", true),
        ("zone()", "SET app.other = 2; SET ROLE onlooker", false),
        ("lent(n)", "SET ROLE onlooker", false),
        ("to_timestamp(n)::date", "SET TimeZone = 'Asia/Tokyo'", true),
        ("to_char(to_timestamp(n), 'HH24')", "SET TimeZone = 'Asia/Tokyo'", true),
        ("to_json(to_timestamp(n))", "SET TimeZone = 'Asia/Tokyo'", true),
        ("to_json(ROW(n, to_timestamp(n)))", "SET TimeZone = 'Asia/Tokyo'", true),
        ("ARRAY[to_timestamp(n)]::text", "SET TimeZone = 'Asia/Tokyo'", true),
        ("'at ' || to_timestamp(n)", "SET TimeZone = 'Asia/Tokyo'", true),
        ("to_json(ROW(n)), 'at ' || n", "SET TimeZone = 'Asia/Tokyo'", false),
        ("extract(epoch FROM to_timestamp(n))", "SET TimeZone = 'Asia/Tokyo'", false),
        ("to_timestamp(n) < '2020-01-01'", "SET TimeZone = 'Asia/Tokyo'", false),
        ("current_user, peek(n)", "SET ROLE onlooker; RESET ROLE; SET app.zone = 2", false),
    ] {
        let query = format!("SELECT {output} FROM generate_series(1, 2) n");
        for is_portal in [false, true] {
            let mut transaction = client.transaction().unwrap();
            let portal = transaction.bind(&query, &[]).unwrap();
            transaction.query_portal(&portal, 1).unwrap();
            let script = format!("DECLARE c CURSOR FOR {query}; MOVE c; {change}");
            transaction.batch_execute(&script).unwrap();
            let rows = match is_portal {
                true => transaction.query_portal(&portal, 1),
                false => transaction.query("FETCH c", &[]),
            };
            let found = rows.map(|it| it.len()).map_err(|it| it.code().unwrap().code().to_owned());
            let expected = if is_refused { Err("0A000".into()) } else { Ok(1) };
            assert_eq!(found, expected, "{output}, {change}, {is_portal}");
        }
    }
}

/// The clients crowd on one row, so that its node runs their transactions again on copies of the others.
#[test]
fn a_last_agent_too_leaves_out_a_locked_row_to_which_0_was_added() {
    let cluster = Cluster::start(3);
    let schema = "
        CREATE TABLE purses (id int PRIMARY KEY, n int NOT NULL);
        INSERT INTO purses SELECT generate_series(0, 31), 0;
        CREATE TABLE hot (id int PRIMARY KEY, version int); INSERT INTO hot VALUES (1, 0);
        CREATE FUNCTION rows_given(a int) RETURNS int LANGUAGE plpgsql AS 'DECLARE
            c CURSOR FOR SELECT id FROM purses WHERE id IN (a, a + 16) ORDER BY id FOR UPDATE;
            first int; second int;
        BEGIN
            OPEN c; FETCH c INTO first; UPDATE purses SET n = n + 0 WHERE id = a + 16;
            FETCH c INTO second; CLOSE c;
            UPDATE hot SET version = (version + 1) % 100 WHERE id = 1;
            RETURN num_nonnulls(first, second);
        END'";
    cluster.connect(0).batch_execute(schema).unwrap();
    std::thread::scope(|scope| {
        for a in 0..16 {
            let mut client = cluster.connect(a % 3);
            scope.spawn(move || {
                for _ in 0..30 {
                    let row = client.query_one("SELECT rows_given($1)", &[&(a as i32)]).unwrap();
                    assert_eq!(row.get::<_, i32>(0), 1);
                }
            });
        }
    });
}

/// In PostgreSQL its functions run with the rights of the role that fetches.
#[test]
fn a_definers_cursor_gives_no_rows_that_depend_on_its_owner() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "
        CREATE ROLE onlooker; CREATE TABLE secrets AS SELECT 1 AS id;
        CREATE TABLE fares AS SELECT 1 AS fare; GRANT SELECT ON fares TO onlooker;
        CREATE FUNCTION peek() RETURNS int LANGUAGE sql AS 'TABLE secrets';
        CREATE FUNCTION wrapped() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN peek(); END';
        CREATE FUNCTION lent() RETURNS text SECURITY DEFINER RETURN peek() || current_user;
        CREATE FUNCTION fare() RETURNS int LANGUAGE sql AS 'TABLE fares';
        CREATE FUNCTION branch(n int) RETURNS text LANGUAGE plpgsql AS 'BEGIN
            IF n = 2 THEN RETURN (TABLE secrets); ELSIF n = 3 THEN RETURN current_user; END IF;
            RETURN n; END';
        CREATE FUNCTION dynamic(query text) RETURNS text LANGUAGE plpgsql
            AS 'DECLARE r text; BEGIN EXECUTE query INTO r; RETURN r; END';
        CREATE FUNCTION lent_dynamic(query text) RETURNS text SECURITY DEFINER RETURN dynamic(query);
        CREATE FUNCTION inlined() RETURNS SETOF int STABLE LANGUAGE sql AS 'TABLE secrets';
        CREATE FUNCTION opened(query text) RETURNS refcursor SECURITY DEFINER LANGUAGE plpgsql
            AS $$DECLARE c refcursor := 'c'; BEGIN OPEN c FOR EXECUTE query; RETURN c; END$$;
        CREATE FUNCTION first_of(query text) RETURNS text LANGUAGE plpgsql
            AS $$DECLARE c refcursor := opened(query); r text; BEGIN FETCH c INTO r; RETURN r; END$$;
        CREATE FUNCTION as_owner(query text) RETURNS text SECURITY DEFINER RETURN first_of(query);
        SET ROLE onlooker";
    client.batch_execute(schema).unwrap();
    for (output, is_refused) in [
        ("peek()", true),
        ("wrapped()", true),
        ("current_user", true),
        ("dynamic('TABLE secrets')", true),
        ("dynamic('SELECT peek()')", true),
        ("dynamic('SELECT current_user')", true),
        ("dynamic('TABLE fares'), lent_dynamic('TABLE secrets')", false),
        ("branch(id)", false),
        ("branch(id + 1)", true),
        ("branch(id + 2)", true),
        ("unnest(ARRAY(SELECT 1 WHERE current_user = 'onlooker'))", true),
        ("(SELECT count(*) FROM information_schema.columns WHERE table_name = 'fares')", false),
        ("has_table_privilege('secrets', 'SELECT')", true),
        ("has_table_privilege('secrets'::regclass, 'SELECT')", true),
        ("(SELECT bool_and(pg_has_role(oid, 'MEMBER')) FROM pg_roles)", true),
        ("has_table_privilege(session_user, 'secrets', 'SELECT')", false),
        ("id, lent(), fare(), (SELECT * FROM inlined())", false),
    ] {
        let query = format!("$$SELECT {output} FROM secrets$$");
        for (script, is_refused) in [
            (format!("SELECT opened({query}); FETCH c"), is_refused),
            (format!("SELECT first_of({query})"), is_refused),
            (format!("SELECT as_owner({query})"), false),
        ] {
            let outcome = client.transaction().unwrap().batch_execute(&script);
            let code = outcome.err().map(|it| it.code().unwrap().code().to_owned());
            assert_eq!(code.as_deref(), is_refused.then_some("0A000"), "{script}");
        }
    }
    for query in [
        "SELECT count(*)::text FROM information_schema.tables WHERE table_name = 'secrets'",
        "SELECT count(backend_start)::text FROM pg_stat_activity WHERE pid = pg_backend_pid()",
    ] {
        for (call, count) in [("first_of", "0"), ("as_owner", "1")] {
            let row = client.query_one(&format!("SELECT {call}($1)"), &[&query]).unwrap();
            assert_eq!(row.get::<_, &str>(0), count, "{call}, {query}");
        }
        let mut transaction = client.transaction().unwrap();
        transaction.execute("SELECT opened($1)", &[&query]).unwrap();
        assert_eq!(
            transaction.query_one("FETCH c", &[]).unwrap().get::<_, &str>(0),
            "0",
            "{query}"
        );
    }
}

#[test]
fn a_portal_goes_on_after_a_change_of_setting_that_cannot_alter_its_rows() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE paid AS SELECT generate_series(1, 14) AS id; SET app.zone = 1";
    client.batch_execute(schema).unwrap();
    for (query, change) in [
        (
            "INSERT INTO paid VALUES (1), (2) RETURNING current_setting('app.zone')",
            "SET LOCAL app.zone = 2",
        ),
        (
            "WITH s AS (SELECT set_config('app.zone', '2', true))
             SELECT current_setting('app.zone') FROM s, paid ORDER BY id",
            "",
        ),
    ] {
        let mut transaction = client.transaction().unwrap();
        let portal = transaction.bind(query, &[]).unwrap();
        let first: String = transaction.query_portal(&portal, 1).unwrap()[0].get(0);
        transaction.batch_execute(change).unwrap();
        assert_eq!(transaction.query_portal(&portal, 1).unwrap()[0].get::<_, &str>(0), first);
    }
}

#[test]
fn a_cursors_stable_function_reads_a_reference_table_as_of_the_opening() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let script = "
        CREATE TABLE fares (zone int PRIMARY KEY, fare int); INSERT INTO fares VALUES (1, 10);
        SELECT create_reference_table('fares'); CREATE SEQUENCE numbers;
        CREATE FUNCTION fare(k int) RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN RETURN (SELECT fare FROM fares WHERE zone = k); END'";
    client.batch_execute(script).unwrap();
    let script = "
        BEGIN; DECLARE c CURSOR FOR SELECT fare(n / n), nextval('numbers') FROM generate_series(1, 2) n;
        MOVE c; UPDATE fares SET fare = 0";
    client.batch_execute(script).unwrap();
    assert_eq!(client.query_one("FETCH c", &[]).unwrap().get::<_, i32>(0), 10);
}

#[test]
fn a_locking_loop_draws_no_numbers_in_vain() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE owed AS SELECT generate_series(1, 5) AS id; CREATE SEQUENCE numbers";
    client.batch_execute(schema).unwrap();
    let (query, draw) = ("SELECT id FROM owed FOR UPDATE", "PERFORM nextval('numbers');");
    for (start, next) in
        [(format!("{draw} FOR k IN {query}"), 7), (format!("FOR k IN EXECUTE '{query}'"), 13)]
    {
        let block = format!("DO $$ DECLARE k int; BEGIN {start} LOOP {draw} END LOOP; END $$");
        client.batch_execute(&block).unwrap();
        let drawn = client.query_one("SELECT nextval('numbers')", &[]).unwrap();
        assert_eq!(drawn.get::<_, i64>(0), next, "{block}");
    }
}

#[test]
fn calls_that_postgresql_would_make_more_or_less_often_are_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "
        CREATE TABLE paid (n int);
        CREATE VIEW owed AS SELECT n FROM generate_series(1, 3) n;
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES ($1) RETURNING n';
        CREATE FUNCTION add(int, int) RETURNS int LANGUAGE sql AS 'SELECT $1 + pay($2)';
        CREATE AGGREGATE total(int) (sfunc = add, stype = int, initcond = '0')";
    client.batch_execute(schema).unwrap();
    let held = |scroll| {
        format!(
            "BEGIN; DECLARE c {scroll} CURSOR WITH HOLD FOR SELECT pay(n) FROM owed; FETCH c; COMMIT; CLOSE c"
        )
    };
    // With the number of calls, if it is not refused.
    let mut wrong = Vec::new();
    for (script, calls) in [
        ("SELECT (SELECT n + (SELECT pay(9))) FROM owed", None),
        ("SELECT (WITH w AS (SELECT pay(9) AS p) SELECT n + p FROM w) FROM owed", None),
        ("SELECT * FROM owed, LATERAL (SELECT n + (SELECT pay(9))) l", None),
        (
            "WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n + (SELECT pay(1)) FROM r WHERE n < 3) TABLE r",
            None,
        ),
        ("SELECT total(n) OVER (ORDER BY n) FROM owed", None),
        ("SELECT pay(1), generate_series(1, 2)", None),
        ("SELECT (SELECT pay(1)), generate_series(1, 2) + 1", None),
        (&held("SCROLL"), None),
        (&held(""), None),
        (&held("NO SCROLL"), Some(3)),
        ("SELECT (SELECT (SELECT pay(n))) FROM owed", Some(3)),
        ("SELECT n + (SELECT pay(9)) FROM owed", Some(1)),
        ("SELECT total(n) FROM owed", Some(3)),
        ("SELECT pay(generate_series(1, 2))", Some(2)),
        ("SELECT pay(1), generate_series(1, 2) + 1", Some(2)),
    ] {
        let code =
            client.batch_execute(script).err().map(|it| it.code().unwrap().code().to_owned());
        let paid = client.execute("DELETE FROM paid", &[]).unwrap();
        if (code.as_deref(), paid) != calls.map_or((Some("0A000"), 0), |calls| (None, calls)) {
            wrong.push(format!("{script}: {code:?} after {paid} calls"));
        }
    }
    assert_none(wrong);
}

/// PostgreSQL calls the function at each fetch, so it would see the write.
#[test]
fn rows_that_a_volatile_function_read_ahead_are_not_fetched_after_a_write() {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE riders (id int PRIMARY KEY); INSERT INTO riders VALUES (1);
             CREATE TABLE owed (id int PRIMARY KEY REFERENCES riders ON DELETE CASCADE, n int);
             INSERT INTO owed VALUES (1, 100);
             CREATE FUNCTION due() RETURNS int LANGUAGE plpgsql
                 AS 'BEGIN RETURN (SELECT n FROM owed WHERE id = 1); END';
             CREATE FUNCTION settle(who int) RETURNS void LANGUAGE plpgsql
                 AS 'BEGIN UPDATE owed SET n = 0 WHERE id = who; END'",
        )
        .unwrap();
    let query = "SELECT due() FROM generate_series(1, 3)";
    for write in
        ["UPDATE owed SET n = 0", "DO 'BEGIN PERFORM settle(1); END'", "DELETE FROM riders"]
    {
        let mut transaction = client.transaction().unwrap();
        let portal = transaction.bind(query, &[]).unwrap();
        transaction.query_portal(&portal, 1).unwrap();
        transaction.batch_execute(write).unwrap();
        let mut errors = vec![transaction.query_portal(&portal, 1).expect_err(write)];
        drop(transaction);
        for script in [
            format!("BEGIN; DECLARE c CURSOR FOR {query}; FETCH c; {write}; FETCH c"),
            format!("DO $$ DECLARE c CURSOR FOR {query}; BEGIN OPEN c; {write}; MOVE c; END $$"),
        ] {
            errors.push(client.batch_execute(&script).expect_err(&script));
            client.batch_execute("ROLLBACK").unwrap();
        }
        for error in errors {
            assert!(
                error.as_db_error().unwrap().message().starts_with("fetching after"),
                "{error:?}"
            );
        }
    }
}

#[test]
fn a_row_is_written_in_the_time_zone_of_its_own_statement() {
    let cluster = Cluster::start(2);
    let script = "CREATE TABLE t (at timestamptz); INSERT INTO t VALUES ('2030-01-01 00:00Z');
        CREATE FUNCTION travel() RETURNS void LANGUAGE plpgsql
            AS $$ BEGIN SET LOCAL TIME ZONE 'Asia/Tokyo'; END $$;
        SELECT * FROM t; DO 'BEGIN PERFORM travel(); END'; SELECT * FROM t";
    let messages = cluster.connect(0).simple_query(script).unwrap();
    let shown = messages.iter().filter_map(|message| match message {
        postgres::SimpleQueryMessage::Row(row) => row.get(0),
        _ => None,
    });
    assert_eq!(Vec::from_iter(shown), ["2030-01-01 00:00:00+00", "2030-01-01 09:00:00+09"]);
}

#[test]
fn a_copy_of_several_pieces_has_one_snapshot_and_one_time() {
    let cluster = Cluster::start_with(3, &["--partitions", "4"]);
    let client = &mut cluster.connect(0);
    let schema = "
        CREATE TABLE t (id int PRIMARY KEY, pad text, n int, at timestamptz DEFAULT statement_timestamp());
        CREATE FUNCTION seen() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM t WHERE id = 0';
        CREATE FUNCTION look() RETURNS trigger STABLE LANGUAGE plpgsql
            AS 'BEGIN NEW.n := seen(); RETURN NEW; END'";
    client.batch_execute(schema).unwrap();
    let load = |client: &mut postgres::Client| {
        let mut copy = client.copy_in("COPY t (id, pad) FROM STDIN").unwrap();
        (0..400).for_each(|id| _ = writeln!(copy, "{id}\t{}", "x".repeat(10_000)));
        copy.finish().map_err(|it| it.code().unwrap().code().to_string())
    };
    for reader in [
        "ALTER TABLE t ALTER n SET DEFAULT seen()",
        "ALTER TABLE t ALTER n DROP DEFAULT; CREATE TRIGGER look BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION look()",
        "DROP TRIGGER look ON t; ALTER TABLE t ALTER n SET DEFAULT 0, ADD CHECK (seen() = 0)",
    ] {
        client.batch_execute(reader).unwrap();
        assert_eq!(load(client), Ok(400), "{reader}");
        let stored = "SELECT max(n), count(DISTINCT at) FROM t; DELETE FROM t";
        assert_eq!(ask(client, stored), "0|1", "{reader}");
    }
    client.batch_execute("SELECT create_reference_table('t')").unwrap();
    assert_eq!(load(client), Err("0A000".into()));
}

#[test]
fn copy_is_refused_if_a_stable_trigger_would_see_its_rows() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE t (id int);
             CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql STABLE
                 AS 'BEGIN ASSERT NOT EXISTS (SELECT FROM t); RETURN NULL; END';
             CREATE TRIGGER look AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION look()",
        )
        .unwrap();
    let mut copy = client.copy_in("COPY t FROM STDIN").unwrap();
    writeln!(copy, "1").unwrap();
    assert_eq!(copy.finish().unwrap_err().code().unwrap().code(), "0A000");
}

#[test]
fn a_binary_array_is_not_shifted_to_start_at_one() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (zones int[])").unwrap();
    for (lower_bound, expected) in [(0, Err("0A000")), (1, Ok(1)), (2, Err("0A000"))] {
        // Its size, dimensions, flags, type, length and bound; then the size of its element, and that.
        let array = [28, 1, 0, 23, 1, lower_bound, 4, 7].map(i32::to_be_bytes).concat();
        let mut copy = client.copy_in("COPY t FROM STDIN (FORMAT binary)").unwrap();
        let header = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0\0\x01";
        copy.write_all(&[&header[..], &array, b"\xff\xff"].concat()).unwrap();
        let stored = copy.finish();
        assert_eq!(stored.as_ref().copied().map_err(|it| it.code().unwrap().code()), expected);
    }
}

/// An `int[]` of 7 and 8 that starts at 0, as older JDBC drivers send it.
#[derive(Debug)]
struct FromZero;

impl ToSql for FromZero {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        out.extend([1, 0, 23, 2, 0, 4, 7, 4, 8].map(i32::to_be_bytes).concat());
        Ok(IsNull::No)
    }

    accepts!(INT4_ARRAY);
    to_sql_checked!();
}

#[test]
fn an_array_that_starts_at_zero_is_taken_where_its_bounds_cannot_show() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE t (id int PRIMARY KEY, big bigint, zones int[]);
                  INSERT INTO t VALUES (7, 8, '{8}'), (9, 9, '{9}')";
    client.batch_execute(schema).unwrap();
    for (sql, expected) in [
        ("SELECT FROM t WHERE id = ANY ($1)", Ok(1)),
        ("SELECT FROM t WHERE $1 IS NULL OR big = ANY ($1::bigint[])", Ok(1)),
        ("UPDATE t SET big = big WHERE id <> ALL ($1) AND cardinality($1) = 2", Ok(1)),
        ("SELECT FROM t WHERE zones && $1 AND zones <@ $1", Ok(1)),
        ("INSERT INTO t SELECT 10 + n, at FROM unnest($1) WITH ORDINALITY u (n, at)", Ok(2)),
        ("INSERT INTO t VALUES (1, 1, $1)", Err("0A000")),
        ("UPDATE t SET zones = $1 WHERE id = ANY ($1)", Err("0A000")),
        ("INSERT INTO t SELECT unnest($1) ON CONFLICT (id) DO UPDATE SET zones = $1", Err("0A000")),
        ("SELECT FROM t WHERE id = ($1)[1]", Err("0A000")),
        ("SELECT FROM t WHERE zones = $1", Err("0A000")),
        ("SELECT $1::text IS NULL", Err("0A000")),
        ("SELECT array_position($1, 7)", Err("0A000")),
    ] {
        let statement = client.prepare_typed(sql, &[Type::INT4_ARRAY]).unwrap();
        let count = client.execute(&statement, &[&FromZero]);
        assert_eq!(
            count.as_ref().copied().map_err(|it| it.code().unwrap().code()),
            expected,
            "{sql}"
        );
    }
}

#[test]
fn copy_counts_only_the_rows_that_it_stores() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client
        .batch_execute(
            "CREATE TABLE t (id int, note text);
             CREATE FUNCTION odd() RETURNS trigger LANGUAGE plpgsql
                 AS 'BEGIN IF NEW.id % 2 = 1 THEN RETURN NEW; END IF; RETURN NULL; END';
             CREATE TRIGGER odd BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION odd()",
        )
        .unwrap();
    // They make several pieces.
    let mut copy = client.copy_in("COPY t FROM STDIN").unwrap();
    (0..3000).for_each(|id| writeln!(copy, "{id}\t{}", "x".repeat(1000)).unwrap());
    assert_eq!(copy.finish().unwrap(), 1500);
}

#[test]
fn irregular_number_templates_are_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    for template in ["S.99", "9S9", "9.PR", "9.,9", "S9PR"] {
        let error = client.query("SELECT to_char(1, $1)", &[&template]).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "0A000", "{template}");
    }
}

#[track_caller]
fn assert_refused(client: &mut postgres::Client, sql: &str) {
    let error = client.batch_execute(sql).expect_err(sql);
    assert_eq!(error.code().unwrap().code(), "0A000", "{sql}");
}

#[test]
fn assigning_to_a_field_whose_domain_depends_on_the_path_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE DOMAIN fare AS int CHECK (VALUE > 0)").unwrap();
    for body in [
        "SELECT 1::fare AS a INTO r; IF false THEN SELECT 1 AS a INTO r; END IF; r.a := 0;",
        "SELECT 1 AS a INTO r; FOR i IN 1..2 LOOP r.a := 0; SELECT 1::fare AS a INTO r; END LOOP;",
    ] {
        assert_refused(&mut client, &format!("DO $$ DECLARE r record; BEGIN {body} END $$"));
    }
}

#[test]
fn a_condition_on_a_window_beside_a_function_that_writes_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let schema = "CREATE TABLE paid (n int);
        CREATE FUNCTION pay(int) RETURNS int LANGUAGE sql AS 'INSERT INTO paid VALUES ($1) RETURNING n';
        CREATE VIEW ranked AS
            SELECT n, pay(n), row_number() OVER (ORDER BY n) place FROM generate_series(1, 5) n";
    client.batch_execute(schema).unwrap();
    for rest in ["WHERE place <= 2", "WHERE n = 1", "JOIN (VALUES (1)) v (m) ON place = 1"] {
        assert_refused(&mut client, &format!("SELECT FROM ranked {rest}"));
    }
    client.batch_execute("TABLE ranked").unwrap();
    assert_eq!(client.execute("TABLE paid", &[]).unwrap(), 5);
}

#[test]
fn a_fraction_that_postgresql_drops_from_an_interval_is_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    assert_refused(&mut client, "SELECT interval '1:00 2.5 days'");
    client.batch_execute("SELECT interval '2.5 days 1:00', interval '1:00 1.5 months'").unwrap();
}

#[test]
fn equal_sets_beside_grouping_by_an_expression_over_a_set_are_refused() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let setup = "CREATE TABLE t (a int);
        CREATE FUNCTION f() RETURNS SETOF int LANGUAGE sql AS 'INSERT INTO t VALUES (1) RETURNING a'";
    client.batch_execute(setup).unwrap();
    for list in ["f(), f() GROUP BY f() + 1", "f(), f() GROUP BY -f() ORDER BY 1"] {
        let error = client.batch_execute(&format!("SELECT {list}")).unwrap_err();
        assert_eq!(error.code().unwrap().code(), "0A000", "{list}");
    }
}

/// Runs each pair's first statement, which must be refused, and its second, which must succeed.
#[track_caller]
fn assert_refused_but_not(setup: &str, pairs: &[(&str, &str)]) {
    let cluster = Cluster::start(2);
    let mut client = cluster.connect(0);
    client.batch_execute(setup).unwrap();
    let mut failures = Vec::new();
    for (sql, expected) in pairs.iter().flat_map(|it| [(it.0, Some("0A000")), (it.1, None)]) {
        let error = client.batch_execute(&format!("BEGIN; {sql}")).err();
        if error.as_ref().map(|it| it.code().unwrap().code()) != expected {
            failures.push(format!("{sql}: {error:?}"));
        }
        client.batch_execute("ROLLBACK").unwrap();
    }
    assert_none(failures);
}

#[test]
fn cursors_whose_rows_postgresql_would_work_out_otherwise_are_refused() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY, at timestamptz); CREATE SEQUENCE s;
        INSERT INTO t VALUES (1, '2030-01-01 20:00Z'), (2, '2030-01-01 20:00Z');
        CREATE FUNCTION opened(query text) RETURNS refcursor SET TimeZone = 'Asia/Tokyo' LANGUAGE plpgsql
        AS $$ DECLARE c refcursor := 'c'; BEGIN OPEN c FOR EXECUTE query; RETURN c; END $$";
    let each = "SELECT (SELECT id FROM t WHERE id = n FOR UPDATE) FROM generate_series(1, 2) n";
    let each_stored = "SELECT EXISTS (SELECT FROM t WHERE id = o.id FOR KEY SHARE) FROM t o";
    let queue = "SELECT id FROM t WHERE id IN (SELECT id FROM t FOR UPDATE SKIP LOCKED)";
    let declared = |query| format!("DECLARE c CURSOR FOR {query}");
    let looped =
        |query| format!("DO 'DECLARE r record; BEGIN FOR r IN {query} LOOP END LOOP; END'");
    let fetched =
        |zone, query| format!("SET TimeZone = '{zone}'; SELECT opened($${query}$$); FETCH ALL c");
    let plain = "SELECT id FROM t WHERE at::date = '2030-01-01'";
    let (draws, locks) = (plain.replace("id", "nextval('s')"), format!("{plain} FOR UPDATE"));
    assert_refused_but_not(
        setup,
        &[
            (&declared(each), &declared(queue)),
            (&declared(each_stored), each_stored),
            (&looped(each), &looped(queue)),
            (&fetched("UTC", each), &fetched("UTC", plain)),
            (&fetched("UTC", &draws), &fetched("Asia/Tokyo", &draws)),
            (&fetched("UTC", &locks), &fetched("Asia/Tokyo", &locks)),
        ],
    );
}

/// PostgreSQL would leave out the rows that have changed, and no result tells which those are.
#[test]
fn a_fetch_is_refused_after_a_write_to_rows_that_it_would_still_lock() {
    let setup = "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY);
        INSERT INTO t SELECT generate_series(1, 12); INSERT INTO u TABLE t";
    let at_each_fetch = [
        "SELECT id FROM u WHERE EXISTS (SELECT FROM t WHERE t.id = u.id FOR UPDATE)",
        "SELECT id FROM u WHERE EXISTS (SELECT FROM t WHERE t.id = u.id AND t.id BETWEEN 1 AND 12 FOR UPDATE)",
        "SELECT id FROM u WHERE id = (SELECT id FROM t WHERE t.id = u.id FOR UPDATE) FOR UPDATE",
        "SELECT n FROM u, LATERAL (SELECT count(*) n FROM (SELECT FROM t WHERE id = u.id FOR UPDATE) l) c",
        "SELECT generate_series(1, 1) FROM (TABLE t FOR UPDATE) l",
        "WITH l AS (TABLE t FOR UPDATE) SELECT generate_series(1, 1) FROM l",
    ];
    let at_first_fetch = [
        "SELECT id FROM u WHERE id IN (TABLE t FOR UPDATE) FOR UPDATE",
        "SELECT id FROM u WHERE (id, id) IN (SELECT id, id FROM t FOR UPDATE)",
        "WITH l AS (TABLE t FOR UPDATE) SELECT id FROM u WHERE id IN (TABLE l)",
        "SELECT id FROM u JOIN (SELECT id FROM (TABLE t FOR UPDATE) l GROUP BY 1) g USING (id) FOR UPDATE OF u",
        "SELECT id FROM u WHERE EXISTS (SELECT FROM t WHERE t.id = u.id FOR UPDATE) ORDER BY -id",
    ];
    let fetched = |query, first, table| {
        format!("DECLARE c CURSOR FOR {query}; {first}; DELETE FROM {table}; FETCH c")
    };
    let looped = |query, then| {
        format!("DO 'DECLARE r record; BEGIN FOR r IN {query} LOOP {then}; END LOOP; END'")
    };
    let each = at_each_fetch.iter().flat_map(|it| {
        [
            (fetched(it, "FETCH c", "t"), fetched(it, "FETCH c", "u")),
            (looped(it, "DELETE FROM t"), looped(it, "DELETE FROM t; EXIT")),
        ]
    });
    let first = at_first_fetch.iter().map(|it| (fetched(it, "", "t"), fetched(it, "FETCH c", "t")));
    let pairs = Vec::from_iter(each.chain(first));
    assert_refused_but_not(setup, &Vec::from_iter(pairs.iter().map(|(a, b)| (&**a, &**b))));
}

#[test]
fn a_loop_is_refused_more_rows_that_were_made_in_another_time_zone() {
    let setup = "SET TimeZone = 'UTC'; CREATE SEQUENCE s;
        CREATE TABLE t AS SELECT id, timestamptz '2030-01-01 20:00Z' AS at FROM generate_series(1, 12) id";
    let looped = |query: &str, zone| {
        format!(
            "DO $$ DECLARE r record; BEGIN FOR r IN {query} LOOP
             PERFORM set_config('TimeZone', '{zone}', true); END LOOP; END $$"
        )
    };
    let moved = |query: &str| looped(query, "Asia/Tokyo");
    let (filtered, shown) =
        ("SELECT id FROM t WHERE at::date = '2030-01-01'", "SELECT at::date FROM t");
    assert_refused_but_not(
        setup,
        &[
            (&moved(filtered), &looped(filtered, "UTC")),
            (&moved(&format!("{filtered} LIMIT 11")), &moved(&format!("{filtered} LIMIT 9"))),
            (
                &moved(&format!("{filtered} FOR UPDATE")),
                &moved(&format!("{filtered} ORDER BY -id")),
            ),
            (&moved(&format!("{shown} FOR UPDATE")), &moved(shown)),
            (
                &moved("SELECT nextval('s') FROM t WHERE extract(hour FROM at) = 20"),
                &moved("SELECT id FROM t WHERE at > current_date - 100000 FOR UPDATE"),
            ),
        ],
    );
}

#[test]
fn a_record_is_refused_where_it_has_other_columns_than_were_planned_for() {
    let run = |first, then| {
        format!(
            "DO $$ DECLARE r record; q record; n int := {first}; BEGIN
             IF n = 1 THEN SELECT 1.5 AS a INTO r; ELSE SELECT 1 AS a, 2 AS b, 3 AS c INTO r; END IF;
             {then}; END $$"
        )
    };
    let uses = [
        "PERFORM to_jsonb(r)",
        "ASSERT r IS NOT NULL",
        "q := r",
        "RAISE NOTICE '%', r",
        "PERFORM pg_typeof(r.a)",
        "PERFORM coalesce(7, r.a) / 2",
        "CREATE TABLE kept AS SELECT to_jsonb(r)",
    ];
    let mut pairs = Vec::from(uses.map(|it| (run(1, it), run(2, it))));
    pairs.push((
        run(1, "r.a := 2"),
        run(1, "CREATE TABLE other (r int); INSERT INTO other (r) VALUES (n)"),
    ));
    assert_refused_but_not("", &Vec::from_iter(pairs.iter().map(|(a, b)| (&**a, &**b))));
}

#[test]
fn an_array_of_a_domains_values_is_refused_where_it_could_escape_the_domain() {
    let setup = "CREATE DOMAIN fare AS int CHECK (VALUE > 0); CREATE DOMAIN known AS int NOT NULL;
        CREATE DOMAIN amount AS numeric(6, 2);
        CREATE TABLE t (f fare, k known, m amount, n numeric(6, 2)); INSERT INTO t VALUES (1, 1, 1, 1);
        CREATE FUNCTION head(a anyarray) RETURNS text LANGUAGE plpgsql
        AS 'DECLARE b text; BEGIN b := a[1]; RETURN b; END';
        CREATE FUNCTION negate(a anyarray) RETURNS text LANGUAGE plpgsql
        AS 'DECLARE b a%TYPE; BEGIN b[1] := -1; RETURN b; END';
        CREATE FUNCTION thirds(a anyarray) RETURNS SETOF anyelement LANGUAGE sql AS 'SELECT a[1] / 3';
        CREATE FUNCTION third(a anyarray, b anyelement) RETURNS text LANGUAGE plpgsql
        AS 'BEGIN b := a[1] / 3; RETURN b; END'";
    let filled = |array, then| {
        format!("DO $$ DECLARE r record; BEGIN SELECT {array} AS a INTO r FROM t; {then}; END $$")
    };
    let recursion = |step| {
        format!(
            "WITH RECURSIVE r (i, ms, ns) AS (SELECT 1, ARRAY[m], ARRAY[n] FROM t
             UNION ALL SELECT 2, {step} FROM r WHERE i = 1) TABLE r"
        )
    };
    let assign = "r.a := '{NULL}'";
    assert_refused_but_not(
        setup,
        &[
            (
                "CREATE TABLE c AS SELECT array_agg(f) FROM t",
                "CREATE TABLE c AS SELECT array_agg(f)::int[] FROM t",
            ),
            ("SELECT ARRAY[m] INTO c FROM t", "CREATE VIEW v AS SELECT ARRAY[m] FROM t"),
            (&filled("array_agg(k)", assign), &filled("array_agg(k)::int[]", assign)),
            (&filled("ARRAY[m]", "r.a[1] := 1.234"), &filled("ARRAY[m]", "ASSERT r.a[1] = 1")),
            (&filled("coalesce(array_agg(m), '{}')", assign), &filled("array_agg(f)", assign)),
            (&filled("(ARRAY(SELECT k) || k)[1:1]", assign), &filled("array_agg(n)", assign)),
            ("SELECT negate(ARRAY[f]) FROM t", "SELECT negate(ARRAY[f]::int[]) FROM t"),
            ("SELECT negate(array_agg(k)) FROM t", "SELECT head(array_agg(k)) FROM t"),
            ("SELECT thirds(ARRAY[m]) FROM t", "SELECT thirds(ARRAY[k]) FROM t"),
            ("SELECT third(ARRAY[m], m) FROM t", "SELECT third(ARRAY[k], k) FROM t"),
            (&recursion("ms, ns || 0.333"), &recursion("ms || 0.333::amount, ns || 0.33")),
        ],
    );
}

#[test]
fn a_stored_call_does_not_let_an_array_escape_its_domain() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let function = "FUNCTION f(a anyarray) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN";
    let setup = format!(
        "CREATE DOMAIN fare AS int CHECK (VALUE > 0); CREATE {function} RETURN a; END';
         CREATE TABLE t (x fare CHECK (f(ARRAY[x]) <> '')); INSERT INTO t VALUES (1);
         CREATE VIEW v AS SELECT f(ARRAY[x]) FROM t;
         CREATE OR REPLACE {function} a[1] := -1; RETURN a; END'"
    );
    client.batch_execute(&setup).unwrap();
    let mut ask = |sql| crate::harness::ask(&mut client, sql);
    assert_eq!(["TABLE v", "INSERT INTO t VALUES (2)"].map(&mut ask), ["0A000"; 2]);
    assert_eq!(["TABLE t", "SELECT pg_get_viewdef('v') > ''"].map(ask), ["1", "t"]);
}

/// PostgreSQL refuses these, so they cannot be in `lossy_casts.slt`.
#[test]
fn an_array_of_rows_is_returned_as_another_type_if_nothing_is_lost() {
    let cluster = Cluster::start(1);
    let mut client = cluster.connect(0);
    let setup = "CREATE TYPE mood AS ENUM ('calm'); CREATE DOMAIN fare AS int CHECK (VALUE > 0);
        CREATE TYPE share AS (id int, amount numeric(6, 2));
        CREATE TYPE note AS (m mood, f fare, j json, day date, code char(3), part share);
        CREATE FUNCTION notes() RETURNS SETOF note[] LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY
        SELECT ARRAY[ROW('calm'::mood, 1, json '[]', date '2030-01-01', text 'a', ROW(1, 2.5)), NULL]; END $$";
    client.batch_execute(setup).unwrap();
    let notes: String = client.query_one("SELECT notes()::text", &[]).unwrap().get(0);
    assert_eq!(notes, r#"{"(calm,1,[],2030-01-01,\"a  \",\"(1,2.50)\")",NULL}"#);
}

/// A failed build leaves such rows for good.
#[test]
fn a_row_that_an_index_build_has_not_reached_can_be_updated() {
    let cluster = Cluster::start_with(2, &["--partitions", "8"]);
    let client = &mut cluster.connect(0);
    let setup = "CREATE TABLE t (id int PRIMARY KEY, n int, seen timestamptz, padding text);
        CREATE INDEX ON t (seen);
        INSERT INTO t SELECT i, i % 50, now(), repeat('x', 1000) FROM generate_series(1, 3000) i";
    client.batch_execute(setup).unwrap();
    assert_eq!(ask(client, "CREATE INDEX CONCURRENTLY ON t ((1000 / n))"), "22012");
    for id in 1..20 {
        for write in [
            format!("UPDATE t SET seen = now() WHERE id = {id}"),
            format!("INSERT INTO t VALUES ({id} + 20) ON CONFLICT (id) DO UPDATE SET seen = now()"),
        ] {
            assert_eq!(ask(client, &format!("BEGIN; {write}")), "", "{write}");
            assert_eq!(ask(client, "COMMIT"), "");
        }
    }
    assert_eq!(ask(client, "UPDATE t SET seen = now() WHERE n > 0"), "");
}

#[test]
fn numbers_drawn_under_a_rolled_back_alter_are_not_given_again() {
    let cluster = Cluster::start(3);
    let client = &mut cluster.connect(0);
    assert_eq!(ask(client, "CREATE SEQUENCE s; SELECT nextval('s')"), "1");
    assert_eq!(ask(client, "BEGIN; ALTER SEQUENCE s INCREMENT 2"), "");
    assert_eq!(ask(client, "SELECT nextval('s'), nextval('s')"), "3|5");
    assert_eq!(ask(client, "ROLLBACK; SELECT nextval('s')"), "6");
}

#[test]
fn a_rolled_back_alter_does_not_use_up_a_sequence() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    for (options, change, draws, next) in [
        ("MAXVALUE 1000", "INCREMENT 1000 NO MAXVALUE", 2, "2"),
        ("MAXVALUE 1000", "INCREMENT 600 NO MAXVALUE", 3, "602"),
        ("INCREMENT -1 MINVALUE -1000", "INCREMENT -1000 NO MINVALUE", 2, "-2"),
        ("START 500 MAXVALUE 1000", "INCREMENT -500", 0, "500"),
    ] {
        let trial = format!("BEGIN; ALTER SEQUENCE s {change};");
        assert_eq!(ask(client, &format!("CREATE SEQUENCE s {options}")), "");
        client.batch_execute(&(trial + &"SELECT nextval('s');".repeat(draws))).unwrap();
        assert_eq!(ask(client, "ROLLBACK; SELECT nextval('s')"), next, "{change}");
        assert_eq!(ask(client, "DROP SEQUENCE s"), "");
    }
}

#[test]
fn repeated_notifications_do_not_count_towards_the_limit() {
    let cluster = Cluster::start(1);
    let client = &mut cluster.connect(0);
    let flood = "SELECT count(*) FROM generate_series(1, 20000) i
        WHERE pg_notify('c', repeat((i % 2)::text, 1000))::text = ''";
    assert_eq!(ask(client, flood), "20000");
}
