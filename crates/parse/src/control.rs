//! The statements that a connection carries out by itself.

use pg_raw_parse::Node;
use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::{TransactionStmt, VariableSetStmt};
use pg_raw_parse::raw::{DiscardMode, TransactionStmtKind, VariableSetKind};
use shardline_value::{Context, Interval, Result, Type, Value};

use super::Query;
use super::lexer::{Lexer, quote_if_needed};
use super::tree::{self, option_is_on, option_name, scalar_text};
use crate::{bail, refuse};

#[derive(Clone, Debug)]
pub enum Control {
    Begin {
        modes: Modes,
        /// Written as `START TRANSACTION`.
        is_start: bool,
    },
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    SetTransaction(Modes),
    SetSessionCharacteristics(Modes),
    SetSnapshot(String),
    Set {
        /// In lower case.
        name: String,
        /// `None` for `DEFAULT`. A list is joined by commas.
        value: Option<String>,
        local: bool,
    },
    /// `None` for `ALL`.
    Reset(Option<String>),
    Show(String),
    Prepare {
        name: String,
        /// Its whole text, if it lists types, for `SqlEngine::declared_types`.
        declaration: Option<String>,
        query: Query,
    },
    Execute {
        name: String,
        /// A query whose one row holds the arguments.
        arguments: Query,
    },
    /// `None` for `ALL`.
    Deallocate(Option<String>),
    DiscardAll,
    DiscardPlans,
    DiscardSequences,
}

#[derive(Clone, Debug, Default)]
pub struct Modes {
    pub isolation: Option<String>,
    pub read_only: Option<bool>,
    pub deferrable: Option<bool>,
}

impl Control {
    pub(super) fn recognize(node: Node, text: &str) -> Result<Option<Control>> {
        let owned = |name: Option<&str>| name.unwrap_or_default().to_string();
        Ok(Some(match node {
            Node::TransactionStmt(statement) => transaction(statement)?,
            Node::VariableSetStmt(statement) => Control::of_set(statement)?,
            Node::VariableShowStmt(show) => Control::Show(owned(show.name()).to_ascii_lowercase()),
            Node::PrepareStmt(prepare) => {
                let declaration = (!prepare.argtypes().is_empty()).then(|| text.into());
                let query = Query::new(tree::text_after(text, "as"), &[]);
                Control::Prepare { name: owned(prepare.name()), declaration, query }
            }
            Node::ExecuteStmt(execute) => {
                let open = Lexer::new(text).find(|token| token.is("("));
                let list = open.map_or("", |open| &text[open.end()..text.len() - 1]);
                let arguments = Query::new(&format!("SELECT {list}"), &[]);
                Control::Execute { name: owned(execute.name()), arguments }
            }
            Node::DeallocateStmt(statement) => {
                Control::Deallocate(statement.name().map(Into::into))
            }
            Node::DiscardStmt(discard) => match discard.target {
                DiscardMode::DISCARD_ALL => Control::DiscardAll,
                DiscardMode::DISCARD_PLANS => Control::DiscardPlans,
                DiscardMode::DISCARD_SEQUENCES => Control::DiscardSequences,
                _ => return Ok(None),
            },
            _ => return Ok(None),
        }))
    }

    pub fn of_set(statement: &VariableSetStmt) -> Result<Control> {
        use VariableSetKind::*;
        let name = statement.name().unwrap_or_default().to_ascii_lowercase();
        let local = statement.is_local;
        Ok(match (statement.kind, name.as_str()) {
            (VAR_SET_VALUE, _) => {
                let items = statement.args().iter().map(|item| set_item(&name, item));
                let value = Some(items.collect::<Result<Vec<_>>>()?.join(", "));
                Control::Set { name, value, local }
            }
            (VAR_SET_DEFAULT, _) => Control::Set { name, value: None, local },
            (VAR_SET_MULTI, "transaction") => Control::SetTransaction(modes(statement.args())?),
            (VAR_SET_MULTI, "session characteristics") if local => {
                refuse!("SET LOCAL SESSION CHARACTERISTICS")
            }
            (VAR_SET_MULTI, "session characteristics") => {
                Control::SetSessionCharacteristics(modes(statement.args())?)
            }
            (VAR_SET_MULTI, _) => Control::SetSnapshot(
                statement.args().iter().find_map(scalar_text).unwrap_or_default(),
            ),
            (VAR_RESET, _) => Control::Reset(Some(name)),
            (VAR_RESET_ALL, _) => Control::Reset(None),
            _ => refuse!("SET FROM CURRENT"),
        })
    }
}

fn transaction(statement: &TransactionStmt) -> Result<Control> {
    use TransactionStmtKind::*;
    let name = statement.savepoint_name().unwrap_or_default().to_string();
    Ok(match statement.kind {
        TRANS_STMT_BEGIN | TRANS_STMT_START => {
            let is_start = statement.kind == TRANS_STMT_START;
            Control::Begin { modes: modes(statement.options())?, is_start }
        }
        TRANS_STMT_COMMIT => Control::Commit { chain: statement.chain },
        TRANS_STMT_ROLLBACK => Control::Rollback { chain: statement.chain },
        TRANS_STMT_SAVEPOINT => Control::Savepoint(name),
        TRANS_STMT_RELEASE => Control::Release(name),
        TRANS_STMT_ROLLBACK_TO => Control::RollbackTo(name),
        _ => refuse!("a transaction prepared by the client"),
    })
}

/// One item of a value.
fn set_item(name: &str, item: Node) -> Result<String> {
    if let Node::TypeCast(interval) = item {
        return hours_east(&scalar_text(interval.arg()).unwrap_or_default());
    }
    let text = scalar_text(item).unwrap_or_default();
    Ok(if name == "search_path" { quote_if_needed(&text) } else { text })
}

/// For `SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE`.
fn hours_east(text: &str) -> Result<String> {
    if text.parse::<f64>().is_ok() {
        return Ok(text.into());
    }
    match Value::from_text(text, Type::INTERVAL, &Context::default())? {
        Value::Interval(Interval { months: 0, days: 0, micros }) => {
            Ok((micros as f64 / 3.6e9).to_string())
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"TimeZone\": \"{text}\""),
    }
}

fn modes(options: &NodeList) -> Result<Modes> {
    let mut modes = Modes::default();
    for option in tree::options(options) {
        match option_name(option) {
            "transaction_isolation" => modes.isolation = scalar_text(option.arg()),
            "transaction_read_only" => modes.read_only = Some(option_is_on(option)?),
            "transaction_deferrable" => modes.deferrable = Some(option_is_on(option)?),
            other => refuse!("the transaction mode {other}"),
        }
    }
    Ok(modes)
}
