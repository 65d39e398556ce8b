//! Building SQL safely from text: the `quote_` functions and `format`.

use std::borrow::Cow;

use super::define::Table;
use super::string::{cast_to_text, check_length};
use crate::{Context, Result, SqlError, SqlState, Value};

/// The keywords that cannot be used as a name everywhere.
const RESERVED: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently \
    constraint create cross current_catalog current_date current_role current_schema current_time \
    current_timestamp current_user dec decimal default deferrable desc distinct do else end \
    except exists extract false fetch float for foreign freeze from full grant greatest group \
    grouping having ilike in initially inner inout int integer intersect interval into is isnull \
    join lateral leading least left like limit localtime localtimestamp national natural nchar \
    none normalize not notnull null nullif numeric offset on only or order out outer overlaps \
    overlay placing position precision primary real references returning right row select \
    session_user setof similar smallint some substring symmetric table tablesample then time \
    timestamp to trailing treat trim true union unique user using values varchar variadic verbose \
    when where window with xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces \
    xmlparse xmlpi xmlroot xmlserialize xmltable";

pub(super) fn define(table: &mut Table) {
    functions! {
        table, values, context;
        "quote_ident"(s: text) -> text = &*quote_identifier(s);
        "quote_literal"(s: text) -> text = quote_literal(s);
        stable "quote_literal"(x: any) -> text = quote_literal(&cast_to_text(x, context));
        lenient "quote_nullable"(s: Option<text>) -> text = s.map_or("NULL".into(), quote_literal);
        stable lenient "quote_nullable"(x: any) -> text =
            if x.is_null() { "NULL".into() } else { quote_literal(&cast_to_text(x, context)) };
        lenient "format"(template: Option<text>) -> text =
            template.map(|template| format(template, &[], context)).transpose()?;
        stable lenient variadic "format"(template: Option<text>, _: any) -> text =
            template.map(|template| format(template, &values[1..], context)).transpose()?;
    }
}

/// Adds double quotes if the name would not be read back without them.
pub fn quote_identifier(name: &str) -> Cow<'_, str> {
    let plain = name.starts_with(|c| matches!(c, 'a'..='z' | '_'))
        && name.chars().all(|c| matches!(c, 'a'..='z' | '0'..='9' | '_'))
        && !RESERVED.split(' ').any(|keyword| keyword == name);
    if plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")).into() }
}

pub fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

/// Each specifier is `%[position$][-][width]` and then `s`, `I` or `L`.
fn format(mut template: &str, arguments: &[Value], context: &Context) -> Result<String> {
    let invalid = |message: &str| {
        SqlError::invalid_parameter(message).with_hint("For a single \"%\" use \"%%\".")
    };
    let (mut out, mut next) = (String::new(), 0);
    while let Some((literal, mut rest)) = template.split_once('%') {
        out.push_str(literal);
        if let Some(after) = rest.strip_prefix('%') {
            out.push('%');
            template = after;
            continue;
        }
        if let (Some(position), after) = split_number(rest)
            && let Some(after) = after.strip_prefix('$')
        {
            let message = "format specifies argument 0, but arguments are numbered from 1";
            next = position.checked_sub(1).ok_or_else(|| SqlError::invalid_parameter(message))?;
            rest = after;
        }
        let (width, after) = split_number(rest.trim_start_matches('-'));
        let mut chars = after.chars();
        let conversion = match chars.next() {
            Some(conversion @ ('s' | 'I' | 'L')) => conversion,
            Some('*') => return Err(SqlError::unsupported("a width of * in format()")),
            Some(c) => {
                return Err(invalid(&format!("unrecognized format() type specifier \"{c}\"")));
            }
            None => return Err(invalid("unterminated format() type specifier")),
        };
        let too_few = || SqlError::invalid_parameter("too few arguments for format()");
        let text = convert(arguments.get(next).ok_or_else(too_few)?, conversion, context)?;
        let padding = width.unwrap_or(0).saturating_sub(text.chars().count());
        check_length(padding.saturating_add(out.len() + text.len()))?;
        let padding = " ".repeat(padding);
        out.extend(if rest.starts_with('-') { [text, padding] } else { [padding, text] });
        (template, next) = (chars.as_str(), next + 1);
    }
    Ok(out + template)
}

fn split_number(text: &str) -> (Option<usize>, &str) {
    let rest = text.trim_start_matches(|c: char| c.is_ascii_digit());
    let digits = &text[..text.len() - rest.len()];
    ((!digits.is_empty()).then(|| digits.parse().unwrap_or(usize::MAX)), rest)
}

fn convert(value: &Value, conversion: char, context: &Context) -> Result<String> {
    let text = value.to_text(context);
    Ok(match (conversion, value.is_null()) {
        ('I', true) => {
            let message = "null values cannot be formatted as an SQL identifier";
            return Err(SqlError::new(SqlState::NULL_VALUE_NOT_ALLOWED, message));
        }
        ('I', false) => quote_identifier(&text).into(),
        ('L', true) => "NULL".into(),
        ('L', false) => quote_literal(&text),
        _ => text,
    })
}
