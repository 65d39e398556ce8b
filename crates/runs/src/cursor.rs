//! Walks the entries of one run within a range of keys, forwards or backwards.

use std::ops::Range;
use std::sync::Arc;

use shardline_store::{File, Run};

use crate::block::{Block, Entry};
use crate::index::Index;
use crate::section::{Cipher, read_raw};
use crate::{Cache, Disk, FileError};

/// Each read has twice the blocks of the last, up to this many. So a short scan reads little.
const MOST_BLOCKS_PER_READ: usize = 64;

/// The keys from `from` up to, but without, `to`, and the direction in which they are visited.
#[derive(Clone, Copy)]
pub(crate) struct Span<'a> {
    pub from: &'a [u8],
    pub to: Option<&'a [u8]>,
    pub is_backward: bool,
}

impl Span<'_> {
    #[inline]
    pub fn take<I: DoubleEndedIterator>(&self, items: &mut I) -> Option<I::Item> {
        if self.is_backward { items.next_back() } else { items.next() }
    }
}

pub(crate) struct RunCursor<'a> {
    run: &'a Run,
    span: Span<'a>,
    /// These and `entries` are still to come.
    files: std::slice::Iter<'a, File>,
    open: Option<OpenFile<'a>>,
    block: Block,
    entries: Range<usize>,
    at: usize,
}

struct OpenFile<'a> {
    file: &'a File,
    index: Arc<Index>,
    cipher: Cipher,
    /// The blocks that are still to come.
    blocks: Range<usize>,
    /// The blocks that the last read gave, and their bytes.
    read: Range<usize>,
    bytes: Vec<u8>,
}

impl OpenFile<'_> {
    fn next_block(&mut self, span: Span, disk: &mut dyn Disk) -> Result<Option<Block>, FileError> {
        let Some(number) = span.take(&mut self.blocks) else { return Ok(None) };
        if !self.read.contains(&number) {
            let more = (2 * self.read.len()).clamp(1, MOST_BLOCKS_PER_READ) - 1;
            let more = more.min(self.blocks.len());
            let first = if span.is_backward { number - more } else { number };
            self.read = first..first + 1 + more;
            self.bytes = read_raw(disk, self.file, self.index.bytes_of(self.read.clone()))?;
        }
        let Range { start, end } = self.index.bytes_of(number..number + 1);
        let base = self.index.bytes_of(self.read.clone()).start;
        let section = &mut self.bytes[(start - base) as usize..(end - base) as usize];
        let block = self.cipher.open(start, section).and_then(Block::decode);
        block.map(Some).ok_or_else(|| FileError::damaged(self.file.id, start))
    }
}

impl<'a> RunCursor<'a> {
    /// It starts before the first entry.
    pub fn new(run: &'a Run, span: Span<'a>) -> RunCursor<'a> {
        let files = run.files_in(span.from, span.to).iter();
        RunCursor { run, span, files, open: None, block: Block::default(), entries: 0..0, at: 0 }
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        self.block.key(self.at)
    }

    #[inline]
    pub fn entry(&self) -> Entry<'_> {
        self.block.entry(self.at)
    }

    /// Moves to the next entry, and returns whether there is one.
    #[inline]
    pub fn advance(&mut self, disk: &mut dyn Disk, cache: &Cache) -> Result<bool, FileError> {
        loop {
            if let Some(at) = self.span.take(&mut self.entries) {
                self.at = at;
                return Ok(true);
            }
            let Some(block) = self.next_block(disk, cache)? else { return Ok(false) };
            let end = self.span.to.map_or(block.len(), |to| block.count_below(to));
            (self.entries, self.block) = (block.count_below(self.span.from)..end, block);
        }
    }

    fn next_block(
        &mut self,
        disk: &mut dyn Disk,
        cache: &Cache,
    ) -> Result<Option<Block>, FileError> {
        loop {
            if let Some(open) = &mut self.open
                && let Some(block) = open.next_block(self.span, disk)?
            {
                return Ok(Some(block));
            }
            let Some(file) = self.span.take(&mut self.files) else { return Ok(None) };
            let index = cache.index(disk, self.run, file)?;
            let (blocks, cipher) =
                (index.blocks_in(self.span.from, self.span.to), Cipher::new(&file.key));
            self.open = Some(OpenFile { file, index, cipher, blocks, read: 0..0, bytes: vec![] });
        }
    }
}
