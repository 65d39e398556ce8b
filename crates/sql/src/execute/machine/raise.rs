//! `RAISE`, and what a handler learns of an error.

use shardline_value::{SqlError, SqlState, Value};

use super::Machine;
use crate::execute::Flow;
use crate::plpgsql::program::Raise;
use crate::{Severity, bail, error};

const OUR_LIMITS: [SqlState; 5] = [
    SqlState::FEATURE_NOT_SUPPORTED,
    SqlState::PROGRAM_LIMIT_EXCEEDED,
    SqlState::STATEMENT_TOO_COMPLEX,
    SqlState::OUT_OF_MEMORY,
    SqlState::DISK_FULL,
];

/// Begins the context of an error with one of those codes that is a function's own.
const RAISED: &str = "RAISE statement";

/// A function must not go on as if its statement had failed on its merits, where PostgreSQL would
/// have run it. So nothing catches our refusals and bugs, and `OTHERS` lets our limits pass.
pub fn catches(conditions: &[Option<SqlState>], error: &SqlError) -> bool {
    let is_raised = error.context.as_deref().is_some_and(|it| it.starts_with(RAISED));
    let is_exempt = [SqlState::QUERY_CANCELED, SqlState::ASSERT_FAILURE].contains(&error.code)
        || OUR_LIMITS.contains(&error.code) && !is_raised;
    (is_raised || !error.is_ours())
        && conditions.iter().any(|condition| match condition {
            Some(condition) => condition.catches(error.code),
            None => !is_exempt,
        })
}

/// The values of [`crate::plpgsql::program::ERROR_ITEMS`].
pub fn error_items(error: &SqlError) -> impl Iterator<Item = Value> {
    let details = [
        &error.detail,
        &error.hint,
        &error.context,
        &error.table,
        &error.column,
        &error.constraint,
    ];
    let details = details.map(|detail| detail.as_deref().unwrap_or_default());
    [error.code.as_str(), &error.message].into_iter().chain(details).map(Value::from)
}

impl Machine<'_> {
    pub(super) async fn raise(&mut self, raise: &Raise) -> Flow<()> {
        let arguments = self.in_turn(&raise.arguments).await?;
        let texts = arguments.iter().map(|value| match value {
            Value::Null => "<NULL>".into(),
            value => value.to_text(&self.run.context()),
        });
        let pieces = raise.pieces.iter().zip(texts.chain([String::new()]));
        let message: String = pieces.map(|(piece, text)| format!("{piece}{text}")).collect();
        let usual = match raise.severity {
            None => SqlState::RAISE_EXCEPTION,
            Some(Severity::Warning) => SqlState::WARNING,
            Some(_) => SqlState::SUCCESSFUL_COMPLETION,
        };
        let mut report = SqlError::new(raise.code.unwrap_or(usual), message);
        for (option, value) in &raise.options {
            let Some(text) = self.value(*value).await?.as_str().map(String::from) else {
                bail!(NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null")
            };
            match option.as_str() {
                "errcode" => {
                    let code = SqlState::parse(&text).or_else(|| SqlState::from_condition(&text));
                    let unknown =
                        || error!(UNDEFINED_OBJECT, "unrecognized exception condition \"{text}\"");
                    report.code = code.ok_or_else(unknown)?;
                }
                "message" => report.message = text,
                "detail" => report.detail = Some(text),
                "hint" => report.hint = Some(text),
                "table" => report.table = Some(text),
                "column" => report.column = Some(text),
                "constraint" => report.constraint = Some(text),
                _ => crate::refuse!("the RAISE option {option}"),
            }
        }
        if raise.pieces.is_empty() && report.message.is_empty() {
            report.message = report.code.condition().unwrap_or_else(|| report.code.as_str().into());
        }
        match raise.severity {
            Some(severity) => Ok(self.run.notify(severity, report)?),
            None if OUR_LIMITS.contains(&report.code) => Err(report.with_context(RAISED).into()),
            None => {
                self.run.account_for(&report);
                Err(report.into())
            }
        }
    }
}
