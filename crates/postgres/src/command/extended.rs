//! The messages of the extended protocol, up to a Sync. They wait only if they need the cluster.

use shardline_value::SqlError;

use super::bind::bind;
use super::cursors::execute_cursor;
use super::execute::{close, describe, execute, execute_at_once};
use super::prepare::{confirm_unnamed, parse};
use crate::pipeline::Pipeline;
use crate::stop::{Started, later};
use crate::wire::{Closed, Frame, Message, Target};

pub fn handle<'p>(pipeline: &'p mut Pipeline<'_>, frame: &'p Frame) -> Started<'p> {
    match frame.decode()? {
        Message::Parse { name, text, type_oids } => parse(pipeline, name, text, type_oids),
        Message::Bind(message) => bind(pipeline, message),
        Message::Describe(target) if may_describe_wrongly(pipeline, &target) => later(async move {
            confirm_unnamed(pipeline, matches!(target, Target::Statement(_))).await?;
            Ok(describe(pipeline, target)?)
        }),
        Message::Describe(target) => Ok(describe(pipeline, target).map(|()| None)?),
        Message::Execute { portal, limit } => {
            let session = &mut pipeline.session;
            if !portal.is_empty() && !session.portals.has_named(portal) {
                later(execute_cursor(pipeline, portal, limit))
            } else if session.outlasts_error(portal) {
                later(execute_at_once(pipeline, portal, limit))
            } else {
                execute(pipeline, portal, limit)
            }
        }
        Message::Close(target) => {
            let session = &mut pipeline.session;
            let is_final = matches!(target, Target::Portal(name)
                if session.outlasts_error(name) || session.is_cursor(name));
            pipeline.after_batch_if(is_final, |pipeline| {
                close(pipeline, target);
                Ok(None)
            })
        }
        Message::Flush => {
            pipeline.link.flush_wanted = true;
            Ok(None)
        }
        // The connection goes on with these, since they end with ReadyForQuery.
        Message::Query(_) | Message::Sync => Ok(None),
        Message::FunctionCall => Err(SqlError::unsupported("the fast-path function call").into()),
        // These are what is left of a COPY that failed.
        Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => Ok(None),
        Message::Terminate => Err(Closed::Gone.into()),
    }
}

/// A portal's description is taken back if the Execute that follows it finds other columns.
fn may_describe_wrongly(pipeline: &Pipeline, target: &Target) -> bool {
    let statements = &pipeline.session.statements;
    match target {
        Target::Statement(name) => !statements.is_confirmed(name),
        Target::Portal(_) => {
            statements.is_unnamed_fresh && pipeline.link.socket.next_tag() != Some(b'E')
        }
    }
}
