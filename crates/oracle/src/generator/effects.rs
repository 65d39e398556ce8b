//! Statements whose parts can see each other's writes: functions that write inside statements, and
//! writes in `WITH` over views, foreign keys and triggers.
//!
//! The order of rows is undefined. So in a statement about several rows, a volatile function is
//! given only the id of the row at hand, and touches only rows with that id.

use super::Generator;

const LENGTH: usize = 60;
/// Each has an `id`, a number `v`, and a column `k`: unique in the first, a foreign key in the others.
pub const TABLES: [&str; 3] = ["ep", "ec", "eg"];

/// The ids that an expression may pass to volatile functions.
#[derive(Clone, Copy)]
pub enum Ids<'a> {
    Any,
    Own(&'a str),
    None,
}

impl Generator {
    pub fn effects(&mut self) {
        self.drop_effects();
        self.emit("CREATE TABLE elog (what text, id int)");
        self.trigger_functions();
        let has_triggers = self.chance(60);
        for (position, table) in TABLES.into_iter().enumerate() {
            self.effect_table(table, position.checked_sub(1).map(|parent| TABLES[parent]));
            if has_triggers {
                self.triggers(table);
            }
        }
        for round in 0..LENGTH {
            if round % 10 == 0 {
                self.refill();
            }
            let sql = self.effect_statement();
            self.emit(sql).writes = true;
            if round % 5 == 4 {
                self.check_effects();
            }
        }
        self.drop_effects();
    }

    fn effect_table(&mut self, table: &str, parent: Option<&str>) {
        let key = parent.map_or("UNIQUE".into(), |parent| {
            let actions = ["NO ACTION", "CASCADE", "CASCADE", "CASCADE", "SET NULL"];
            let (delete, update) = (self.pick(&actions), self.pick(&actions));
            format!("REFERENCES {parent} ON DELETE {delete} ON UPDATE {update}")
        });
        let deferral = self.pick(&["", "", " DEFERRABLE", " INITIALLY DEFERRED"]);
        let generated = self.pick(&["", "", ", g int GENERATED ALWAYS AS (id + v) STORED"]);
        let columns = format!("id int PRIMARY KEY, v int, k int {key}{deferral}{generated}");
        self.emit(format!("CREATE TABLE {table} ({columns})"));
        if self.chance(20) {
            self.emit(format!("SELECT 1 FROM create_reference_table('{table}')"));
        }
        if self.chance(40) {
            self.emit(format!("CREATE INDEX ON {table} (v)"));
        }
        self.emit(format!("CREATE VIEW {table}_view AS SELECT id, v, k FROM {table}"));
        let read = format!("RETURN (SELECT v FROM {table} WHERE id = i);");
        let functions = [
            ("bump", "", format!("UPDATE {table} SET v = v + 1 WHERE id = i; {read}")),
            ("remove", "", format!("DELETE FROM {table} WHERE id = i; RETURN i;")),
            ("log", "", format!("INSERT INTO elog VALUES ('{table}', i); RETURN i;")),
            ("latest", "", read.clone()),
            ("stable", "STABLE", read),
        ];
        for (name, volatility, body) in functions {
            let head = format!("CREATE FUNCTION {name}_{table}(i int) RETURNS int {volatility}");
            self.emit(format!("{head} LANGUAGE plpgsql AS $$ BEGIN {body} END $$"));
        }
    }

    fn refill(&mut self) {
        self.emit("DELETE FROM eg; DELETE FROM ec; DELETE FROM ep").writes = true;
        for table in TABLES {
            let rows = "SELECT n, 10 * n, n FROM generate_series(1, 4) n";
            self.emit(format!("INSERT INTO {table} (id, v, k) {rows}")).writes = true;
        }
    }

    fn check_effects(&mut self) {
        for table in TABLES {
            self.emit(format!("SELECT * FROM {table}")).writes = true;
        }
        self.emit("SELECT * FROM ep WHERE k IN (1, 2, 3, 4, 5)").writes = true;
        self.emit("DELETE FROM elog RETURNING *").writes = true;
    }

    fn drop_effects(&mut self) {
        let kinds = ["bump", "remove", "log", "latest", "stable"];
        let functions = TABLES.map(|table| kinds.map(|kind| format!("{kind}_{table}")).join(", "));
        self.emit("DROP TABLE IF EXISTS eg, ec, ep, elog CASCADE").cleans_up = true;
        let functions =
            format!("{}, {}", functions.join(", "), super::triggers::FUNCTIONS.join(", "));
        self.emit(format!("DROP FUNCTION IF EXISTS {functions}")).cleans_up = true;
    }

