//! The names of objects, as statements and strings give them.

use std::fmt;

use shardline_value::Result;

use super::lexer::{Lexer, cut_short};
use crate::bail;

/// Stands for the session's own temporary namespace.
pub const PG_TEMP: &str = "pg_temp";

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct QualifiedName<'a> {
    /// It can only be the current one.
    pub database: Option<&'a str>,
    pub namespace: Option<&'a str>,
    pub name: &'a str,
}

impl<'a> QualifiedName<'a> {
    pub fn new(parts: &[&'a str]) -> Result<QualifiedName<'a>> {
        match *parts {
            [name] => Ok(name.into()),
            [namespace, name] => Ok(QualifiedName { namespace: Some(namespace), ..name.into() }),
            [database, namespace, name] => {
                Ok(QualifiedName { database: Some(database), namespace: Some(namespace), name })
            }
            [] => bail!(INVALID_NAME, "invalid name syntax"),
            _ => bail!(SYNTAX_ERROR, "improper qualified name (too many dotted names)"),
        }
    }

    /// Reads a name that is given as a string, as to `regclass`, and hands it to `find`.
    pub fn within<T>(text: &str, find: impl FnOnce(QualifiedName) -> Result<T>) -> Result<T> {
        let parts = Lexer::new(text).filter(|token| !token.is(".")).map(|token| token.name());
        let parts = parts.collect::<Option<Vec<String>>>().unwrap_or_default();
        find(QualifiedName::new(&parts.iter().map(String::as_str).collect::<Vec<_>>())?)
    }
}

impl<'a> From<&'a str> for QualifiedName<'a> {
    fn from(name: &'a str) -> QualifiedName<'a> {
        QualifiedName { database: None, namespace: None, name }
    }
}

impl<'a> From<&'a String> for QualifiedName<'a> {
    fn from(name: &'a String) -> QualifiedName<'a> {
        name.as_str().into()
    }
}

/// Without quotes, as in messages.
impl fmt::Display for QualifiedName<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.namespace.iter().try_for_each(|namespace| write!(f, "{namespace}."))?;
        f.write_str(self.name)
    }
}

/// The names in a list, each of which is folded to lower case unless it is in double quotes.
pub fn names_in(list: &str) -> Vec<String> {
    let (mut names, mut is_quoted) = (vec![String::new()], false);
    let mut characters = list.chars().peekable();
    while let Some(next) = characters.next() {
        let name = names.last_mut().expect("there is always one");
        match next {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => name.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => name.push(next),
            ',' => names.push(String::new()),
            _ if next.is_whitespace() => {}
            _ => name.push(next.to_ascii_lowercase()),
        }
    }
    names.into_iter().filter(|name| !name.is_empty()).map(cut_short).collect()
}
