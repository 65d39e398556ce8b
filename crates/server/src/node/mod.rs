//! `shardline node`. The [`process`] has what there is one of: the directory, the log, the ports, the
//! links to peers and the memory limit. A [`shard`] is a thread with its own rows and clients.
//!
//! The process's tasks run on the first shard's thread. The disk, HTTP and the archive have a thread each, and
//! reach the shards only through queues.
//!
//! There is no orderly shutdown. A node must survive a power cut anyway, so every stop is one, and
//! recovery is tested each time that it starts. Only a node without a witness first records that it ends.

mod args;
mod audit_log;
mod messages;
mod panics;
mod process;
mod shard;

use std::convert::Infallible;
use std::process::ExitCode;

use anyhow::Result;
use rustix::fs::Mode;
use rustix::process::umask;
use shardline_replication::ShardId;
use tracing::error;

pub use args::{Args, zone_label};
pub use audit_log::is_audit_failing;
pub use process::proxies::skip_any_header;
pub use process::{
    Directory, Handle, ReplayProgress, Server, StoredFiles, default_limit, restoring, standby,
};
pub use shard::Shard;

use crate::tuning::huge_pages;
use process::{Setup, disk};

pub fn run(args: Args) -> ExitCode {
    huge_pages::start_small();
    std::sync::LazyLock::force(&restoring::STARTED_AS);
    // Its files hold rows and verifiers, and its directory or its archive's may be open to all users.
    umask(umask(Mode::RWXO) | Mode::RWXO);
    crate::ports::reserve_descriptors(args.max_connections);
    messages::start(&args);
    process::proxies::name_proxies(args.proxy_protocol.clone());
    let audit_log = args.audit_log.then(|| audit_log::start(args.dir.join("audit")));
    panics::install_hook();

    let Err(error) = audit_log.transpose().and_then(|_| serve(args));
    error!("{error:#}");
    if disk::is_disk_failure(&error) { disk::DISK_FAILED.into() } else { ExitCode::FAILURE }
}

fn serve(args: Args) -> Result<Infallible> {
    // One that has restarted itself has its session already.
    if args.detach
        && let Err(error) = rustix::process::setsid()
        && error != rustix::io::Errno::PERM
    {
        return Err(error.into());
    }
    let setup = Setup::claim(args)?;
    let (failures, failed) = std::sync::mpsc::channel();
    shard::spawn_thread(ShardId::FIRST, failures.clone(), || process::serve(setup, failures))?;
    Err(failed.recv()?)
}
