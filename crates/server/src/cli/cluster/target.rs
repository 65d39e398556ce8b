//! The cluster that a command is about: one in a directory on this machine, or one by address.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use shardline_replication::MemberState;

use super::local::{self, Local};
use super::progress::Deadline;
use super::survey::Survey;
use crate::http::client::Api;

pub const DEFAULT_DIR: &str = "data";

#[derive(clap::Args)]
pub struct TargetArgs {
    /// The directory of a cluster on this machine.
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// In place of --dir: the HTTP address of a node, or of several in case some are down.
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "dir")]
    address: Vec<String>,
    #[command(flatten)]
    common: CommonArgs,
}

#[derive(clap::Args)]
pub struct CommonArgs {
    /// The files of `shardline certs`, for nodes that have them.
    #[arg(long, value_name = "DIR", env = "SHARDLINE_CERTS")]
    pub certs: Option<PathBuf>,
    /// How long to wait before giving up. What has begun goes on, and the command can be repeated.
    #[arg(long, value_name = "SECONDS", default_value = "600", value_parser = seconds)]
    pub timeout: Duration,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Selection {
    /// The node's index or name.
    #[arg(long)]
    pub node: Option<String>,
    /// In place of --node: every node of this zone.
    #[arg(long, value_name = "LABEL")]
    pub zone: Option<String>,
}

pub fn seconds(text: &str) -> Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse::<f64>()?.min(1e9))?)
}

pub struct Target {
    pub api: Api,
    pub local: Option<Local>,
    addresses: Vec<String>,
    pub deadline: Deadline,
}

impl Target {
    pub fn open(TargetArgs { dir, address, common }: TargetArgs) -> Result<Target> {
        if address.is_empty() {
            return Target::local(Local::open(&dir)?, common.timeout);
        }
        Target::at(address, &common)
    }

    pub fn at(addresses: Vec<String>, common: &CommonArgs) -> Result<Target> {
        let (api, deadline) = (Api::new(common.certs.as_deref())?, Deadline::after(common.timeout));
        Ok(Target { api, local: None, addresses, deadline })
    }

    pub fn local(local: Local, timeout: Duration) -> Result<Target> {
        let (api, deadline) = (Api::new(local.layout.certs.as_deref())?, Deadline::after(timeout));
        Ok(Target { api, local: Some(local), addresses: Vec::new(), deadline })
    }

    pub fn survey(&self) -> Survey {
        let Some(local) = &self.local else { return Survey::take(&self.api, &self.addresses) };
        let (running, dead): (Vec<u16>, Vec<u16>) =
            local.layout.nodes.iter().partition(|&&index| local.is_running(index));
        let running: Vec<_> = running.into_iter().map(|index| local.http_address(index)).collect();
        let mut survey = Survey::take(&self.api, &running);
        let dead = dead.into_iter().map(|index| (local.http_address(index), "not running".into()));
        survey.silent.extend(dead);
        survey
    }

    /// Waits until `goal` finds no obstacle in a survey.
    pub fn wait(&self, doing: &str, mut goal: impl FnMut(&Survey) -> Vec<String>) -> Result<()> {
        self.deadline.wait(doing, || Ok(goal(&self.survey())))
    }

    /// The names of the members that an operator means. There is at least one.
    pub fn select(&self, survey: &Survey, selection: &Selection) -> Result<Vec<String>> {
        let Some(zone) = &selection.zone else {
            return selection.node.iter().map(|node| self.member_named(survey, node)).collect();
        };
        let inside = survey.members.iter().filter(|(_, member)| {
            member.state != MemberState::Removed && member.profile.zone.as_ref() == Some(zone)
        });
        let names = Vec::from_iter(inside.map(|(name, _)| name.clone()));
        ensure!(
            !names.is_empty(),
            "the cluster has no zone {zone}; `shardline cluster status` lists them"
        );
        Ok(names)
    }

    /// The name of the member that an operator means by a name, an index or one of its addresses.
    pub fn member_named(&self, survey: &Survey, given: &str) -> Result<String> {
        let by_index = given.parse().ok().map(local::name);
        let meant = survey.members.values().map(|member| &member.profile).find(|profile| {
            [&profile.name, &profile.peer_address, &profile.http_address].contains(&&given.into())
                || by_index.as_ref() == Some(&profile.name)
        });
        match meant {
            Some(profile) => Ok(profile.name.clone()),
            None => bail!("the cluster has no node {given}; `shardline cluster status` lists them"),
        }
    }
}
