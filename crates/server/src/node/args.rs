//! The command line of `shardline node`, and the addresses that follow from it.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Result, bail};
use bytesize::ByteSize;
use shardline_admission::DEFAULT_MAX_WAIT;
use shardline_postgres::Network;
use shardline_replication::{Profile, Release};
use shardline_wal::Route;

use super::process::cores;
use crate::certs::RuleFiles;
use crate::ports;

#[derive(clap::Args)]
pub struct Args {
    /// Where the node keeps its data. With an empty one it waits to join or to bootstrap a cluster.
    #[arg(long, default_value = "data/node")]
    pub dir: PathBuf,
    /// The node's name, for life [default: the name in --dir, or else its advertised peer address]
    #[arg(long)]
    pub name: Option<String>,
    /// Nodes with one label never hold both replicas of a partition [default: the advertised host]
    #[arg(long, value_name = "LABEL")]
    machine: Option<String>,
    /// The machine's availability zone. A cluster with three survives the loss of any one.
    #[arg(long, value_name = "LABEL", value_parser = zone_label)]
    zone: Option<String>,
    /// The peer addresses of some nodes of the cluster. The node's own may be among them.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = host_and_port)]
    pub join: Vec<String>,
    /// How many threads hold rows and serve clients. It can change at any restart [default: most
    /// of the CPUs, divided by --nodes-on-disk, and at most one for each 512 MiB of --memory-limit]
    #[arg(long, value_name = "COUNT", env = "SHARDLINE_CORES")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(cores::MOST)))]
    pub cores: Option<u16>,
    /// Writes the log through the page cache, as on a file system without direct I/O.
    #[arg(long)]
    no_direct_io: bool,

