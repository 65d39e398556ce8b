//! Gives a query's columns other names in place, so that a view of it still takes writes.

use pg_raw_parse::Node;
use shardline_value::quote_identifier;

use crate::parse::lexer::{Lexer, Token};
use crate::parse::tree::{self, Tree};

/// `None` unless it selects a list of `old` columns from one relation, without grouping.
pub(super) fn with_names(query: &str, old: &[String], new: &[&str]) -> Option<String> {
    let tree = Tree::parse(query).ok()?;
    let Node::SelectStmt(select) = tree.root() else { return None };
    let Node::RangeVar(relation) = select.from_clause().first()? else { return None };
    let targets = Vec::from_iter(select.target_list().iter());
    if targets.len() != new.len()
        || select.from_clause().len() > 1
        || select.with_clause().is_some()
        || !select.group_clause().is_empty()
        || !select.distinct_clause().is_empty()
    {
        return None;
    }
    let tokens: Vec<Token> = Lexer::new(query).collect();
    let token_at = |location: i32| tokens.partition_point(|it| (it.start as i32) < location);
    let from = tokens[..token_at(relation.location)].iter().rposition(|it| it.is("from"))?;
    let mut edits = Vec::new();
    for (at, target) in targets.iter().enumerate() {
        let last = targets.get(at + 1).map_or(from, |next| token_at(next.location) - 1) - 1;
        let kept = match target.name() {
            Some(_) => last - 1 - usize::from(tokens[last - 1].is("as")),
            None if tokens[last].is("*") => return None,
            None => last,
        };
        let alias = format!(" AS {}", quote_identifier(new[at]));
        edits.push((tokens[kept].end()..tokens[last].end(), alias));
    }
    // A bare name here is first looked for among the query's own columns.
    for key in select.sort_clause().iter() {
        if let Node::ColumnRef(column) = key.node()
            && let [name] = tree::names(column.fields())[..]
        {
            let token = tokens[token_at(column.location)];
            let item = relation.alias().and_then(|it| it.aliasname()).or(relation.relname())?;
            let text = match old.iter().position(|own| own == name) {
                Some(at) => (at + 1).to_string(),
                None if new.contains(&name) => format!("{}.{}", quote_identifier(item), token.text),
                None => continue,
            };
            edits.push((token.start..token.end(), text));
        }
    }
    let mut sql = query.to_owned();
    edits.into_iter().rev().for_each(|(span, text)| sql.replace_range(span, &text));
    Some(sql)
}
