//! Compresses and encrypts the sections of a file.

use std::cell::RefCell;
use std::ops::Range;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use shardline_store::{File, FileKey};
use zstd::bulk::{Compressor, Decompressor};

use crate::{Disk, FileError};

const LEVEL: i32 = 1;

// Making a context costs more than a block does.
thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub(crate) struct Cipher(LessSafeKey);

/// A key seals only one file, and no two of its sections start at the same offset.
fn nonce(offset: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&offset.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

impl Cipher {
    pub fn new(key: &FileKey) -> Cipher {
        Cipher(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key.0).expect("it has 32 bytes")))
    }

    /// Adds a section to the end of a file.
    pub fn append(&self, file: &mut Vec<u8>, plain: &[u8]) {
        let packed = COMPRESSOR.with_borrow_mut(|it| it.compress(plain));
        let mut section = packed.expect("any bytes can be compressed");
        self.0
            .seal_in_place_append_tag(nonce(file.len() as u64), Aad::empty(), &mut section)
            .expect("a section is short enough for GCM");
        file.extend(section);
    }

    /// Checks a section, and gives its Zstandard frame.
    pub fn decrypt<'a>(&self, offset: u64, section: &'a mut [u8]) -> Option<&'a [u8]> {
        Some(self.0.open_in_place(nonce(offset), Aad::empty(), section).ok()?)
    }

    pub fn open(&self, offset: u64, section: &mut [u8]) -> Option<Vec<u8>> {
        let frame = self.decrypt(offset, section)?;
        let length = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
        DECOMPRESSOR.with_borrow_mut(|it| it.decompress(frame, length as usize)).ok()
    }
}

pub(crate) fn read_raw(
    disk: &mut dyn Disk,
    file: &File,
    bytes: Range<u64>,
) -> Result<Vec<u8>, FileError> {
    disk.read(file.id, bytes).map_err(|error| FileError::of_read(file.id, &error))
}

/// Reads one section, and decodes it.
pub(crate) fn read<T>(
    disk: &mut dyn Disk,
    file: &File,
    bytes: Range<u64>,
    decode: impl FnOnce(Vec<u8>) -> Option<T>,
) -> Result<T, FileError> {
    let offset = bytes.start;
    let plain = Cipher::new(&file.key).open(offset, &mut read_raw(disk, file, bytes)?);
    plain.and_then(decode).ok_or_else(|| FileError::damaged(file.id, offset))
}
