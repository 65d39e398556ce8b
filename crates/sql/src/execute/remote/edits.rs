//! One partition's part of a deferred insert: new keys, parents that must be there, and an event.
//!
//! These are small, need nothing of the session, and have no answer. So they travel without a header,
//! and run without a [`Run`](crate::execute::Run) or a fiber. Whatever is unusual makes them fail. The transaction is then
//! run again with nothing deferred, and the general write deals with it. Since cluster version 4.

use std::time::Duration;

use shardline_store::{Space, varint};
use shardline_transaction::feed::Room;
use shardline_transaction::{Abort, CommandId, Halt, Mode, Txn};

use crate::job;

/// A header starts with the length of its times, which is never zero.
const MARK: [u8; 1] = [0];

#[derive(Clone, Copy)]
pub enum Edit {
    Insert,
    Require,
    Publish,
}

pub struct Edits(Vec<u8>);

impl Edits {
    pub fn new(txn: &Txn) -> Edits {
        let mut bytes = Vec::with_capacity(256);
        bytes.extend_from_slice(&MARK);
        Edits(job::append(&(txn.command(), txn.lock_timeout()), bytes))
    }

    /// Gives back any other job.
    #[inline]
    pub fn from_job(job: Vec<u8>) -> Result<Edits, Vec<u8>> {
        if job.starts_with(&MARK) { Ok(Edits(job)) } else { Err(job) }
    }

    pub fn into_job(self) -> Vec<u8> {
        self.0
    }

    pub fn push(&mut self, edit: Edit, space: Space, key: &[u8], value: &[u8]) {
        self.0.push(edit as u8);
        varint::push(&mut self.0, space.0 as usize);
        varint::push_field(&mut self.0, key);
        varint::push_field(&mut self.0, value);
    }

    pub async fn serve(self, txn: Txn) -> Result<Vec<u8>, Halt> {
        let is_done = self.apply(&txn).await?
            && match txn.doubtful_event_bytes()? {
                Some(bytes) => Box::pin(txn.wait_for_outbox(bytes)).await? == Room::Enough,
                None => true,
            };
        if is_done { Ok(Vec::new()) } else { Err(Abort::Mispredicted.into()) }
    }

    /// Returns whether all have succeeded.
    pub async fn apply(&self, txn: &Txn) -> Result<bool, Abort> {
        let head =
            postcard::take_from_bytes::<(CommandId, Option<Duration>)>(&self.0[MARK.len()..]);
        let Ok(((command, lock_timeout), mut rest)) = head else { return Ok(false) };
        txn.set_command(command);
        txn.set_lock_timeout(lock_timeout);
        while !rest.is_empty() {
            let Some((edit, space, key, value)) = take_edit(&mut rest) else { return Ok(false) };
            let mode = match edit {
                Edit::Insert if txn.memory_is_short() => return Ok(false),
                Edit::Insert => Mode::Exclusive,
                Edit::Require => Mode::Exists,
                Edit::Publish => {
                    txn.publish(value);
                    continue;
                }
            };
            let row = match txn.try_lock_row(space, key, mode)? {
                Some(row) => row,
                None => Box::pin(txn.lock_row(space, key, mode)).await?,
            };
            match (edit, txn.read_row(&row, |it| it.is_some())?) {
                (Edit::Insert, false) => txn.put_row(&row, value),
                (Edit::Require, true) => txn.declare_row_lock(space, key, mode),
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}

#[inline]
fn take_edit<'a>(bytes: &mut &'a [u8]) -> Option<(Edit, Space, &'a [u8], &'a [u8])> {
    let (&edit, rest) = bytes.split_first()?;
    let edit = *[Edit::Insert, Edit::Require, Edit::Publish].get(usize::from(edit))?;
    let (space, rest) = varint::decode(rest)?;
    let (key, rest) = varint::split_field(rest)?;
    let (value, rest) = varint::split_field(rest)?;
    *bytes = rest;
    Some((edit, Space(space), key, value))
}
