//! What an error tells a client about its request, and so what the client may do next.

use std::error::Error;
use std::fmt;

use tokio_postgres::error::SqlState;

use crate::wire::ServerError;

#[derive(Debug)]
pub enum Failure {
    /// The request was refused for a passing reason. It did not commit, and may be sent again.
    Transient(String),
    /// A node lacks the memory or the disk space for it. That may pass, as other requests end or a
    /// rebuild does, and a smaller request may fit. It says nothing against the request's rows.
    NoRoom(String),
    /// No verdict came. If the request asked to commit, it may have. Try another node.
    Lost(String),
    /// A key is already there. After `Lost`, that is the proof that the first try committed.
    Duplicate(String),
    /// Sending the request again would only bring the same answer.
    Rejected(String),
}

impl Failure {
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Duplicate(_) | Self::Rejected(_))
    }

    /// The SQLSTATE, or nothing if no server has answered.
    pub fn code(&self) -> &str {
        let code = self.text().strip_suffix(')').and_then(|it| it.rsplit_once("(SQLSTATE "));
        code.map_or("", |it| it.1)
    }

    fn text(&self) -> &str {
        let (Self::Transient(text)
        | Self::NoRoom(text)
        | Self::Lost(text)
        | Self::Duplicate(text)
        | Self::Rejected(text)) = self;
        text
    }

    /// Says what was being done, ahead of the message.
    pub fn during(mut self, doing: &str) -> Self {
        let (Self::Transient(text)
        | Self::NoRoom(text)
        | Self::Lost(text)
        | Self::Duplicate(text)
        | Self::Rejected(text)) = &mut self;
        *text = format!("{doing}: {text}");
        self
    }

    fn of_reply(code: &SqlState, message: &str) -> Self {
        let text = format!("{message} (SQLSTATE {})", code.code());
        match *code {
            SqlState::UNIQUE_VIOLATION => Self::Duplicate(text),
            SqlState::T_R_SERIALIZATION_FAILURE
            | SqlState::T_R_DEADLOCK_DETECTED
            | SqlState::LOCK_NOT_AVAILABLE
            | SqlState::INSUFFICIENT_RESOURCES
            | SqlState::TOO_MANY_CONNECTIONS => Self::Transient(text),
            SqlState::OUT_OF_MEMORY | SqlState::DISK_FULL => Self::NoRoom(text),
            SqlState::PROTOCOL_VIOLATION => Self::Rejected(text),
            // Connection exceptions, 08007 among them, and a server that is stopping or starting.
            _ if ["08", "57P"].iter().any(|class| code.code().starts_with(class)) => {
                Self::Lost(text)
            }
            _ => Self::Rejected(text),
        }
    }
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::from(&error)
    }
}

impl From<&tokio_postgres::Error> for Failure {
    fn from(error: &tokio_postgres::Error) -> Self {
        let Some(reply) = error.as_db_error() else {
            let cause = error.source();
            let text = cause.map_or_else(|| error.to_string(), |cause| format!("{error}: {cause}"));
            let broken = error.is_closed() || cause.is_some_and(|e| e.is::<std::io::Error>());
            return if broken { Self::Lost(text) } else { Self::Rejected(text) };
        };
        Self::of_reply(reply.code(), reply.message())
    }
}

/// For the errors of a [`Wire`](crate::wire::Wire).
impl From<anyhow::Error> for Failure {
    fn from(error: anyhow::Error) -> Self {
        match error.downcast_ref() {
            Some(ServerError { code, message }) => {
                Self::of_reply(&SqlState::from_code(code), message)
            }
            None if error.is::<std::io::Error>() => Self::Lost(error.to_string()),
            None => Self::Rejected(error.to_string()),
        }
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.text())
    }
}

impl Error for Failure {}
