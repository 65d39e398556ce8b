//! PostgreSQL's parse tree, and readers for the parts of it that turn up everywhere.

use std::collections::BTreeSet;

use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::{CollateClause, DefElem, IntoClause, RangeVar, SelectStmt, TypeName};
use pg_raw_parse::{ConstValue, Error, Node, Owned, ParseResult, StmtList};
use shardline_fiber as fiber;
use shardline_value::{Result, Type};

use super::lexer::{Kind, Lexer, rereading};
use super::{PG_TEMP, QualifiedName};
use crate::{bail, error, refuse};

/// PostgreSQL's parser cannot be interrupted, so these bound its tree.
const MOST_BYTES: usize = 16 << 20;
const MOST_TOKENS: usize = 1_000_000;
/// What its scanner may read again, besides a few times the text. A run of a thousand signs is within it.
const MOST_REREAD_BYTES: usize = 1 << 20;
/// PostgreSQL's parser cannot pause, so it reads a longer text on another thread.
const SHORT_BYTES: usize = 8 << 10;
/// About how much bigger than its text a tree is.
const TREE_BYTES_PER_BYTE: usize = 32;
/// A long literal is only copied a few times, so a long text of few tokens takes these at most.
const COPIES_OF_TEXT: usize = 8;
const TREE_BYTES_PER_TOKEN: usize = 512;

/// One parsed statement.
pub struct Tree(Owned<StmtList>, #[expect(dead_code, reason = "kept to be dropped")] Charge);

/// The tree's memory, which the C library allocates, as part of the statement's budget.
struct Charge(usize);

impl Drop for Charge {
    fn drop(&mut self) {
        fiber::disown(self.0);
    }
}

impl Tree {
    pub fn parse(text: &str) -> Result<Tree> {
        let tokens = match (MOST_TOKENS + 1..=MOST_BYTES).contains(&text.len()) {
            true => Lexer::new(text).take(MOST_TOKENS + 1).count(),
            false => text.len(),
        };
        if text.len() > MOST_BYTES || tokens > MOST_TOKENS {
            return Err(error!(PROGRAM_LIMIT_EXCEEDED, "statement is too long")
                .with_detail(format!("The limits are {MOST_BYTES} bytes and {MOST_TOKENS} tokens."))
                .with_hint("Send rows with COPY, and long values as parameters."));
        }
        if text.len().pow(2) > MOST_REREAD_BYTES
            && rereading(text) > MOST_REREAD_BYTES + 4 * text.len()
        {
            bail!(
                STATEMENT_TOO_COMPLEX,
                "too many operators or comments with no space between them"
            );
        }
        let parse = |text: &str| pg_raw_parse::parse(text).map(ParseResult::into_inner);
        let by_tokens = COPIES_OF_TEXT * text.len() + TREE_BYTES_PER_TOKEN * tokens;
        let charge = Charge(by_tokens.min(TREE_BYTES_PER_BYTE * text.len()));
        fiber::adopt(charge.0);
        let parsed = if text.len() <= SHORT_BYTES {
            fiber::step(charge.0);
            parse(text)
        } else {
            let text = text.to_owned();
            fiber::aside(move || parse(&text))
        };
        match parsed {
            Ok(tree) if tree.len() == 1 => check_numbers(text).map(|()| Tree(tree, charge)),
            Ok(_) => bail!(SYNTAX_ERROR, "expected exactly one statement"),
            Err(Error::Parse(error)) => {
                let error = error!(SYNTAX_ERROR, "{error}");
                Err(match position_of_culprit(text, &error.message) {
                    Some(position) => error.with_position(position),
                    None => error,
                })
            }
            Err(error) => bail!(SYNTAX_ERROR, "{error}"),
        }
    }

    pub fn root(&self) -> Node<'_> {
        self.0.first().map_or(Node::None, |statement| statement.stmt())
    }
}

/// The grammar is that of a later PostgreSQL, which also reads `1_000` and `0x10`.
fn check_numbers(text: &str) -> Result<()> {
    let is_junk = |c: char| c == '_' || c.is_ascii_alphabetic() && !matches!(c, 'e' | 'E');
    match Lexer::new(text).find(|token| token.kind == Kind::Number && token.text.contains(is_junk))
    {
        Some(junk) => {
            bail!(SYNTAX_ERROR, "trailing junk after numeric literal at or near \"{}\"", junk.text)
        }
        None => Ok(()),
    }
}

