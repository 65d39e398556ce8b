//! The server's side of SCRAM-SHA-256 (RFC 5802 and 7677), with or without channel binding.
//!
//! The client proves that it knows the password without sending it, and the server keeps only a
//! verifier, which is not enough to log in with.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::{digest, hmac};
use shardline_sql::Verifier;
use shardline_value::{Result, SqlError, SqlState};
use subtle::ConstantTimeEq;

use crate::wire::violation;

pub const MECHANISM: &str = "SCRAM-SHA-256";
pub const BOUND_MECHANISM: &str = "SCRAM-SHA-256-PLUS";

/// Whether the client's proof also covers the certificate that it was shown.
#[derive(Clone, Copy)]
pub enum Binding<'a> {
    NotOffered,
    Declined,
    To(&'a [u8]),
}

/// An exchange that waits for the client's proof.
pub struct Challenge<'a> {
    verifier: &'a Verifier,
    /// How the client's last message must start: with its own first header, and both nonces.
    expected: String,
    client_first: &'a str,
    pub text: String,
}

impl<'a> Challenge<'a> {
    /// Answers the client's first message. `nonce` must be fresh and random.
    pub fn new(
        verifier: &'a Verifier,
        binding: Binding,
        message: &'a str,
        nonce: &str,
    ) -> Result<Challenge<'a>> {
        let (header, end_point) = match (binding, message.starts_with('y')) {
            (Binding::To(end_point), _) => ("p=tls-server-end-point,,", end_point),
            (Binding::NotOffered, true) => ("y,,", &[][..]),
            // The client could bind the channel, and saw no offer. So somebody has removed it.
            (Binding::Declined, true) => {
                let message = "SCRAM channel binding negotiation error";
                return Err(SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message));
            }
            (_, false) => ("n,,", &[][..]),
        };
        let client_first = message.strip_prefix(header).ok_or_else(malformed)?;
        // The user is the one in the startup message, whatever is named here.
        let mut attributes = client_first.split(',');
        attributes.next().filter(|user| user.starts_with("n=")).ok_or_else(malformed)?;
        let theirs = attributes.next().filter(|nonce| nonce.starts_with("r="));
        let nonces = format!("{}{nonce}", theirs.ok_or_else(malformed)?);
        Ok(Challenge {
            verifier,
            expected: format!(
                "c={},{nonces}",
                BASE64.encode([header.as_bytes(), end_point].concat())
            ),
            client_first,
            text: format!("{nonces},s={},i={}", BASE64.encode(&verifier.salt), verifier.iterations),
        })
    }

    /// Checks the client's proof. If it is right, returns the server's own.
    pub fn check(&self, message: &str) -> Result<Option<String>> {
        let (unproved, proof) = message.rsplit_once(",p=").ok_or_else(malformed)?;
        let proof = BASE64.decode(proof).ok().filter(|proof| proof.len() == 32);
        let proof = proof.filter(|_| unproved == self.expected).ok_or_else(malformed)?;
        let transcript = format!("{},{},{unproved}", self.client_first, self.text);
        let sign = |key| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), transcript.as_bytes());

        let signature = sign(&self.verifier.stored_key);
        let client_key: Vec<u8> =
            proof.iter().zip(signature.as_ref()).map(|(a, b)| a ^ b).collect();
        let stored_key = digest::digest(&digest::SHA256, &client_key);
        let right = bool::from(stored_key.as_ref().ct_eq(&self.verifier.stored_key));
        Ok(right.then(|| format!("v={}", BASE64.encode(sign(&self.verifier.server_key)))))
    }
}

fn malformed() -> SqlError {
    violation("malformed SCRAM message")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The example of RFC 7677, section 3.
    fn exchange(password: &str) -> Option<String> {
        let verifier = Verifier::new(password, BASE64.decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap());
        let first = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
        let challenge =
            Challenge::new(&verifier, Binding::NotOffered, first, "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0")
                .unwrap();
        let last = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                    p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
        challenge.check(last).unwrap()
    }

    #[test]
    fn a_removed_offer_or_another_certificate_is_noticed() {
        let verifier = Verifier::new("pencil", vec![1]);
        assert!(Challenge::new(&verifier, Binding::NotOffered, "y,,n=,r=a", "b").is_ok());
        assert!(Challenge::new(&verifier, Binding::Declined, "y,,n=,r=a", "b").is_err());
        let first = "p=tls-server-end-point,,n=,r=a";
        let challenge = Challenge::new(&verifier, Binding::To(b"ours"), first, "b").unwrap();
        let is_heard = |seen| {
            let binding = BASE64.encode(format!("p=tls-server-end-point,,{seen}"));
            challenge.check(&format!("c={binding},r=ab,p={}", BASE64.encode([0; 32]))).is_ok()
        };
        assert!(is_heard("ours") && !is_heard("theirs"));
    }

    #[test]
    fn only_the_right_password_is_proved() {
        assert_eq!(exchange("pencil").unwrap(), "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        assert_eq!(exchange("crayon"), None);
    }
}
