//! How Shardline's own tools reach a cluster: as ordinary PostgreSQL clients.
//!
//! They have no private way in, so they need the same credentials as anyone else, and the
//! benchmark measures PostgreSQL with the very code that measures Shardline.

mod failure;
pub mod feed;
mod patience;
mod pem;
mod retrying;
pub mod wire;

use std::path::PathBuf;
use std::pin::pin;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::{Either, select};
use tokio::sync::RwLock;
use tokio::task::AbortHandle;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::TlsConnector;

pub use failure::Failure;
pub use patience::Patience;
pub use pem::{read_file, read_pem};
pub use retrying::RetryingConnection;
use wire::Wire;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const CHECK_EVERY: Duration = Duration::from_secs(5);

/// The command-line options that name a cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct Target {
    /// Nodes to connect to; 127.0.0.1:5433-5436 names four
    #[arg(value_name = "HOST:PORT", default_value = "127.0.0.1:5433")]
    endpoints: Vec<Endpoints>,
    /// The role to connect as; its password, if any, is read from PGPASSWORD
    #[arg(long, env = "PGUSER", default_value = "shardline")]
    user: String,
    /// The database to connect to
    #[arg(long, env = "PGDATABASE", default_value = "shardline")]
    database: String,
    /// Require TLS, and trust the certificates signed by this authority
    #[arg(long, env = "PGSSLROOTCERT", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// With --ca: a client certificate, for a node whose rules ask for one
    #[arg(long, env = "PGSSLCERT", value_name = "FILE")]
    ssl_cert: Option<PathBuf>,
    /// That certificate's private key, if it is in another file
    #[arg(long, env = "PGSSLKEY", value_name = "FILE")]
    ssl_key: Option<PathBuf>,
}

impl Target {
    pub fn database(&self) -> &str {
        &self.database
    }
}

#[derive(Clone, Debug)]
struct Endpoints {
    host: String,
    ports: std::ops::RangeInclusive<u16>,
}

impl FromStr for Endpoints {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, ports) = text.rsplit_once(':').context("expected HOST:PORT")?;
        let (first, last) = ports.split_once('-').unwrap_or((ports, ports));
        let ports = first.parse()?..=last.parse()?;
        ensure!(!ports.is_empty(), "the range of ports is empty");
        Ok(Self { host: host.trim_matches(['[', ']']).to_owned(), ports })
    }
}

/// The nodes of a cluster, and all that is needed to log in to them.
#[derive(Clone)]
pub struct Cluster {
    addresses: Vec<String>,
    login: Config,
    tls: Arc<rustls::ClientConfig>,
    /// Each request shares it, but for one that has found no room beside the others.
    turns: Arc<RwLock<()>>,
}

impl Cluster {
    pub fn new(target: &Target) -> Result<Self> {
        let mut login = Config::new();
        login.user(&target.user).dbname(&target.database).ssl_mode(SslMode::Disable);
        // A machine that lost its power, and is back, takes new logins but never closes the old ones.
        login.keepalives_idle(CHECK_EVERY);
        if let Ok(password) = std::env::var("PGPASSWORD") {
            login.password(password);
        }
        let mut roots = rustls::RootCertStore::empty();
        if let Some(path) = &target.ca {
            login.ssl_mode(SslMode::Require);
            read_pem(path)?.into_iter().try_for_each(|it| roots.add(it))?;
        }
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = rustls::crypto::ring::default_provider().into();
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let tls = match target.ssl_cert.as_ref().filter(|_| target.ca.is_some()) {
            Some(path) => {
                let key = read_pem(target.ssl_key.as_ref().unwrap_or(path))?.remove(0);
                tls.with_client_auth_cert(read_pem(path)?, key)
                    .with_context(|| format!("could not use {} with its key", path.display()))?
            }
            None => tls.with_no_client_auth(),
        };

        let addresses = target.endpoints.iter().flat_map(|Endpoints { host, ports }| {
            ports.clone().map(move |port| match host.contains(':') {
                true => format!("[{host}]:{port}"),
                false => format!("{host}:{port}"),
            })
        });
        Ok(Self {
            addresses: addresses.collect(),
            login,
            tls: Arc::new(tls),
            turns: Arc::default(),
        })
    }

    /// The same nodes and login, for another database.
    pub fn with_database(&self, name: &str) -> Self {
        let mut cluster = self.clone();
        cluster.login.dbname(name);
        cluster
    }

    /// The same, with settings that override any that a role or a database has stored.
    pub fn with_settings(&self, settings: &[(&str, &str)]) -> Self {
        let mut cluster = self.clone();
        let options =
            settings.iter().map(|(name, it)| format!("-c {name}={}", it.replace(' ', "\\ ")));
        cluster.login.options(Vec::from_iter(options).join(" "));
        cluster
    }

