//! A node's certificate as its clients meet it, and theirs as it meets them.

use std::sync::Arc;

use ring::digest::{self, Digest};
use rustls::ServerConfig;
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::ClientCertVerifier;
use x509_cert::Certificate;
use x509_cert::der::oid::db::rfc4519::COMMON_NAME;
use x509_cert::der::oid::db::rfc5912 as oids;
use x509_cert::der::{Decode, Tag, Tagged};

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

    /// Has the SQL port ask each client for a certificate.
    pub(crate) fn verifying_clients(self, verifier: Arc<dyn ClientCertVerifier>) -> Tls {
        let mut config = ServerConfig::builder_with_provider(self.config.crypto_provider().clone())
            .with_safe_default_protocol_versions()
            .expect("the provider already serves these versions")
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(self.config.cert_resolver.clone());
        config.alpn_protocols = vec![PROTOCOL.into()];
        // A resumed session verifies no certificate, so a revoked one would go on working.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Tls { sql_config: Arc::new(config), ..self }
    }
}

/// Whether this is a certificate's only common name.
pub(crate) fn is_issued_to(certificate: &[u8], name: &str) -> bool {
    let Ok(certificate) = Certificate::from_der(certificate) else { return false };
    let attributes = certificate.tbs_certificate.subject.0.iter().flat_map(|it| it.0.iter());
    let names = Vec::from_iter(attributes.filter(|it| it.oid == COMMON_NAME).map(|it| &it.value));
    matches!(names[..], [only] if only.value() == name.as_bytes()
        && matches!(only.tag(), Tag::Utf8String | Tag::PrintableString | Tag::Ia5String))
}
