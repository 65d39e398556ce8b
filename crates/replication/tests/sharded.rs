//! All the tests of `versions` again, with one to four shards in each node, and another number at each start.

#[path = "versions.rs"]
mod versions;
