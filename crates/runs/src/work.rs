//! What can be asked of a space's files. Each is a function of its inputs, so it can simply be run again.

use std::ops::ControlFlow;

use shardline_store::{FileId, JobId, Run, varint};

use crate::block::Block;
use crate::build::{build, successor};
use crate::cursor::Span;
use crate::filter::KeyHash;
use crate::{Cache, Disk, FileError, Layers, Sizes, is_intact, section};

/// Every list of runs is oldest first.
#[derive(Clone, Debug)]
pub enum Work {
    /// Gives [`Done::Values`].
    Get { runs: Vec<Run>, keys: Vec<Vec<u8>> },
    /// Gives [`Done::Piece`]: the first rows, or the last, from `from` up to but without `to`. It ends
    /// once it has passed `max_bytes`, which tombstones count towards.
    Scan { layers: Layers, from: Vec<u8>, to: Option<Vec<u8>>, is_backward: bool, max_bytes: usize },
    /// Gives [`Done::Run`], to take the place of these layers. `older` must be all the space's runs
    /// below them, because a tombstone is dropped if none of those can have its key.
    Build { job: JobId, layers: Layers, older: Vec<Run> },
    /// Gives [`Done::Bytes`]: one of the run's files, whole and checked.
    Copy { run: Run, file: FileId },
}

#[derive(Debug, Eq, PartialEq)]
pub enum Done {
    /// One for each key.
    Values(Vec<Option<Vec<u8>>>),
    Piece(Piece),
    /// It may be empty, and may have some of its inputs' files.
    Run(Run),
    Bytes(Vec<u8>),
}

/// A part of a scan. It may have no rows, even if it is not the last.
#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Piece {
    /// Keys and values in turn, each behind its length.
    bytes: Vec<u8>,
    /// The next piece's `from`, or its `to` if the scan is backward. None if the scan has ended.
    pub rest: Option<Vec<u8>>,
}

impl Piece {
    /// In the order of the scan.
    pub fn rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut bytes = &self.bytes[..];
        std::iter::from_fn(move || {
            let (key, rest) = varint::split_field(bytes)?;
            let value;
            (value, bytes) = varint::split_field(rest)?;
            Some((key, value))
        })
    }
}

impl Work {
    /// Blocks on the disk.
    pub fn run(
        &self,
        disk: &mut dyn Disk,
        cache: &Cache,
        sizes: &Sizes,
    ) -> Result<Done, FileError> {
        match self {
            Work::Get { runs, keys } => {
                let values = keys.iter().map(|key| get(runs, key, disk, cache));
                values.collect::<Result<_, _>>().map(Done::Values)
            }
            Work::Scan { layers, from, to, is_backward, max_bytes } => {
                let span = Span { from, to: to.as_deref(), is_backward: *is_backward };
                scan(layers, span, *max_bytes, disk, cache).map(Done::Piece)
            }
            Work::Build { job, layers, older } => {
                build(*job, layers, older, disk, sizes).map(Done::Run)
            }
            Work::Copy { run, file } => copy(run, *file, disk).map(Done::Bytes),
        }
    }

    /// The runs whose files it may read.
    pub fn runs(&self) -> &[Run] {
        match self {
            Work::Get { runs, .. } => runs,
            Work::Copy { run, .. } => std::slice::from_ref(run),
            Work::Scan { layers, .. } | Work::Build { layers, .. } => &layers.runs,
        }
    }
}

fn copy(run: &Run, id: FileId, disk: &mut dyn Disk) -> Result<Vec<u8>, FileError> {
    let file = run.files().iter().find(|it| it.id == id).expect("the file is one of the run's");
    let bytes = disk.read(id, 0..file.bytes).map_err(|error| FileError::of_read(id, &error))?;
    if is_intact(file, bytes.clone()) { Ok(bytes) } else { Err(FileError::damaged(id, 0)) }
}

fn get(
    runs: &[Run],
    key: &[u8],
    disk: &mut dyn Disk,
    cache: &Cache,
) -> Result<Option<Vec<u8>>, FileError> {
    let hash = KeyHash::of(key);
    for run in runs.iter().rev() {
        let Some(file) = run.file_for(key) else { continue };
        if cache.filter(disk, run, file)?.is_some_and(|filter| !filter.may_have(hash)) {
            continue;
        }
        let index = cache.index(disk, run, file)?;
        let number = index.block_for(key);
        let block = section::read(disk, file, index.bytes_of(number..number + 1), Block::decode)?;
        if let Some((_, value)) = block.find(key) {
            return Ok(value.map(<[u8]>::to_vec));
        }
    }
    Ok(None)
}

fn scan(
    layers: &Layers,
    span: Span,
    max_bytes: usize,
    disk: &mut dyn Disk,
    cache: &Cache,
) -> Result<Piece, FileError> {
    let (mut piece, mut passed) = (Piece::default(), 0);
    layers.visit(span, disk, cache, |(key, value), _| {
        if let Some(value) = value {
            varint::push_field(&mut piece.bytes, key);
            varint::push_field(&mut piece.bytes, value);
        }
        passed += 2 + key.len() + value.map_or(0, <[u8]>::len);
        if passed < max_bytes {
            return Ok(ControlFlow::Continue(()));
        }
        piece.rest = Some(if span.is_backward { key.to_vec() } else { successor(key) });
        Ok(ControlFlow::Break(()))
    })?;
    Ok(piece)
}
