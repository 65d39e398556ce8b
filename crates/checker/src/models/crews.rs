//! Triggers and deferred constraints, whose rows lie on different shards.
//!
//! A group is a **crew** with three seats. At each commit, a seat's crew must exist, no two seats have
//! one number, and one seat is free. Only a trigger that counts enforces the last, so it invites write
//! skew. Other triggers keep a tally and each seat's version, which show if one fired twice or never.

use serde::{Deserialize, Serialize};

use crate::statements::{DUPLICATE_KEY, EXCEPTION, FOREIGN_KEY_FAILED};

const SEATS: usize = 3;

pub const SCHEMA: [&str; 10] = [
    "CREATE TABLE crews (id bigint PRIMARY KEY)",
    "CREATE TABLE berths (id bigint PRIMARY KEY, crew bigint NOT NULL REFERENCES crews INITIALLY DEFERRED, \
     number bigint NOT NULL UNIQUE INITIALLY DEFERRED, version bigint NOT NULL DEFAULT 0)",
    "CREATE INDEX berths_by_crew ON berths (crew)",
    "CREATE TABLE tallies (id bigint PRIMARY KEY, taken bigint NOT NULL, changes bigint NOT NULL)",
    "CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO tallies VALUES (coalesce(NEW.crew, OLD.crew) + 3000000,
            CASE TG_OP WHEN 'INSERT' THEN 1 WHEN 'DELETE' THEN -1 ELSE 0 END, 1)
        ON CONFLICT (id) DO UPDATE
            SET taken = tallies.taken + excluded.taken, changes = tallies.changes + 1;
        RETURN NULL; END $$",
    "CREATE FUNCTION next_version() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        NEW.version := OLD.version + 1; RETURN NEW; END $$",
    "CREATE FUNCTION keep_a_seat() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF (SELECT count(*) FROM berths WHERE crew = NEW.crew) > 2 THEN RAISE 'no free seat'; END IF;
        RETURN NULL; END $$",
    "CREATE TRIGGER tally AFTER INSERT OR UPDATE OR DELETE ON berths FOR EACH ROW EXECUTE FUNCTION tally()",
    "CREATE TRIGGER next_version BEFORE UPDATE ON berths FOR EACH ROW EXECUTE FUNCTION next_version()",
    "CREATE CONSTRAINT TRIGGER keep_a_seat AFTER INSERT ON berths INITIALLY DEFERRED \
     FOR EACH ROW EXECUTE FUNCTION keep_a_seat()",
];

/// A write of a seat answers with its version, and one of the crew with 1.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Step {
    Muster,
    Disband,
    Sit { seat: usize, number: u8 },
    Renumber { seat: usize, number: u8 },
    Leave { seat: usize },
    Look,
}

#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
pub struct Crew {
    exists: bool,
    /// The number and version of each that is taken.
    seats: [Option<(u8, u8)>; SEATS],
    changes: u8,
}

impl Crew {
    fn rows(self) -> Vec<String> {
        let seat = |i: usize| {
            self.seats[i].map(|(number, version)| format!("seat {i} {number} {version}"))
        };
        let taken = self.seats.iter().flatten().count();
        let tally = (self.changes > 0).then(|| format!("tally {taken} {}", self.changes));
        let crew = self.exists.then(|| "crew".into());
        crew.into_iter().chain((0..SEATS).filter_map(seat)).chain(tally).collect()
    }
}

impl super::Step for Step {
    type State = Crew;
    const LOOK: Step = Step::Look;
    const ERRORS: &[&str] = &[DUPLICATE_KEY, FOREIGN_KEY_FAILED, EXCEPTION];

    fn any() -> Step {
        let (seat, number) = (fastrand::usize(..SEATS), fastrand::u8(..4));
        match fastrand::u32(..20) {
            0..3 => Step::Muster,
            3..5 => Step::Disband,
            5..11 => Step::Sit { seat, number },
            11..13 => Step::Renumber { seat, number },
            13..18 => Step::Leave { seat },
            _ => Step::Look,
        }
    }

    fn is_read(self) -> bool {
        matches!(self, Step::Look)
    }

    /// Offsets keep a group's keys from falling on the same shards.
    fn sql(self, group: i64) -> (String, Vec<i64>) {
        let id = |seat: usize| 1_000_000 + group * 4 + seat as i64;
        let key = |number: u8| 2_000_000 + group * 4 + i64::from(number);
        let (sql, arguments) = match self {
            Step::Muster => {
                ("INSERT INTO crews VALUES ($1) ON CONFLICT DO NOTHING RETURNING 1", vec![group])
            }
            Step::Disband => ("DELETE FROM crews WHERE id = $1 RETURNING 1", vec![group]),
            Step::Sit { seat, number } => (
                "INSERT INTO berths VALUES ($1, $2, $3) \
                 ON CONFLICT (id) DO UPDATE SET number = excluded.number RETURNING version",
                vec![id(seat), group, key(number)],
            ),
            Step::Renumber { seat, number } => (
                "UPDATE berths SET number = $2 WHERE id = $1 RETURNING version",
                vec![id(seat), key(number)],
            ),
            Step::Leave { seat } => {
                ("DELETE FROM berths WHERE id = $1 RETURNING version", vec![id(seat)])
            }
            Step::Look => (
                "SELECT 'crew' FROM crews WHERE id = $1 UNION ALL \
                 SELECT 'seat ' || id % 4 || ' ' || number % 4 || ' ' || version FROM berths WHERE crew = $1 \
                 UNION ALL SELECT 'tally ' || taken || ' ' || changes FROM tallies WHERE id = $1 + 3000000",
                vec![group],
            ),
        };
        (sql.into(), arguments)
    }

    fn apply(self, crew: &mut Crew) -> Result<String, Vec<&'static str>> {
        let (seat, after) = match self {
            Step::Look => return Ok(crew.rows().join(";")),
            Step::Muster | Step::Disband => {
                let exists = matches!(self, Step::Muster);
                return Ok(
                    "1".repeat((std::mem::replace(&mut crew.exists, exists) != exists).into())
                );
            }
            Step::Sit { seat, number } => {
                (seat, Some((number, crew.seats[seat].map_or(0, |(_, version)| version + 1))))
            }
            Step::Renumber { seat, number } => {
                (seat, crew.seats[seat].map(|(_, version)| (number, version + 1)))
            }
            Step::Leave { seat } => (seat, None),
        };
        let written = after.or(std::mem::replace(&mut crew.seats[seat], after));
        crew.changes += u8::from(written.is_some());
        Ok(written.map_or(String::new(), |(_, version)| version.to_string()))
    }

    fn violations(crew: Crew) -> Vec<&'static str> {
        let numbers = Vec::from_iter(crew.seats.iter().flatten().map(|&(number, _)| number));
        let is_shared = (1..numbers.len()).any(|i| numbers[..i].contains(&numbers[i]));
        let broken = [is_shared, !crew.exists && !numbers.is_empty(), numbers.len() == SEATS];
        Self::ERRORS.iter().zip(broken).filter_map(|(&code, is)| is.then_some(code)).collect()
    }
}
