//! Changes of schema under views, defaults, checks, indexes, keys and functions.
//!
//! All names come from small sets, so they are often reused, swapped and shadowed. The generator
//! keeps no model of the schema: a statement that makes no sense must fail alike on both servers.

use super::Generator;

const STATEMENTS: usize = 60;
const TABLES: [&str; 3] = ["d0", "d1", "d2"];
const VIEWS: [&str; 4] = ["dv0", "dv1", "dv2", "dv3"];
const COLUMNS: [&str; 6] = ["a", "b", "c", "d", "year", "day"];
const TYPES: [&str; 4] = ["int", "bigint", "numeric(6,1)", "numeric"];

pub const CLEAN_UP: [&str; 6] = [
    "DROP VIEW IF EXISTS dv0, dv1, dv2, dv3 CASCADE",
    "DROP TABLE IF EXISTS d0, d1, d2 CASCADE",
    "DROP FUNCTION IF EXISTS drows, dg(int), dg(bigint), dg(numeric) CASCADE",
    "DROP FUNCTION IF EXISTS dh(int), dh(bigint), dh(numeric) CASCADE",
    "DROP SEQUENCE IF EXISTS ds0, ds1 CASCADE",
    "RESET TIME ZONE",
];

impl Generator {
    pub fn change_under_dependents(&mut self) {
        for sql in [
            "CREATE TABLE d0 (id int PRIMARY KEY, a int, b int, year int, at timestamptz)",
            "CREATE TABLE d1 (id int PRIMARY KEY, c int, b int, at timestamptz)",
            "INSERT INTO d0 (id, a, b, year) VALUES (1, 1, 2, 3), (2, 2, 2, 3), (3, 5, 1, 3)",
            "INSERT INTO d1 (id, c, b) VALUES (1, 1, 2), (2, 3, 1), (3, 3, 1)",
            "CREATE SEQUENCE ds0",
            "CREATE FUNCTION dg(numeric) RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "CREATE FUNCTION drows() RETURNS SETOF d0 LANGUAGE sql AS 'SELECT * FROM d0'",
        ] {
            self.emit(sql).writes = true;
        }
        for id in 4..STATEMENTS + 4 {
            let sql = match self.rng.u8(..10) {
                0..4 => self.dependent(),
                4..9 => self.change(),
                _ => format!("SET TIME ZONE '{}'", self.pick(&["UTC", "Asia/Tokyo"])),
            };
            // The time zone is one session's.
            self.in_block = true;
            self.emit(sql).writes = true;
            let (table, column) = (self.pick(&TABLES[..2]), self.pick(&COLUMNS[..4]));
            let probe = match self.rng.u8(..8) {
                0 => format!("INSERT INTO {table} (id) VALUES ({id}) RETURNING *"),
                1 => format!("UPDATE {table} SET {column} = {} WHERE id = 1", self.rng.u8(..7)),
                2 => format!("SELECT * FROM {table}"),
                3 => "SELECT * FROM drows()".into(),
                _ => format!("SELECT * FROM {}", self.pick(&VIEWS)),
            };
            self.emit(probe).writes = true;
        }
        for relation in VIEWS.iter().chain(&TABLES) {
            self.emit(format!("SELECT * FROM {relation}"));
        }
    }