/// The parser's bindings give only the message, which quotes the token. That may be enough.
fn position_of_culprit(text: &str, message: &str) -> Option<u32> {
    let start = if message.ends_with("at end of input") {
        text.len()
    } else {
        let culprit = message.split_once("at or near \"")?.1.strip_suffix('"')?;
        let mut matches = Lexer::new(text).filter(|token| token.text == culprit);
        matches.next().filter(|_| matches.next().is_none())?.start
    };
    u32::try_from(text[..start].chars().count() + 1).ok()
}

pub fn is_absent(node: Node) -> bool {
    matches!(node, Node::None)
}

pub fn present(node: Node) -> Option<Node> {
    (!is_absent(node)).then_some(node)
}

/// The members of a list, or nothing if the node is none.
pub fn members(node: Node<'_>) -> Vec<Node<'_>> {
    node.as_node_list().map(|list| list.iter().collect()).unwrap_or_default()
}

pub fn names(list: &NodeList) -> Vec<&str> {
    list.iter().filter_map(Node::as_str).collect()
}

/// The last part of a name whose schema, if it has one, must be one that exists.
pub fn unqualified<'a>(parts: &[&'a str]) -> Result<&'a str> {
    match *parts {
        [name] | ["public" | "pg_catalog", name] => Ok(name),
        [schema, _] => bail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist"),
        _ => refuse!("a reference to another database"),
    }
}

/// A dotted name, given as a list.
pub fn qualified(list: &NodeList) -> Result<QualifiedName<'_>> {
    QualifiedName::new(&names(list))
}

pub fn relation_name(relation: Option<&RangeVar>) -> Result<QualifiedName<'_>> {
    let Some(relation) = relation else { bail!(SYNTAX_ERROR, "a relation is missing") };
    let namespace = match (relation.schemaname(), relation.relpersistence as u8) {
        (None | Some(PG_TEMP), b't') => Some(PG_TEMP),
        (Some(_), b't') => bail!(
            INVALID_TABLE_DEFINITION,
            "cannot create temporary relation in non-temporary schema"
        ),
        (namespace, _) => namespace,
    };
    Ok(QualifiedName {
        database: relation.catalogname(),
        namespace,
        name: relation.relname().unwrap_or_default(),
    })
}

/// The `INTO` of a query, which the parser leaves on its leftmost part.
pub fn into_clause(select: &SelectStmt) -> Option<&IntoClause> {
    select.larg().map_or_else(|| select.into_clause(), into_clause)
}

pub fn type_name_parts(name: &TypeName) -> Vec<&str> {
    name.names().iter().filter_map(|part| part.sval()).collect()
}

pub fn built_in_type(name: &TypeName) -> Result<Type> {
    let modifiers = name.typmods().iter().map(|modifier| match constant(modifier) {
        Some(ConstValue::Integer(modifier)) => Ok(modifier),
        _ => Err(error!(SYNTAX_ERROR, "type modifiers must be simple constants")),
    });
    let modifiers = modifiers.collect::<Result<Vec<_>>>()?;
    let ty = Type::from_name(unqualified(&type_name_parts(name))?, &modifiers)?;
    // As in PostgreSQL, an array of any number of dimensions has the same type.
    Ok(if name.array_bounds().is_empty() { ty } else { ty.array() })
}

pub fn check_collation(clause: &CollateClause) -> Result<()> {
    match names(clause.collname())[..] {
        [name] | ["pg_catalog", name] if ["C", "POSIX", "ucs_basic", "default"].contains(&name) => {
            Ok(())
        }
        _ => refuse!("a collation other than \"C\""),
    }
}

