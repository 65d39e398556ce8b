//! How the catalog shows the options that PostgreSQL lacks: as comments, which `pg_dump` copies out
//! and a restore reads back.

use super::{BucketWidth, Distribution, Index, IndexKind, Placement, Publication, Schema, Table};

pub const DISTRIBUTION: &str = "n_distinct=0 /* shardline: ";
pub const REFERENCE: &str = "reference table";
pub const COLUMN: &str = "distribution column";
pub const BUCKETS: &str = "distribution column in buckets of ";

pub fn distribution_hint(distribution: Distribution) -> String {
    match distribution {
        Distribution::Reference => format!("{DISTRIBUTION}{REFERENCE} */"),
        Distribution::Default | Distribution::By(_, BucketWidth::ONE) => {
            format!("{DISTRIBUTION}{COLUMN} */")
        }
        Distribution::By(_, width) => format!("{DISTRIBUTION}{BUCKETS}{} */", width.units()),
    }
}

fn placement_comment(placement: Placement) -> String {
    format!(" /* shardline: {} index */ ", placement.name())
}

/// What precedes `USING` in an index's definition. A dump makes foreign keys after indexes, so a
/// placement that follows from one is spelt out.
pub fn placement_hint(schema: &Schema, table: &Table, index: &Index) -> String {
    match index.kind {
        IndexKind::Placed(Placement::Local) if schema.is_local_by_type(table, index) => " ".into(),
        IndexKind::Placed(placement) => placement_comment(placement),
        _ => " ".into(),
    }
}

/// Takes the text between a statement's `USING` and the token before it.
pub fn hinted_placement(gap: &str) -> Option<Placement> {
    [Placement::Local, Placement::Global].into_iter().find(|&it| gap == placement_comment(it))
}

const EXPIRY: &str = "n_distinct_inherited=0 /* shardline: ttl_expiration_expression ";
const EXPIRY_END: &str = " */";
/// Follows that comment. Without it, 0.4 starts expiry while the dump is still being loaded.
const ARCHIVED: &str = " /* shardline: archived */";

/// For a table without an expiry. One that it or a partition gets later must be paused too.
pub const PAUSED: &str = "n_distinct_inherited=0 /* shardline: expiry is paused */";

pub fn expiry_hint(schema: &Schema, table: &Table) -> Option<String> {
    let expression = table.expiry.as_ref()?.expression.expression(schema);
    // Without slashes, the expression can neither end the comment nor begin another.
    let expression = expression.replace('%', "%25").replace('/', "%2F");
    Some(format!("{EXPIRY}{expression}{EXPIRY_END}{ARCHIVED}"))
}

pub fn hinted_expression(statement: &str) -> Option<String> {
    let (expression, _) = statement.split_once(EXPIRY)?.1.split_once(EXPIRY_END)?;
    Some(expression.replace("%2F", "/").replace("%25", "%"))
}

pub const NO_EXPIRY: &str = "[shardline: publish_expiry = false]";

/// A publication's comment as the catalog shows it.
pub fn publication_comment(schema: &Schema, publication: &Publication) -> Option<String> {
    let own = schema.comments.get(&(publication.id, None)).cloned();
    if publication.has_expiry { own } else { Some(own.unwrap_or_default() + NO_EXPIRY) }
}
