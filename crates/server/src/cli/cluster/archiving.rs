//! `shardline backup --continuous`, and what `cluster status` says of the archive.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shardline_archive::{Contents, Report, Setting, Source};
use shardline_keys::Keyring;
use shardline_replication::MemberState;

use super::survey::Survey;
use super::target::{CommonArgs, Target};
use crate::http::archive::{ARCHIVE, ArchiveOrder};
use crate::http::client::{Api, for_all};
use crate::text::count;

pub const HEADING: &str = "Continuous archive";
const STUCK_AFTER: Duration = Duration::from_mins(2);
const LEAST_KEEP: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Backup {
    #[command(flatten)]
    dump: shardline_backup::BackupArgs,
    /// Has the cluster archive every change from now on, and returns once it can be restored
    #[arg(long, help_heading = HEADING)]
    continuous: bool,
    /// How far back it can be restored, such as 36h [default: as it is; 7days for a new archive;
    /// everything after --stop]
    #[arg(long, value_name = "TIME", requires = "continuous", help_heading = HEADING)]
    #[arg(value_parser = time_to_keep)]
    keep: Option<Duration>,
    /// Encrypts it with the first key in this file. With --continuous, every node must have the file
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// Ends archiving. What has been archived stays
    #[arg(long, conflicts_with = "continuous", help_heading = HEADING)]
    stop: bool,
    #[command(flatten, next_help_heading = HEADING)]
    common: CommonArgs,
}

fn time_to_keep(text: &str) -> Result<Duration> {
    let keep = humantime::parse_duration(text).ok().filter(|&it| it >= LEAST_KEEP);
    keep.context("expected a time of at least 10s, such as 36h or 7days")
}

pub fn source(place: &Path, key_file: Option<&Path>) -> Result<Source> {
    let place = place.to_str().context("the place's name is not UTF-8")?.parse()?;
    Ok(Source { place, key_file: key_file.map(std::path::absolute).transpose()? })
}

pub fn backup(Backup { dump, continuous, keep, key_file, stop, common }: Backup) -> Result<()> {
    if !continuous && !stop {
        ensure!(!dump.to.starts_with("s3://"), "only a --continuous backup can go to S3");
        let keys = key_file.as_deref().map(Keyring::read).transpose()?;
        return shardline_backup::backup(dump, keys.as_ref());
    }
    let source = source(&dump.to, key_file.as_deref())?;
    let target = Target::at(shardline_backup::http_addresses(&dump.target)?, &common)?;
    let survey = target.survey().require_answer()?;
    let current = Reports::ask(&target.api, &survey).setting().cloned();
    let set = |setting| {
        let (address, order) = (&survey.addresses()[0], ArchiveOrder::Set(setting));
        target.api.post(address, ARCHIVE, &order, target.deadline.left())
    };
    let place = source.place.clone();
    if let Some(Setting { source: Source { place: other, .. }, .. }) = &current {
        ensure!(*other == place, "the cluster archives to {other}; give that and --stop to end it");
    }
    if stop {
        set(None)?;
        target.wait("stopping", |survey| {
            // A drained node may not be sent the catalog.
            let is_active = |name: &String| {
                survey.members.get(name).is_some_and(|it| it.state == MemberState::Active)
            };
            let archiving = Reports::ask(&target.api, survey).0.into_keys().filter(is_active);
            archiving.map(|name| format!("{name} still archives")).collect()
        })?;
        println!("The cluster no longer archives. {place} keeps what it has.");
        return Ok(());
    }

    let archive = prepare(&target, &survey, &source)?;
    let current = current.filter(|it| it.archive == archive);
    let keep = match keep.or(current.as_ref().map(|it| it.keep)) {
        Some(keep) => keep,
        None => ask_any(&target, &survey, &ArchiveOrder::DefaultKeep(source.clone()))
            .context("could not learn whether the archive is new; give --keep")?,
    };
    let run = current.map_or(getrandom::u64()?, |it| it.run);
    let setting = Setting { source, keep, archive, run };
    set(Some(setting.clone()))?;
    target
        .wait("archiving", |survey| Reports::ask(&target.api, survey).until_restorable(&setting))?;
    Reports::ask(&target.api, &survey).describe().iter().for_each(|line| println!("{line}"));
    Ok(())
}

