//! A file of an encrypted backup.
//!
//! ```text
//! HEADING, the backup's id (16 bytes)
//! for each chunk: its length (4 bytes), and a message of `shardline_keys`
//! ```
//!
//! A chunk opens only in its own backup, file and place. The last one is empty, so a cut file is noticed.

use std::io::{self, BufRead, Read, Write};

use shardline_keys::{Decryptor, Encryptor, Keyring, OVERHEAD_BYTES, Unreadable};

pub const HEADING: &[u8] = b"Shardline encrypted backup 1\n";
const CHUNK_BYTES: usize = 1 << 20;

pub type BackupId = [u8; 16];

/// What encrypts and opens the files of one backup.
#[derive(Clone)]
pub struct Secret {
    pub keys: Keyring,
    pub backup: BackupId,
}

struct Place {
    file: Vec<u8>,
    chunks: u64,
}

pub struct Encrypting {
    encryptor: Encryptor,
    place: Place,
    pending: Vec<u8>,
}

pub struct Decrypting<R> {
    file: R,
    decryptor: Decryptor,
    place: Place,
    plain: io::Cursor<Vec<u8>>,
    has_ended: bool,
}

/// None if the file is not encrypted.
pub fn read_heading(file: impl Read) -> io::Result<Option<BackupId>> {
    let mut head = Vec::new();
    file.take((HEADING.len() + size_of::<BackupId>()) as u64).read_to_end(&mut head)?;
    Ok(head.strip_prefix(HEADING).and_then(|id| id.try_into().ok()))
}

impl Place {
    fn next_context(&mut self) -> Vec<u8> {
        self.chunks += 1;
        [&self.chunks.to_le_bytes(), &self.file[..]].concat()
    }
}

impl Secret {
    fn start_of(&self, name: &str) -> Place {
        Place { file: [&self.backup, name.as_bytes()].concat(), chunks: 0 }
    }

    pub fn encrypt(&self, name: &str, to: &mut impl Write) -> io::Result<Encrypting> {
        to.write_all(&[HEADING, &self.backup].concat())?;
        let encryptor = Encryptor::new(self.keys.first());
        Ok(Encrypting { encryptor, place: self.start_of(name), pending: Vec::new() })
    }

    pub fn decrypt<R: Read>(&self, name: &str, mut file: R) -> io::Result<Decrypting<R>> {
        read_heading(&mut file)?;
        let (decryptor, place) = (Decryptor::new(Some(&self.keys)), self.start_of(name));
        Ok(Decrypting { file, decryptor, place, plain: Default::default(), has_ended: false })
    }
}

impl Encrypting {
    pub fn write(&mut self, mut bytes: &[u8], to: &mut impl Write) -> io::Result<()> {
        while let Some(filling) = bytes.split_off(..CHUNK_BYTES - self.pending.len()) {
            self.pending.extend_from_slice(filling);
            self.write_chunk(to)?;
        }
        self.pending.extend_from_slice(bytes);
        Ok(())
    }

    pub fn finish(mut self, to: &mut impl Write) -> io::Result<()> {
        if !self.pending.is_empty() {
            self.write_chunk(to)?;
        }
        self.write_chunk(to)
    }

    fn write_chunk(&mut self, to: &mut impl Write) -> io::Result<()> {
        let mut chunk = Vec::from((self.pending.len() as u32).to_le_bytes());
        self.encryptor.encrypt(&self.place.next_context(), &self.pending, &mut chunk);
        self.pending.clear();
        to.write_all(&chunk)
    }
}

impl<R: Read> Decrypting<R> {
    fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; 4];
        self.file.read_exact(&mut length)?;
        let length = u32::from_le_bytes(length) as usize;
        if length > CHUNK_BYTES {
            return Err(io::Error::other(Unreadable::Changed));
        }
        let (mut message, mut plain) = (vec![0; length + OVERHEAD_BYTES], Vec::new());
        self.file.read_exact(&mut message)?;
        let opened = self.decryptor.decrypt(&self.place.next_context(), &message, &mut plain);
        opened.map(|()| plain).map_err(io::Error::other)
    }
}

impl<R: Read> BufRead for Decrypting<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if !self.has_ended && self.plain.fill_buf()?.is_empty() {
            self.plain = io::Cursor::new(self.read_chunk()?);
            self.has_ended = self.plain.get_ref().is_empty();
        }
        self.plain.fill_buf()
    }

    fn consume(&mut self, count: usize) {
        self.plain.consume(count);
    }
}

impl<R: Read> Read for Decrypting<R> {
    fn read(&mut self, to: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.plain.read(to)
    }
}

#[cfg(test)]
mod tests {
    use shardline_keys::Key;

    use super::*;

    #[test]
    fn a_file_opens_only_whole_and_in_its_own_backup() {
        let secret = |backup| Secret { keys: Key::new([1; 32]).into(), backup: [backup; 16] };
        let open = |backup, name, file: &[u8]| {
            let mut plain = Vec::new();
            secret(backup).decrypt(name, file).unwrap().read_to_end(&mut plain).map(|_| plain).ok()
        };
        for length in [0, 5, CHUNK_BYTES, 2 * CHUNK_BYTES + 5] {
            let (plain, mut file) = (Vec::from_iter((0..length).map(|it| it as u8)), Vec::new());
            let mut writer = secret(1).encrypt("a", &mut file).unwrap();
            plain.chunks(CHUNK_BYTES + 3).for_each(|it| writer.write(it, &mut file).unwrap());
            writer.finish(&mut file).unwrap();

            assert!(open(1, "a", &file) == Some(plain));
            let without_end = &file[..file.len() - 4 - OVERHEAD_BYTES];
            assert!(open(1, "a", without_end).is_none());
            assert!(open(2, "a", &file).is_none() && open(1, "b", &file).is_none());
        }
    }
}
