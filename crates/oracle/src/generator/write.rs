//! Writes, alone and strung together in PL/pgSQL, whose effect does not depend on the order of rows.

use super::Generator;
use super::expression::{Class, Operand};
use super::schema::{Column, Table, names};

impl Generator {
    pub fn write(&mut self) -> String {
        let table = self.any_table();
        self.write_to(&table)
    }

    pub fn write_returning(&mut self) -> String {
        let table = self.any_table();
        let (write, scope) = (self.write_to(&table), table.operands(&table.name));
        let class = self.class(&scope);
        match self.rng.u8(..8) {
            7 => {
                let (name, classes) = (&table.name, [class, Class::Int]);
                let returning = format!("RETURNING {} AS o0", self.expression(class, &scope, 1));
                let query = self.ordered_query(&classes, 1);
                format!(
                    "WITH w AS ({write} {returning}) SELECT o0, (SELECT count(*) FROM {name}) AS o1 FROM w UNION ALL ({query})"
                )
            }
            0 => format!("{write} RETURNING {}.*", table.name),
            1 => format!("{write} RETURNING {} AS o0", self.expression(class, &scope, 1)),
            _ => write,
        }
    }

    fn write_to(&mut self, table: &Table) -> String {
        let (name, scope) = (&table.name, table.operands(&table.name));
        match self.rng.u8(..20) {
            0..7 => self.insert_values(table) + &self.on_conflict(table),
            7 => {
                let classes: Vec<_> = table.columns.iter().map(|column| column.class).collect();
                let items =
                    classes.iter().enumerate().map(|(i, class)| class.bounded(&format!("o{i}")));
                let items = items.collect::<Vec<_>>().join(", ");
                let order =
                    (1..=classes.len()).map(|i| i.to_string()).collect::<Vec<_>>().join(", ");
                let source = self.ordered_query(&classes, 1);
                let insert = format!(
                    "INSERT INTO {name} SELECT {items} FROM ({source}) s ORDER BY {order} LIMIT 4"
                );
                insert + self.pick(&["", " ON CONFLICT DO NOTHING"])
            }
            8..12 => self.update_counter(table),
            12..17 => format!(
                "UPDATE {name} SET {}{}",
                self.assignments(table, &scope),
                self.filter(&scope, 2)
            ),
            18 if self.chance(50) => {
                format!(
                    "UPDATE {name} SET {} WHERE {}",
                    self.assignments(table, &scope),
                    self.subquery_condition(&scope)
                )
            }
            17 => {
                // A row that joins several times is updated once, by any of them; so ignore them.
                let other = self.any_table();
                let on = self.join_condition(&other.operands("other"), &scope);
                format!(
                    "UPDATE {name} SET {} FROM {} other WHERE {on}",
                    self.assignments(table, &scope),
                    other.name
                )
            }
            _ => {
                let filter = self.filter(&scope, 2);
                let word = if filter.is_empty() { "WHERE" } else { "AND" };
                format!("DELETE FROM {name}{filter} {word} {}", self.condition(&scope, 1))
            }
        }
    }

    pub fn insert_values(&mut self, table: &Table) -> String {
        let mut columns = table.columns.clone();
        let mut list = String::new();
        if self.chance(40) {
            columns.truncate(self.rng.usize(table.key_length.max(1)..=columns.len()));
            self.rng.shuffle(&mut columns);
            list = format!(" ({})", names(&columns));
        }
        let rows = self.several(1..=3, |g| {
            columns.iter().map(|c| g.constant(c)).collect::<Vec<_>>().join(", ")
        });
        format!("INSERT INTO {}{list} VALUES ({})", table.name, rows.join("), ("))
    }

    fn constant(&mut self, column: &Column) -> String {
        match self.rng.u8(..if column.keyed { 60 } else { 16 }) {
            0 => "NULL".into(),
            1 => "DEFAULT".into(),
            _ => self.literal(column.class),
        }
    }

    fn on_conflict(&mut self, table: &Table) -> String {
        match self.rng.u8(..5) {
            0 => " ON CONFLICT DO NOTHING".into(),
            1 if table.key_length > 0 => format!(" ON CONFLICT ({}) DO NOTHING", table.key()),
            2 | 3 if table.key_length > 0 => {
                let scope = [table.operands(&table.name), table.operands("excluded")].concat();
                let assignments = self.assignments(table, &scope);
                let filter = self.maybe(25, |g| format!(" WHERE {}", g.condition(&scope, 1)));
                format!(" ON CONFLICT ({}) DO UPDATE SET {assignments}{filter}", table.key())
            }
            _ => String::new(),
        }
    }

