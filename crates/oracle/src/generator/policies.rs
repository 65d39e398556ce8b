//! Random policies on one table, and random statements of several roles against them.
//!
//! Each write is rolled back, so that every statement meets rows of all tenants.

use fastrand::Rng;

use super::Statement;
use super::grammar::derive;

const GRAMMAR: &str = include_str!("policies.txt");
const ROUNDS: usize = 6;
const STATEMENTS: usize = 40;

const LAYOUTS: [(&str, &str); 4] = [
    ("", "CREATE INDEX ON t (holder)"),
    ("", "SELECT create_distributed_table('t', 'city')"),
    (
        "",
        "CREATE INDEX ON t (city, balance); CREATE TRIGGER bump BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION bump()",
    ),
    (
        "PARTITION BY RANGE (id)",
        "CREATE TABLE low PARTITION OF t FOR VALUES FROM (0) TO (7);
        CREATE TABLE high (balance int, holder text, city int, id int NOT NULL);
        ALTER TABLE t ATTACH PARTITION high DEFAULT",
    ),
];

const SURROUNDINGS: &str = "
    CREATE ROLE cities; CREATE ROLE lyon IN ROLE cities; CREATE ROLE graz; CREATE ROLE keeper;
    CREATE ROLE auditor BYPASSRLS; CREATE ROLE viewer IN ROLE cities;
    CREATE TABLE regions (id int PRIMARY KEY); INSERT INTO regions VALUES (1), (2), (3);
    CREATE TABLE members (member text, city int, PRIMARY KEY (member, city));
    INSERT INTO members VALUES ('lyon', 1), ('lyon', 3), ('graz', 2), ('keeper', 1);
    CREATE TABLE children (id int PRIMARY KEY, parent int);
    INSERT INTO children SELECT i, 2 * i FROM generate_series(1, 8) i;
    CREATE FUNCTION own_city() RETURNS int STABLE RETURN current_setting('app.city')::int;
    CREATE FUNCTION is_member(c int) RETURNS bool STABLE LANGUAGE plpgsql AS
        'BEGIN PERFORM FROM members WHERE member = current_user AND city = c; RETURN FOUND; END';
    CREATE FUNCTION bump() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN IF NEW.balance = 60 THEN NEW.city := 2; END IF; RETURN NEW; END'";

const USERS: &str = "
    INSERT INTO t SELECT i, 1 + i % 3, (ARRAY['lyon', 'graz', NULL, 'lyon'])[1 + i % 4], 10 * i
        FROM generate_series(1, 12) i;
    ALTER TABLE t ADD FOREIGN KEY (city) REFERENCES regions ON DELETE CASCADE;
    CREATE VIEW keepers AS TABLE t;
    CREATE VIEW invokers WITH (security_invoker) AS TABLE t;
    CREATE VIEW barred WITH (security_barrier) AS SELECT * FROM t WHERE id % 5 != 0;
    CREATE VIEW nested AS SELECT * FROM invokers UNION ALL SELECT * FROM barred WHERE id = 1;
    CREATE FUNCTION total_as_caller() RETURNS bigint LANGUAGE sql AS 'SELECT sum(balance) FROM t';
    CREATE FUNCTION total_as_keeper() RETURNS bigint SECURITY DEFINER RETURN total_as_caller();
    CREATE FUNCTION credit(k int, n int) RETURNS bool LANGUAGE plpgsql AS
        'BEGIN UPDATE t SET balance = balance + n WHERE id = k; RETURN FOUND; END';
    CREATE FUNCTION open_wallet(k int, c int) RETURNS bool LANGUAGE plpgsql AS
        'BEGIN PERFORM FROM regions WHERE id = c FOR UPDATE;
        INSERT INTO t VALUES (k, c, current_user, 0); RETURN FOUND; END';
    CREATE FUNCTION seen(k int) RETURNS bool LANGUAGE plpgsql COST 0.001 AS
        'BEGIN PERFORM 1 / count(*) FROM t WHERE id = k; RETURN true; END';
    GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC;
    ALTER TABLE t OWNER TO keeper, ENABLE ROW LEVEL SECURITY;
    ALTER VIEW keepers OWNER TO keeper; ALTER FUNCTION total_as_keeper OWNER TO keeper;
    ALTER VIEW barred OWNER TO viewer; ALTER VIEW nested OWNER TO graz";

const CLEAN_UP: &str = "DROP TABLE t, regions, members, children CASCADE;
    DROP FUNCTION total_as_keeper, total_as_caller, credit, open_wallet, seen, own_city, is_member, bump;
    DROP ROLE cities, lyon, graz, keeper, auditor, viewer";

pub fn policies(seed: u64) -> Vec<Statement> {
    let rng = &mut Rng::with_seed(seed);
    let alone = |sql: String| Statement { sql, starts_afresh: true, ..Statement::default() };
    let (layout, more) = LAYOUTS[seed as usize % LAYOUTS.len()];
    let table = "CREATE TABLE t (id int PRIMARY KEY, city int, holder text, balance int)";
    let mut all = vec![alone(format!("{SURROUNDINGS}; {table} {layout}; {more}; {USERS}"))];
    for _ in 0..ROUNDS {
        let force = if rng.bool() { "FORCE" } else { "NO FORCE" };
        let mut rules = format!("ALTER TABLE t {force} ROW LEVEL SECURITY;");
        for name in ["a", "b", "c", "d", "e"] {
            rules += &format!("DROP POLICY IF EXISTS {name} ON t;");
            if rng.u8(..4) > 0 {
                let policy = derive(GRAMMAR, "policy", rng, id);
                rules += &format!("\nCREATE POLICY {name} ON t {policy};");
            }
        }
        all.push(alone(rules.clone()));
        all.push(alone("SELECT policyname, permissive, roles::text, cmd FROM pg_policies".into()));
        for _ in 0..STATEMENTS {
            let role = ["lyon", "lyon", "graz", "graz", "keeper", "auditor"][rng.usize(..6)];
            let session = format!("SET LOCAL ROLE {role}; SET LOCAL app.city = {}", rng.u8(1..=3));
            let sql = derive(GRAMMAR, "statement", rng, id) + &format!(" /* {session}; {rules} */");
            all.push(alone(format!("BEGIN; {session}")));
            let rest = [sql, "RESET ROLE; SELECT * FROM t".into(), "ROLLBACK".into()];
            all.extend(rest.map(|sql| Statement { in_block: true, ..alone(sql) }));
        }
    }
    all.push(alone(CLEAN_UP.into()));
    all
}

fn id(rule: &str, rng: &mut Rng) -> Option<String> {
    (rule == "id").then(|| rng.u8(1..=16).to_string())
}
