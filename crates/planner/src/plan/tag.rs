//! Command tags.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a statement did. It displays as PostgreSQL's command tag.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Tag {
    Select(u64),
    Insert(u64),
    Update(u64),
    Delete(u64),
    Merge(u64),
    Copy(u64),
    Other(String),
}

impl Tag {
    pub fn is_write(&self) -> bool {
        matches!(self, Tag::Insert(_) | Tag::Update(_) | Tag::Delete(_))
    }

    pub fn count(&self) -> u64 {
        match *self {
            Tag::Select(n)
            | Tag::Insert(n)
            | Tag::Update(n)
            | Tag::Delete(n)
            | Tag::Merge(n)
            | Tag::Copy(n) => n,
            Tag::Other(_) => 0,
        }
    }

    pub fn with_count(&self, count: u64) -> Tag {
        match self {
            Tag::Select(_) => Tag::Select(count),
            Tag::Insert(_) => Tag::Insert(count),
            Tag::Update(_) => Tag::Update(count),
            Tag::Delete(_) => Tag::Delete(count),
            Tag::Merge(_) => Tag::Merge(count),
            Tag::Copy(_) => Tag::Copy(count),
            Tag::Other(_) => self.clone(),
        }
    }
}

impl From<&str> for Tag {
    fn from(name: &str) -> Tag {
        Tag::Other(name.into())
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Tag::Select(count) => write!(f, "SELECT {count}"),
            Tag::Insert(count) => write!(f, "INSERT 0 {count}"),
            Tag::Update(count) => write!(f, "UPDATE {count}"),
            Tag::Delete(count) => write!(f, "DELETE {count}"),
            Tag::Merge(count) => write!(f, "MERGE {count}"),
            Tag::Copy(count) => write!(f, "COPY {count}"),
            Tag::Other(name) => f.write_str(name),
        }
    }
}
