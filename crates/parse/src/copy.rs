//! The options of `COPY`. The connection reads and writes the data; the engine sees only rows.

use pg_raw_parse::nodes::{CopyStmt, DefElem};
use shardline_value::copy::{Decoder, Nulls, Options};
use shardline_value::{Encoding, Result};

use super::Query;
use super::tree::{self, option_is_on, option_name, scalar_text};
use crate::{bail, refuse};

#[derive(Clone, Debug)]
pub struct Copy {
    /// For `COPY FROM`, prepare it to learn the columns' types, then see `Script::push_rows`.
    /// For `COPY TO`, run it like any query.
    pub query: Query,
    pub is_from: bool,
    /// Empty if it copies a query's rows.
    pub table: String,
    pub binary: bool,
    pub options: Options,
    /// Whether the header must name the columns.
    pub checks_header: bool,
    force_null: Vec<String>,
    force_not_null: Vec<String>,
}

impl Copy {
    pub fn new(statement: &CopyStmt, text: &str) -> Result<Copy> {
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
        let (mut force_null, mut force_not_null) = (Vec::new(), Vec::new());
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
                "encoding" => {
                    let name = tree::option_text(option)?;
                    let Some(encoding) = Encoding::named(&name) else {
                        refuse!("the encoding {name}")
                    };
                    options.encoding = Some(encoding);
                }
                name @ ("force_null" | "force_not_null")
                    if format.as_deref() != Some("csv") || !statement.is_from =>
                {
                    bail!(
                        FEATURE_NOT_SUPPORTED,
                        "COPY {} available only in CSV mode, using COPY FROM",
                        name.replace('_', " ")
                    )
                }
                "force_null" => force_null = columns(option)?,
                "force_not_null" => force_not_null = columns(option)?,
                other => refuse!("the COPY option {other}"),
            }
        }
        options.escape = escape.unwrap_or(options.quote);
        options.validate()?;
        let binary = format.as_deref() == Some("binary");
        Ok(Copy {
            query: Query::new(text, &[]),
            is_from: statement.is_from,
            table: statement.relation().and_then(|it| it.relname()).unwrap_or_default().into(),
            binary,
            options,
            checks_header,
            force_null,
            force_not_null,
        })
    }

    /// For the text of these columns, from a client that has this encoding.
    pub fn decoder(&self, columns: &[String], encoding: Encoding) -> Result<Decoder> {
        let mut forced = self.force_null.iter().chain(&self.force_not_null);
        if let Some(name) = forced.find(|it| !columns.contains(it)) {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "FORCE_NULL or FORCE_NOT_NULL column \"{name}\" not referenced by COPY"
            );
        }
        let encoding = self.options.encoding.or(Some(encoding));
        let mut decoder = Decoder::new(Options { encoding, ..self.options.clone() });
        let nulls = |name| Nulls {
            quoted: self.force_null.contains(name),
            unquoted: !self.force_not_null.contains(name),
        };
        decoder.force_nulls(columns.iter().map(nulls).collect());
        if self.checks_header {
            decoder.expect_header(columns.to_vec());
        }
        Ok(decoder)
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

fn columns(option: &DefElem) -> Result<Vec<String>> {
    let names = Vec::from_iter(tree::members(option.arg()).into_iter().filter_map(scalar_text));
    if names.is_empty() {
        bail!(
            INVALID_PARAMETER_VALUE,
            "argument to option \"{}\" must be a list of column names",
            option_name(option)
        );
    }
    Ok(names)
}
