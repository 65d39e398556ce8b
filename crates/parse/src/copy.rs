//! The options of `COPY`. The connection reads and writes the data; the engine sees only rows.

use pg_raw_parse::nodes::{CopyStmt, DefElem};
use shardline_value::Result;
use shardline_value::copy::Options;

use super::Query;
use super::tree::{self, option_is_on, option_name, scalar_text};
use crate::{bail, refuse};

#[derive(Clone, Debug)]
pub struct Copy {
    /// For `COPY FROM`, prepare it to learn the columns' types, then see `Script::push_rows`.
    /// For `COPY TO`, run it like any query.
    pub query: Query,
    pub is_from: bool,
    pub binary: bool,
    pub options: Options,
    /// Whether the header must name the columns.
    pub checks_header: bool,
}

impl Copy {
    pub(super) fn new(statement: &CopyStmt, text: &str) -> Result<Copy> {
        if statement.filename().is_some() {
            refuse!("COPY with a file or a program on the server");
        }
        if !tree::is_absent(statement.where_clause()) {
            refuse!("COPY with WHERE");
        }
        tree::check_differ(statement.options())?;
        let format = statement.options().iter().find(|option| option_name(option) == "format");
        let format = format.map(tree::option_text).transpose()?;
        let mut options = match format.as_deref() {
            None | Some("text" | "binary") => Options::text(),
            Some("csv") => Options::csv(),
            Some(other) => bail!(INVALID_PARAMETER_VALUE, "COPY format \"{other}\" not recognized"),
        };
        let (mut escape, mut checks_header) = (None, false);
        for option in statement.options() {
            match option_name(option) {
                // Rows have no visibility information to freeze.
                "freeze" => _ = option_is_on(option)?,
                "format" => {}
                "delimiter" => options.delimiter = one_byte(option)?,
                "null" => options.null = tree::option_text(option)?,
                "header"
                    if scalar_text(option.arg())
                        .is_some_and(|it| it.eq_ignore_ascii_case("match")) =>
                {
                    if !statement.is_from {
                        bail!(FEATURE_NOT_SUPPORTED, "cannot use \"match\" with HEADER in COPY TO");
                    }
                    (options.header, checks_header) = (true, true);
                }
                "header" => options.header = option_is_on(option)?,
                name @ ("quote" | "escape") if format.as_deref() != Some("csv") => {
                    bail!(FEATURE_NOT_SUPPORTED, "COPY {name} available only in CSV mode")
                }
                "quote" => options.quote = one_byte(option)?,
                "escape" => escape = Some(one_byte(option)?),
                "encoding" if is_utf8(option) => {}
                other => refuse!("the COPY option {other}"),
            }
        }
        options.escape = escape.unwrap_or(options.quote);
        options.validate()?;
        let binary = format.as_deref() == Some("binary");
        Ok(Copy {
            query: Query::new(text, &[]),
            is_from: statement.is_from,
            binary,
            options,
            checks_header,
        })
    }
}

fn one_byte(option: &DefElem) -> Result<u8> {
    match *scalar_text(option.arg()).unwrap_or_default().as_bytes() {
        [byte] => Ok(byte),
        _ => {
            let name = option_name(option);
            bail!(FEATURE_NOT_SUPPORTED, "COPY {name} must be a single one-byte character")
        }
    }
}

fn is_utf8(option: &DefElem) -> bool {
    scalar_text(option.arg()).is_some_and(|name| name.replace('-', "").eq_ignore_ascii_case("utf8"))
}
