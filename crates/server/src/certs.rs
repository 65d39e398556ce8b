//! A cluster's credentials: making them, and loading them.
//!
//! Each cluster has a certificate authority of its own, and holding a key that it has certified is
//! what makes a process one of the cluster's nodes. Nodes trust each other fully, so they share one
//! certificate, and a node that is added needs no more than a copy of the files.

use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use base64::prelude::*;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

pub const AUTHORITY: &str = "ca.pem";
pub const AUTHORITY_KEY: &str = "ca.key";
pub const NODE: &str = "node.pem";
pub const NODE_KEY: &str = "node.key";
pub const TOKEN: &str = "admin.token";

/// The name that nodes expect of each other, whatever address they dial.
pub const PEER_NAME: &str = "node.shardline.internal";

pub fn make(dir: &Path, mut hosts: Vec<String>) -> Result<()> {
    fs::create_dir_all(dir).with_context(|| format!("could not create {}", dir.display()))?;
    let authority = authority(dir)?;

    hosts.extend([PEER_NAME, "localhost", "127.0.0.1", "::1"].map(String::from));
    let mut params = CertificateParams::new(hosts).context("not a host name or an address")?;
    params.distinguished_name.push(DnType::CommonName, "Shardline node");
    params.use_authority_key_identifier_extension = true;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;
    write(dir, NODE, &params.signed_by(&key, &authority)?.pem(), PUBLIC)?;
    write(dir, NODE_KEY, &key.serialize_pem(), SECRET)?;

    if !dir.join(TOKEN).exists() {
        let mut secret = [0; 32];
        getrandom::fill(&mut secret)?;
        write(dir, TOKEN, &(BASE64_URL_SAFE_NO_PAD.encode(secret) + "\n"), SECRET)?;
    }
    Ok(())
}

/// The directory's authority, which is made if it has none.
fn authority(dir: &Path) -> Result<Issuer<'static, KeyPair>> {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Shardline cluster authority");
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    if dir.join(AUTHORITY).exists() {
        return Ok(Issuer::new(params, KeyPair::from_pem(&read(dir, AUTHORITY_KEY)?)?));
    }
    let key = KeyPair::generate()?;
    write(dir, AUTHORITY_KEY, &key.serialize_pem(), SECRET)?;
    write(dir, AUTHORITY, &params.self_signed(&key)?.pem(), PUBLIC)?;
    Ok(Issuer::new(params, key))
}

const PUBLIC: u32 = 0o644;
const SECRET: u32 = 0o600;

fn write(dir: &Path, name: &str, text: &str, mode: u32) -> Result<()> {
    let path = dir.join(name);
    let file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(&path);
    file.and_then(|mut file| file.write_all(text.as_bytes()))
        .with_context(|| format!("could not write {}", path.display()))
}

fn read(dir: &Path, name: &str) -> Result<String> {
    let path = dir.join(name);
    fs::read_to_string(&path).with_context(|| format!("could not read {}", path.display()))
}

fn read_pem<T: PemObject>(dir: &Path, name: &str) -> Result<T> {
    // The parser's own message may quote the file, which may be a key.
    T::from_pem_slice(read(dir, name)?.as_bytes())
        .ok()
        .with_context(|| format!("{} is not in PEM form", dir.join(name).display()))
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds in seconds")]
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// What an operator's command needs in order to reach a node's HTTP port.
pub struct OperatorCredentials {
    pub authority: CertificateDer<'static>,
    pub token: String,
}

impl OperatorCredentials {
    pub fn load(dir: &Path) -> Result<OperatorCredentials> {
        let token = read(dir, TOKEN)?.trim().to_owned();
        ensure!(token.len() >= 16, "{} is too short to be a secret", dir.join(TOKEN).display());
        Ok(OperatorCredentials { authority: read_pem(dir, AUTHORITY)?, token })
    }
}

/// What a node needs for its three ports.
pub struct NodeCredentials {
    /// For SQL and HTTP, whose callers prove themselves by a password or the token.
    pub public: Arc<ServerConfig>,
    pub peer_server: Arc<ServerConfig>,
    pub peer_client: Arc<ClientConfig>,
    pub token: String,
}

/// The clock by which certificates are judged. One that reads a time before this release is wrong,
/// as after a dead battery, and must not keep its node out of the cluster.
#[derive(Debug)]
struct PlausibleClock(fn() -> SystemTime);

impl TimeProvider for PlausibleClock {
    fn current_time(&self) -> Option<UnixTime> {
        const START_OF_2026: Duration = Duration::from_secs(1_767_225_600);
        let now = self.0().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        Some(UnixTime::since_unix_epoch(now.max(START_OF_2026)))
    }
}

impl NodeCredentials {
    pub fn load(dir: &Path) -> Result<NodeCredentials> {
        NodeCredentials::with_clock(dir, SystemTime::now)
    }

    fn with_clock(dir: &Path, now: fn() -> SystemTime) -> Result<NodeCredentials> {
        let clock = Arc::new(PlausibleClock(now));
        let OperatorCredentials { authority, token } = OperatorCredentials::load(dir)?;
        let chain = vec![read_pem::<CertificateDer>(dir, NODE)?];
        let key: PrivateKeyDer = read_pem(dir, NODE_KEY)?;
        let mut roots = RootCertStore::empty();
        roots.add(authority)?;
        let roots = Arc::new(roots);

        let public = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let peer_server = ServerConfig::builder_with_details(provider(), clock.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let peer_client = ClientConfig::builder_with_details(provider(), clock)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(NodeCredentials {
            public: Arc::new(public),
            peer_server: Arc::new(peer_server),
            peer_client: Arc::new(peer_client),
            token,
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    #[tokio::test]
    async fn nodes_whose_clocks_read_1970_accept_each_other() {
        let dir = tempfile::tempdir().unwrap();
        make(dir.path(), Vec::new()).unwrap();
        let node = NodeCredentials::with_clock(dir.path(), || SystemTime::UNIX_EPOCH).unwrap();
        let (near, far) = tokio::io::duplex(1 << 16);
        let dial =
            TlsConnector::from(node.peer_client).connect(PEER_NAME.try_into().unwrap(), near);
        tokio::try_join!(dial, TlsAcceptor::from(node.peer_server).accept(far)).unwrap();
    }
}
