//! Encryption at rest: the operator's keys, and AES-256-GCM under keys derived from them.

mod keyring;
mod message;

pub use keyring::{Key, KeyId, Keyring};
pub use message::{Decryptor, Encryptor, OVERHEAD_BYTES, Unreadable, key_of};
