//! Gives each column of a rescued table a type that takes its values unchanged in today's catalog.

use std::collections::BTreeSet;

use anyhow::Result;
use shardline_client::RetryingConnection;
use shardline_value::quote_literal;

use super::Past;

/// A type, and all that it is made of.
const PARTS: &str = "WITH RECURSIVE parts (id) AS (
    SELECT to_regtype($name)::oid
    UNION
    SELECT part FROM parts JOIN (
        SELECT oid, typelem FROM pg_type
        UNION ALL SELECT oid, typbasetype FROM pg_type
        UNION ALL SELECT t.oid, atttypid FROM pg_type t JOIN pg_attribute ON attrelid = typrelid
            WHERE attnum > 0
    ) edges (whole, part) ON whole = id
)";

/// A type with all these facts reads a text as this one does. It may have more labels.
const FACTS: &str = "SELECT ROW(
        format_type(id, NULL), typtype, format_type(typbasetype, typtypmod), typnotnull, typdefault,
        ARRAY(SELECT attname || ' ' || format_type(atttypid, atttypmod) FROM pg_attribute
            WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
        ARRAY(SELECT pg_get_constraintdef(c.oid) FROM pg_constraint c WHERE contypid = id ORDER BY 1)
    )::text FROM parts JOIN pg_type t ON t.oid = id
    UNION ALL
    SELECT ROW(format_type(id, NULL), enumlabel)::text FROM parts JOIN pg_enum ON enumtypid = id";

/// A value of `regclass` or the like names an object, which may be gone.
const NAMES_OF_OBJECTS: &str =
    "SELECT 1 FROM parts JOIN pg_type t ON t.oid = id WHERE typtype = 'b' AND typname LIKE 'reg%'";

/// The next type that takes all of this one's values.
const WIDER: &str = "SELECT CASE WHEN typtype = 'd' THEN format_type(typbasetype, typtypmod)
    WHEN typcategory = 'A' THEN 'text[]' ELSE 'text' END FROM pg_type WHERE oid = to_regtype($name)";

fn about(name: &str, query: &str) -> String {
    format!("{PARTS} {query}").replace("$name", &quote_literal(name))
}

impl Past {
    /// The columns for `CREATE TABLE`. Each that gets another type is reported.
    pub(super) async fn definitions(&self, today: &mut RetryingConnection) -> Result<String> {
        let (mut definitions, mut safe) = (Vec::new(), ["text", "text[]"].map(String::from).into());
        for (column, declared) in self.columns()? {
            let mut chosen = declared.clone();
            while !self.takes_values(today, &mut safe, &column, &chosen).await? {
                chosen = self.text(&about(&chosen, WIDER))?;
            }
            if chosen != declared {
                eprintln!(
                    "The column {column} is {chosen}: {declared} may not take its values now."
                );
            }
            definitions.push(format!("{column} {chosen}"));
        }
        Ok(definitions.join(", "))
    }

    /// `safe` has the types that are known to take any column's.
    async fn takes_values(
        &self,
        today: &mut RetryingConnection,
        safe: &mut BTreeSet<String>,
        column: &str,
        name: &str,
    ) -> Result<bool> {
        if safe.contains(name) {
            return Ok(true);
        }
        let facts = about(name, FACTS);
        let current = BTreeSet::from_iter(today.query(&facts).await?.concat());
        let is_current = |fact: &str| current.contains(fact);
        if !self.rows(&facts)?.concat().iter().all(|fact| fact.as_str().is_some_and(is_current))
            || !self.rows(&about(name, NAMES_OF_OBJECTS))?.is_empty()
        {
            return Ok(false);
        }
        // Even the same domain can refuse an old value, as with a check that is `NOT VALID`.
        let domains = "SELECT 1 FROM parts JOIN pg_type t ON t.oid = id WHERE typtype = 'd'";
        if self.rows(&about(name, domains))?.is_empty() {
            safe.insert(name.into());
            return Ok(true);
        }
        let (value, table) = (output(column), self.name_of(self.id)?);
        Ok(self.rows(&format!("SELECT count(({value})::{name}) FROM {table}")).is_ok())
    }
}

/// A column as its type prints it. A cast to `text` would drop a `bpchar`'s trailing spaces.
pub(super) fn output(column: &str) -> String {
    format!("CASE num_nulls({column}) WHEN 0 THEN format('%s', {column}) END")
}