    fn dependent(&mut self) -> String {
        let (table, [x, y]) = (self.pick(&TABLES[..2]), [(); 2].map(|()| self.pick(&COLUMNS[..5])));
        let (view, function) = (self.pick(&VIEWS), self.pick(&["dg", "dg", "dh"]));
        match self.rng.u8(..16) {
            0 => format!(
                "ALTER TABLE {table} ADD CHECK ({x} <> extract(year FROM date '0004-01-02'))"
            ),
            1 => format!("ALTER TABLE {table} ADD CHECK ({table}.{x} + {y} < 9)"),
            2 => format!("CREATE UNIQUE INDEX ON {table} (({x} + id)) WHERE {y} > 1"),
            3 => format!("ALTER TABLE {table} ALTER {x} SET DEFAULT {function}(1)"),
            // A sequence may leave gaps, so this shows only which one was drawn from.
            4 => format!("ALTER TABLE {table} ALTER {x} SET DEFAULT 1 + nextval('ds0') / 1000"),
            5 => format!("ALTER TABLE {table} ALTER at SET DEFAULT '2020-01-01 00:00'"),
            6 => format!("ALTER TABLE d1 ADD FOREIGN KEY ({x}) REFERENCES d0"),
            7 => {
                let (ty, result) = (self.pick(&["int", "bigint", "numeric"]), self.rng.u8(..9));
                format!(
                    "CREATE OR REPLACE FUNCTION {function}({ty}) RETURNS int LANGUAGE sql AS 'SELECT {result}'"
                )
            }
            _ => {
                let lower = &VIEWS[..VIEWS.iter().position(|&it| it == view).unwrap_or(0)];
                let query = match self.rng.u8(..11) {
                    0 => format!("SELECT id FROM d0 WHERE EXISTS (SELECT FROM d1 WHERE id = {x})"),
                    1 => "SELECT count(*) FROM d0 NATURAL JOIN d1".into(),
                    2 => format!("SELECT {x}, d0.id FROM d0 JOIN d1 USING ({x})"),
                    3 => {
                        format!("SELECT count(*) FROM (SELECT DISTINCT p.* FROM {table} p, d0 q) r")
                    }
                    4 => format!("SELECT id, {x} FROM {table} GROUP BY id"),
                    5 => format!(
                        "SELECT id AS {y}, {function}(id) FROM {table} ORDER BY {y} LIMIT 2"
                    ),
                    6 => format!("SELECT p, q FROM {table} r (p, q) WHERE r.{x} > 1"),
                    7 => format!("SELECT {x} FROM drows() WHERE at IS NULL OR at < '2020-01-01'"),
                    8 if !lower.is_empty() => format!("SELECT * FROM {}", self.pick(lower)),
                    _ => format!("SELECT * FROM {table} WHERE {x} > 1"),
                };
                format!("CREATE VIEW {view} AS {query}")
            }
        }
    }

    fn change(&mut self) -> String {
        let (table, [x, y]) = (self.pick(&TABLES[..2]), [(); 2].map(|()| self.pick(&COLUMNS)));
        let (ty, cascade) = (self.pick(&TYPES), self.pick(&["", "", " CASCADE"]));
        match self.rng.u8(..24) {
            0..5 => format!("ALTER TABLE {table} ADD {x} {ty} DEFAULT {}", self.rng.u8(..4)),
            5..8 => format!("ALTER TABLE {table} DROP {x}{cascade}"),
            8..12 => format!("ALTER TABLE {table} RENAME {x} TO {y}"),
            12 | 13 => format!("ALTER TABLE {table} ALTER {x} TYPE {ty}"),
            14 => format!("ALTER TABLE {table} ALTER b TYPE {ty} USING id, ALTER id TYPE int USING id + b * 100"),
            15 => format!("ALTER TABLE {table} ADD {x} {ty} DEFAULT 1, DROP {x}{cascade}"),
            16 => "ALTER TABLE d0 RENAME TO d2; ALTER TABLE d1 RENAME TO d0; ALTER TABLE d2 RENAME TO d1".into(),
            17 => format!("ALTER TABLE {table} DROP CONSTRAINT {table}_pkey{cascade}"),
            18 => format!("DROP FUNCTION dg({ty}){cascade}"),
            19 => format!("ALTER FUNCTION dg({ty}) RENAME TO dh"),
            20 => format!("ALTER SEQUENCE ds0 OWNED BY {table}.{x}"),
            21 => "ALTER SEQUENCE ds0 RENAME TO ds1; CREATE SEQUENCE ds0 START 1000".into(),
            _ => format!("DROP VIEW {}{cascade}", self.pick(&VIEWS)),
        }
    }
}
