//! The messages of `pgoutput`, as version 1 of its protocol has them. Later versions only add others.

use std::rc::Rc;

use bytes::BufMut;
use rustc_hash::FxHashMap;
use shardline_sql::{FeedMessage, FeedRelation, Timeline, time_of};
use shardline_value::{Context, Lsn, Value};

use crate::wire::{Output, string, with_length};

const FULL_IDENTITY: u8 = b'f';

pub struct Encoder {
    context: Context,
    timeline: Timeline,
    is_binary: bool,
    /// As the consumer was last told of them.
    described: FxHashMap<u32, Rc<FeedRelation>>,
}

impl Encoder {
    pub fn new(context: Context, timeline: Timeline, is_binary: bool) -> Encoder {
        Encoder { context, timeline, is_binary, described: FxHashMap::default() }
    }

    /// Writes one message in the frame that PostgreSQL calls `XLogData`.
    fn frame(&self, output: &mut Output, lsn: Lsn, tag: u8, write: impl FnOnce(&mut Vec<u8>)) {
        let shown = self.timeline.outward(lsn).0;
        output.copy_data(|body| {
            let (mut head, fields) =
                ([b'w'; 26], [shown, shown, time_of(lsn) as u64].map(u64::to_be_bytes));
            head[1..25].copy_from_slice(fields.as_flattened());
            head[25] = tag;
            body.extend_from_slice(&head);
            write(body);
        });
    }

    pub fn write(&mut self, output: &mut Output, lsn: Lsn, message: &FeedMessage) {
        match message {
            FeedMessage::Begin(commit) => self.frame(output, lsn, b'B', |body| {
                body.put_u64(self.timeline.outward(*commit).0);
                body.put_i64(time_of(*commit));
                body.put_u32(transaction_id(*commit));
            }),
            FeedMessage::Commit(commit) => self.frame(output, lsn, b'C', |body| {
                body.put_u8(0);
                body.put_u64(self.timeline.outward(*commit).0);
                body.put_u64(self.timeline.outward(lsn).0);
                body.put_i64(time_of(*commit));
            }),
            FeedMessage::Message { prefix, content } => self.frame(output, lsn, b'M', |body| {
                const IS_TRANSACTIONAL: u8 = 1;
                body.put_u8(IS_TRANSACTIONAL);
                body.put_u64(self.timeline.outward(lsn).0);
                string(body, prefix);
                with_length(body, 0, |body| body.put_slice(content));
            }),
            FeedMessage::Row { relation, old, new } => {
                self.describe(output, relation);
                self.row(output, lsn, relation, old.as_deref(), new.as_deref());
            }
            FeedMessage::Truncate { relations, restarts_sequences, cascades } => {
                relations.iter().for_each(|relation| self.describe(output, relation));
                self.frame(output, lsn, b'T', |body| {
                    body.put_u32(relations.len() as u32);
                    body.put_u8(u8::from(*cascades) + 2 * u8::from(*restarts_sequences));
                    relations.iter().for_each(|relation| body.put_u32(relation.id));
                })
            }
        }
    }

    fn describe(&mut self, output: &mut Output, relation: &Rc<FeedRelation>) {
        let known = self.described.insert(relation.id, relation.clone());
        if known.is_some_and(|known| Rc::ptr_eq(&known, relation)) {
            return;
        }
        for column in &relation.columns {
            let Some((namespace, name)) = &column.type_name else { continue };
            self.frame(output, Lsn::default(), b'Y', |body| {
                body.put_u32(column.ty.declared_oid());
                [namespace, name].into_iter().for_each(|it| string(body, it));
            });
        }
        self.frame(output, Lsn::default(), b'R', |body| {
            body.put_u32(relation.id);
            [&relation.namespace, &relation.name].into_iter().for_each(|it| string(body, it));
            body.put_u8(relation.identity);
            body.put_u16(relation.columns.len() as u16);
            for column in &relation.columns {
                body.put_u8(column.is_identity.into());
                string(body, &column.name);
                body.put_u32(column.ty.declared_oid());
                body.put_i32(column.ty.modifier());
            }
        });
    }

    fn row(
        &self,
        output: &mut Output,
        lsn: Lsn,
        relation: &FeedRelation,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) {
        let tag = match (old, new) {
            (None, _) => b'I',
            (_, None) => b'D',
            _ => b'U',
        };
        let is_full = relation.identity == FULL_IDENTITY;
        // A subscriber may tell apart keys that are equal here, such as two spellings of a `citext`.
        let keeps_identity = |old: &[Value], new: &[Value]| {
            relation
                .columns
                .iter()
                .zip(old.iter().zip(new))
                .all(|(it, (a, b))| !it.is_identity || a.is_identical(b))
        };
        let old = old.filter(|old| is_full || !new.is_some_and(|new| keeps_identity(old, new)));
        self.frame(output, lsn, tag, |body| {
            body.put_u32(relation.id);
            old.inspect(|old| self.tuple(body, if is_full { b'O' } else { b'K' }, relation, old));
            new.inspect(|new| self.tuple(body, b'N', relation, new));
        });
    }

    fn tuple(&self, body: &mut Vec<u8>, kind: u8, relation: &FeedRelation, row: &[Value]) {
        body.put_u8(kind);
        body.put_u16(row.len() as u16);
        for (value, column) in row.iter().zip(&relation.columns) {
            if value.is_null() || kind == b'K' && !column.is_identity {
                body.put_u8(b'n');
            } else if self.is_binary && !column.has_names {
                body.put_u8(b'b');
                with_length(body, 0, |body| value.write_binary(column.ty, body));
            } else {
                body.put_u8(b't');
                with_length(body, 0, |body| value.write_text(&self.context, body));
            }
        }
    }
}

/// There are no transaction ids here, but consumers tell transactions apart by them.
/// PostgreSQL keeps the lowest three for itself.
fn transaction_id(commit: Lsn) -> u32 {
    (commit.0 % u64::from(u32::MAX - 4)) as u32 + 3
}
