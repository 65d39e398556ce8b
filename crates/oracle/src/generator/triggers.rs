//! Triggers and `MERGE`, for the tables of [`super::effects`]. No trigger depends on the order of rows.

use super::Generator;
use super::effects::{Ids, TABLES};

pub const FUNCTIONS: [&str; 6] = ["adjust", "veto", "note", "total", "summary", "verify"];

impl Generator {
    pub(super) fn trigger_functions(&mut self) {
        let log = "INSERT INTO elog SELECT concat_ws(' ', TG_NAME, TG_TABLE_NAME, TG_OP";
        let total = "DECLARE n int; BEGIN EXECUTE 'SELECT count(*) + sum(v * (id = $1)::int) FROM '
            || TG_TABLE_NAME INTO n USING coalesce(NEW.id, OLD.id);";
        let bodies = [
            "BEGIN NEW.v := NEW.v + 100; RETURN NEW;".into(),
            // Skipping a cascade would leave an orphan, which PostgreSQL notices only now and then.
"BEGIN IF coalesce(NEW.v, OLD.v) % 3 = 0 AND pg_trigger_depth() = 1 THEN RETURN NULL; END IF;
                RETURN coalesce(NEW, OLD);"
                .into(),
            format!("BEGIN {log}, OLD, NEW), 0; RETURN coalesce(NEW, OLD);"),
            format!("{total} {log}), n; RETURN NULL;"),
            format!("BEGIN {log}, count(*)), sum(v) FROM changed; RETURN NULL;"),
            format!("{total} IF n % 7 = 0 THEN RAISE foreign_key_violation; END IF; RETURN NULL;"),
        ];
        for (name, body) in FUNCTIONS.iter().zip(bodies) {
            let head = format!("CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql");
            self.emit(format!("{head} AS $$ {body} END $$"));
        }
    }

    pub(super) fn triggers(&mut self, table: &str) {
        for number in 0..self.rng.u8(..4) {
            let events =
                ["INSERT", "UPDATE", "DELETE", "UPDATE OF v", "INSERT OR UPDATE OR DELETE"];
            let (event, timing) = (self.pick(&events), self.pick(&["BEFORE", "AFTER"]));
            let rows = format!("ON {table} FOR EACH ROW");
            let (clauses, function) = match self.rng.u8(..9) {
                0 => (format!("BEFORE INSERT OR UPDATE {rows}"), "adjust"),
                1 => (format!("BEFORE {event} {rows}"), "veto"),
                2 | 3 => (format!("{timing} {event} {rows}"), "note"),
                4 => (format!("{timing} UPDATE {rows} WHEN (NEW.v > OLD.v)"), "note"),
                // PostgreSQL skips one with `OF` if another part of a statement has set other columns.
                5 => (format!("{timing} {} ON {table}", event.trim_end_matches(" OF v")), "note"),
                6 => (format!("AFTER {event} {rows}"), "total"),
                7 => {
                    let sides = [
                        ("INSERT", "NEW"),
                        ("UPDATE", "NEW"),
                        ("UPDATE", "OLD"),
                        ("DELETE", "OLD"),
                    ];
                    let (event, side) = sides[self.rng.usize(..sides.len())];
                    (
                        format!("AFTER {event} ON {table} REFERENCING {side} TABLE changed"),
                        "summary",
                    )
                }
                _ => {
                    (format!("AFTER {event} ON {table} INITIALLY DEFERRED FOR EACH ROW"), "verify")
                }
            };
            let kind = if function == "verify" { "CONSTRAINT TRIGGER" } else { "TRIGGER" };
            self.emit(format!("CREATE {kind} t{number} {clauses} EXECUTE FUNCTION {function}()"));
        }
    }

    pub(super) fn merge(&mut self) -> String {
        let (table, source, shift) = (self.pick(&TABLES), self.pick(&TABLES), self.rng.u8(..3));
        let clauses = self.several(1..=3, |g| {
            let value = g.effect_value(Ids::None);
            let (when, action) = match g.rng.u8(..6) {
                0 | 1 => ("MATCHED", format!("UPDATE SET v = t.v + s.v + {value}")),
                2 => ("MATCHED", "DELETE".into()),
                3 => (g.pick(&["MATCHED", "NOT MATCHED"]), "DO NOTHING".into()),
                _ => (
                    "NOT MATCHED",
                    format!("INSERT (id, v, k) VALUES (s.id + {shift}, {value}, NULL)"),
                ),
            };
            format!("WHEN {when} AND s.id <> {} THEN {action}", g.rng.u8(1..=5))
        });
        let clauses = clauses.join(" ");
        format!("MERGE INTO {table} t USING {source}_view s ON t.id = s.id + {shift} {clauses}")
    }
}