    /// Keys are set only to constants. Then two rows collide in every order, or in none.
    fn assignments(&mut self, table: &Table, scope: &[Operand]) -> String {
        let count = self.rng.usize(1..=2);
        let columns = self.rng.choose_multiple(&table.columns, count);
        let assignment = |column: &Column| {
            let value = match column.keyed || self.chance(25) {
                true => self.constant(column),
                false => column.class.bounded(&self.expression(column.class, scope, 2)),
            };
            format!("{} = {value}", column.name)
        };
        columns.into_iter().map(assignment).collect::<Vec<_>>().join(", ")
    }

    /// The shapes that may take an escrow lock.
    fn update_counter(&mut self, table: &Table) -> String {
        let is_counter = |c: &&Column| !c.keyed && matches!(c.class, Class::Int | Class::Numeric);
        let counters: Vec<_> = table.columns.iter().filter(is_counter).collect();
        let Some(Column { name, class, .. }) = self.rng.choice(counters) else {
            return self.insert_values(table) + " ON CONFLICT DO NOTHING";
        };
        let own = format!("{}.{name}", table.name);
        let terms =
            self.several(1..=2, |g| format!("{} {}", g.pick(&["+", "-"]), g.literal(*class)));
        let assignment = format!("{name} = {own} {}", terms.join(" "));
        let mut conditions = Vec::new();
        if table.key_length == 0 || self.chance(40) {
            conditions.push(format!(
                "{own} {} {}",
                self.pick(&[">=", ">", "<", "<="]),
                self.literal(*class)
            ));
        }
        if table.key_length > 0 && self.chance(30) {
            let proposed = self.maybe(50, |_| format!(" + excluded.{name}"));
            let guard: String = conditions.iter().map(|guard| format!(" WHERE {guard}")).collect();
            let insert = self.insert_values(table);
            return format!(
                "{insert} ON CONFLICT ({}) DO UPDATE SET {assignment}{proposed}{guard}",
                table.key()
            );
        }
        let others = table.columns[table.key_length..].iter().filter(|column| column.keyed);
        let other = self.rng.choice(others.collect::<Vec<_>>()).filter(|_| self.chance(30));
        for key in other.map_or(&table.columns[..table.key_length], std::slice::from_ref) {
            let most = self.pick(&[1, 1, 4]);
            conditions.push(match &self.several(1..=most, |g| g.literal(key.class))[..] {
                [value] => format!("{} = {value}", key.name),
                values => format!("{} IN ({})", key.name, values.join(", ")),
            });
        }
        format!("UPDATE {} SET {assignment} WHERE {}", table.name, conditions.join(" AND "))
    }

    /// Defines and calls a function that reports what each of its statements saw.
    pub fn function(&mut self) {
        let body = self.several(2..=5, |g| g.step(true)).join(" ");
        let declarations = "DECLARE log text := ''; n bigint; r record;";
        let body = format!("{declarations} BEGIN {body} RETURN log; END");
        let create = "CREATE OR REPLACE FUNCTION f(p int) RETURNS text LANGUAGE plpgsql";
        self.emit(format!("{create} AS $f$ {body} $f$")).writes = true;
        for _ in 0..2 {
            let argument = self.literal(Class::Int);
            self.emit(format!("SELECT f({argument})")).writes = true;
        }
    }

    fn step(&mut self, may_nest: bool) -> String {
        let variables = [Operand::computed("p".into(), Class::Int)];
        let nested = |g: &mut Self| g.several(1..=2, |g| g.step(false)).join(" ");
        match self.rng.u8(..12) {
            0 | 1 if may_nest => {
                let handler = "WHEN integrity_constraint_violation OR cardinality_violation";
                format!("BEGIN {} EXCEPTION {handler} THEN log := 'caught;'; END;", nested(self))
            }
            2 if may_nest => {
                format!(
                    "IF ({}) THEN {} ELSE {} END IF;",
                    self.condition(&variables, 2),
                    nested(self),
                    nested(self)
                )
            }
            3 if may_nest => {
                let query = self.ordered_query(&[Class::Int], 1);
                format!(
                    "FOR r IN SELECT * FROM ({query}) s ORDER BY 1 LIMIT 2 LOOP log := concat(log, r.o0, ';'); {} END LOOP;",
                    nested(self)
                )
            }
            4 | 5 => format!(
                "log := concat(log, {}, ';');",
                self.scalar_subquery(Class::Int, &variables)
            ),
            6 => {
                let query = self.ordered_query(&[Class::Int], 1);
                format!(
                    "SELECT * INTO n FROM ({query}) s ORDER BY 1; log := concat(log, n, FOUND, ';');"
                )
            }
            7 => format!(
                "{}; GET DIAGNOSTICS n = ROW_COUNT; log := concat(log, n, ';');",
                self.write()
            ),
            8 => format!("{}; IF NOT FOUND THEN log := log || 'none;'; END IF;", self.write()),
            _ => self.write() + ";",
        }
    }
}
