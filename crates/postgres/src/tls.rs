//! A node's certificate, as its clients meet it.

use std::sync::Arc;

use ring::digest::{self, Digest};
use rustls::ServerConfig;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5912 as oids;

#[derive(Clone)]
pub struct Tls {
    pub config: Arc<ServerConfig>,
    /// The `tls-server-end-point` of RFC 5929. Some kinds of signature have none.
    pub(crate) end_point: Option<Digest>,
}

impl Tls {
    pub fn new(config: ServerConfig, certificate: &[u8]) -> Tls {
        let hash = match Certificate::from_der(certificate).map(|it| it.signature_algorithm.oid) {
            Ok(oids::ECDSA_WITH_SHA_256 | oids::SHA_256_WITH_RSA_ENCRYPTION) => {
                Some(&digest::SHA256)
            }
            Ok(oids::ECDSA_WITH_SHA_384 | oids::SHA_384_WITH_RSA_ENCRYPTION) => {
                Some(&digest::SHA384)
            }
            Ok(oids::ECDSA_WITH_SHA_512 | oids::SHA_512_WITH_RSA_ENCRYPTION) => {
                Some(&digest::SHA512)
            }
            _ => None,
        };
        Tls { config: Arc::new(config), end_point: hash.map(|it| digest::digest(it, certificate)) }
    }
}
