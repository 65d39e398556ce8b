//! The commands of a replication connection, which have a small grammar of their own.

use std::iter::Peekable;

use shardline_value::{Lsn, Result, SqlError};

use super::lexer::{Kind, Lexer};
use super::names_in;
use crate::{bail, boolean, error, refuse};

pub enum ReplicationCommand {
    IdentifySystem,
    CreateSlot {
        name: String,
        plugin: String,
        is_temporary: bool,
        snapshot: SlotSnapshot,
    },
    DropSlot {
        name: String,
        may_wait: bool,
    },
    Start {
        slot: String,
        position: Lsn,
        publications: Vec<String>,
        is_binary: bool,
        has_messages: bool,
    },
}

/// What becomes of the snapshot that a new slot goes on from.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum SlotSnapshot {
    Export,
    Use,
    Nothing,
}

struct Parser<'a>(Peekable<Lexer<'a>>);

impl ReplicationCommand {
    /// `None` for SQL, which such a connection takes too.
    pub fn parse(text: &str) -> Result<Option<ReplicationCommand>> {
        let mut parser = Parser(Lexer::new(text).peekable());
        let command = match &*parser.name().unwrap_or_default() {
            "identify_system" => ReplicationCommand::IdentifySystem,
            "create_replication_slot" => parser.create_slot()?,
            "drop_replication_slot" => {
                ReplicationCommand::DropSlot { name: parser.name()?, may_wait: parser.take("wait") }
            }
            "start_replication" => parser.start()?,
            "base_backup" | "read_replication_slot" | "timeline_history" => return Err(physical()),
            _ => return Ok(None),
        };
        parser.take(";");
        parser.0.next().map_or(Ok(Some(command)), |_| Err(syntax_error()))
    }
}

fn physical() -> SqlError {
    SqlError::unsupported("physical replication")
}

fn syntax_error() -> SqlError {
    error!(SYNTAX_ERROR, "syntax error in a replication command")
}

impl Parser<'_> {
    fn take(&mut self, word: &str) -> bool {
        self.0.next_if(|token| token.is(word)).is_some()
    }

    fn name(&mut self) -> Result<String> {
        self.0.next().and_then(|token| token.name()).ok_or_else(syntax_error)
    }

    /// `(name 'value', …)`, if that is next. A value that is left out is `on`.
    fn options(&mut self) -> Result<Vec<(String, String)>> {
        let mut options = Vec::new();
        while self.take(if options.is_empty() { "(" } else { "," }) {
            let (name, value) = (self.name()?, self.0.next_if(|it| it.kind != Kind::Symbol));
            if options.iter().any(|(given, _)| *given == name) {
                bail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            let value = value.map(|it| it.plain_string().unwrap_or_else(|| it.text.into()));
            options.push((name, value.unwrap_or_else(|| "on".into())));
        }
        if options.is_empty() || self.take(")") { Ok(options) } else { Err(syntax_error()) }
    }

    fn create_slot(&mut self) -> Result<ReplicationCommand> {
        let (name, is_temporary) = (self.name()?, self.take("temporary"));
        if !self.take("logical") {
            return Err(physical());
        }
        let (plugin, mut options) = (self.name()?, self.options()?);
        // Before PostgreSQL 15 the options were bare words.
        while let Some(word) = self.0.next_if(|token| token.kind == Kind::Word) {
            options.push((word.text.to_ascii_lowercase(), "on".into()));
        }
        let mut snapshot = SlotSnapshot::Export;
        for (option, value) in options {
            snapshot = match (&*option, &*value) {
                ("export_snapshot", "on") | ("snapshot", "export") => SlotSnapshot::Export,
                ("use_snapshot", "on") | ("snapshot", "use") => SlotSnapshot::Use,
                ("noexport_snapshot", "on") | ("snapshot", "nothing") => SlotSnapshot::Nothing,
                ("two_phase", _) if !boolean(&option, &value)? => continue,
                // Every slot outlives a failover.
                ("failover", _) if boolean(&option, &value).is_ok() => continue,
                _ => refuse!("the slot option {option} '{value}'"),
            };
        }
        Ok(ReplicationCommand::CreateSlot { name, plugin, is_temporary, snapshot })
    }

    fn start(&mut self) -> Result<ReplicationCommand> {
        let slot = self.take("slot").then(|| self.name()).transpose()?;
        let Some(slot) = slot.filter(|_| self.take("logical")) else { return Err(physical()) };
        // To SQL's lexer an LSN is several tokens.
        let parts = std::iter::from_fn(|| self.0.next_if(|it| !it.is_any(&["(", ";"])));
        let position = String::from_iter(parts.map(|token| token.text)).parse()?;
        let (mut publications, mut is_binary, mut version) = (Vec::new(), false, None);
        let mut has_messages = false;
        for (option, value) in self.options()? {
            match &*option {
                "proto_version" => version = value.parse::<u32>().ok(),
                "publication_names" => publications = names_in(&value),
                "messages" => has_messages = boolean(&option, &value)?,
                "binary" => is_binary = boolean(&option, &value)?,
                // These allow messages that are never due: only commits are sent, and all are local.
                "streaming" if value.eq_ignore_ascii_case("parallel") => {}
                "origin" if ["any", "none"].iter().any(|it| value.eq_ignore_ascii_case(it)) => {}
                "streaming" | "two_phase" => _ = boolean(&option, &value)?,
                _ => bail!(INVALID_PARAMETER_VALUE, "unrecognized pgoutput option: {option}"),
            }
        }
        if publications.is_empty() || !matches!(version, Some(1..=4)) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "pgoutput needs publication_names, and a proto_version from 1 to 4"
            );
        }
        Ok(ReplicationCommand::Start { slot, position, publications, is_binary, has_messages })
    }
}
