//! Users' types cross the wire in both formats, and stay whole through a restart.

use std::io::{Read, Write};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};

use postgres::types::{FromSql, IsNull, ToSql, Type, private::BytesMut, to_sql_checked};

use crate::harness::{Cluster, eventually};

const SCHEMA: &str = "
    CREATE TYPE mood AS ENUM ('sad', 'happy');
    CREATE TYPE leg AS (amount numeric, moods mood[], at timetz);
    CREATE DOMAIN positive AS int CHECK (VALUE > 0);
    CREATE TABLE t (mood mood, leg leg, legs leg[], n positive, body jsonb, raw json, host inet,
        grid int[], flags varbit, PRIMARY KEY (leg, mood));
    INSERT INTO t SELECT (enum_range(NULL::mood))[1 + n % 2], (n, '{happy,NULL}', '1:00+02')::leg,
        ARRAY[NULL, (1.5, '{}', NULL)::leg], n, jsonb_build_object('n', n), ' [1, 2]', '::1/64',
        '{{1},{2}}', B'101000001' FROM generate_series(1, 20) n;
    CREATE TABLE copy AS SELECT * FROM t LIMIT 0";

/// A value of any type, in the binary format.
#[derive(Debug)]
struct Binary(Vec<u8>);

type Conversion<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