    /// The address to listen on.
    #[arg(long, value_name = "IP", default_value = "127.0.0.1", help_heading = "Addresses")]
    listen: IpAddr,
    /// The port for SQL. Peers use the one 2000 above it, and HTTP the one 4000 above.
    #[arg(long, default_value_t = ports::DEFAULT_SQL, help_heading = "Addresses")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(ports::HIGHEST_SQL)))]
    port: u16,
    /// The host by which others reach this node [default: the address it listens on]
    #[arg(long, value_name = "HOST", help_heading = "Addresses")]
    advertise: Option<String>,
    /// Listens here for SQL, in place of --listen and --port.
    #[arg(long, value_name = "IP:PORT", help_heading = "Addresses")]
    sql_listen: Option<SocketAddr>,
    /// Listens here for other nodes, in place of --listen and --port.
    #[arg(long, value_name = "IP:PORT", help_heading = "Addresses")]
    peer_listen: Option<SocketAddr>,
    /// Listens here for HTTP, in place of --listen and --port.
    #[arg(long, value_name = "IP:PORT", help_heading = "Addresses")]
    http_listen: Option<SocketAddr>,
    /// What other nodes dial, if a proxy or a translated address stands between.
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, help_heading = "Addresses")]
    advertise_peer: Option<String>,

    /// The files of `shardline certs`. They turn on TLS and credentials on all three ports.
    #[arg(long, value_name = "DIR", env = "SHARDLINE_CERTS", help_heading = "Security")]
    pub certs: Option<PathBuf>,
    /// Listens beyond loopback without --certs: whoever can connect has full control.
    /// With --certs, it only lets the superuser in over loopback without its password.
    #[arg(long, help_heading = "Security")]
    pub insecure: bool,
    /// Who may log in, from where and how, in the form of PostgreSQL's pg_hba.conf. SIGHUP rereads it.
    #[arg(long, value_name = "FILE", env = "SHARDLINE_HBA_FILE", help_heading = "Security")]
    pub hba_file: Option<PathBuf>,
    /// The authorities that sign SQL clients' certificates. The cluster's own may not be among them.
    #[arg(long, value_name = "FILE", requires_all = ["hba_file", "certs"], help_heading = "Security")]
    pub ssl_ca_file: Option<PathBuf>,
    /// Those authorities' lists of revoked certificates.
    #[arg(long, value_name = "FILE", requires = "ssl_ca_file", help_heading = "Security")]
    pub ssl_crl_file: Option<PathBuf>,
    /// The addresses or ranges of load balancers that begin each SQL connection with a PROXY header.
    /// They can pass for any client, so name no others.
    #[arg(long, value_name = "CIDR", value_delimiter = ',', help_heading = "Security")]
    pub proxy_protocol: Vec<Network>,
    /// Encrypts the log with the first key in this file. Any others only decrypt.
    #[arg(long, value_name = "FILE", env = "SHARDLINE_KEY_FILE", help_heading = "Security")]
    pub key_file: Option<PathBuf>,

    /// Above this, writes that add data are refused [default: 80% of the machine's memory]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    pub memory_limit: Option<ByteSize>,
    /// Moves old rows to files on the node's disk, so that tables can outgrow memory. It is off because a partition
    /// with files takes minutes for each GB to split. Turn it on, on every node, if a history would not fit in memory.
    #[arg(long, value_name = "SIZES", env = "SHARDLINE_COLD_ROWS", help_heading = "Limits")]
    // What it gains and what still fails are measured in `journal/cold-rows-under-load.md`.
    pub cold_rows: Option<ColdSizes>,
    /// The changes that this node's primaries keep for replication slots. Beyond it the oldest are
    /// dropped, and the slots that still needed them are invalidated [default: an eighth of --memory-limit]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    pub max_feed_bytes: Option<ByteSize>,
    /// How much of its disk the node fills with changes for an archive that is away. Beyond it the archive gets
    /// a gap [default: a quarter of the space that its rows leave]
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    pub max_archive_backlog: Option<ByteSize>,
    /// How many bytes a second the node receives, or sends, to rebuild and move replicas [default: 100MB]
    #[arg(long, value_name = "SIZE", value_parser = rebuild_rate, help_heading = "Limits")]
    pub rebuild_rate: Option<u64>,
    /// The most SQL connections at once.
    #[arg(long, value_name = "COUNT", default_value_t = 10_000, help_heading = "Limits")]
    pub max_connections: usize,
    /// How long a transaction may wait to start on an overloaded node, before it gets 40001. Keep it
    /// under two thirds of the clients' timeout.
    #[arg(long, value_name = "TIME", default_value_t = DEFAULT_MAX_WAIT.into(), help_heading = "Limits")]
    pub max_queue_wait: humantime::Duration,
    /// How many nodes have their data on this node's disk. The more, the fewer cores it takes; and
    /// beyond 32, the longer it waits for a silent partner.
    #[arg(long, value_name = "COUNT", default_value_t = 1, help_heading = "Limits")]
    pub nodes_on_disk: u32,
    /// The log grows by at least this much between checkpoints.
    #[arg(long, value_name = "SIZE", help_heading = "Limits")]
    pub checkpoint_bytes: Option<ByteSize>,
    /// Partitions split when they outgrow this, and when they are too few for the nodes.
    #[arg(long, value_name = "SIZE", default_value = "2GiB", help_heading = "Limits")]
    pub split_size: ByteSize,
    /// Keeps the number of partitions as it is. Give it to every node.
    #[arg(long, conflicts_with = "split_size", help_heading = "Limits")]
    pub no_splits: bool,

    /// How to write messages to standard error.
    #[arg(long, value_enum, default_value_t = LogFormat::Text, help_heading = "Messages")]
    pub log_format: LogFormat,
    /// The least important messages to write: error, warn, info, debug or trace.
    #[arg(long, env = "SHARDLINE_LOG", default_value = "info", help_heading = "Messages")]
    pub log_level: tracing::Level,
    /// Writes logins, changes of the schema and uses of chosen tables to DIR/audit. Give it to every node.
    #[arg(long, help_heading = "Messages")]
    // Off by default, since its files are never deleted; see `journal/statistics-and-audit.md`.
    pub audit_log: bool,
    /// Splits a counter into shares from this many additions a second, so that tests can reach that.
    #[arg(long, hide = true)]
    pub share_threshold: Option<u32>,
    /// Leaves the terminal's session, so that closing the terminal does not end the node.
    #[arg(long, hide = true)]
    pub detach: bool,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum ColdSizes {
    Real,
    /// A few rows fill a file, so that tests reach merges.
    #[value(hide = true)]
    Tiny,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    /// A line of text with key=value fields.
    Text,
    /// A JSON object a line.
    Json,
}

