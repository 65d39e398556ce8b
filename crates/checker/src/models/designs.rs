//! Changes of the schema that race with each other, and with the statements that use it.
//!
//! A group is a table, a column that comes and goes, a view of that column, and a second table that
//! refers to the first. No order of the model leaves an object without the one that it depends on.

use serde::{Deserialize, Serialize};

use crate::history::Answer;

const NO_TABLE: &str = "42P01";
const NO_COLUMN: &str = "42703";
const TABLE_EXISTS: &str = "42P07";
const COLUMN_EXISTS: &str = "42701";
const HAS_DEPENDENTS: &str = "2BP01";

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Step {
    CreateTable,
    DropTable {
        cascade: bool,
    },
    AddColumn,
    DropColumn,
    CreateView,
    DropView,
    CreateChild,
    DropChild,
    Insert,
    /// Counts the rows, through the view or not.
    Count {
        by_view: bool,
    },
}

#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
pub struct Design {
    table: bool,
    column: bool,
    view: bool,
    child: bool,
    /// Whether the child still has its foreign key.
    refers: bool,
    rows: u8,
}

impl super::Step for Step {
    type State = Design;
    const LOOK: Step = Step::Count { by_view: false };
    const ERRORS: &[&str] = &[NO_TABLE, NO_COLUMN, TABLE_EXISTS, COLUMN_EXISTS, HAS_DEPENDENTS];

    fn any() -> Step {
        match fastrand::u32(..24) {
            0..4 => Step::CreateTable,
            4..6 => Step::DropTable { cascade: fastrand::u32(..4) == 0 },
            6..9 => Step::AddColumn,
            9..11 => Step::DropColumn,
            11..14 => Step::CreateView,
            14 => Step::DropView,
            15..17 => Step::CreateChild,
            17 => Step::DropChild,
            18..21 => Step::Insert,
            _ => Step::Count { by_view: fastrand::bool() },
        }
    }

    fn is_read(self) -> bool {
        matches!(self, Step::Count { .. })
    }

    fn sql(self, group: i64) -> (String, Vec<i64>) {
        let sql = match self {
            Step::CreateTable => "CREATE TABLE design_# (id bigint PRIMARY KEY)",
            Step::DropTable { cascade: false } => "DROP TABLE design_#",
            Step::DropTable { cascade: true } => "DROP TABLE design_# CASCADE",
            Step::AddColumn => "ALTER TABLE design_# ADD extra bigint DEFAULT 1",
            Step::DropColumn => "ALTER TABLE design_# DROP extra",
            Step::CreateView => {
                "CREATE OR REPLACE VIEW design_view_# AS SELECT extra FROM design_#"
            }
            Step::DropView => "DROP VIEW design_view_#",
            Step::CreateChild => "CREATE TABLE design_child_# (id bigint REFERENCES design_#)",
            Step::DropChild => "DROP TABLE design_child_#",
            Step::Insert => "INSERT INTO design_# (id) SELECT count(*) FROM design_# RETURNING id",
            Step::Count { by_view: false } => "SELECT count(*) FROM design_#",
            Step::Count { by_view: true } => "SELECT count(extra) FROM design_view_#",
        };
        (sql.replace('#', &group.to_string()), Vec::new())
    }

    fn answer(self, _: i64, rows: Answer) -> String {
        if matches!(self, Step::Insert | Step::Count { .. }) {
            rows.concat()
        } else {
            String::new()
        }
    }

    fn apply(self, design: &mut Design) -> Result<String, Vec<&'static str>> {
        let was @ Design { table, column, view, child, refers, rows } = *design;
        let no_table = (!table, NO_TABLE);
        let no_column = (table && !column, NO_COLUMN);
        let (obstacles, after): (&[(bool, &str)], _) = match self {
            Step::CreateTable => (&[(table, TABLE_EXISTS)], Design { table: true, ..was }),
            Step::DropTable { cascade } => (
                &[no_table, (!cascade && (view || refers), HAS_DEPENDENTS)],
                Design { child, ..Design::default() },
            ),
            Step::AddColumn => {
                (&[no_table, (column, COLUMN_EXISTS)], Design { column: true, ..was })
            }
            Step::DropColumn => {
                (&[no_table, no_column, (view, HAS_DEPENDENTS)], Design { column: false, ..was })
            }
            Step::CreateView => (&[no_table, no_column], Design { view: true, ..was }),
            Step::DropView => (&[(!view, NO_TABLE)], Design { view: false, ..was }),
            Step::CreateChild => {
                (&[no_table, (child, TABLE_EXISTS)], Design { child: true, refers: true, ..was })
            }
            Step::DropChild => {
                (&[(!child, NO_TABLE)], Design { child: false, refers: false, ..was })
            }
            Step::Insert => (&[no_table], Design { rows: rows + 1, ..was }),
            Step::Count { by_view } => (&[no_table, (by_view && !view, NO_TABLE)], was),
        };
        let errors = Vec::from_iter(obstacles.iter().filter(|it| it.0).map(|it| it.1));
        if !errors.is_empty() {
            return Err(errors);
        }
        *design = after;
        Ok(self.answer(0, vec![rows.to_string()]))
    }
}