impl FromSql<'_> for Binary {
    fn from_sql(_: &Type, raw: &[u8]) -> Conversion<Self> {
        Ok(Self(raw.into()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Binary {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Conversion<IsNull> {
        out.extend_from_slice(&self.0);
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    to_sql_checked!();
}

fn contents(client: &mut postgres::Client, table: &str) -> String {
    let sql = format!("SELECT string_agg(r::text, ' ' ORDER BY r.n) FROM {table} r");
    client.query_one(&sql, &[]).unwrap().get(0)
}

#[test]
fn binary_results_can_be_sent_back_as_parameters() {
    let cluster = Cluster::start(3);
    cluster.connect(0).batch_execute(SCHEMA).unwrap();
    let mut client = cluster.connect(1);
    for row in client.query("SELECT * FROM t", &[]).unwrap() {
        let values: Vec<Binary> = (0..row.len()).map(|column| row.get(column)).collect();
        let values: Vec<_> = values.iter().map(|value| value as &(dyn ToSql + Sync)).collect();
        client
            .execute("INSERT INTO copy VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)", &values)
            .unwrap();
        client.query_one("SELECT FROM t WHERE mood = $1 AND leg = $2", &values[..2]).unwrap();
    }
    assert_eq!(contents(&mut client, "copy"), contents(&mut client, "t"));
    let error = client.execute("UPDATE t SET mood = $1", &[&Binary("odd".into())]).unwrap_err();
    assert_eq!(
        error.as_db_error().unwrap().message(),
        "invalid input value for enum mood: \"odd\""
    );
    let error = client.execute("UPDATE t SET mood = 1", &[]).unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("is of type mood but"), "{error:?}");
}

#[test]
fn copy_reads_what_it_writes_and_checks_domains() {
    let cluster = Cluster::start(3);
    let mut client = cluster.connect(0);
    client.batch_execute(SCHEMA).unwrap();
    let load = |client: &mut postgres::Client, sql: &str, data: &[u8]| {
        let mut writer = client.copy_in(sql).unwrap();
        writer.write_all(data).unwrap();
        writer.finish()
    };
    for format in ["text", "csv", "binary"] {
        let mut data = Vec::new();
        let out = format!("COPY t TO STDOUT (FORMAT {format})");
        client.copy_out(&out).unwrap().read_to_end(&mut data).unwrap();
        client.batch_execute("DELETE FROM copy").unwrap();
        load(&mut client, &format!("COPY copy FROM STDIN (FORMAT {format})"), &data).unwrap();
        assert_eq!(contents(&mut client, "copy"), contents(&mut client, "t"), "{format}");
    }
    for (data, code) in [("odd\t(1,,)\t1\n", "22P02"), ("sad\t(1,,)\t0\n", "23514")] {
        let error = load(&mut client, "COPY t (mood, leg, n) FROM STDIN", data.as_bytes());
        assert_eq!(error.unwrap_err().code().unwrap().code(), code);
    }
}

#[test]
fn values_and_their_types_survive_a_failover_and_a_restart() {
    let cluster = Cluster::start(3);
    cluster.wait();
    cluster.connect(0).batch_execute(SCHEMA).unwrap();
    let expected = contents(&mut cluster.connect(0), "t");
    cluster.kill(0);
    assert_eq!(contents(&mut cluster.connect(1), "t"), expected);
    cluster.kill(1);
    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    assert_eq!(contents(&mut cluster.connect(0), "t"), expected);
}

#[test]
fn nesting_without_end_costs_one_statement() {
    let cluster = Cluster::start_with(1, &["--", "--memory-limit", "1GiB"]);
    let mut client = cluster.connect(0);
    let nested = "repeat('[', 200000) || repeat(']', 200000)";
    for (body, code) in [
        (format!("PERFORM ({nested})::jsonb"), "54001"),
        ("LOOP j := jsonb_build_array(j); END LOOP".into(), "54001"),
        ("LOOP j := j || j; j := to_jsonb(j::text || j::text); END LOOP".into(), "54000"),
        ("j[2000000000] := '1'".into(), "54000"),
        ("a[2000000000] := 1".into(), "54000"),
        ("LOOP a := ARRAY[a]; END LOOP".into(), "54000"),
        (
            "WITH RECURSIVE w (f) AS (SELECT ROW(1)::record UNION ALL SELECT ROW(f)::record FROM w)
             SELECT count(*) INTO r FROM w"
                .into(),
            "54000",
        ),
        (
            "CREATE TYPE t0 AS (n int); FOR n IN 1..99 LOOP
             EXECUTE format('CREATE TYPE t%s AS (f t%s)', n, n - 1); END LOOP"
                .into(),
            "54000",
        ),
    ] {
        let block = format!(
            "DO $$ DECLARE j jsonb := '[]'; a int[] := '{{1}}'; r record; BEGIN {body}; END $$"
        );
        let error = client.batch_execute(&block).unwrap_err();
        assert_eq!(error.code().map(|code| code.code()), Some(code), "{body}: {error:?}");
    }
}

#[test]
fn a_writer_cannot_slip_past_a_change_to_its_columns_type() {
    let cluster = Cluster::start(3);
    let mut admin = cluster.connect(0);
    admin.batch_execute(SCHEMA).unwrap();
    for (change, invariant, n) in [
        ("ALTER DOMAIN positive ADD CHECK (VALUE < 50)", "n < 50", 50),
        ("ALTER TYPE mood RENAME VALUE 'sad' TO 'blue'", "mood::text <> 'sad'", 49),
    ] {
        let mut writer = cluster.connect(1);
        let insert = format!("BEGIN; INSERT INTO t (mood, leg, n) VALUES ('sad', '({n},,)', {n})");
        writer.batch_execute(&insert).unwrap();
        let is_changed = std::thread::scope(|scope| {
            let changing = scope.spawn(|| admin.batch_execute(change).is_ok());
            std::thread::sleep(std::time::Duration::from_millis(100));
            let is_written = writer.batch_execute("COMMIT").is_ok();
            let is_changed = changing.join().unwrap();
            assert!(is_written || is_changed);
            is_changed
        });
        let broken = admin.query(&format!("SELECT FROM t WHERE NOT ({invariant})"), &[]).unwrap();
        assert!(!is_changed || broken.is_empty(), "{change}");
    }
}

/// Each wallet's balance is kept four times, in values of different types.
const WALLETS: &str = "
    CREATE TYPE side AS ENUM ('payer', 'payee');
    CREATE TYPE transfer AS (id int, payer int, payee int, amount int);
    CREATE TYPE money_in AS (amount int, side side);
    CREATE DOMAIN funds AS int CHECK (VALUE >= 0);
    CREATE TABLE wallets (id int PRIMARY KEY, funds funds, body jsonb, held money_in, list int[]);
    CREATE INDEX ON wallets (held);
    CREATE TABLE transfers (t transfer PRIMARY KEY);
    INSERT INTO wallets SELECT n, 20, '{\"n\": 20}', '(20,payer)', '{20}'
        FROM generate_series(0, 15) n;
    CREATE FUNCTION pay(t transfer) RETURNS void LANGUAGE plpgsql AS $$
    DECLARE wallet int; change int;
    BEGIN
        FOREACH wallet IN ARRAY ARRAY[least(t.payer, t.payee), greatest(t.payer, t.payee)] LOOP
            change := CASE wallet WHEN t.payer THEN -t.amount ELSE t.amount END;
            UPDATE wallets SET funds = funds + change, list[1] = list[1] + change,
                body['n'] = to_jsonb((body->'n')::int + change),
                held.amount = (held).amount + change WHERE id = wallet;
        END LOOP;
        INSERT INTO transfers VALUES (t);
    END $$";

#[test]
fn transfers_in_users_types_add_up_while_a_node_fails_and_a_label_changes() {
    let cluster = Cluster::start(4);
    cluster.wait();
    let mut admin = cluster.connect(3);
    admin.batch_execute(WALLETS).unwrap();
    let (ids, is_done) = (AtomicI32::new(0), AtomicBool::new(false));
    let (paid, refused) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
    let pay_through = |node| {
        let mut client = cluster.connect(node);
        while !is_done.load(Relaxed) {
            let id = ids.fetch_add(1, Relaxed);
            let (payer, payee, amount) = (id % 16, (id + 1 + id / 16 % 15) % 16, 1 + id % 13);
            let transfer = format!("({id},{payer},{payee},{amount})");
            match client.execute("SELECT pay($1::text::transfer)", &[&transfer]) {
                Ok(_) => paid.lock().unwrap().push(id),
                Err(error) => match error.code().map(|code| code.code()) {
                    Some("23514" | "40001" | "40P01") => refused.lock().unwrap().push(id),
                    None if node == 0 => return,
                    _ => panic!("{transfer}: {error:?}"),
                },
            }
        }
    };
    std::thread::scope(|scope| {
        (0..12).for_each(|client| drop(scope.spawn(move || pay_through(client % 4))));
        let faults = scope.spawn(|| {
            let await_more = || {
                let wanted = paid.lock().unwrap().len() + 100;
                eventually("more transfers", || paid.lock().unwrap().len() > wanted);
            };
            await_more();
            cluster.kill(0);
            admin.batch_execute("ALTER TYPE side RENAME VALUE 'payer' TO 'owner'").unwrap();
            await_more();
            cluster.restart(0);
            await_more();
        });
        let outcome = faults.join();
        is_done.store(true, Relaxed);
        outcome.unwrap();
    });

    let mut client = cluster.connect(0);
    let stored = client.query("SELECT (t).id FROM transfers", &[]).unwrap();
    let stored: Vec<i32> = stored.iter().map(|row| row.get(0)).collect();
    assert!(paid.into_inner().unwrap().iter().all(|id| stored.contains(id)));
    assert!(refused.into_inner().unwrap().iter().all(|id| !stored.contains(id)));
    let balanced = "SELECT FROM wallets w WHERE funds >= 0 AND list = ARRAY[funds::int]
        AND body = jsonb_build_object('n', funds)
        AND id IN (SELECT id FROM wallets WHERE held = (w.funds, 'owner')::money_in)
        AND funds = 20 + (SELECT sum((t).amount * (((t).payee = id)::int - ((t).payer = id)::int))
            FROM transfers)";
    assert_eq!(client.query(balanced, &[]).unwrap().len(), 16);
}

/// The rows are spread by their ids, so those that conflict are on different shards.
#[test]
fn of_overlapping_bookings_that_race_only_one_is_kept() {
    let cluster = Cluster::start(3);
    let schema = "CREATE TABLE stays (id int PRIMARY KEY, room int, nights int4range,
        EXCLUDE USING gist (room WITH =, nights WITH &&))";
    cluster.connect(0).batch_execute(schema).unwrap();
    std::thread::scope(|scope| {
        for guest in 0..6 {
            let mut client = cluster.connect(guest % 3);
            scope.spawn(move || {
                for room in 0..30 {
                    let insert =
                        format!("INSERT INTO stays VALUES ({room}{guest}, {room}, '[{guest},9)')");
                    if let Err(error) = client.batch_execute(&insert) {
                        assert_eq!(error.code().unwrap().code(), "23P01", "{error:?}");
                    }
                }
            });
        }
    });
    let once_each = "SELECT count(*) = 30 AND count(DISTINCT room) = 30 FROM stays";
    assert!(cluster.connect(0).query_one(once_each, &[]).unwrap().get::<_, bool>(0));
}
