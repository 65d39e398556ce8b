//! Statements that would go wrong without an error if a name, a row or a call meant something else:
//! tables of one name, writers beside conditions and under cursors, row variables, and changes of type.

use super::Generator;

const SET_UP: [&str; 8] = [
    "CREATE SCHEMA m1; CREATE SCHEMA m2",
    "CREATE TABLE m1.t (id int PRIMARY KEY, v int); CREATE TABLE m2.t (id int PRIMARY KEY, v int)",
    "CREATE TABLE m1.sent (id int)",
    "CREATE FUNCTION m1.send(i int) RETURNS bool LANGUAGE sql \
     AS 'INSERT INTO m1.sent VALUES (i) RETURNING true'",
    "CREATE FUNCTION m1.is_big(n int) RETURNS bool STABLE LANGUAGE plpgsql \
     AS 'BEGIN RETURN n > 2; END'",
    "CREATE FUNCTION m1.is_odd(n int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN n % 2 = 1; END'",
    "CREATE FUNCTION m1.find(i int) RETURNS m1.t LANGUAGE sql AS 'SELECT * FROM m1.t WHERE id = i'",
    "CREATE VIEW m2.u AS SELECT v FROM m2.t",
];

/// Each with a value, which most of the others cannot hold.
const TYPES: [(&str, &str); 20] = [
    ("smallint", "12"),
    ("int", "12"),
    ("bigint", "12"),
    ("numeric", "1.50"),
    ("numeric(6,1)", "1.5"),
    ("real", "1.5"),
    ("double precision", "1.5"),
    ("text", "12 "),
    ("varchar", "12 "),
    ("varchar(4)", "12 "),
    ("char(4)", "12"),
    ("bpchar", "12 "),
    ("name", "12"),
    ("boolean", "t"),
    ("date", "2020-01-02"),
    ("timestamp", "2020-01-02 03:04"),
    ("timestamptz", "2020-01-02 03:04"),
    ("time", "03:04"),
    ("interval", "25 hours"),
    ("bytea", "12"),
];

/// So many scenarios in a row try every pair of types between them.
const SCENARIOS_FOR_ALL_PAIRS: usize = 12;

impl Generator {
    pub fn meanings(&mut self, seed: u64) {
        self.in_block = false;
        self.emit("RESET ROLE").starts_afresh = true;
        SET_UP.into_iter().for_each(|sql| self.emit(sql).writes = true);
        for round in 0..40 {
            if round % 8 == 0 {
                self.refill_namesakes();
            }
            let sql = match self.rng.u8(..4) {
                0 => self.over_namesakes(),
                1 => self.over_row_variables(),
                _ => self.guarded_writer(),
            };
            self.emit(sql).writes = true;
            self.emit("DELETE FROM m1.sent RETURNING id").writes = true;
        }
        let pairs = TYPES.iter().flat_map(|from| TYPES.iter().map(move |(to, _)| (from, to)));
        let own =
            pairs.skip(seed as usize % SCENARIOS_FOR_ALL_PAIRS).step_by(SCENARIOS_FOR_ALL_PAIRS);
        own.for_each(|(&from, to)| self.retype(from, to));
        self.emit("DROP SCHEMA IF EXISTS m1, m2 CASCADE").cleans_up = true;
    }

    fn refill_namesakes(&mut self) {
        for table in ["m1.t", "m2.t"] {
            let (count, step) = (self.rng.u8(2..7), self.rng.u8(1..4));
            let rows =
                format!("SELECT n, nullif(n * {step} % 5, 0) FROM generate_series(1, {count}) n");
            self.emit(format!("DELETE FROM {table} RETURNING *")).writes = true;
            self.emit(format!("INSERT INTO {table} {rows}")).writes = true;
        }
    }

    fn over_namesakes(&mut self) -> String {
        let [outer, inner] = self.pick(&[["m1.t", "m2.t"], ["m2.t", "m1.t"]]);
        let [left, right] = [(); 2].map(|()| self.pick(&["m1.t", "m2.t", outer, inner, "t"]));
        let condition = format!("{left}.id = {right}.{}", self.pick(&["id", "v"]));
        let others = format!("FROM {inner} WHERE {condition}");
        match self.rng.u8(..6) {
            0 => format!("DELETE FROM {outer} WHERE EXISTS (SELECT {others}) RETURNING *"),
            1 => format!("UPDATE {outer} SET v = (SELECT max({left}.v) {others}) RETURNING *"),
            2 => format!("DELETE FROM {outer} USING {inner} WHERE {condition} RETURNING {outer}.*"),
            3 => format!("SELECT s.* FROM {outer}, LATERAL (SELECT {left}.* {others}) s"),
            4 => format!("SELECT {left}.v FROM {outer} LEFT JOIN {inner} ON {condition}"),
            _ => format!("WITH t AS (SELECT 1 AS v) SELECT (SELECT {left}.v FROM t) FROM {outer}"),
        }
    }

