//! `shardline standby`, and what `cluster status` says of one. See `node::standby` for the nodes' part.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::Serialize;
use shardline_archive::Point;
use shardline_backup::Instant;

use super::archiving::source;
use super::restoring::{plan, replace_logs, survey_without};
use super::survey::Survey;
use super::target::{CommonArgs, Target};
use crate::http::client::{Api, for_all};
use crate::http::standby::STANDBY;
use crate::node::restoring::Purpose;
use crate::node::standby::{Promotion, Report, Role};

#[derive(clap::Args)]
pub struct Standby {
    #[command(flatten)]
    target: shardline_client::Target,
    /// The archive to follow: a directory that all nodes share, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: PathBuf,
    /// The file with the archive's key, here and on every node
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Loads a standby anew, by the HTTP address of one of its nodes, and those of any empty ones to add
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', conflicts_with = "endpoints")]
    reload: Vec<String>,
    /// Nodes that are to be part of it no longer
    #[arg(long, value_name = "NODE", value_delimiter = ',', requires = "reload")]
    without: Vec<String>,
    #[command(flatten)]
    common: CommonArgs,
}

pub fn standby(args: Standby) -> Result<()> {
    let Standby { target: sql, from, key_file, reload, without, common } = args;
    let source = source(&from, key_file.as_deref())?;
    let (purpose, addresses) = match reload.is_empty() {
        true => (Purpose::Standby, shardline_backup::http_addresses(&sql)?),
        false => (Purpose::Reload, reload),
    };
    let check = |target: &Target| {
        if purpose == Purpose::Standby {
            return shardline_backup::require_empty(&sql);
        }
        let roles = Roles::of_standby(&target.api, &target.survey().require_answer()?);
        ensure!(roles.is_some(), "the cluster is not a standby, so nothing was changed");
        Ok(())
    };
    let mut target = Target::at(addresses, &common)?;
    check(&target)?;
    let (survey, _) = survey_without(&target, &without)?;
    let (roles, instant) = (Roles::ask(&target.api, &survey), Instant::find(source, None)?);
    for (name, Report { fetched, origin, .. }) in roles.reports() {
        ensure!(
            origin.is_none_or(|it| it == instant.origin),
            "that is the archive of another cluster than {name} follows, so nothing was changed. To \
             follow it, empty the standby's nodes and bootstrap them again"
        );
        let Point { archive, clock, time, .. } = instant.point;
        ensure!(
            if archive == fetched.archive { clock >= fetched.clock } else { time >= fetched.time },
            "{name} has the commits up to {}, and that archive only up to {time}, so nothing was changed",
            fetched.time
        );
    }
    let plan = plan(&target.api, &survey, instant, purpose)?;
    replace_logs(&mut target, &survey, &plan, common.timeout, check)?;
    let survey = Survey::take(&target.api, &survey.addresses());
    target.deadline.wait("catching up with the old rows", || {
        Ok(Roles::ask(&target.api, &survey).behind_kept_copies())
    })?;
    Roles::ask(&target.api, &survey).describe(&survey).iter().for_each(|line| println!("{line}"));
    Ok(())
}

/// From the nodes that are, or have been, part of a standby, by name.
#[derive(Serialize)]
pub struct Roles(pub BTreeMap<String, Role>);

impl Roles {
    pub fn ask(api: &Api, survey: &Survey) -> Roles {
        let roles = for_all(&survey.answers, |status| {
            let name = &status.profile.name;
            Some((name.clone(), api.get::<Option<Role>>(survey.address_of(name)?, STANDBY).ok()??))
        });
        Roles(roles.into_iter().flatten().collect())
    }

    /// None unless the cluster is a standby.
    pub fn of_standby(api: &Api, survey: &Survey) -> Option<Roles> {
        let may_be = survey.answers.iter().all(|status| status.copies.is_empty());
        let roles = may_be.then(|| Roles::ask(api, survey));
        roles.filter(|it| it.reports().next().is_some() && it.promotion().is_none())
    }

    pub fn reports(&self) -> impl Iterator<Item = (&String, &Report)> {
        self.0.iter().filter_map(|(name, role)| match role {
            Role::Standby(report) => Some((name, &**report)),
            Role::Promoted(_) => None,
        })
    }

    pub fn promotion(&self) -> Option<&Promotion> {
        self.0.values().find_map(|role| match role {
            Role::Standby(_) => None,
            Role::Promoted(promotion) => Some(promotion),
        })
    }

    /// The node that has fetched least.
    pub fn slowest(&self) -> Option<(&String, &Report)> {
        self.reports().min_by_key(|(_, report)| report.fetched.clock)
    }

    /// The nodes whose copy in use lacks commits that some kept one has.
    fn behind_kept_copies(&self) -> Vec<String> {
        let kept = self.reports().flat_map(|(_, report)| &report.kept);
        let goal = kept.map(|it| it.fetched.clock).max();
        let behind = self.reports().filter(|(_, report)| Some(report.fetched.clock) < goal);
        behind
            .map(|(name, it)| format!("{name} has the commits up to {}", it.fetched.time))
            .collect()
    }

    /// The members that could take no part in a promotion.
    pub fn absences(&self, survey: &Survey) -> Vec<String> {
        let absent = survey.members.keys().filter(|name| !self.0.contains_key(*name));
        let describe = |name: &String| match survey.answer_of(name) {
            Some(_) => format!("{name} has none of the standby's rows"),
            None => format!("{name} does not answer"),
        };
        absent.map(describe).collect()
    }

    pub fn problems(&self, survey: &Survey) -> Vec<String> {
        let errors = self.reports().flat_map(|(name, report)| {
            report.errors.values().map(move |error| format!("{name}: {error}"))
        });
        let held = self.reports().any(|(_, report)| report.is_held);
        let held = held.then(|| "a promotion has begun; `cluster promote` finishes it".into());
        self.absences(survey).into_iter().chain(errors).chain(held).collect()
    }

    pub fn describe(&self, survey: &Survey) -> Vec<String> {
        let summary = self.slowest().map(|(_, Report { place, fetched, .. })| {
            let (time, lag) = (fetched.time, fetched.time.age().as_secs_f64());
            format!("The cluster is a standby of {place}. It has the commits up to {time}, {lag:.1} s ago.")
        });
        summary
            .into_iter()
            .chain(self.problems(survey).iter().map(|it| format!("  {it}")))
            .collect()
    }
}
