//! Rows that expire, while clients keep giving them a new lease and taking it away.
//!
//! **Passes** come in **books**. A **stamp** counts one on every pass of a book, making any that is
//! gone, and sets each to have just expired, or to last an hour or for ever. A trigger moves the count of a deleted pass to
//! another table, and a cascade takes its stub. Book 0 has expired from the start and is left alone.

use serde::{Deserialize, Serialize};

use crate::history;

pub const BOOKS: i64 = 40;
pub const PASSES_A_BOOK: i64 = 20;

pub const SCHEMA: [&str; 6] = [
    "CREATE TABLE passes (id bigint PRIMARY KEY, stamps bigint NOT NULL, until timestamptz) \
     WITH (ttl_expiration_expression = 'until')",
    "CREATE TABLE stubs (id bigint PRIMARY KEY, pass bigint NOT NULL REFERENCES passes ON DELETE CASCADE)",
    "CREATE INDEX stubs_by_pass ON stubs (pass)",
    "CREATE TABLE lapsed (id bigserial PRIMARY KEY, pass bigint, stamps bigint, until timestamptz)",
    "CREATE FUNCTION lapse() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO lapsed (pass, stamps, until) VALUES (OLD.id, OLD.stamps, OLD.until);
        RETURN NULL; END $$",
    "CREATE TRIGGER lapse AFTER DELETE ON passes FOR EACH ROW EXECUTE FUNCTION lapse()",
];

/// Once the feed's slot exists, and after a switch of publications. No fault may end this permission.
pub const RESUME: &str =
    "SELECT shardline_resume_expiry('passes'), shardline_resume_expiry('stubs')";

/// For each pass: its id, its stamps whether kept or lapsed, how often it has lapsed, how often that
/// was too early, whether it is there, and whether its stub is.
pub fn audit() -> String {
    format!(
        "SELECT id, sum(stamps), sum(lapses), sum(early), sum(kept), sum(stub) FROM ( \
         SELECT id, stamps, 0 AS lapses, 0 AS early, 1 AS kept, 0 AS stub FROM passes \
         UNION ALL SELECT pass, stamps, 1, (until IS NULL OR until > {})::int, 0, 0 FROM lapsed \
         UNION ALL SELECT pass, 0, 0, 0, 0, 1 FROM stubs) AS everything GROUP BY id",
        seconds_from_now(0)
    )
}

/// By the checker's clock, since those of the nodes may be wrong.
fn seconds_from_now(seconds: i64) -> String {
    format!("to_timestamp({})", (history::now() / 1_000_000) as i64 + seconds)
}

/// The passes of book 0 that have yet to go.
pub const OVERDUE: &str = "SELECT id FROM passes WHERE id < 20";

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Stamp {
    pub book: i64,
    pub has_expired: bool,
}

impl Stamp {
    pub const FIRST: Stamp = Stamp { book: 0, has_expired: true };

    pub fn any() -> Stamp {
        Stamp { book: fastrand::i64(1..BOOKS), has_expired: fastrand::bool() }
    }

    /// The times are near enough to now for a fast clock to show.
    pub(crate) fn sql(self) -> String {
        let first = self.book * PASSES_A_BOOK;
        let ids = format!("generate_series({first}, {}) AS n", first + PASSES_A_BOOK - 1);
        let until = match self.has_expired {
            // These must go even if a clock is still slow at the end.
            true if self.book == 0 => "timestamptz '2000-01-01'".into(),
            true => seconds_from_now(-1),
            false => format!("CASE WHEN n % 2 = 0 THEN {} END", seconds_from_now(3600)),
        };
        format!(
            "INSERT INTO passes SELECT n, 1, {until} FROM {ids} \
             ON CONFLICT (id) DO UPDATE SET stamps = passes.stamps + 1, until = excluded.until; \
             INSERT INTO stubs SELECT n + 1000000, n FROM {ids} ON CONFLICT DO NOTHING"
        )
    }
}
