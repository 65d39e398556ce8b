//! `DECLARE`, `FETCH`, `MOVE` and `CLOSE`, which a connection carries out.

use pg_raw_parse::Node;
use pg_raw_parse::raw::FetchDirection;
use serde::{Deserialize, Serialize};
use shardline_value::Result;

use super::{Query, tree};
use crate::bail;

#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct CursorOptions {
    pub is_forward_only: bool,
    pub is_held: bool,
    pub is_binary: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum Direction {
    /// Every row on the way, or the current one for a count of 0.
    Forward,
    Backward,
    /// One row, counted from the start, or from the end if negative.
    Absolute,
    Relative,
}

// The parser's flags for a cursor.
const BINARY: i32 = 0x01;
const SCROLL: i32 = 0x02;
const NO_SCROLL: i32 = 0x04;
const HOLD: i32 = 0x20;

#[derive(Clone, Debug)]
pub enum CursorCommand {
    Declare {
        name: String,
        options: CursorOptions,
        query: Query,
    },
    Fetch {
        name: String,
        direction: Direction,
        count: i64,
        is_move: bool,
    },
    /// `None` for `ALL`.
    Close(Option<String>),
}

impl CursorCommand {
    pub(super) fn recognize(node: Node, text: &str) -> Result<Option<CursorCommand>> {
        Ok(Some(match node {
            Node::DeclareCursorStmt(declare) => {
                let has = |flag| declare.options & flag != 0;
                if has(SCROLL) && has(NO_SCROLL) {
                    bail!(INVALID_CURSOR_DEFINITION, "cannot specify both SCROLL and NO SCROLL");
                }
                check_reads_only(declare.query())?;
                let options = CursorOptions {
                    is_forward_only: has(NO_SCROLL),
                    is_held: has(HOLD),
                    is_binary: has(BINARY),
                };
                let name = declare.portalname().unwrap_or_default().into();
                let query = Query::new(tree::text_after(text, "for"), &[]);
                CursorCommand::Declare { name, options, query }
            }
            Node::FetchStmt(fetch) => CursorCommand::Fetch {
                name: fetch.portalname().unwrap_or_default().into(),
                direction: match fetch.direction {
                    FetchDirection::FETCH_FORWARD => Direction::Forward,
                    FetchDirection::FETCH_BACKWARD => Direction::Backward,
                    FetchDirection::FETCH_ABSOLUTE => Direction::Absolute,
                    _ => Direction::Relative,
                },
                count: fetch.how_many,
                is_move: fetch.ismove,
            },
            Node::ClosePortalStmt(close) => {
                CursorCommand::Close(close.portalname().map(Into::into))
            }
            _ => return Ok(None),
        }))
    }
}

fn check_reads_only(query: Node) -> Result<()> {
    let Node::SelectStmt(select) = query else { return Ok(()) };
    let mut tables = select.with_clause().into_iter().flat_map(|clause| clause.ctes());
    if tables.any(|table| !matches!(table.ctequery(), Node::SelectStmt(_))) {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "DECLARE CURSOR must not contain data-modifying statements in WITH"
        );
    }
    Ok(())
}
