//! Flushes and merges: writes one run that can take the place of some adjacent layers.

use std::ops::ControlFlow;

use shardline_store::{File, JobId, Run};

use crate::cursor::Span;
use crate::writer::RunWriter;
use crate::{Cache, Disk, FileError, Layers, Sizes};

/// The least key above this one.
pub(crate) fn successor(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

pub(crate) fn build(
    job: JobId,
    layers: &Layers,
    older: &[Run],
    disk: &mut dyn Disk,
    sizes: &Sizes,
) -> Result<Run, FileError> {
    // The inputs' indexes are read once and soon replaced, so they stay out of the shard's cache.
    let cache = Cache::new(0);
    let mut writer = RunWriter::new(job, *sizes, sizes.filter_bits(layers, older));
    let mut from = Vec::new();
    for reused in reusable(layers, older, sizes).into_iter().map(Some).chain([None]) {
        let span = Span { from: &from, to: reused.map(|file| &*file.first), is_backward: false };
        layers.visit(span, disk, &cache, |(key, value), disk| {
            if value.is_some() || older.iter().any(|run| run.file_for(key).is_some()) {
                writer.push((key, value), disk)?;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        if let Some(file) = reused {
            writer.reuse(file, disk)?;
            from = successor(&file.last);
        }
    }
    writer.finish(disk)
}

/// The large input files that overlap no other input, in key order. With rising keys, that is nearly all.
fn reusable<'a>(layers: &'a Layers, older: &[Run], sizes: &Sizes) -> Vec<&'a File> {
    let is_alone = |file: &File| {
        let to = successor(&file.last);
        let met = layers.runs.iter().map(|run| run.files_in(&file.first, Some(&to)).len());
        met.sum::<usize>() == 1
            && layers.trees().all(|(tree, _)| tree.range(&file.first, Some(&to)).next().is_none())
    };
    let files = layers.runs.iter().flat_map(Run::files);
    let mut files = Vec::from_iter(files.filter(|file| {
        let has_needless_tombstones = file.tombstones > 0 && older.is_empty();
        4 * file.bytes >= sizes.file_bytes as u64 && !has_needless_tombstones && is_alone(file)
    }));
    files.sort_by_key(|file| &file.first);
    files
}