    pub fn effect_statement(&mut self) -> String {
        let table = self.pick(&TABLES);
        match self.rng.u8(..13) {
            10 => self.merge(),
            11 | 12 => loop {
                let (first, second) = (self.effect_write(true), self.effect_write(true));
                let mode = self.pick(&["IMMEDIATE", "DEFERRED"]);
                // PostgreSQL checks the key of any row that its transaction writes a second time.
                if !races_with_cascade(&second) {
                    break format!("{first}; SET CONSTRAINTS ALL {mode}; {second}");
                }
            },
            0 => format!("SELECT {}", self.effect_list(Ids::Any)),
            1 => {
                let (list, limit) = (self.effect_list(Ids::Any), self.rng.u8(..4));
                let rows = format!("SELECT {list} FROM {table} ORDER BY id");
                format!("WITH q AS ({rows}) SELECT * FROM q LIMIT {limit}")
            }
            2..6 => self.effect_write(true),
            _ => loop {
                let writes = self.several(1..=2, |g| g.effect_write(false));
                let queries = writes.iter().enumerate().map(|(i, it)| format!("w{i} AS ({it})"));
                let queries = queries.collect::<Vec<_>>().join(", ");
                let (count, list) = ("(SELECT count(*) FROM w0)", self.effect_list(Ids::Any));
                let main = match self.rng.u8(..5) {
                    0 => format!("SELECT {list}"),
                    1 => format!("SELECT {list} FROM {count} s"),
                    2 => format!("SELECT {list}, {count} FROM generate_series(1, 2)"),
                    3 => format!("INSERT INTO elog SELECT 'view', v FROM {table}_view"),
                    _ => self.effect_write(false),
                };
                let sql = format!("WITH {queries} {main}");
                if !races_with_cascade(&sql) {
                    break sql;
                }
            },
        }
    }

    fn effect_list(&mut self, ids: Ids) -> String {
        let values = self.several(1..=3, |g| g.effect_value(ids));
        let values = values.iter().enumerate().map(|(i, value)| format!("{value} AS o{i}"));
        values.collect::<Vec<_>>().join(", ")
    }

    /// Beside other writes, one of several rows calls no volatile function.
    fn effect_write(&mut self, is_alone: bool) -> String {
        let (table, id, other) = (self.pick(&TABLES), self.rng.u8(1..=5), self.rng.u8(1..=5));
        let own = format!("{table}.id");
        let (filter, ids) = match self.chance(65) {
            true => (format!("id = {id}"), Ids::Any),
            false if is_alone => (format!("id <= {id}"), Ids::Own(&own)),
            false => (format!("id <= {id}"), Ids::None),
        };
        let value = self.effect_value(ids);
        let table = if self.chance(25) { format!("{table}_view AS {table}") } else { table.into() };
        let (write, ids) = match self.rng.u8(..10) {
            0 | 1 => (format!("DELETE FROM {table} WHERE {filter}"), ids),
            2 => (format!("UPDATE {table} SET k = {other} WHERE id = {id}"), Ids::Any),
            3 => (format!("UPDATE {table} SET id = {other} WHERE id = {id}"), Ids::Any),
            4 | 5 => {
                let (new, updated) = (self.effect_value(Ids::Any), self.effect_value(Ids::Any));
                let update = format!(" ON CONFLICT (id) DO UPDATE SET v = {updated}");
                let conflict = self.pick(&["", " ON CONFLICT DO NOTHING", &update, &update]);
                let values = format!("(id, v, k) VALUES ({id}, {new}, {other})");
                (format!("INSERT INTO {table} {values}{conflict}"), Ids::Any)
            }
            6 => (format!("UPDATE {table} SET v = v + {other} WHERE {filter}"), ids),
            _ => (format!("UPDATE {table} SET v = {value} WHERE {filter}"), ids),
        };
        format!("{write} RETURNING id, {} AS o0", self.effect_value(ids))
    }

    pub fn effect_value(&mut self, ids: Ids) -> String {
        let (table, number) = (self.pick(&TABLES), self.rng.u8(1..=5).to_string());
        let source = format!("{table}{} x", self.pick(&["", "_view"]));
        let id = if let Ids::Own(own) = ids { own } else { &number };
        match (self.rng.u8(..12), ids) {
            (0, _) => format!("(SELECT sum(x.v)::int FROM {source} WHERE x.id <> {id})"),
            (1, _) => format!("(SELECT max(x.v) FROM {source} WHERE x.k = {id})"),
            (2, _) => format!("(SELECT count(*)::int FROM {source} JOIN ep y ON y.id = x.id)"),
            (3, _) => format!("stable_{table}({id})"),
            (4 | 5, _) | (_, Ids::None) => number,
            (6, Ids::Any) => format!("remove_{table}({id})"),
            (7, Ids::Any) => format!("(SELECT bump_{table}({id}))"),
            (8, _) => format!("latest_{table}({id})"),
            (9, _) => format!("log_{table}({id})"),
            _ => format!("bump_{table}({id})"),
        }
    }
}

/// If one part removes a key while another writes a row that refers to it, PostgreSQL's answer depends
/// on whether it happens to check that row before the cascade reaches it.
fn races_with_cascade(sql: &str) -> bool {
    let has =
        |prefix: &str, table: &str, suffix: &str| sql.contains(&format!("{prefix}{table}{suffix}"));
    TABLES.iter().enumerate().any(|(position, parent)| {
        let removes = has("DELETE FROM ", parent, "")
            || has("", parent, " SET id")
            || has("remove_", parent, "");
        let writes = |child| ["UPDATE ", "INTO ", "bump_"].iter().any(|verb| has(verb, child, ""));
        removes && TABLES[position + 1..].iter().copied().any(writes)
    })
}
