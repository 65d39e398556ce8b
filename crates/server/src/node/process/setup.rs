//! What a process settles before it has a shard.

use std::num::NonZero;
use std::os::unix::fs::MetadataExt;

use anyhow::Result;
use shardline_replication::runs::Sizes;
use shardline_replication::{Config, Incarnation};

use super::{Directory, Storage, cores, disk, memory};
use crate::certs::{Credentials, CurrentRules, RuleFiles};
use crate::node::args::{Args, ColdSizes, Sockets};
use crate::tuning::affinity;

pub struct Setup {
    pub args: Args,
    pub sockets: Sockets,
    pub credentials: Option<Credentials>,
    pub login_rules: Option<CurrentRules>,
    pub directory: Directory,
    pub storage: Storage,
    pub config: Config,
    pub memory_limit: u64,
    pub cores: NonZero<u16>,
}

impl Setup {
    /// Checks the arguments, and locks the data directory.
    pub fn claim(args: Args) -> Result<Setup> {
        let sockets = args.sockets()?;
        let credentials = Credentials::follow(args.certs.as_deref())?;
        let login_rules = args.rule_files().map(RuleFiles::follow).transpose()?;
        let storage = Storage::new(args.log_route(), args.key_file.clone())?;
        let directory = Directory::claim(&args.dir, &storage)?;
        let profile = args.profile(args.name.clone().or_else(|| directory.name()), &sockets);
        directory.take_up_restored_log(&profile.peer_address)?;
        directory.note_copied_files()?;
        directory.set_name(&profile.name)?;

        let mut config = Config::new(profile.clone(), Incarnation(getrandom::u64()?));
        config.secret = getrandom::u64()?;
        config.disk_queue = disk::longest_queue(args.nodes_on_disk);
        config.cpu_queue = affinity::longest_queue(args.nodes_on_disk);
        config.seeds =
            args.join.iter().filter(|&seed| *seed != profile.peer_address).cloned().collect();
        config.first_peer = super::first_peer::recall(&args.dir);
        config.disk = std::fs::metadata(directory.log()).or_else(|_| args.dir.metadata())?.dev();
        config.is_copy = directory.is_copy(&profile.peer_address);
        config.is_put_back = directory.is_put_back(&profile.peer_address);
        config.marks = super::unwitnessed::read_marks(&directory.log())?;
        if let Some(bytes) = args.checkpoint_bytes {
            config.checkpoint_bytes = bytes.as_u64();
        }
        config.rebuild_rate = args.rebuild_rate.unwrap_or(config.rebuild_rate);
        config.share_threshold = args.share_threshold.unwrap_or(config.share_threshold);
        config.split_bytes = (!args.no_splits).then(|| args.split_size.as_u64() as usize);
        let memory_limit = args.memory_limit.map_or_else(memory::default_limit, |it| it.as_u64());
        config.backlog_bytes = memory_limit / 16;
        config.backlog_file_bytes = args.max_archive_backlog.map(|it| it.as_u64());
        config.cold_rows = args.cold_rows.map(|sizes| match sizes {
            ColdSizes::Real => Config::sizes_for(memory_limit),
            ColdSizes::Tiny => Sizes::TINY,
        });
        config.files = super::cold_files::take_inventory(&directory.log())?;
        config.file_cache_bytes = (memory_limit / 3) as usize;
        let cores = (args.cores.and_then(NonZero::new))
            .unwrap_or_else(|| cores::by_default(args.nodes_on_disk, memory_limit));
        Ok(Setup {
            args,
            sockets,
            credentials,
            login_rules,
            directory,
            storage,
            config,
            memory_limit,
            cores,
        })
    }
}
