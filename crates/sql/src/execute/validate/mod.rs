//! What a transaction relies on in the schema, and the checks that it still holds.

mod catalog_reads;
mod names;
mod rights;
mod schema;
pub(super) mod uses;
