//! Checks a whole copy of a file, and mends it from another.

use std::ops::Range;

use shardline_store::File;

use crate::index::Index;
use crate::section::Cipher;

/// Whether these are exactly the file's bytes.
pub fn is_intact(file: &File, mut bytes: Vec<u8>) -> bool {
    mend(file, &mut bytes, |_| None)
}

/// Replaces each damaged section by that of a spare copy, and returns whether the file is then intact. So two
/// copies that are damaged in different places make a sound one.
pub fn mend(
    file: &File,
    bytes: &mut [u8],
    mut spare: impl FnMut(Range<u64>) -> Option<Vec<u8>>,
) -> bool {
    let cipher = Cipher::new(&file.key);
    let is_sound = |at: u64, section: &[u8]| cipher.decrypt(at, &mut section.to_vec()).is_some();
    let is_whole = bytes.len() as u64 == file.bytes;
    let mut mended = |place: Range<u64>| {
        let section = &mut bytes[place.start as usize..place.end as usize];
        if !is_sound(place.start, section) {
            section.copy_from_slice(&spare(place.clone()).filter(|it| is_sound(place.start, it))?);
        }
        Some(section.to_vec())
    };
    let mut mend_all = || {
        let index = cipher.open(file.index_at, &mut mended(file.index_at..file.filter_at)?)?;
        let index = Index::decode(file, index)?;
        (0..index.blocks())
            .try_for_each(|block| mended(index.bytes_of(block..block + 1)).map(drop))?;
        mended(file.filter_at..file.bytes)
    };
    is_whole && mend_all().is_some()
}
