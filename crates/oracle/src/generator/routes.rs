//! Random programs over composite values, triggers and joins, each written in several forms.
//!
//! The form decides whether a program is compiled and its writes deferred. The cluster that it is
//! sent to decides which rows are remote, and whether a join is repartitioned.

use fastrand::Rng;

use super::Statement;
use super::grammar::derive;

const PROGRAMS: usize = 12;
const GRAMMAR: &str = include_str!("routes.txt");

const SCHEMA: &str = "CREATE TYPE price AS (amount bigint, fee int);
    CREATE TABLE wallets (id int PRIMARY KEY, balance bigint, last price);
    CREATE TABLE orders (tenant int, id int, ref int, quantity int, price price, total bigint,
        PRIMARY KEY (tenant, id));
    CREATE TABLE payments (tenant int, id int, ref int UNIQUE, PRIMARY KEY (tenant, id));
    CREATE TABLE entries (wallet int, amount bigint, price price);
    CREATE TABLE totals (id int PRIMARY KEY, amount bigint);
    CREATE FUNCTION total_of(p price) RETURNS bigint IMMUTABLE RETURN p.amount + p.fee;
    CREATE FUNCTION credit(p price, k int) RETURNS void LANGUAGE plpgsql AS
        'BEGIN UPDATE wallets SET balance = balance + coalesce(p.fee, 5) WHERE id = k; END';
    CREATE FUNCTION set_total() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.total := (NEW.price).amount + (NEW.price).fee; RETURN NEW; END';
    CREATE TRIGGER set_total BEFORE UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION set_total();
    CREATE FUNCTION add_up() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
        UPDATE totals SET amount = amount + coalesce((NEW.price).amount, 1) WHERE id = NEW.wallet % 5;
        RETURN NULL; END';
    CREATE TRIGGER add_up AFTER INSERT ON entries FOR EACH ROW EXECUTE FUNCTION add_up()";

const ROWS: &str = "
    INSERT INTO wallets SELECT i, 100 * i, ROW(i, 2)::price FROM generate_series(1, 20) i;
    INSERT INTO orders SELECT 1 + i / 4, i % 4, i * 7 % 80, i % 9, ROW(500 + i, i % 30)::price
        FROM generate_series(0, 79) i;
    INSERT INTO payments SELECT tenant, id, ref FROM orders WHERE ref % 5 > 0;
    INSERT INTO totals SELECT i, 0 FROM generate_series(0, 4) i";

const TABLES: [&str; 5] = ["wallets", "orders", "payments", "entries", "totals"];

/// The unused ones stay NULL, which is what a wrong slot most often reads in silence.
const VARIABLES: &str = "o orders; r record; a int[] := '{4, 9, 12}'; n bigint := 0; m bigint;
    q price; unused1 int; unused2 int; unused3 int; unused4 int;";
const OPENING: &str = "SELECT * INTO o FROM orders WHERE tenant = k AND id = 1;
    SELECT id, last INTO r FROM wallets WHERE id = k;";

pub fn routes(seed: u64) -> Vec<Statement> {
    let rng = &mut Rng::with_seed(seed);
    let write = |sql: String| Statement { sql, writes: true, ..Statement::default() };
    let mut all = vec![write(SCHEMA.into()), write(ROWS.into())];
    for _ in 0..PROGRAMS {
        for rule in ["join", "join", "join", "write"] {
            let sql = derive(GRAMMAR, rule, rng, constant).replace(" INTO m", "");
            all.push(write(sql.replace("PERFORM", "SELECT").replace("(a)", "('{4, 9, 12}')")));
        }
        let mut variables = Vec::from_iter(VARIABLES.split_inclusive(';'));
        rng.shuffle(&mut variables);
        let variables = variables.concat();
        let steps = (0..rng.usize(1..5)).map(|_| derive(GRAMMAR, "statement", rng, |_, _| None));
        let steps =
            steps.map(|it| format!("\n    {it}; n := (n * 31 + coalesce(m, 1)) % 1000003;"));
        let body = format!("{OPENING}{}\n", String::from_iter(steps));
        let mut arguments = || (rng.u32(..900), rng.u32(1..=20));
        let call = |(amount, k)| format!("SELECT program(ROW({amount}, 20)::price, {k})");
        // A handler keeps writes from being deferred.
        for handler in ["", "EXCEPTION WHEN unique_violation THEN RETURN -1;"] {
            all.push(write(format!(
                "CREATE OR REPLACE FUNCTION program(p price, k int) RETURNS bigint LANGUAGE plpgsql
                AS $$ DECLARE {variables} BEGIN {body} RETURN n; {handler} END $$"
            )));
            all.push(write(call(arguments())));
            let (amount, k) = arguments();
            all.push(Statement {
                parameters: Some(vec![format!("({amount},20)"), k.to_string()]),
                ..write("SELECT program($1::text::price, $2)".into())
            });
            all.push(write("BEGIN".into()));
            let rest = [call(arguments()), "COMMIT".into()];
            all.extend(rest.map(|sql| Statement { in_block: true, ..write(sql) }));
        }
        let (amount, k) = arguments();
        all.push(write(format!(
            "DO $$ DECLARE p price := ROW({amount}, 20); k int := {k}; {variables}
            BEGIN {body} INSERT INTO entries VALUES (0, n % 1000); END $$"
        )));
        all.extend(TABLES.map(|table| write(format!("TABLE {table}"))));
    }
    let drop = format!(
        "DROP TABLE {}; DROP FUNCTION IF EXISTS program, total_of, credit, set_total, add_up;
        DROP TYPE price",
        TABLES.join(", ")
    );
    let ending = ["ROLLBACK".into(), drop];
    all.extend(ending.map(|sql| Statement { cleans_up: true, in_block: true, ..write(sql) }));
    all
}

/// What takes the place of variables in a statement outside a function.
fn constant(rule: &str, rng: &mut Rng) -> Option<String> {
    match rule {
        "key" | "int" | "field" => Some(rng.u32(1..=20).to_string()),
        "price" => Some(format!("ROW({}, 20)::price", rng.u32(..900))),
        _ => None,
    }
}
