//! PostgreSQL as the judge of what a statement should do.

mod reference;

pub use reference::Reference;
