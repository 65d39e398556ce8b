//! What a worker of a PostgreSQL subscription shows of itself. The protocol does not say who is one.

use crate::catalog::{Schema, Table};
use crate::parse::copied_table;

/// Every worker of PostgreSQL 15 or later asks for these at login, after any of the user's.
const SETTINGS: [(&str, &str); 3] =
    [("datestyle", "ISO"), ("intervalstyle", "postgres"), ("extra_float_digits", "3")];

#[derive(Default)]
pub struct Subscriber {
    copied: Option<[String; 2]>,
}

impl Subscriber {
    pub fn recognize(parameters: &[(String, String)]) -> Option<Subscriber> {
        let mut runs = parameters.windows(SETTINGS.len());
        runs.any(|run| run.iter().map(|(name, value)| (&**name, &**value)).eq(SETTINGS))
            .then(Subscriber::default)
    }

    pub fn note_query(&mut self, text: &str) {
        self.copied = copied_table(text).or(self.copied.take());
    }

    /// The table that it has last asked to copy.
    pub(super) fn copied<'a>(&self, schema: &'a Schema) -> Option<&'a Table> {
        let [namespace, name] = self.copied.as_ref()?;
        let mut tables = schema.tables.values();
        tables.find(|it| it.name == *name && schema.namespace_name(it.namespace) == namespace)
    }
}