    /// PostgreSQL tests the cheaper conditions first, so each guard here is no dearer than the writer.
    fn guarded_writer(&mut self) -> String {
        let guards = [
            "m1.is_big(v)",
            "m1.is_odd(id)",
            "v < 3",
            "current_user = 'nobody'",
            "id = 2",
            "v IS NULL",
        ];
        let guard = self.several(1..=2, |g| g.pick(&guards)).join(" AND ");
        let count = self.rng.u8(1..14);
        let calls = "SELECT n, m1.send(n) FROM generate_series(1, 30) n";
        let looping = |source: &str| {
            let body = format!("FOR r IN {source} LOOP EXIT WHEN r.n = {count}; END LOOP;");
            format!("DO $$ DECLARE r record; c CURSOR FOR {calls}; BEGIN {body} END $$")
        };
        match self.rng.u8(..10) {
            0 => format!("SELECT id FROM m1.t WHERE {guard} AND m1.send(id)"),
            1 => format!("SELECT id FROM m1.t, LATERAL m1.send(id) WHERE {guard}"),
            2 => format!("SELECT id FROM m1.t LEFT JOIN LATERAL m1.send(id) ON true WHERE {guard}"),
            3 => format!("SELECT ok FROM (SELECT *, m1.send(id) AS ok FROM m1.t) s WHERE {guard}"),
            4 => format!("UPDATE m1.t SET v = v + 1 WHERE {guard} AND m1.send(id) RETURNING *"),
            5 => format!("SELECT (SELECT m1.send(0)) FROM m1.t WHERE {guard}"),
            6 => looping("c"),
            7 => looping(&format!("EXECUTE '{calls}'")),
            8 => looping(calls),
            _ => format!("DECLARE c CURSOR FOR {calls}; MOVE {count} IN c; CLOSE c"),
        }
    }

    fn over_row_variables(&mut self) -> String {
        if self.chance(25) {
            let (side, id) =
                (self.pick(&["m2.u", "(SELECT v FROM m2.t)", "m2.t"]), self.rng.u8(..5));
            return format!("SELECT a.id, s::text FROM m1.t a LEFT JOIN {side} s ON a.id = {id}");
        }
        let steps = self.several(0..=3, |g| {
            let ([to, from], id) = (g.pick(&[["a", "b"], ["b", "a"]]), g.rng.u8(..8));
            match g.rng.u8(..5) {
                0 => format!("{to} := NULL;"),
                1 => format!("{to} := {from};"),
                2 => format!("{to} := m1.find({id});"),
                3 => format!("SELECT * INTO {to} FROM m1.t WHERE id = {id};"),
                _ => format!("a.v := nullif({id}, 1);"),
            }
        });
        let (steps, name) = (steps.join(" "), self.name("m1.f"));
        let (other, result) = (self.pick(&["m1.t%ROWTYPE", "m1.t"]), self.pick(&["a", "b"]));
        let body = format!("DECLARE a m1.t%ROWTYPE; b {other}; BEGIN {steps} RETURN {result}; END");
        self.emit(format!("CREATE FUNCTION {name}() RETURNS m1.t LANGUAGE plpgsql AS '{body}'"));
        format!("SELECT {name}()::text")
    }

    fn retype(&mut self, (from, value): (&str, &str), to: &str) {
        let (table, key) =
            (self.name("m1.r"), self.pick(&[", PRIMARY KEY (k)", ", PRIMARY KEY (a, k)", ""]));
        let using = self.maybe(50, |_| format!(" USING k::{to}"));
        let create = format!("CREATE TABLE {table} (k {from}, a int, b int{key})");
        self.emit(format!("{create}; INSERT INTO {table} VALUES ('{value}', 1000, 50)")).writes =
            true;
        self.emit(format!("ALTER TABLE {table} ALTER k TYPE {to}{using}")).writes = true;
        self.emit(format!("UPDATE {table} SET b = b + 1 RETURNING *")).writes = true;
    }
}