pub fn constant(node: Node<'_>) -> Option<ConstValue<'_>> {
    match node {
        Node::A_Const(constant) => constant.val(),
        _ => None,
    }
}

/// A setting's or an option's value, however it was written.
pub fn scalar_text(node: Node) -> Option<String> {
    match node {
        Node::A_Const(constant) => constant.val().map(|value| value.to_string()),
        Node::String(text) => text.sval().map(String::from),
        Node::Integer(integer) => Some(integer.ival.to_string()),
        Node::Float(float) => float.fval().map(String::from),
        Node::Boolean(boolean) => Some(boolean.boolval.to_string()),
        Node::TypeCast(cast) => scalar_text(cast.arg()),
        // The grammar takes any word that is not reserved, such as `off`, for the name of a type.
        Node::TypeName(word) => Some(type_name_parts(word).join(".")),
        _ => None,
    }
}

pub fn option_name(option: &DefElem) -> &str {
    option.defname().unwrap_or_default()
}

/// For an option that must have a value.
pub fn option_text(option: &DefElem) -> Result<String> {
    scalar_text(option.arg())
        .ok_or_else(|| error!(SYNTAX_ERROR, "{} requires a parameter", option_name(option)))
}

/// An option without a value is on.
pub fn option_is_on(option: &DefElem) -> Result<bool> {
    match scalar_text(option.arg()).map(|text| text.to_ascii_lowercase()).as_deref() {
        None if is_absent(option.arg()) => Ok(true),
        Some("true" | "on" | "1") => Ok(true),
        Some("false" | "off" | "0") => Ok(false),
        _ => bail!(SYNTAX_ERROR, "{} requires a Boolean value", option_name(option)),
    }
}

/// The same for a parameter of a relation, which has all the spellings that a setting has.
pub fn parameter_is_on(option: &DefElem) -> Result<bool> {
    Ok(is_absent(option.arg()) || boolean(option_name(option), &option_text(option)?)?)
}

/// With its namespace if it has one, as `toast.vacuum_truncate` does.
pub fn parameter_name(option: &DefElem) -> String {
    let name = option_name(option);
    option.defnamespace().map_or(name.into(), |namespace| format!("{namespace}.{name}"))
}

pub fn options(list: &NodeList) -> impl Iterator<Item = &DefElem> {
    list.iter().filter_map(|node| match node {
        Node::DefElem(option) => Some(option),
        _ => None,
    })
}

/// Of two options that contradict each other, one would be dropped.
pub fn check_options_differ(statement: Node) -> Result<()> {
    let given: Vec<&DefElem> = match statement {
        Node::CreateRoleStmt(it) => it.options().iter().collect(),
        Node::AlterRoleStmt(it) => it.options().iter().collect(),
        Node::CreateFunctionStmt(it) => it.options().iter().collect(),
        Node::AlterFunctionStmt(it) => it.actions().iter().collect(),
        Node::CreateSeqStmt(it) => options(it.options()).collect(),
        Node::AlterSeqStmt(it) => options(it.options()).collect(),
        Node::CreatedbStmt(it) => it.options().iter().collect(),
        Node::AlterDatabaseStmt(it) => it.options().iter().collect(),
        Node::CreateExtensionStmt(it) => it.options().iter().collect(),
        Node::CreatePublicationStmt(it) => it.options().iter().collect(),
        Node::AlterPublicationStmt(it) => it.options().iter().collect(),
        _ => return Ok(()),
    };
    check_differ(given)
}

/// The same for the parameters of a relation, an index or a column.
pub fn distinct_parameters<'a>(
    given: impl IntoIterator<Item = &'a DefElem>,
) -> Result<Vec<&'a DefElem>> {
    let (given, mut seen) = (Vec::from_iter(given), BTreeSet::new());
    let mut names = given.iter().map(|it| parameter_name(it));
    if let Some(name) = names.find(|name| !seen.insert(name.clone())) {
        bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" specified more than once");
    }
    Ok(given)
}

pub fn check_differ<'a>(given: impl IntoIterator<Item = &'a DefElem>) -> Result<()> {
    let mut seen = BTreeSet::new();
    if !given.into_iter().map(option_name).all(|name| name == "set" || seen.insert(name)) {
        bail!(SYNTAX_ERROR, "conflicting or redundant options");
    }
    Ok(())
}

/// The words that a statement starts with, for saying what is not supported.
pub fn leading_words(text: &str) -> String {
    let mut words = Lexer::new(text).take_while(|token| token.kind == Kind::Word);
    let verb = words.next().map(|verb| verb.text.to_ascii_uppercase()).unwrap_or_default();
    match words.find(|word| !word.is_any(&["or", "replace"])) {
        Some(noun) if ["CREATE", "ALTER", "DROP"].contains(&verb.as_str()) => {
            format!("{verb} {}", noun.text.to_ascii_uppercase())
        }
        _ => verb,
    }
}

/// What follows the first key word `word` that is outside brackets.
pub fn text_after<'a>(text: &'a str, word: &str) -> &'a str {
    let mut depth = 0;
    let found = Lexer::new(text).find(|token| {
        depth += token.nesting();
        depth == 0 && token.is(word)
    });
    found.map_or("", |token| text[token.end()..].trim())
}

/// The text of the tokens up to a comma, a bracket that they did not open, or the offset `limit`.
pub fn expression_text<'a>(text: &'a str, tokens: Lexer, limit: usize) -> &'a str {
    let mut depth = 0;
    let mut inside = tokens.take_while(|token| {
        depth += token.nesting();
        token.start < limit && depth >= 0 && !(depth == 0 && token.is(","))
    });
    let Some(first) = inside.next() else { return "" };
    &text[first.start..inside.last().unwrap_or(first).end()]
}

pub fn boolean(name: &str, value: &str) -> Result<bool> {
    match value.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => bail!(INVALID_PARAMETER_VALUE, "parameter \"{name}\" requires a Boolean value"),
    }
}