pub fn zone_label(label: &str) -> Result<String> {
    if label.is_empty() || label.contains(|c: char| c == ',' || c.is_whitespace() || c.is_control())
    {
        bail!("a zone's label is one word, with no comma");
    }
    Ok(label.into())
}

fn rebuild_rate(size: &str) -> Result<u64> {
    match size.parse::<ByteSize>() {
        Ok(rate) if rate >= ByteSize::kb(100) => Ok(rate.as_u64()),
        _ => bail!("expected a size of at least 100kB, such as 100MB"),
    }
}

fn host_and_port(address: &str) -> Result<String> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(address.into()),
        _ => bail!("expected HOST:PORT"),
    }
}

/// Where a node listens.
pub struct Sockets {
    pub sql: SocketAddr,
    pub peer: SocketAddr,
    pub http: SocketAddr,
}

impl Args {
    pub fn log_route(&self) -> Route {
        if self.no_direct_io { Route::PageCache } else { Route::Direct }
    }

    pub fn rule_files(&self) -> Option<RuleFiles> {
        self.hba_file.clone().map(|rules| RuleFiles {
            rules,
            authorities: self.ssl_ca_file.clone(),
            revocations: self.ssl_crl_file.clone(),
            certs: self.certs.clone(),
        })
    }

    pub fn sockets(&self) -> Result<Sockets> {
        let socket = |given: Option<SocketAddr>, offset| {
            let socket = given.unwrap_or(SocketAddr::new(self.listen, self.port + offset));
            if !socket.ip().is_loopback() && self.certs.is_none() && !self.insecure {
                bail!(
                    "refusing to listen on {socket}, where anyone could read and change the data. \
                     Run `shardline certs` and give --certs, or give --insecure"
                );
            }
            Ok(socket)
        };
        Ok(Sockets {
            sql: socket(self.sql_listen, 0)?,
            peer: socket(self.peer_listen, ports::PEER_OFFSET)?,
            http: socket(self.http_listen, ports::HTTP_OFFSET)?,
        })
    }

    /// `name` is the one that the node has been given, now or earlier.
    pub fn profile(&self, name: Option<String>, sockets: &Sockets) -> Profile {
        let peer_address =
            self.advertise_peer.clone().unwrap_or_else(|| self.advertised(sockets.peer));
        let (host, _) = peer_address.rsplit_once(':').expect("an address has a port");
        Profile {
            name: name.unwrap_or_else(|| peer_address.clone()),
            machine: self.machine.clone().unwrap_or_else(|| host.to_owned()),
            zone: self.zone.clone(),
            sql_address: self.advertised(sockets.sql),
            http_address: self.advertised(sockets.http),
            peer_address,
            release: Release::default(),
        }
    }

    fn advertised(&self, socket: SocketAddr) -> String {
        let host = match &self.advertise {
            Some(host) => host.clone(),
            None if socket.ip().is_unspecified() => {
                rustix::system::uname().nodename().to_string_lossy().into_owned()
            }
            None => socket.ip().to_string(),
        };
        match host.parse() {
            Ok(ip) => SocketAddr::new(ip, socket.port()).to_string(),
            Err(_) => format!("{host}:{}", socket.port()),
        }
    }
}
