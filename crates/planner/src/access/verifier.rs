//! What is kept of a password: enough to check a SCRAM-SHA-256 proof, and not enough to make one.

use std::fmt;
use std::num::NonZeroU32;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};

const ITERATIONS: NonZeroU32 = NonZeroU32::new(4096).unwrap();
const SALT_LENGTH: usize = 16;
/// Any role may store a verifier of its own making.
const LONGEST_SALT: usize = 256;

#[derive(Clone, Deserialize, Serialize)]
pub struct Verifier {
    pub salt: Vec<u8>,
    pub iterations: u32,
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl Verifier {
    pub fn new(password: &str, salt: Vec<u8>) -> Verifier {
        // Clients too use a password as it is when it cannot be normalised.
        let password = stringprep::saslprep(password).unwrap_or(password.into());
        let mut salted = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(algorithm, ITERATIONS, &salt, password.as_bytes(), &mut salted);
        let key = hmac::Key::new(hmac::HMAC_SHA256, &salted);
        let client_key = hmac::sign(&key, b"Client Key");
        let sized = |bytes: &[u8]| bytes.try_into().expect("SHA-256 gives 32 bytes");
        Verifier {
            salt,
            iterations: ITERATIONS.get(),
            stored_key: sized(digest::digest(&digest::SHA256, client_key.as_ref()).as_ref()),
            server_key: sized(hmac::sign(&key, b"Server Key").as_ref()),
        }
    }

    /// One that no password fits, though a client cannot tell.
    pub fn unmatchable(seed: &[u8]) -> Verifier {
        let mut salt = Vec::from_iter(seed.iter().copied().take(SALT_LENGTH));
        // A real salt is a random UUID, which has these bits fixed.
        (salt[6], salt[8]) = (salt[6] & 0x0F | 0x40, salt[8] & 0x3F | 0x80);
        Verifier { salt, iterations: ITERATIONS.get(), stored_key: [0; 32], server_key: [0; 32] }
    }

    /// Reads one that the client has made itself, as psql's `\password` does.
    pub fn parse(text: &str) -> Option<Verifier> {
        let (parameters, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let ((iterations, salt), keys) = (parameters.split_once(':')?, keys.split_once(':')?);
        let key = |text| BASE64.decode(text).ok()?.try_into().ok();
        Some(Verifier {
            salt: BASE64.decode(salt).ok().filter(|salt| salt.len() <= LONGEST_SALT)?,
            iterations: iterations.parse().ok()?,
            stored_key: key(keys.0)?,
            server_key: key(keys.1)?,
        })
    }

    /// The inverse of `parse`.
    pub fn spell(&self) -> String {
        let parts = [&self.salt[..], &self.stored_key, &self.server_key];
        let [salt, stored_key, server_key] = parts.map(|bytes| BASE64.encode(bytes));
        format!("SCRAM-SHA-256${}:{salt}${stored_key}:{server_key}", self.iterations)
    }
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Verifier").finish_non_exhaustive()
    }
}
