//! Random schemas, writes and queries, each of which has exactly one right answer.
//!
//! SQL leaves much undefined: the order of rows and of evaluation, which of two equal values
//! represents a group, whether a unique key is checked row by row. The generator stays clear of all
//! that, so that any difference is a bug. Values come from small sets, so that keys collide, joins
//! match and constraints fail.

mod dependents;
mod effects;
mod expression;
mod grammar;
mod meanings;
mod pairs;
mod policies;
mod query;
pub mod races;
mod records;
mod roles;
mod routes;
mod schema;
mod triggers;
mod write;

use std::fmt;

use fastrand::Rng;

pub use self::pairs::{count_pairs, pairs};
pub use self::policies::policies;
pub use self::records::records;
pub use self::roles::SECRET;
pub use self::routes::routes;
use self::schema::Table;

/// Statements in a scenario, besides those that set it up and check it.
const LENGTH: usize = 230;

#[derive(Default)]
pub struct Statement {
    pub sql: String,
    /// With these, it goes by the extended protocol.
    pub parameters: Option<Vec<String>>,
    /// The text that a `COPY FROM STDIN` reads.
    pub input: Option<String>,
    /// Whether the order of its rows is defined.
    pub ordered: bool,
    pub writes: bool,
    /// Whether it must use the same connection as the statement before.
    pub in_block: bool,
    /// Whether it runs even in a scenario that has been abandoned.
    pub cleans_up: bool,
    /// Whether no earlier difference matters from here on.
    pub starts_afresh: bool,
    /// Whether it needs a session other than that of the statements around it.
    pub is_elsewhere: bool,
}

pub struct Generator {
    rng: Rng,
    tables: Vec<Table>,
    /// Numbers columns, indexes and aliases.
    names: usize,
    /// Those of the statement being made, if it may have any.
    parameters: Option<Vec<String>>,
    in_block: bool,
    statements: Vec<Statement>,
}

impl Generator {
    pub fn scenario(seed: u64) -> Vec<Statement> {
        let mut generator = Self {
            rng: Rng::with_seed(seed),
            tables: Vec::new(),
            names: 0,
            parameters: None,
            in_block: false,
            statements: Vec::new(),
        };
        generator.run();
        generator.in_block = false;
        generator.effects();
        generator.roles();
        generator.meanings(seed);
        generator.statements
    }

    fn run(&mut self) {
        self.clean_up();
        schema::USER_TYPES.into_iter().for_each(|sql| self.emit(sql).writes = true);
        for _ in 0..self.rng.usize(2..=4) {
            self.create_table();
        }
        let end = self.statements.len() + LENGTH;
        for table in self.tables.clone() {
            for _ in 0..6 {
                let insert = self.insert_values(&table);
                self.emit(insert + " ON CONFLICT DO NOTHING").writes = true;
            }
        }
        while self.statements.len() < end {
            match self.rng.u8(..100) {
                0..2 => self.alter_table(),
                2..5 => self.block(),
                5..8 => self.function(),
                8..10 => {
                    let several = self.several(2..=3, Self::write).join("; ");
                    self.emit(several).writes = true;
                }
                10..13 => self.check_tables(),
                _ => self.read_or_write(),
            }
        }
        self.check_tables();
        self.change_under_dependents();
        self.in_block = true;
        self.clean_up();
    }

    fn read_or_write(&mut self) {
        self.parameters = self.chance(35).then(Vec::new);
        if self.chance(40) {
            let write = self.write_returning();
            self.emit(write).writes = true;
        } else {
            let (sql, ordered) = self.top_query();
            self.emit(sql).ordered = ordered;
        }
    }

    fn block(&mut self) {
        self.emit("BEGIN");
        self.in_block = true;
        let mut has_savepoint = false;
        for _ in 0..self.rng.usize(1..8) {
            match self.rng.u8(..10) {
                0 | 1 => {
                    self.emit("SAVEPOINT s");
                    has_savepoint = true;
                }
                2 | 3 if has_savepoint => drop(self.emit("ROLLBACK TO s")),
                _ => self.read_or_write(),
            }
        }
        let end = if self.chance(75) { "COMMIT" } else { "ROLLBACK" };
        self.emit(end).writes = true;
        self.in_block = false;
    }

    /// A difference here means that an earlier write went astray.
    fn check_tables(&mut self) {
        for table in self.tables.clone() {
            self.emit(format!("SELECT * FROM {}", table.name)).writes = true;
        }
    }

    fn clean_up(&mut self) {
        for sql in ["ROLLBACK", "DROP TABLE IF EXISTS t3, t2, t1, t0", "DROP FUNCTION IF EXISTS f"]
        {
            self.emit(sql).cleans_up = true;
        }
        dependents::CLEAN_UP.into_iter().for_each(|sql| self.emit(sql).cleans_up = true);
        self.emit("DROP TYPE IF EXISTS modest, pair, mood").cleans_up = true;
    }

    fn emit(&mut self, sql: impl Into<String>) -> &mut Statement {
        let (parameters, in_block) = (self.parameters.take(), self.in_block);
        self.statements.push_mut(Statement {
            sql: sql.into(),
            parameters,
            in_block,
            ..Statement::default()
        })
    }

    fn name(&mut self, prefix: &str) -> String {
        self.names += 1;
        format!("{prefix}{}", self.names)
    }

    fn chance(&mut self, percent: u8) -> bool {
        self.rng.u8(..100) < percent
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())].clone()
    }

    fn several<T>(
        &mut self,
        count: std::ops::RangeInclusive<usize>,
        mut make: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.rng.usize(count)).map(|_| make(self)).collect()
    }

    /// `make`'s text, some of the time.
    fn maybe(&mut self, percent: u8, make: impl FnOnce(&mut Self) -> String) -> String {
        if self.chance(percent) { make(self) } else { String::new() }
    }

    /// For text that will be repeated, and must be recognised as the same each time.
    fn without_parameters<T>(&mut self, make: impl FnOnce(&mut Self) -> T) -> T {
        let parameters = self.parameters.take();
        let made = make(self);
        self.parameters = parameters;
        made
    }

    fn any_table(&mut self) -> Table {
        self.tables[self.rng.usize(..self.tables.len())].clone()
    }
}

impl fmt::Display for Statement {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match &self.parameters {
            None => write!(f, "{};", self.sql),
            Some(parameters) => write!(f, "{}; -- with {parameters:?}", self.sql),
        }
    }
}
