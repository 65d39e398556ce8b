//! One kind of transaction, written in a subset of pgbench's script language: SQL with
//! `:variables`, `\set`, `\gset`, `\sleep`, `\if`, `\else` and `\endif`.
//!
//! Reading pgbench's own files means that both tools send the same statements with the same key
//! distributions. Two variables are given: `:client_id`, and `:clock`, the Unix time in seconds.

use std::fmt::Write;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};

use crate::expression::{Expression, Scope, Slot, split_word};

pub const GIVEN: [&str; 2] = ["client_id", "clock"];

#[derive(Debug)]
pub enum Step {
    Set(Slot, Expression),
    /// Think time, as a count of some unit.
    Sleep(Expression, Duration),
    /// Goes on at the given step when the condition is false.
    JumpUnless(Expression, usize),
    Send(Statement),
}

#[derive(Debug)]
pub struct Statement {
    pub sql: String,
    pub parameters: Vec<Expression>,
    /// Where `\gset` puts the columns of the one row returned, by their names.
    pub results: Vec<(String, Slot)>,
    pub role: Role,
}

/// A statement's part in a transaction block.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Role {
    Begin,
    Commit,
    Work,
}

pub fn parse(text: &str, scope: &mut Scope) -> Result<Vec<Step>> {
    let mut steps = Vec::new();
    let mut open_jumps = Vec::new();
    let mut sql = String::new();
    for line in text.lines().map(str::trim).filter(|l| !l.is_empty() && !l.starts_with("--")) {
        let Some(command) = line.strip_prefix('\\') else {
            let gset = line.strip_suffix("\\gset");
            let last = gset.or(line.strip_suffix(';'));
            write!(sql, "{} ", last.unwrap_or(line))?;
            if last.is_some() {
                steps.push(Step::Send(statement(sql.trim(), gset.is_some(), scope)?));
                sql.clear();
            }
            continue;
        };
        let (command, rest) = split_word(command);
        match command {
            "set" => {
                let (name, value) = split_word(rest.trim_start());
                let value = Expression::parse(value, scope)?;
                steps.push(Step::Set(scope.declare(name), value));
            }
            "sleep" => {
                let (count, unit) = match rest.rsplit_once(' ') {
                    Some((count, "us")) => (count, Duration::from_micros(1)),
                    Some((count, "ms")) => (count, Duration::from_millis(1)),
                    Some((count, "s")) => (count, Duration::from_secs(1)),
                    _ => (rest, Duration::from_secs(1)),
                };
                steps.push(Step::Sleep(Expression::parse(count, scope)?, unit));
            }
            "if" => {
                open_jumps.push(steps.len());
                steps.push(Step::JumpUnless(Expression::parse(rest, scope)?, 0));
            }
            "else" | "endif" => {
                let jump = open_jumps.pop().with_context(|| format!("\\{command} without \\if"))?;
                if command == "else" {
                    open_jumps.push(steps.len());
                    steps.push(Step::JumpUnless(Expression::Constant(0), 0));
                }
                let here = steps.len();
                if let Step::JumpUnless(_, target) = &mut steps[jump] {
                    *target = here;
                }
            }
            _ => bail!("\\{command} is not supported"),
        }
    }
    ensure!(open_jumps.is_empty(), "\\if without \\endif");
    ensure!(sql.is_empty(), "the last statement has no semicolon");
    Ok(steps)
}

fn statement(text: &str, gset: bool, scope: &mut Scope) -> Result<Statement> {
    let mut parameters = Vec::new();
    let sql = substitute(text, |name| {
        parameters.push(scope.resolve(name)?);
        Ok(format!("${}", parameters.len()))
    })?;
    // Variables are resolved before anything is sent, so the columns must be named with AS.
    let aliases = text.split(" AS ").skip(1).map(|rest| split_word(rest).0).filter(|_| gset);
    let results: Vec<_> = aliases.map(|name| (name.to_owned(), scope.declare(name))).collect();
    ensure!(!gset || !results.is_empty(), "\\gset needs columns named with AS: {text}");
    let role = match split_word(text).0.to_uppercase().as_str() {
        "BEGIN" | "START" => Role::Begin,
        "COMMIT" | "END" => Role::Commit,
        _ => Role::Work,
    };
    Ok(Statement { sql, parameters, results, role })
}

/// Replaces each `:name` outside quotes, leaving `::` casts alone.
pub fn substitute(sql: &str, mut replace: impl FnMut(&str) -> Result<String>) -> Result<String> {
    let mut done = String::new();
    let mut rest = sql;
    while let Some((before, after)) = rest.split_once(':') {
        done.push_str(before);
        let quoted = done.matches('\'').count() % 2 == 1;
        if quoted || done.ends_with(':') || !after.starts_with(char::is_alphabetic) {
            done.push(':');
            rest = after;
        } else {
            let name;
            (name, rest) = split_word(after);
            done.push_str(&replace(name)?);
        }
    }
    Ok(done + rest)
}

/// Splits a file of SQL at each line that ends in a semicolon outside a `$$` body.
pub fn split_statements(text: &str) -> Vec<String> {
    let mut statements = Vec::new();
    let mut current = String::new();
    for line in text.lines().filter(|line| !line.starts_with("--")) {
        current.push_str(line);
        current.push('\n');
        if line.trim_end().ends_with(';') && current.matches("$$").count().is_multiple_of(2) {
            statements.push(std::mem::take(&mut current).trim().to_owned());
        }
    }
    statements.extend(Some(current).filter(|rest| !rest.trim().is_empty()));
    statements
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::expression::Constants;

    fn parsed(text: &str) -> Result<Vec<Step>> {
        parse(text, &mut Scope::new(&Constants::new(), &GIVEN))
    }

    #[test]
    fn variables_become_parameters_but_casts_and_quotes_do_not() {
        let steps = parsed("SELECT :clock::text, 'a:b',\n :client_id AS me \\gset\n\\set x :me");
        let steps = steps.unwrap();
        let Step::Send(statement) = &steps[0] else { panic!("{steps:?}") };
        assert_eq!(statement.sql, "SELECT $1::text, 'a:b', $2 AS me");
        assert_eq!(statement.results[0].0, "me");
    }

    #[test]
    fn branches_jump_past_each_other() {
        let steps = parsed("\\if :clock\nSELECT 1;\n\\else\nSELECT 2;\n\\endif").unwrap();
        assert!(matches!(steps[..], [Step::JumpUnless(_, 3), _, Step::JumpUnless(_, 4), _]));
    }

    #[test]
    fn broken_scripts_are_refused() {
        for text in ["\\if 1", "\\endif", "SELECT 1", "SELECT :x;", "\\shell ls", "SELECT 1 \\gset"]
        {
            assert!(parsed(text).is_err(), "{text}");
        }
    }
}
