//! `k > x ORDER BY k LIMIT n`, which locks only part of its range, beside inserts and deletes.
//!
//! A group is a few rows with neighbouring keys: dense or sparse, in a table with or without buckets.
//! Each row also has a **place** in an index, which can change. A page has no other bound than `x`, so
//! it runs on into other groups. Those rows come last, and are left out of its answer.

use serde::{Deserialize, Serialize};

use crate::history::Answer;

const SLOTS: usize = 10;
/// A row's place is one of this many turns of `SLOTS`, plus its slot. So no two are equal.
const TURNS: usize = 3;
/// How far apart the groups are.
const WIDTH: i64 = 100_000;

pub const SCHEMA: [&str; 4] = [
    "CREATE TABLE leaves (id bigint PRIMARY KEY, place bigint NOT NULL)",
    "CREATE INDEX leaves_by_place ON leaves (place)",
    "CREATE TABLE bound_leaves (id bigint PRIMARY KEY, place bigint NOT NULL)",
    "CREATE INDEX bound_leaves_by_place ON bound_leaves (place)",
];
pub const BUCKETS: &str = "SELECT create_distributed_table('bound_leaves', 'id', 4)";

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Page {
    pub by_place: bool,
    pub is_descending: bool,
    /// A slot or a place, which is itself left out.
    pub after: i64,
    pub limit: usize,
}

/// Each answers with the slots of its rows.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub enum Step {
    Put {
        slot: usize,
        turn: usize,
    },
    Remove {
        slot: usize,
    },
    Read(Page),
    /// Deletes the page's rows, as a queue's worker does.
    Take(Page),
}

/// The table, the first key and the distance between keys.
fn layout(group: i64) -> (&'static str, i64, i64) {
    let table = if group % 2 == 0 { "leaves" } else { "bound_leaves" };
    (table, (group + 1) * WIDTH, [1, 7, 1000][(group % 3) as usize])
}

impl Page {
    fn any() -> Page {
        let (by_place, is_descending) = (fastrand::bool(), fastrand::bool());
        let end = (SLOTS * if by_place { TURNS } else { 1 }) as i64;
        let after = fastrand::i64(-1..end / 2);
        let after = if is_descending { end - 1 - after } else { after };
        Page { by_place, is_descending, after, limit: fastrand::usize(1..=3) }
    }

    fn sql(self, table: &str) -> String {
        let column = if self.by_place { "place" } else { "id" };
        let (beyond, order) = if self.is_descending { ("<", "DESC") } else { (">", "ASC") };
        let limit = self.limit;
        format!(
            "SELECT id FROM {table} WHERE {column} {beyond} $1 ORDER BY {column} {order} LIMIT {limit}"
        )
    }

    fn slots(self, places: &[Option<u8>; SLOTS]) -> Vec<usize> {
        let sign = if self.is_descending { -1 } else { 1 };
        let key = |slot: usize| {
            places[slot].map(|place| sign * if self.by_place { place.into() } else { slot as i64 })
        };
        let mut slots = Vec::from_iter((0..SLOTS).filter(|&it| key(it) > Some(sign * self.after)));
        slots.sort_by_key(|&slot| key(slot));
        slots.truncate(self.limit);
        slots
    }
}

fn list(slots: impl IntoIterator<Item = impl ToString>) -> String {
    Vec::from_iter(slots.into_iter().map(|slot| slot.to_string())).join(",")
}

impl super::Step for Step {
    type State = [Option<u8>; SLOTS];
    const LOOK: Step =
        Step::Read(Page { by_place: true, is_descending: false, after: -1, limit: SLOTS });
    const ERRORS: &[&str] = &[];

    fn any() -> Step {
        let slot = fastrand::usize(..SLOTS);
        match fastrand::u32(..20) {
            0..7 => Step::Put { slot, turn: fastrand::usize(..TURNS) },
            7..9 => Step::Remove { slot },
            9..11 => Step::Take(Page::any()),
            _ => Step::Read(Page::any()),
        }
    }

    fn is_read(self) -> bool {
        matches!(self, Step::Read(_))
    }

    fn sql(self, group: i64) -> (String, Vec<i64>) {
        let (table, first, stride) = layout(group);
        let key = |position: i64| first + position * stride;
        match self {
            Step::Put { slot, turn } => (
                format!(
                    "INSERT INTO {table} VALUES ($1, $2) \
                     ON CONFLICT (id) DO UPDATE SET place = excluded.place RETURNING id"
                ),
                vec![key(slot as i64), key((turn * SLOTS + slot) as i64)],
            ),
            Step::Remove { slot } => {
                (format!("DELETE FROM {table} WHERE id = $1 RETURNING id"), vec![key(slot as i64)])
            }
            Step::Read(page) => (page.sql(table), vec![key(page.after)]),
            Step::Take(page) => (
                format!(
                    "DELETE FROM {table} WHERE id IN ({}) AND id / {WIDTH} = $2 RETURNING id",
                    page.sql(table)
                ),
                vec![key(page.after), first / WIDTH],
            ),
        }
    }

    fn answer(self, group: i64, rows: Answer) -> String {
        let (_, first, stride) = layout(group);
        let ids = rows.iter().map(|row| row.parse::<i64>().unwrap_or(-1));
        let own = ids.take_while(|id| id / WIDTH == first / WIDTH);
        let mut slots = Vec::from_iter(own.map(|id| (id - first) / stride));
        if !self.is_read() {
            slots.sort_unstable();
        }
        list(slots)
    }

    fn apply(self, places: &mut Self::State) -> Result<String, Vec<&'static str>> {
        Ok(match self {
            Step::Put { slot, turn } => {
                places[slot] = Some((turn * SLOTS + slot) as u8);
                list([slot])
            }
            Step::Remove { slot } => list(places[slot].take().map(|_| slot)),
            Step::Read(page) => list(page.slots(places)),
            Step::Take(page) => {
                let mut slots = page.slots(places);
                slots.sort_unstable();
                slots.iter().for_each(|&slot| places[slot] = None);
                list(slots)
            }
        })
    }
}
