//! A key file lists keys, one a line. The first encrypts, and the others only decrypt.

use std::fmt;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use ring::aead::{AES_256_GCM, LessSafeKey, UnboundKey};
use ring::hkdf::{HKDF_SHA256, Salt};
use ring::hmac;

/// Room for a thousand keys.
const MOST_BYTES: u64 = 64 << 10;

#[derive(Clone)]
pub struct Key([u8; 32]);

/// Names a key without revealing it.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub struct KeyId(pub(crate) [u8; 4]);

/// It has at least one key.
#[derive(Clone)]
pub struct Keyring(Vec<Key>);

impl Key {
    pub const fn new(secret: [u8; 32]) -> Key {
        Key(secret)
    }

    pub fn id(&self) -> KeyId {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), b"Shardline key id");
        KeyId(*tag.as_ref().first_chunk().expect("a digest is longer"))
    }

    /// A key for one context. Each encrypts so little that random nonces never come near their limit.
    pub fn derive(&self, context: &[u8]) -> LessSafeKey {
        let (root, info) = (Salt::new(HKDF_SHA256, &[]).extract(&self.0), [context]);
        let own = root.expand(&info, &AES_256_GCM).expect("a key is short enough for HKDF");
        LessSafeKey::new(UnboundKey::from(own))
    }
}

impl fmt::Display for KeyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl Keyring {
    /// An error never quotes the file, since a spoilt line may be most of a key.
    pub fn read(path: &Path) -> Result<Keyring> {
        let (mut text, name) = (Vec::new(), path.display());
        let read = |file: std::fs::File| file.take(MOST_BYTES + 1).read_to_end(&mut text);
        (std::fs::File::open(path).and_then(read))
            .with_context(|| format!("could not read the key file {name}"))?;
        ensure!(text.len() as u64 <= MOST_BYTES, "{name} is too long for a key file");
        ensure!(
            !text.starts_with(b"\xff\xfe") && !text.starts_with(b"\xfe\xff"),
            "{name} is in UTF-16; save it as UTF-8"
        );
        let lines = text.strip_prefix(b"\xef\xbb\xbf").unwrap_or(&text).split(|&it| it == b'\n');
        let lines = lines.map(<[u8]>::trim_ascii).zip(1..);
        let parse = |(line, number): (&[u8], u32)| {
            let mut secret = [0; 32];
            hex::decode_to_slice(line, &mut secret).ok().map(|()| Key(secret)).with_context(|| {
                format!(
                    "line {number} of {name} is not 64 hexadecimal digits; \
                     `openssl rand -hex 32` makes a key"
                )
            })
        };
        let listed = lines.filter(|(line, _)| !line.is_empty() && !line.starts_with(b"#"));
        let keys = listed.map(parse).collect::<Result<Vec<_>>>()?;
        ensure!(!keys.is_empty(), "{name} has no key; `openssl rand -hex 32` makes one");
        Ok(Keyring(keys))
    }

    pub fn first(&self) -> &Key {
        &self.0[0]
    }

    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        self.0.iter()
    }
}

impl From<Key> for Keyring {
    fn from(key: Key) -> Keyring {
        Keyring(vec![key])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: impl AsRef<[u8]>) -> Result<Vec<[u8; 32]>, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let keys = Keyring::read(file.path()).map_err(|it| it.to_string())?;
        Ok(keys.iter().map(|it| it.0).collect())
    }

    #[test]
    fn a_file_as_editors_save_it_reads_as_a_clean_one() {
        let (new, old) = ("ab".repeat(32), "0C".repeat(32));
        for text in [
            format!("{new}\n{old}"),
            format!("\u{feff}{new}\r\n{old}\r\n\r\n"),
            format!("# since March\n  {new} \n\n\t{old}\n"),
        ] {
            assert_eq!(read(text), Ok(vec![[0xab; 32], [0x0c; 32]]));
        }
    }

    #[test]
    fn a_bad_file_is_refused_with_its_cause_and_is_not_quoted() {
        let key = "ab".repeat(32);
        let error = read(format!("{key}\n\n{}\n", &key[1..])).unwrap_err();
        assert!(error.starts_with("line 3 of") && !error.contains("baba"), "{error}");
        assert!(read("# none yet\n").unwrap_err().contains("has no key"));
        assert!(read(b"\xff\xfea\0b\0").unwrap_err().contains("UTF-16"));
        assert!(read(format!("{key}\n").repeat(1100)).unwrap_err().contains("too long"));
    }
}
