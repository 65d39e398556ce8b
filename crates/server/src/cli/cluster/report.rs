//! `shardline cluster status`, and the words that the other commands share with it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;

use anyhow::Result;
use bytesize::ByteSize;
use shardline_replication::{CopyState, Member, MemberState, Status};

use super::archiving::Reports;
use super::standby::Roles;
use super::survey::Survey;
use super::target::Target;
use super::{resilience, upgrade};
use crate::health::{self, Health, Problem};
use crate::http::admin::HEALTH;
use crate::http::client::{Api, for_all};
use crate::node::StoredFiles;
use crate::text::count;

const COLUMNS: usize = 12;

pub fn status(target: &Target, json: bool) -> Result<()> {
    let survey = target.survey().require_answer()?;
    if let Some(roles) = Roles::of_standby(&target.api, &survey) {
        let mut report = serde_json::to_value(&survey)?;
        report["problems"] = roles.problems(&survey).into();
        report["standby"] = serde_json::to_value(&roles)?;
        let text = if json { format!("{report:#}") } else { roles.describe(&survey).join("\n") };
        return Ok(writeln!(std::io::stdout(), "{text}")?);
    }
    let problems = survey.until_whole();
    let resilience = resilience::ask(&target.api, &survey, problems.is_empty());
    let archive = Reports::ask(&target.api, &survey);
    let nodes = health_of_nodes(&target.api, &survey);
    let health = health::summarize(nodes.iter().map(|(name, health)| (name.as_str(), health)));
    let files = BTreeMap::from_iter(nodes.iter().map(|(name, it)| (name, it.vitals.files)));
    let mut out = std::io::stdout().lock();
    if json {
        let mut report = serde_json::to_value(&survey)?;
        report["problems"] = problems.into();
        report["resilience"] = serde_json::to_value(resilience)?;
        report["health"] = serde_json::to_value(health)?;
        report["files"] = serde_json::to_value(files)?;
        report["archive"] = serde_json::to_value(archive)?;
        return Ok(writeln!(out, "{report:#}")?);
    }

    let mut members: Vec<_> = survey.members.values().collect();
    // Shorter names first, which puts node-9 before node-10.
    members.sort_by_key(|member| member.profile.name.len());
    let zone = if members.iter().any(|it| it.profile.zone.is_some()) { "ZONE" } else { "" };
    let has_files = files.values().any(|it| it.files > 0);
    let [files_heading, size_heading] = if has_files { ["FILES", "IN FILES"] } else { ["", ""] };
    let heading = [
        "NODE",
        "MACHINE",
        "STATE",
        "RELEASE",
        "SQL",
        "PRIMARIES",
        "BACKUPS",
        "ROWS",
        "LOAD/S",
        files_heading,
        size_heading,
        zone,
    ];
    let mut rows = vec![heading.map(String::from)];
    rows.extend(members.iter().map(|member| {
        let name = &member.profile.name;
        row(member, survey.answer_of(name), has_files.then(|| files.get(name)))
    }));
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    for row in rows {
        let cells = row.iter().zip(widths).filter(|&(_, width)| width > 0);
        let cells = cells.map(|(cell, width)| format!("{cell:width$}  "));
        writeln!(out, "{}", cells.collect::<String>().trim_end())?;
    }

    if problems.is_empty() {
        let partitions = count(survey.answers[0].partition_count as usize, "partition");
        writeln!(out, "\nThe cluster is whole, with {partitions}.")?;
    } else {
        writeln!(out, "\nThe cluster is not whole:\n  {}", problems.join("\n  "))?;
    }
    for Problem { severity, text, advice, .. } in health {
        let heading = match severity {
            health::Severity::Page => "URGENT: ",
            health::Severity::Ticket => "Warning: ",
            health::Severity::Notice => "",
        };
        writeln!(out, "{}", format!("{heading}{text}. {advice}").trim_end())?;
    }
    for line in resilience.iter().flat_map(resilience::describe).chain(archive.describe()) {
        writeln!(out, "{line}")?;
    }
    writeln!(out, "{}", upgrade::progress(&survey))?;
    let present = members.iter().filter(|member| member.is_present());
    warn_of_few_machines(present.map(|m| &m.profile.machine).collect::<BTreeSet<_>>().len());
    Ok(())
}

/// A node of an earlier release reports none.
fn health_of_nodes(api: &Api, survey: &Survey) -> Vec<(String, Health)> {
    let answers = for_all(&survey.answers, |Status { profile, .. }| {
        let address =
            survey.address_of(&profile.name).filter(|_| !survey.has_left(&profile.name))?;
        Some((profile.name.clone(), api.get::<Health>(address, HEALTH).ok()?))
    });
    answers.into_iter().flatten().collect()
}

/// `files` is None if no node has any.
fn row(
    member: &Member,
    status: Option<&Status>,
    files: Option<Option<&StoredFiles>>,
) -> [String; COLUMNS] {
    let state = match (member.state, status) {
        (MemberState::Active | MemberState::Draining | MemberState::Removing, None) => "down",
        (MemberState::Active, Some(Status { cluster: None, .. })) => "joining",
        (MemberState::Active, Some(_)) => "up",
        (MemberState::Draining | MemberState::Removing, Some(_)) => "draining",
        (MemberState::Removed, _) => "removed",
        (MemberState::Lost | MemberState::LostWithData, _) => "forgotten",
    };
    let (mut primaries, mut backups, mut bytes, mut load) = (0, 0, 0, 0);
    for copy in status.iter().flat_map(|status| &status.copies) {
        bytes += copy.bytes;
        match copy.state {
            CopyState::Changing if copy.placement.primary != member.profile.id() => {}
            CopyState::Primary
            | CopyState::Copying { .. }
            | CopyState::Changing
            | CopyState::FilesLost { .. } => {
                (primaries, load) = (primaries + 1, load + u64::from(copy.load));
            }
            CopyState::Backup => backups += 1,
            CopyState::Learning
            | CopyState::WaitsForRoom { .. }
            | CopyState::Retired
            | CopyState::Stalled { .. } => {}
        }
    }
    let known = |value: &dyn ToString| status.map_or("-".into(), |_| value.to_string());
    let [file_count, file_bytes] = match files {
        Some(Some(it)) => [it.files.to_string(), ByteSize(it.bytes).to_string()],
        Some(None) => ["-".into(), "-".into()],
        None => Default::default(),
    };
    let profile = member.profile.clone();
    [
        profile.name,
        profile.machine,
        state.into(),
        status.map_or(profile.release.name, |status| status.profile.release.name.clone()),
        profile.sql_address,
        known(&primaries),
        known(&backups),
        known(&ByteSize(bytes)),
        known(&load),
        file_count,
        file_bytes,
        profile.zone.unwrap_or_default(),
    ]
}

pub fn warn_of_few_machines(machines: usize) {
    match machines {
        1 => println!("One machine alone has no backup: use it only for development."),
        2 => println!("Two machines have a backup, but automatic failover needs a third."),
        _ => {}
    }
}
