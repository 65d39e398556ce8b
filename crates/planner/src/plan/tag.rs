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

    #[inline]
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

    /// Its text up to the count, and the count if it has one.
    #[inline]
    pub fn parts(&self) -> (&str, Option<u64>) {
        let words = match self {
            Tag::Select(_) => "SELECT ",
            Tag::Insert(_) => "INSERT 0 ",
            Tag::Update(_) => "UPDATE ",
            Tag::Delete(_) => "DELETE ",
            Tag::Merge(_) => "MERGE ",
            Tag::Copy(_) => "COPY ",
            Tag::Other(name) => return (name, None),
        };
        (words, Some(self.count()))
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
        let (words, count) = self.parts();
        f.write_str(words)?;
        count.map_or(Ok(()), |count| write!(f, "{count}"))
    }
}
