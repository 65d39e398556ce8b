//! A cluster's credentials: making them, and loading them.
//!
//! Each cluster has a certificate authority of its own, and holding a key that it has certified for
//! [`PEER_NAME`] is what makes a process one of the cluster's nodes.
//! Nodes trust each other fully, so they share one
//! certificate, and a node that is added needs no more than a copy of the files.

mod client_verifier;
mod issue;
mod login_rules;
mod peer_verifier;
mod reload;
mod tokens;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
pub use issue::{add_authority, make, retire_authorities};
pub use login_rules::{CurrentRules, RuleFiles};
use parking_lot::Mutex;
use peer_verifier::PeerVerifier;
pub use reload::Credentials;
use rustls::client::Resumption;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::ClientCertVerifier;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use shardline_client::{read_file, read_pem};
use shardline_postgres::Tls;
use shardline_sql::SqlEngine;
pub use tokens::{Right, Tokens, add_token, withdraw_token};
use x509_cert::TbsCertificate;
use x509_cert::der::Decode;

pub const AUTHORITY: &str = "ca.pem";
pub const AUTHORITY_KEY: &str = "ca.key";
pub const NODE: &str = "node.pem";
pub const NODE_KEY: &str = "node.key";
pub const TOKEN: &str = "admin.token";
pub const MONITOR_TOKEN: &str = "monitor.token";
pub const NAMED_TOKENS: &str = "tokens.txt";
const SHORTEST_TOKEN: usize = 16;

/// The name that nodes expect of each other, whatever address they dial.
pub const PEER_NAME: &str = "node.shardline.internal";

pub const DAY: Duration = Duration::from_secs(86_400);

fn read(dir: &Path, name: &str) -> Result<String> {
    read_file(&dir.join(name))
}

fn read_certificates(dir: &Path, name: &str) -> Result<Vec<CertificateDer<'static>>> {
    read_pem(&dir.join(name))
}

fn read_token(dir: &Path, name: &str) -> Result<String> {
    let token = read(dir, name)?.trim().to_owned();
    ensure!(
        !token.contains(char::REPLACEMENT_CHARACTER),
        "{} is not in UTF-8",
        dir.join(name).display()
    );
    ensure!(
        token.len() >= SHORTEST_TOKEN,
        "{} is too short to be a secret",
        dir.join(name).display()
    );
    Ok(token)
}

fn parse(certificate: &CertificateDer) -> Result<TbsCertificate> {
    Ok(x509_cert::Certificate::from_der(certificate)
        .context("a certificate is malformed")?
        .tbs_certificate)
}

fn end_of(certificate: &CertificateDer) -> Result<SystemTime> {
    Ok(SystemTime::UNIX_EPOCH + parse(certificate)?.validity.not_after.to_unix_duration())
}

