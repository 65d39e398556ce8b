//! An encrypted message names its own key, so a reader needs only the list of keys.
//!
//! ```text
//! key id (4 bytes), salt (8), nonce (12), ciphertext, tag (16)
//! ```
//!
//! The salt derives the key that is really used. The nonce is random and not a count, because a machine
//! that is resumed twice from one snapshot would repeat a count.

use ring::aead::{Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce};

use crate::{Key, KeyId, Keyring};

/// A key's id and a salt.
type Name = [u8; 12];

pub const OVERHEAD_BYTES: usize = size_of::<Name>() + NONCE_LEN + MAX_TAG_LEN;
/// How much one derived key encrypts, with each message counted as a block at least. GCM allows far more.
const BYTES_A_SALT: u64 = 4 << 30;
const LEAST_COUNTED_BYTES: usize = 4096;

#[derive(Debug, Eq, PartialEq, thiserror::Error)]
pub enum Unreadable {
    #[error("it was encrypted with the key {0}, which --key-file does not list")]
    UnknownKey(KeyId),
    #[error("it has been changed since it was encrypted")]
    Changed,
}

pub struct Encryptor {
    root: Key,
    name: Name,
    derived: LessSafeKey,
    bytes: u64,
}

pub struct Decryptor {
    keys: Vec<(KeyId, Key)>,
    /// Those that read the last message. Several keys can share an id, though they hardly ever do.
    derived: (Name, Vec<LessSafeKey>),
}

/// The key that a message names.
pub fn key_of(message: &[u8]) -> Option<KeyId> {
    message.first_chunk().copied().map(KeyId)
}

fn derive(root: &Key, name: &Name) -> LessSafeKey {
    root.derive(&[b"Shardline message", &name[..]].concat())
}

fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the kernel has random numbers");
    bytes
}

impl Encryptor {
    pub fn new(root: &Key) -> Encryptor {
        let mut name: Name = random();
        name[..size_of::<KeyId>()].copy_from_slice(&root.id().0);
        Encryptor { derived: derive(root, &name), root: root.clone(), name, bytes: 0 }
    }

    pub fn key(&self) -> KeyId {
        key_of(&self.name).expect("a name begins with one")
    }

    /// Appends a message, which opens only with the same context.
    pub fn encrypt(&mut self, context: &[u8], plain: &[u8], to: &mut Vec<u8>) {
        if self.bytes > BYTES_A_SALT {
            *self = Encryptor::new(&self.root);
        }
        self.bytes += plain.len().max(LEAST_COUNTED_BYTES) as u64;
        let nonce: [u8; NONCE_LEN] = random();
        to.reserve(plain.len() + OVERHEAD_BYTES);
        to.extend(self.name);
        to.extend(nonce);
        let start = to.len();
        to.extend_from_slice(plain);
        let (nonce, context) = (Nonce::assume_unique_for_key(nonce), Aad::from(context));
        let tag = self.derived.seal_in_place_separate_tag(nonce, context, &mut to[start..]);
        to.extend_from_slice(tag.expect("a message is short enough for GCM").as_ref());
    }
}

impl Decryptor {
    pub fn new(keys: Option<&Keyring>) -> Decryptor {
        let keys = keys.iter().flat_map(|it| it.iter()).map(|key| (key.id(), key.clone()));
        Decryptor { keys: keys.collect(), derived: Default::default() }
    }

    /// Appends the message's plain text, or nothing if it fails.
    pub fn decrypt(
        &mut self,
        context: &[u8],
        message: &[u8],
        to: &mut Vec<u8>,
    ) -> Result<(), Unreadable> {
        let (name, rest) = message.split_first_chunk().ok_or(Unreadable::Changed)?;
        let (nonce, sealed) = rest.split_first_chunk().ok_or(Unreadable::Changed)?;
        let id = key_of(name).expect("a name begins with one");
        if self.derived.0 != *name {
            let named = self.keys.iter().filter(|(own, _)| *own == id);
            self.derived = (*name, named.map(|(_, root)| derive(root, name)).collect());
        }
        let (start, keys) = (to.len(), &self.derived.1);
        for key in keys {
            to.extend_from_slice(sealed);
            let (nonce, context) = (Nonce::assume_unique_for_key(*nonce), Aad::from(context));
            let opened = key.open_in_place(nonce, context, &mut to[start..]).map(|it| it.len());
            to.truncate(start + opened.unwrap_or(0));
            if opened.is_ok() {
                return Ok(());
            }
        }
        Err(if keys.is_empty() { Unreadable::UnknownKey(id) } else { Unreadable::Changed })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: Key = Key::new([1; 32]);
    const CARD: &[u8] = b"4111 5678 9012 3456";

    fn encrypted(encryptor: &mut Encryptor) -> Vec<u8> {
        let mut message = Vec::new();
        encryptor.encrypt(b"here", CARD, &mut message);
        message
    }

    fn decrypted(key: Key, context: &[u8], message: &[u8]) -> Result<Vec<u8>, Unreadable> {
        let mut plain = Vec::new();
        Decryptor::new(Some(&key.into())).decrypt(context, message, &mut plain).map(|()| plain)
    }

    #[test]
    fn a_message_opens_only_whole_with_its_key_and_in_its_context() {
        let message = encrypted(&mut Encryptor::new(&KEY));
        assert_eq!(message.len(), CARD.len() + OVERHEAD_BYTES);
        assert!(!message.windows(CARD.len()).any(|it| it == CARD));
        assert_eq!(decrypted(KEY, b"here", &message).unwrap(), CARD);
        assert_eq!(decrypted(KEY, b"there", &message), Err(Unreadable::Changed));
        let unknown = Err(Unreadable::UnknownKey(KEY.id()));
        assert_eq!(decrypted(Key::new([2; 32]), b"here", &message), unknown);
        for at in 0..message.len() {
            let mut flipped = message.clone();
            flipped[at] ^= 1;
            assert!(decrypted(KEY, b"here", &flipped).is_err());
            assert!(decrypted(KEY, b"here", &message[..at]).is_err());
        }
    }

    #[test]
    fn no_nonce_repeats_and_a_worn_salt_is_replaced() {
        let mut encryptor = Encryptor::new(&KEY);
        let [first, second] = [(); 2].map(|()| encrypted(&mut encryptor));
        encryptor.bytes += BYTES_A_SALT;
        let third = encrypted(&mut encryptor);
        assert!(first[..12] == second[..12] && first[12..24] != second[12..24]);
        assert_ne!(first[..12], third[..12]);

        let (mut decryptor, mut plain) = (Decryptor::new(Some(&KEY.into())), Vec::new());
        for message in [first, third, second] {
            decryptor.decrypt(b"here", &message, &mut plain).unwrap();
        }
        assert_eq!(plain, CARD.repeat(3));
    }
}
