//! What a worker of a PostgreSQL subscription shows of itself. The protocol does not say who is one.

use crate::catalog::{Schema, Table};
use crate::parse::{copied_table, strings_in};

/// Every worker of PostgreSQL 15 or later asks for these at login, after any of the user's.
const SETTINGS: [(&str, &str); 3] =
    [("datestyle", "ISO"), ("intervalstyle", "postgres"), ("extra_float_digits", "3")];

/// Those of any version start a stream with these. Other clients quote the options' names, or not the
/// publications'.
const OPTIONS: [&str; 2] = [" (proto_version '", ", publication_names '\""];

/// What any replication connection has shown so far.
pub struct Subscriber {
    /// Its `application_name`, which by default is the subscription's.
    pub(super) name: String,
    pub is_worker: bool,
    /// Whether it has named a position to start from, as a worker does once it has applied a change.
    pub is_resuming: bool,
    copied: Option<[String; 2]>,
}

impl Subscriber {
    pub fn new(parameters: &[(String, String)]) -> Subscriber {
        let mut runs = parameters.windows(SETTINGS.len());
        let is_worker =
            runs.any(|run| run.iter().map(|(name, value)| (&**name, &**value)).eq(SETTINGS));
        let name = parameters.iter().rfind(|it| it.0 == "application_name");
        let name = name.map(|it| it.1.clone()).unwrap_or_default();
        Subscriber { name, is_worker, is_resuming: false, copied: None }
    }

    pub fn note_query(&mut self, text: &str) {
        self.copied = copied_table(text).or(self.copied.take());
        self.is_worker |= OPTIONS.iter().all(|it| text.contains(it));
    }

    /// The publications, if this may be a subscription that asks which tables it is to copy.
    pub fn lists_tables(text: &str) -> Option<Vec<String>> {
        Some(strings_in(text.split_once("FROM pg_catalog.pg_publication_tables t")?.1))
    }

    /// The table that it has last asked to copy.
    pub(super) fn copied<'a>(&self, schema: &'a Schema) -> Option<&'a Table> {
        let [namespace, name] = self.copied.as_ref()?;
        let mut tables = schema.tables.values();
        tables.find(|it| it.name == *name && schema.namespace_name(it.namespace) == namespace)
    }
}