fn roots_of(authorities: &[CertificateDer<'static>]) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|it| roots.add(it.clone()))?;
    Ok(Arc::new(roots))
}

fn check_chain(chain: &[CertificateDer], authorities: &[CertificateDer<'static>]) -> Result<()> {
    let now = plausible(SystemTime::now());
    PeerVerifier::new(roots_of(authorities)?)?.verify_client_cert(&chain[0], &chain[1..], now)?;
    Ok(())
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds in seconds")]
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

/// What an operator's command needs in order to reach a node's HTTP port.
pub struct OperatorCredentials {
    pub authorities: Vec<CertificateDer<'static>>,
    pub token: String,
}

impl OperatorCredentials {
    /// With the administrator's token, unless the directory has only the monitor's.
    pub fn load(dir: &Path) -> Result<OperatorCredentials> {
        let is_monitor = !dir.join(TOKEN).exists() && dir.join(MONITOR_TOKEN).exists();
        OperatorCredentials::with_token(dir, if is_monitor { MONITOR_TOKEN } else { TOKEN })
    }

    fn with_token(dir: &Path, name: &str) -> Result<OperatorCredentials> {
        let token = read_token(dir, name)?;
        Ok(OperatorCredentials { authorities: read_certificates(dir, AUTHORITY)?, token })
    }
}

/// What a node needs for its three ports.
pub struct NodeCredentials {
    /// For SQL and HTTP, whose callers prove themselves by a password or the token.
    pub public: Tls,
    pub peer_server: Arc<ServerConfig>,
    pub peer_client: Arc<ClientConfig>,
    pub operator: OperatorCredentials,
    pub tokens: Tokens,
    pub ends_at: SystemTime,
    chain: Vec<CertificateDer<'static>>,
}

/// A clock that reads a time before this release is wrong, as after a dead battery.
fn plausible(time: SystemTime) -> UnixTime {
    const START_OF_2026: Duration = Duration::from_secs(1_767_225_600);
    let time = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    UnixTime::since_unix_epoch(time.max(START_OF_2026))
}

/// The clock by which a node judges its peers' certificates. Past the end of the node's own, it goes
/// no further than most clocks of the cluster. Until those are known it goes by itself, unless it is
/// so far ahead that it must be wrong.
#[derive(Debug)]
struct PlausibleClock {
    now: fn() -> SystemTime,
    ends_at: SystemTime,
}

/// The latest median of the cluster's clocks.
static AGREED_TIME: Mutex<Option<SystemTime>> = Mutex::new(None);
/// No node runs for longer after its certificate has ended.
const LONGEST_NEGLECT: Duration = Duration::from_secs(10 * 365 * 86_400);

pub async fn follow_agreed_time(engine: SqlEngine) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if let Some(lead) = engine.clock_lead() {
            *AGREED_TIME.lock() = Some(SystemTime::now() - lead);
        }
    }
}

impl TimeProvider for PlausibleClock {
    fn current_time(&self) -> Option<UnixTime> {
        let now = (self.now)();
        let believed = AGREED_TIME.lock().or((now < self.ends_at + LONGEST_NEGLECT).then_some(now));
        Some(plausible(now.min(believed.map_or(self.ends_at, |it| it.max(self.ends_at)))))
    }
}

impl NodeCredentials {
    pub fn load(dir: &Path) -> Result<NodeCredentials> {
        NodeCredentials::with_clock(dir, SystemTime::now)
    }

    /// Whether a node with these files would accept another with the same.
    pub fn check(&self) -> Result<()> {
        check_chain(&self.chain, &self.operator.authorities).with_context(|| {
            format!("{NODE} has expired, lacks the name {PEER_NAME}, or no authority in {AUTHORITY} has signed it")
        })
    }

    fn with_clock(dir: &Path, now: fn() -> SystemTime) -> Result<NodeCredentials> {
        let operator = OperatorCredentials::with_token(dir, TOKEN)?;
        let (chain, roots) = (read_certificates(dir, NODE)?, roots_of(&operator.authorities)?);
        let key: PrivateKeyDer = read_pem(&dir.join(NODE_KEY))?.swap_remove(0);
        let ends_at = end_of(&chain[0])?;
        let clock = Arc::new(PlausibleClock { now, ends_at });

        let public = ServerConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut peer_server = ServerConfig::builder_with_details(provider(), clock.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(Arc::new(PeerVerifier::new(roots.clone())?))
            .with_single_cert(chain.clone(), key.clone_key())?;
        let mut peer_client = ClientConfig::builder_with_details(provider(), clock)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key)?;
        // A resumed session verifies no certificate, so an expired one would go on working.
        peer_server.session_storage = Arc::new(NoServerSessionStorage {});
        peer_server.send_tls13_tickets = 0;
        peer_client.resumption = Resumption::disabled();
        Ok(NodeCredentials {
            public: Tls::new(public, &chain[0]),
            peer_server: Arc::new(peer_server),
            peer_client: Arc::new(peer_client),
            operator,
            tokens: Tokens::load(dir)?,
            ends_at,
            chain,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tokio_rustls::{TlsAcceptor, TlsConnector};

    use super::*;

    async fn handshake(caller: &NodeCredentials, callee: &NodeCredentials) -> std::io::Result<()> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let name = PEER_NAME.try_into().unwrap();
        let dial = TlsConnector::from(caller.peer_client.clone()).connect(name, near);
        tokio::try_join!(dial, TlsAcceptor::from(callee.peer_server.clone()).accept(far)).map(drop)
    }

    #[tokio::test]
    async fn a_node_whose_clock_is_decades_wrong_reaches_its_peers() {
        let dir = tempfile::tempdir().unwrap();
        make(dir.path(), Vec::new(), DAY).unwrap();
        let right = NodeCredentials::load(dir.path()).unwrap();
        for clock in [|| SystemTime::UNIX_EPOCH, || SystemTime::now() + 25 * 365 * DAY] {
            let wrong = NodeCredentials::with_clock(dir.path(), clock).unwrap();
            handshake(&wrong, &right).await.unwrap();
            handshake(&right, &wrong).await.unwrap();
        }
    }

    #[tokio::test]
    async fn a_certificate_that_the_authority_gave_to_another_makes_no_node() {
        let dir = tempfile::tempdir().unwrap();
        make(dir.path(), Vec::new(), DAY).unwrap();
        let node = NodeCredentials::load(dir.path()).unwrap();
        let key = rcgen::KeyPair::from_pem(&read(dir.path(), AUTHORITY_KEY).unwrap()).unwrap();
        let authority = rcgen::Issuer::new(issue::authority(), key);
        for (name, is_node) in [(PEER_NAME, true), ("wiki.example.com", false)] {
            let key = rcgen::KeyPair::generate().unwrap();
            let params = rcgen::CertificateParams::new([name.into()]).unwrap();
            let certificate = params.signed_by(&key, &authority).unwrap();
            fs::write(dir.path().join(NODE), certificate.pem()).unwrap();
            fs::write(dir.path().join(NODE_KEY), key.serialize_pem()).unwrap();
            let caller = NodeCredentials::load(dir.path()).unwrap();
            assert_eq!(handshake(&caller, &node).await.is_ok(), is_node, "{name}");
            assert_eq!(caller.check().is_ok(), is_node, "{name}");
        }
    }

    #[tokio::test]
    async fn a_node_that_has_only_its_own_clock_refuses_its_own_expired_certificate() {
        let dir = tempfile::tempdir().unwrap();
        make(dir.path(), Vec::new(), DAY).unwrap();
        let thief = NodeCredentials::load(dir.path()).unwrap();
        let node = NodeCredentials::with_clock(dir.path(), || SystemTime::now() + 2 * DAY).unwrap();
        for refusal in [handshake(&thief, &node).await, handshake(&node, &thief).await] {
            assert!(refusal.unwrap_err().to_string().to_lowercase().contains("expired"));
        }
    }

    #[tokio::test]
    async fn a_peer_shows_its_certificate_at_every_connection() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let dir = tempfile::tempdir().unwrap();
        make(dir.path(), Vec::new(), DAY).unwrap();
        let node = NodeCredentials::load(dir.path()).unwrap();
        let mut eager_client = (*node.peer_client).clone();
        eager_client.resumption = Resumption::default();
        let mut eager_server = (*node.peer_server).clone();
        eager_server.session_storage = rustls::server::ServerSessionMemoryCache::new(64);
        eager_server.send_tls13_tickets = 2;
        for (client, server) in [
            (Arc::new(eager_client), node.peer_server.clone()),
            (node.peer_client.clone(), Arc::new(eager_server)),
        ] {
            for _ in 0..2 {
                let (near, far) = tokio::io::duplex(1 << 16);
                let dial =
                    TlsConnector::from(client.clone()).connect(PEER_NAME.try_into().unwrap(), near);
                let (mut near, mut far) =
                    tokio::try_join!(dial, TlsAcceptor::from(server.clone()).accept(far)).unwrap();
                assert_eq!(far.get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
                // A ticket would arrive ahead of this byte.
                far.write_u8(1).await.unwrap();
                near.read_u8().await.unwrap();
            }
        }
    }

    #[tokio::test]
    async fn a_certificate_that_was_replaced_is_refused_once_it_has_expired() {
        for clock in [|| SystemTime::now() + 2 * DAY, || SystemTime::now() + 20 * DAY] {
            let dir = tempfile::tempdir().unwrap();
            let [old, new] = [DAY, 10 * DAY].map(|lifetime| {
                make(dir.path(), Vec::new(), lifetime).unwrap();
                NodeCredentials::with_clock(dir.path(), clock).unwrap()
            });
            for refusal in [handshake(&old, &new).await, handshake(&new, &old).await] {
                assert!(refusal.unwrap_err().to_string().contains("expired"));
            }
        }
    }
}
