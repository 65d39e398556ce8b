//! A node's certificate, as its clients meet it.

use std::sync::Arc;

use ring::digest::{self, Digest};
use rustls::ServerConfig;
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::der::oid::db::rfc5912 as oids;

/// The name of PostgreSQL's protocol in TLS's own negotiation, ALPN.
pub(crate) const PROTOCOL: &[u8] = b"postgresql";

#[derive(Clone)]
pub struct Tls {
    /// For the node's other ports.
    pub config: Arc<ServerConfig>,
    /// The same, but it speaks only [`PROTOCOL`].
    pub(crate) sql_config: Arc<ServerConfig>,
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
        let mut sql_config = config.clone();
        sql_config.alpn_protocols = vec![PROTOCOL.into()];
        Tls {
            config: Arc::new(config),
            sql_config: Arc::new(sql_config),
            end_point: hash.map(|it| digest::digest(it, certificate)),
        }
    }
}
