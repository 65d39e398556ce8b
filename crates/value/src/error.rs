//! The error that a client sees.

use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};

use crate::SqlState;

pub type Result<T, E = SqlError> = std::result::Result<T, E>;

const OUR_BUG: &str = "This is a bug in Shardline.";
const OUR_LIMIT: &str = "This is a limit of Shardline's.";
const RESULT_TYPE_CHANGED: &str = "cached plan must not change result type";

/// One pointer wide, so that a `Result` costs no more than the value in it.
#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct SqlError(Box<ErrorFields>);

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct ErrorFields {
    pub code: SqlState,
    /// What failed, as one lower-case line.
    pub message: String,
    /// Facts, in whole sentences.
    pub detail: Option<String>,
    /// Advice, in whole sentences.
    pub hint: Option<String>,
    /// The character of the statement at fault, counted from 1.
    pub position: Option<u32>,
    /// Where it happened, such as a line of a function or of `COPY` data.
    pub context: Option<String>,
    pub table: Option<String>,
    pub column: Option<String>,
    pub constraint: Option<String>,
    /// That of the table or the domain. The released format has no place for it, so a reply
    /// carries it apart.
    #[serde(skip)]
    pub schema: Option<String>,
}

impl SqlError {
    #[cold]
    pub fn new(code: SqlState, message: impl Into<String>) -> Self {
        Self(Box::new(ErrorFields {
            code,
            message: message.into(),
            detail: None,
            hint: None,
            position: None,
            context: None,
            table: None,
            column: None,
            constraint: None,
            schema: None,
        }))
    }

    /// Refuses something that PostgreSQL would do.
    pub fn unsupported(what: impl fmt::Display) -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, format!("{what} is not supported"))
    }

    /// A prepared statement no longer has the columns that its client was told.
    pub fn result_type_changed() -> Self {
        Self::new(SqlState::FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGED)
    }

    /// An error that a function raises with the same text has a context.
    pub fn is_result_type_changed(&self) -> bool {
        self.code == SqlState::FEATURE_NOT_SUPPORTED
            && self.message == RESULT_TYPE_CHANGED
            && self.context.is_none()
    }

    /// Marks an error that PostgreSQL would not raise, though it is no refusal.
    pub fn unlike_postgresql(self) -> Self {
        self.with_hint(OUR_LIMIT)
    }

    /// Whether it is a refusal, a bug or a limit of ours. Its code cannot tell, since a function may
    /// raise any.
    pub fn is_ours(&self) -> bool {
        matches!(self.hint.as_deref(), Some(OUR_BUG | OUR_LIMIT))
            || self.code == SqlState::FEATURE_NOT_SUPPORTED
                && self.message.ends_with(" is not supported")
    }

    /// Reports a bug of ours that need not stop the node.
    pub fn internal(message: impl Into<String>) -> Self {
        Self::new(SqlState::INTERNAL_ERROR, message).with_hint(OUR_BUG)
    }

    pub fn with_detail(mut self, detail: impl Into<String>) -> Self {
        self.detail = Some(detail.into());
        self
    }

    pub fn with_hint(mut self, hint: impl Into<String>) -> Self {
        self.hint = Some(hint.into());
        self
    }

    pub fn with_position(mut self, position: u32) -> Self {
        self.position = Some(position);
        self
    }

    pub fn with_context(mut self, context: impl Into<String>) -> Self {
        self.context = Some(context.into());
        self
    }

    pub fn with_table(mut self, schema: impl Into<String>, table: impl Into<String>) -> Self {
        (self.schema, self.table) = (Some(schema.into()), Some(table.into()));
        self
    }

    pub fn with_column(mut self, column: impl Into<String>) -> Self {
        self.column = Some(column.into());
        self
    }

    pub fn with_constraint(mut self, constraint: impl Into<String>) -> Self {
        self.constraint = Some(constraint.into());
        self
    }

    pub(crate) fn out_of_range(message: impl Into<String>) -> Self {
        Self::new(SqlState::NUMERIC_VALUE_OUT_OF_RANGE, message)
    }

    pub(crate) fn invalid_parameter(message: impl Into<String>) -> Self {
        Self::new(SqlState::INVALID_PARAMETER_VALUE, message)
    }

    pub(crate) fn invalid_syntax(type_name: impl fmt::Display, input: &str) -> Self {
        let message = format!("invalid input syntax for type {type_name}: \"{input}\"");
        Self::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    }

    pub(crate) fn division_by_zero() -> Self {
        Self::new(SqlState::DIVISION_BY_ZERO, "division by zero")
    }

    /// A routine was given a value of a type other than the one that it was resolved for.
    pub(crate) fn mistyped() -> Self {
        Self::internal("a value does not have the type that was planned for it")
    }
}

impl Deref for SqlError {
    type Target = ErrorFields;

    fn deref(&self) -> &ErrorFields {
        &self.0
    }
}

impl DerefMut for SqlError {
    fn deref_mut(&mut self) -> &mut ErrorFields {
        &mut self.0
    }
}

impl fmt::Display for SqlError {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} ({})", self.message, self.code)
    }
}

impl std::error::Error for SqlError {}

/// Builds an error from the name of its SQLSTATE and a format string.
#[macro_export]
macro_rules! error {
    ($state:ident, $($message:tt)+) => {
        $crate::SqlError::new($crate::SqlState::$state, format!($($message)+))
    };
}

/// Returns an [`error!`].
#[macro_export]
macro_rules! bail {
    ($($error:tt)+) => {
        return Err($crate::error!($($error)+).into())
    };
}

/// Returns the error for something that PostgreSQL has and this engine lacks.
#[macro_export]
macro_rules! refuse {
    ($($feature:tt)+) => {
        return Err($crate::SqlError::unsupported(format!($($feature)+).as_str()).into())
    };
}
