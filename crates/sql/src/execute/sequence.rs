//! Drawing numbers from sequences.
//!
//! Each number is saved before it is used, which costs a round trip. So a node takes them in blocks,
//! sized by how many it has drawn: a quiet sequence counts 1, 2, 3 on whichever node is asked, and
//! a busy one behaves like PostgreSQL's with `CACHE`.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use rustc_hash::FxHashMap;
use shardline_value::Result;

use super::{Flow, Run};
use crate::access::Privilege;
use crate::bail;
use crate::catalog::{Oid, Sequence};

/// A block is this many times smaller than all that the node has drawn, which bounds the gaps.
const DRAWN_FOR_EACH_RESERVED: u64 = 64;
const LARGEST_BLOCK: u64 = 4096;

/// `txid_current()` counts like a sequence. Those of users have random counters.
const TRANSACTION_COUNTER: u64 = 1;
/// As in PostgreSQL.
const FIRST_TRANSACTION_ID: i64 = 3;
/// Among a session's numbers, these say which transaction last drew an id, and which id.
const TRANSACTION_START: Oid = Oid(1);
const TRANSACTION_ID: Oid = Oid(2);

#[derive(Default)]
pub struct SequenceBlocks {
    blocks: RefCell<FxHashMap<u64, Block>>,
    counters_made: Cell<u64>,
}

#[derive(Default)]
struct Block {
    left: Range<u64>,
    drawn: u64,
}

impl SequenceBlocks {
    fn with<T>(&self, sequence: &Sequence, change: impl FnOnce(&mut Block) -> T) -> T {
        change(self.blocks.borrow_mut().entry(sequence.counter).or_default())
    }
}

impl Sequence {
    /// The number after `count` others.
    pub fn number(&self, count: u64) -> Result<i64> {
        let Sequence { name, min, max, .. } = self;
        let step = i128::from(self.increment);
        let (start, end, limit) =
            if step > 0 { (*min, *max, "maximum") } else { (*max, *min, "minimum") };
        let fitting = |from: i128| ((i128::from(end) - from + step) / step).max(0);
        let number = match i128::from(count) - fitting(self.first) {
            ..0 => self.first + i128::from(count) * step,
            beyond if self.cycles => i128::from(start) + beyond % fitting(start.into()) * step,
            _ => bail!(
                SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                "nextval: reached {limit} value of sequence \"{name}\" ({end})"
            ),
        };
        Ok(number as i64)
    }
}

impl Run {
    /// The last number that any node may have handed out, or else the next one, and which it is.
    pub async fn sequence_state(&self, sequence: &Sequence) -> Flow<(i64, bool)> {
        let end = if sequence.increment > 0 { sequence.max } else { sequence.min };
        Ok(match self.txn.reserve(sequence.counter, 0).await?.checked_sub(1) {
            Some(last) => (sequence.number(last).unwrap_or(end), true),
            None if sequence.is_called => {
                ((sequence.first - i128::from(sequence.increment)) as i64, true)
            }
            None => sequence.number(0).map_or((end, true), |next| (next, false)),
        })
    }

    /// A second attempt at a transaction draws the same random numbers, but must not get the counter
    /// that the first has drawn from.
    pub fn unused_counter(&self) -> u64 {
        let made = &self.engine.sequence_blocks().counters_made;
        self.context().random().wrapping_add(made.replace(made.get() + 1))
    }

    pub async fn next_value(&self, sequence: &Sequence) -> Flow<i64> {
        self.check_writable("nextval()")?;
        let blocks = self.engine.sequence_blocks();
        self.require_on_sequence(sequence.id, &[Privilege::Usage, Privilege::Update])?;
        if let Some(number) = self.txn.recall(sequence.counter) {
            self.remember(sequence, number);
            return Ok(number);
        }
        let (cached, drawn) = blocks.with(sequence, |block| {
            block.drawn += 1;
            (block.left.next(), block.drawn)
        });
        let count = match cached {
            Some(count) => count,
            None => {
                let size = (drawn / DRAWN_FOR_EACH_RESERVED).min(LARGEST_BLOCK).max(sequence.cache);
                let first = self.txn.reserve(sequence.counter, size).await?;
                blocks.with(sequence, |block| block.left = first + 1..first + size);
                first
            }
        };
        let number = sequence.number(count)?;
        self.txn.remember(sequence.counter, number);
        self.remember(sequence, number);
        Ok(number)
    }

    /// Drawn when the transaction first asks, and kept with the session, which no rollback changes.
    pub async fn transaction_id(&self) -> Flow<i64> {
        let began = (TRANSACTION_START, self.context().now);
        if let [first, (TRANSACTION_ID, id), ..] = self.sequences.borrow().0[..]
            && first == began
        {
            return Ok(id);
        }
        let id = match self.txn.recall(TRANSACTION_COUNTER) {
            Some(id) => id,
            None => self.txn.reserve(TRANSACTION_COUNTER, 1).await? as i64 + FIRST_TRANSACTION_ID,
        };
        self.txn.remember(TRANSACTION_COUNTER, id);
        let drawn = &mut self.sequences.borrow_mut().0;
        drawn.retain(|(id, _)| ![TRANSACTION_START, TRANSACTION_ID].contains(id));
        drawn.splice(0..0, [began, (TRANSACTION_ID, id)]);
        Ok(id)
    }

    pub fn remember(&self, sequence: &Sequence, number: i64) {
        let sequences = &mut self.sequences.borrow_mut().0;
        sequences.retain(|(known, _)| *known != sequence.id);
        sequences.push((sequence.id, number));
    }

    /// The number that the session last drew from a sequence, or from any.
    pub fn current_value(&self, wanted: Option<&Sequence>) -> Result<i64> {
        let database = self.database();
        let name = wanted.map(|sequence| &sequence.name);
        let drawn = &self.sequences.borrow().0;
        let last = drawn.iter().rfind(|(id, _)| wanted.is_none_or(|wanted| wanted.id == *id));
        let last = last.filter(|(id, _)| database.schema.sequences.contains_key(id));
        if let Some(id) = wanted.map(|wanted| wanted.id).or(last.map(|(id, _)| *id)) {
            self.require_on_sequence(id, &[Privilege::Usage, Privilege::Select])?;
        }
        match (last, name) {
            (Some((_, number)), _) => Ok(*number),
            (None, Some(name)) => bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "currval of sequence \"{name}\" is not yet defined in this session"
            ),
            (None, None) => bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "lastval is not yet defined in this session"
            ),
        }
    }
}
