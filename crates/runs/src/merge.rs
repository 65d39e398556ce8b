//! Visits each key of several layers once, with the entry of the newest layer that has it.

use std::cmp::Ordering;
use std::ops::ControlFlow;

use shardline_store::{Range, Run, Tree};

use crate::block::Entry;
use crate::cursor::{RunCursor, Span};
use crate::{Cache, Disk, FileError};

/// Some of a space's layers, oldest first. Those in memory are newer than all the runs.
#[derive(Clone, Debug, Default)]
pub struct Layers {
    pub runs: Vec<Run>,
    pub memory: Vec<Memory>,
}

#[derive(Clone, Debug, Default)]
pub struct Memory {
    pub rows: Tree,
    /// Only its keys count. A key that is in both trees has a row.
    pub tombstones: Tree,
}

enum Source<'a> {
    Run(Box<RunCursor<'a>>),
    Tree { rest: Range<'a>, entry: Entry<'a>, has_rows: bool },
}

struct Cursor<'a> {
    /// Higher for a newer layer.
    layer: usize,
    source: Source<'a>,
}

impl Cursor<'_> {
    #[inline]
    fn key(&self) -> &[u8] {
        match &self.source {
            Source::Run(cursor) => cursor.key(),
            Source::Tree { entry, .. } => entry.0,
        }
    }

    #[inline]
    fn entry(&self) -> Entry<'_> {
        match &self.source {
            Source::Run(cursor) => cursor.entry(),
            Source::Tree { entry, .. } => *entry,
        }
    }

    #[inline]
    fn advance(
        &mut self,
        span: Span,
        disk: &mut dyn Disk,
        cache: &Cache,
    ) -> Result<bool, FileError> {
        match &mut self.source {
            Source::Run(cursor) => cursor.advance(disk, cache),
            Source::Tree { rest, entry, has_rows } => {
                let Some((key, value)) = span.take(rest) else { return Ok(false) };
                *entry = (key, has_rows.then_some(value));
                Ok(true)
            }
        }
    }
}

impl Layers {
    /// Oldest first, each with whether it has rows rather than tombstones.
    pub(crate) fn trees(&self) -> impl Iterator<Item = (&Tree, bool)> {
        self.memory.iter().flat_map(|it| [(&it.tombstones, false), (&it.rows, true)])
    }

    /// Tombstones are visited too. The visitor is lent the disk, so that it can write.
    pub(crate) fn visit(
        &self,
        span: Span,
        disk: &mut dyn Disk,
        cache: &Cache,
        mut visit: impl FnMut(Entry, &mut dyn Disk) -> Result<ControlFlow<()>, FileError>,
    ) -> Result<(), FileError> {
        let runs = self.runs.iter().map(|run| Source::Run(Box::new(RunCursor::new(run, span))));
        let trees = self.trees().map(|(tree, has_rows)| Source::Tree {
            rest: tree.range(span.from, span.to),
            entry: (&[], None),
            has_rows,
        });
        let sources = runs.chain(trees).enumerate();
        let mut cursors = Vec::from_iter(sources.map(|(layer, source)| Cursor { layer, source }));
        let mut queue = Vec::with_capacity(cursors.len());
        for cursor in &mut cursors {
            if cursor.advance(span, disk, cache)? {
                enqueue(&mut queue, cursor, span);
            }
        }
        while let Some(next) = queue.pop() {
            if visit(next.entry(), disk)?.is_break() {
                break;
            }
            while let Some(hidden) = queue.pop_if(|it| it.key() == next.key()) {
                if hidden.advance(span, disk, cache)? {
                    enqueue(&mut queue, hidden, span);
                }
            }
            if next.advance(span, disk, cache)? {
                enqueue(&mut queue, next, span);
            }
        }
        Ok(())
    }
}

/// The queue's last cursor comes next. It is searched from there, since the largest run comes next most often.
#[inline]
fn enqueue<'a, 'b>(queue: &mut Vec<&'a mut Cursor<'b>>, cursor: &'a mut Cursor<'b>, span: Span) {
    let (key, layer) = (cursor.key(), cursor.layer);
    let comes_later = |other: &&mut Cursor| match other.key().cmp(key) {
        Ordering::Equal => other.layer < layer,
        order => order.is_gt() != span.is_backward,
    };
    let at = queue.iter().rposition(comes_later).map_or(0, |later| later + 1);
    queue.insert(at, cursor);
}
