//! Turns entries in key order into the files of a run.

use shardline_store::{File, FileId, JobId, Run, varint};

use crate::block::{BlockWriter, Entry, shared_length};
use crate::filter::{Filter, KeyHash};
use crate::section::Cipher;
use crate::{Disk, FileError, Sizes};

pub(crate) struct RunWriter {
    job: JobId,
    sizes: Sizes,
    filter_bits: usize,
    open: Option<FileWriter>,
    files: Vec<File>,
}

struct FileWriter {
    file: File,
    cipher: Cipher,
    bytes: Vec<u8>,
    block: BlockWriter,
    index: BlockWriter,
    hashes: Vec<KeyHash>,
}

impl FileWriter {
    fn new(job: JobId, first: &[u8], disk: &mut dyn Disk) -> FileWriter {
        let (key, tag) = disk.draw();
        let (index_at, filter_at, bytes, rows, tombstones, last) = Default::default();
        let (id, first) = (FileId { job, tag }, first.into());
        let file = File { id, key, index_at, filter_at, bytes, rows, tombstones, first, last };
        let (bytes, block, index, hashes) = Default::default();
        FileWriter { file, cipher: Cipher::new(&key), bytes, block, index, hashes }
    }

    fn push(&mut self, (key, value): Entry) {
        let is_first = self.hashes.is_empty();
        assert!(is_first || *self.block.last_key < *key, "a file's keys are in order");
        if self.block.bytes.is_empty() {
            // The shortest prefix of the key that is above the previous block.
            let length = if is_first { 0 } else { shared_length(&self.block.last_key, key) + 1 };
            let mut offset = Vec::new();
            varint::append::<10>(&mut offset, |head| head.number(self.bytes.len() as u64));
            self.index.push((&key[..length], Some(&offset)));
        }
        self.block.push((key, value));
        self.hashes.push(KeyHash::of(key));
        match value {
            Some(_) => self.file.rows += 1,
            None => self.file.tombstones += 1,
        }
    }

    fn end_block(&mut self) {
        if !self.block.bytes.is_empty() {
            self.cipher.append(&mut self.bytes, &self.block.bytes);
            self.block.bytes.clear();
        }
    }

    fn finish(mut self, filter_bits: usize, disk: &mut dyn Disk) -> Result<File, FileError> {
        self.end_block();
        self.file.index_at = self.bytes.len() as u64;
        self.cipher.append(&mut self.bytes, &self.index.bytes);
        self.file.filter_at = self.bytes.len() as u64;
        self.cipher.append(&mut self.bytes, &Filter::encode(&self.hashes, filter_bits));
        (self.file.bytes, self.file.last) = (self.bytes.len() as u64, self.block.last_key.into());
        disk.create(self.file.id, &self.bytes).map_err(|error| FileError::of_write(&error))?;
        Ok(self.file)
    }

    /// Each key counts for its hash, which bounds the memory that rows take which compress to nothing.
    fn is_full(&self, sizes: &Sizes) -> bool {
        self.bytes.len().max(size_of_val(&self.hashes[..])) >= sizes.file_bytes
    }
}

impl RunWriter {
    pub fn new(job: JobId, sizes: Sizes, filter_bits: usize) -> RunWriter {
        RunWriter { job, sizes, filter_bits, open: None, files: Vec::new() }
    }

    pub fn push(&mut self, entry: Entry, disk: &mut dyn Disk) -> Result<(), FileError> {
        let open = self.open.get_or_insert_with(|| FileWriter::new(self.job, entry.0, disk));
        open.push(entry);
        if open.block.bytes.len() >= self.sizes.block_bytes {
            open.end_block();
            if open.is_full(&self.sizes) {
                self.end_file(disk)?;
            }
        }
        Ok(())
    }

    /// Adds a file that exists already.
    pub fn reuse(&mut self, file: &File, disk: &mut dyn Disk) -> Result<(), FileError> {
        self.end_file(disk)?;
        self.files.push(file.clone());
        Ok(())
    }

    fn end_file(&mut self, disk: &mut dyn Disk) -> Result<(), FileError> {
        if let Some(open) = self.open.take() {
            self.files.push(open.finish(self.filter_bits, disk)?);
        }
        Ok(())
    }

    pub fn finish(mut self, disk: &mut dyn Disk) -> Result<Run, FileError> {
        self.end_file(disk)?;
        Ok(Run::new(self.files))
    }
}