    pub fn user(&self) -> &str {
        self.login.get_user().unwrap_or_default()
    }

    pub fn database(&self) -> &str {
        self.login.get_dbname().unwrap_or_default()
    }

    pub fn node_count(&self) -> usize {
        self.addresses.len()
    }

    /// Numbers wrap around, so counting up visits all the nodes in turn.
    pub fn address(&self, node: usize) -> &str {
        &self.addresses[node % self.addresses.len()]
    }

    pub async fn connect_to(&self, node: usize) -> Result<Connection, Failure> {
        self.connect_at(self.address(node)).await
    }

    /// Connects to any node of the cluster, whether or not the command line named it.
    pub async fn connect_at(&self, address: &str) -> Result<Connection, Failure> {
        let Ok(Endpoints { host, ports }) = address.parse() else {
            return Err(Failure::Rejected(format!("{address} is not HOST:PORT")));
        };
        let mut config = self.login.clone();
        config.host(host).port(*ports.start());
        let tls = MakeRustlsConnect::new((*self.tls).clone());
        let connecting = tokio::time::timeout(CONNECT_TIMEOUT, config.connect(tls));
        match connecting.await {
            Ok(Ok((client, driver))) => {
                let driver = tokio::spawn(driver).abort_handle();
                Ok(Connection { client, driver, address: address.to_owned() })
            }
            Ok(Err(error)) => {
                Err(Failure::from(error).during(&format!("could not connect to {address}")))
            }
            Err(_) => Err(Failure::Lost(format!("could not connect to {address} in time"))),
        }
    }

    /// The same, for a caller that writes its own messages.
    pub async fn open_wire(&self, address: &str) -> Result<Wire, Failure> {
        let tls = TlsConnector::from(self.tls.clone());
        let tls = Some(&tls).filter(|_| self.login.get_ssl_mode() == SslMode::Require);
        let mut parameters = vec![("database", self.database())];
        parameters.extend(self.login.get_options().map(|options| ("options", options)));
        let open = async {
            let mut wire = Wire::open(address, tls).await?;
            let password = self.login.get_password().unwrap_or_default();
            wire.log_in(self.user(), password, &parameters).await.map(|()| wire)
        };
        let doing = format!("could not connect to {address}");
        match tokio::time::timeout(CONNECT_TIMEOUT, open).await {
            Ok(opened) => opened.map_err(|error| Failure::from(error).during(&doing)),
            Err(_) => Err(Failure::Lost(format!("{doing} in time"))),
        }
    }

    /// Awaits work on a connection to `address`, unless that node stops answering. Slow work cannot
    /// be told from a frozen node by its own silence, so every few seconds this logs in there anew.
    pub async fn while_alive<T>(
        &self,
        address: &str,
        work: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        let watch = async {
            loop {
                tokio::time::sleep(CHECK_EVERY).await;
                if let Err(lost @ Failure::Lost(_)) = self.connect_at(address).await {
                    return lost.during("the node has stopped answering");
                }
            }
        };
        match select(pin!(work), pin!(watch)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right((lost, _)) => Err(lost),
        }
    }

    /// To be held during a request. With `is_alone`, this tool has no other under way.
    pub async fn turn(&self, is_alone: bool) -> impl Sized + use<> {
        match is_alone {
            true => (Some(self.turns.clone().write_owned().await), None),
            false => (None, Some(self.turns.clone().read_owned().await)),
        }
    }

    /// Connects to the first node that answers, starting at `first`.
    pub async fn connect(&self, first: usize) -> Result<Connection> {
        self.first_to_answer(first, |node| self.connect_to(node)).await
    }

    /// The same, with any way to connect to a node.
    pub async fn first_to_answer<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        first: usize,
        connect: impl Fn(usize) -> F,
    ) -> Result<T> {
        let mut node = first;
        loop {
            match connect(node).await {
                Ok(connection) => return Ok(connection),
                Err(failure) if failure.is_final() || node + 1 == first + self.addresses.len() => {
                    bail!(failure)
                }
                Err(_) => node += 1,
            }
        }
    }
}

/// A connection whose socket closes when it is dropped, even while the server owes a reply.
/// That is what frees the locks of an abandoned transaction.
pub struct Connection {
    client: Client,
    driver: AbortHandle,
    address: String,
}

impl Connection {
    pub fn address(&self) -> &str {
        &self.address
    }
}

impl std::ops::Deref for Connection {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.driver.abort();
    }
}
