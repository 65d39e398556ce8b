//! Rows that expire, while clients keep giving them a new lease and taking it away.
//!
//! **Passes** come in **books**. A **stamp** counts one on every pass of a book, making any that is
//! gone, and sets each to have expired or to last for ever. A trigger moves the count of a deleted pass to
//! another table, and a cascade takes its stub. Book 0 has expired from the start and is left alone.

use serde::{Deserialize, Serialize};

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

/// For each pass: its id, its stamps whether kept or lapsed, how often it has lapsed, how often that
/// was too early, whether it is there, and whether its stub is.
pub const AUDIT: &str = "SELECT id, sum(stamps), sum(lapses), sum(early), sum(kept), sum(stub) FROM ( \
    SELECT id, stamps, 0 AS lapses, 0 AS early, 1 AS kept, 0 AS stub FROM passes \
    UNION ALL SELECT pass, stamps, 1, (until IS NULL OR until > '2001-01-01')::int, 0, 0 FROM lapsed \
    UNION ALL SELECT pass, 0, 0, 0, 0, 1 FROM stubs) AS everything GROUP BY id";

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

    /// The times are far enough from now that no jump of a clock matters.
    pub(crate) fn sql(self) -> String {
        let first = self.book * PASSES_A_BOOK;
        let ids = format!("generate_series({first}, {}) AS n", first + PASSES_A_BOOK - 1);
        let until = match self.has_expired {
            true => "timestamptz '2000-01-01'",
            false => "CASE WHEN n % 2 = 0 THEN timestamptz '3000-01-01' END",
        };
        format!(
            "INSERT INTO passes SELECT n, 1, {until} FROM {ids} \
             ON CONFLICT (id) DO UPDATE SET stamps = passes.stamps + 1, until = excluded.until; \
             INSERT INTO stubs SELECT n + 1000000, n FROM {ids} ON CONFLICT DO NOTHING"
        )
    }
}