/// The answer of the first node that gives one.
fn ask_any<T: DeserializeOwned>(
    target: &Target,
    survey: &Survey,
    order: &ArchiveOrder,
) -> Result<T> {
    let mut answer = Err(anyhow!("no node answers"));
    for address in survey.addresses() {
        answer =
            answer.or_else(|_| target.api.post(&address, ARCHIVE, order, target.deadline.left()));
    }
    Ok(serde_json::from_str(&answer?)?)
}

/// Makes sure that every node can use the archive, and returns its id.
fn prepare(target: &Target, survey: &Survey, source: &Source) -> Result<u64> {
    let ask = |address: &String| {
        let order = ArchiveOrder::Prepare(source.clone());
        let answer = target.api.post(address, ARCHIVE, &order, target.deadline.left());
        anyhow::Ok(answer.with_context(|| format!("{address} cannot archive"))?.parse()?)
    };
    let addresses = survey.addresses();
    let first = ask(&addresses[0])?;
    for id in for_all(&addresses[1..], ask) {
        ensure!(id? == first, "{} is not the same place on every node", source.place);
    }
    Ok(first)
}

/// From the nodes that are archiving, by name.
#[derive(Serialize)]
pub struct Reports(BTreeMap<String, Report>);

impl Reports {
    pub fn ask(api: &Api, survey: &Survey) -> Reports {
        let reports = for_all(&survey.answers, |status| {
            let name = &status.profile.name;
            let address = survey.address_of(name).filter(|_| !survey.has_left(name))?;
            Some((name.clone(), api.get::<Option<Report>>(address, ARCHIVE).ok()??))
        });
        Reports(reports.into_iter().flatten().collect())
    }

    /// The node that leads the system partition has the latest. Failing that, the longest to keep is the safe one.
    fn setting(&self) -> Option<&Setting> {
        let latest = self.0.values().max_by_key(|it| (it.contents.is_some(), it.setting.keep));
        latest.map(|it| &it.setting)
    }

    fn contents(&self) -> Option<&Contents> {
        self.0.values().find_map(|report| report.contents.as_ref())
    }

    fn problems(&self) -> Vec<String> {
        let errors = self.0.iter().filter_map(|(name, report)| {
            Some(format!("{name}: {}", report.errors.values().next()?))
        });
        let awaiting = self.0.values().map(|report| report.awaiting_base).sum();
        let awaiting = (awaiting > 0)
            .then(|| format!("a base is awaited for {}", count(awaiting, "partition")));
        let flaws = self.contents().into_iter().flat_map(|it| it.flaws.clone());
        let is_stuck = self.contents().is_some_and(|it| it.age() > STUCK_AFTER);
        let stuck = is_stuck.then(|| "no recent instant can be restored".into());
        errors.chain(flaws).chain(awaiting).chain(stuck).collect()
    }

    fn until_restorable(&self, setting: &Setting) -> Vec<String> {
        let is_current = self.setting() == Some(setting);
        match is_current && self.contents().is_some_and(|it| it.is_continued) {
            true => Vec::new(),
            false => [self.problems(), vec!["nothing can be restored yet".into()]].concat(),
        }
    }

    pub fn describe(&self) -> Vec<String> {
        let Some(Setting { source, keep, .. }) = self.setting() else { return Vec::new() };
        let lag = self.0.values().map(|report| report.lag_seconds).fold(0.0, f64::max);
        let place = &source.place;
        let keep = match *keep == Setting::FOR_EVER {
            true => "everything until it is given --keep".into(),
            false => humantime::format_duration(*keep).to_string(),
        };
        let mut lines =
            vec![format!("It archives to {place}, {lag:.1} s behind, and keeps {keep}.")];
        let periods = self.contents().map_or(&[][..], |it| &it.periods);
        if let Some(([from, _], [_, to])) = periods.first().zip(periods.last()) {
            lines
                .push(format!("When last read, the archive had the instants from {from} to {to}."));
        }
        let gaps =
            periods.windows(2).map(|it| format!("it has a gap from {} to {}", it[0][1], it[1][0]));
        lines.extend(gaps.chain(self.problems()).map(|problem| format!("  {problem}")));
        lines
    }
}
