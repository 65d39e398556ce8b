//! Shrinks a closed log in place, on a disk that may have no free block at all.
//!
//! First go the spares and the unused ends of the segments, which takes no room. The segments are then
//! rewritten, oldest first, with shorter batches. Every group keeps its position and its number of
//! batches. So after a crash, or if the room runs out, the batches are thinned up to some segment and
//! whole from there on.

use std::fs::{self, File};
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

use crate::Position;
use crate::directory::Directory;
use crate::error::{Context, Result};
use crate::frame::{self, Header};
use crate::manifest::Manifest;
use crate::recovery::{self, Extent};
use crate::recycler::FIRST_LENGTH;
use crate::seal::Seal;
use crate::segment::{Buffer, Route, Segment};

/// A log that has been read, and found sound.
pub struct Thinning {
    directory: Directory,
    manifest: Manifest,
    extents: Vec<Extent>,
    pub next_position: Position,
}

impl Thinning {
    /// Gives `survey` each batch in order. Returns None if there is no log, or only a
    /// [copy](crate::is_copied), which could no longer be told afterwards.
    pub fn read(directory: &Path, mut survey: impl FnMut(&[u8])) -> Result<Option<Thinning>> {
        let directory = Directory::lock(directory)?;
        let Some(manifest) = Manifest::read(&directory)?.filter(|it| !it.is_copied()) else {
            return Ok(None);
        };
        let (extents, end) = recovery::replay(&directory, &manifest, &mut survey)?;
        Seal::check(&directory, &manifest, end)?;
        Ok(Some(Thinning { directory, manifest, extents, next_position: end }))
    }

    /// Gives `thin` the batches again, and stores what it returns.
    pub fn rewrite(mut self, mut thin: impl FnMut(&[u8]) -> Vec<u8>) -> Result<()> {
        let draft = self.directory.draft();
        _ = fs::remove_file(&draft);
        self.free_what_is_unused()?;
        self.manifest.save_without_details(&self.directory)?;
        self.extents.iter().try_for_each(|extent| self.cut_end(extent))?;
        let thinned = self.extents.iter().try_for_each(|it| self.replace(it, &draft, &mut thin));
        _ = fs::remove_file(&draft);
        for (number, length) in self.manifest.segments().zip(&mut self.manifest.lengths) {
            let path = self.directory.segment(number);
            *length = fs::metadata(&path).context("examine", &path)?.len();
        }
        self.manifest.save(&self.directory)?;
        thinned
    }

    /// The listed segments keep their lengths, since the manifest may have no room to change.
    fn free_what_is_unused(&self) -> Result<()> {
        for number in self.directory.segments()? {
            let path = self.directory.segment(number);
            if !self.manifest.segments().contains(&number) {
                fs::remove_file(&path).context("delete", &path)?;
            }
        }
        for extent in &self.extents {
            let (file, kept, unused) = self.end_of(extent)?;
            // Where there are no holes, the end is freed when it is cut.
            _ = fallocate(
                file,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                kept,
                unused,
            );
        }
        Ok(())
    }

    fn cut_end(&self, extent: &Extent) -> Result<()> {
        let (file, kept, _) = self.end_of(extent)?;
        file.set_len(kept).context("shorten", &self.directory.segment(extent.segment))
    }

    /// A segment's file, how much of that stays, and how much more it has.
    fn end_of(&self, extent: &Extent) -> Result<(File, u64, u64)> {
        let path = self.directory.segment(extent.segment);
        let file = File::options().write(true).open(&path).context("open", &path)?;
        let length = file.metadata().context("examine", &path)?.len();
        let kept = extent.length.max(FIRST_LENGTH).min(length);
        Ok((file, kept, length - kept))
    }

    fn replace(
        &self,
        extent: &Extent,
        draft: &Path,
        thin: &mut impl FnMut(&[u8]) -> Vec<u8>,
    ) -> Result<()> {
        let (number, mut groups, mut is_shorter) = (extent.segment, Vec::new(), false);
        let (directory, manifest) = (&self.directory, &self.manifest);
        recovery::read_segment(directory, manifest, number, extent.first_position, |old, body| {
            let batches = Vec::from_iter(frame::batches(body).map(&mut *thin));
            let header = Header::new(old.position, &batches);
            is_shorter |= header.body_len < old.body_len;
            groups.push((header, batches));
        })?;
        if !is_shorter {
            return Ok(());
        }
        let segment = Segment::open(draft.into(), number, manifest.salt(number), Route::PageCache)?;
        let (mut offset, mut buffer) = (0, Buffer::default());
        for (header, batches) in groups {
            segment.write_frame(offset, &header, &batches, &mut buffer)?;
            offset += header.frame_len();
        }
        segment.sync()?;
        let path = directory.segment(number);
        fs::rename(draft, &path).context("replace", &path)?;
        directory.sync()
    }
}
