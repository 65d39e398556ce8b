//! How far an upgrade has got, and `shardline cluster finalize`, which ends it.

use anyhow::{Context, Result, bail};
use shardline_replication::{ClusterVersion, Profile};

use super::standby::Roles;
use super::survey::Survey;
use super::target::Target;
use crate::http::admin::Order;

/// A node's own word comes first: the directory knows nothing of one that the others refuse.
fn present(survey: &Survey) -> impl Iterator<Item = &Profile> {
    let listed = survey.members.values().filter(|it| it.is_present()).map(|it| &it.profile);
    listed.map(|listed| survey.answer_of(&listed.name).map_or(listed, |status| &status.profile))
}

/// The cluster's version, and the latest that any member's release supports.
fn versions(survey: &Survey) -> (ClusterVersion, ClusterVersion) {
    let members = survey.answers.iter().filter(|status| status.cluster.is_some());
    let current = members.map(|status| status.version).max();
    let latest = present(survey).map(|profile| profile.release.latest).max();
    let latest = latest.max(current).unwrap_or(ClusterVersion::LATEST);
    (current.unwrap_or(latest), latest)
}

/// The members whose releases cannot run at a version, if there are any.
fn behind(survey: &Survey, version: ClusterVersion) -> Option<String> {
    let behind = present(survey).filter(|profile| profile.release.latest < version);
    let names: Vec<_> = behind.map(|profile| &profile.name[..]).collect();
    (!names.is_empty()).then(|| names.join(", "))
}

pub fn progress(survey: &Survey) -> String {
    let (current, latest) = versions(survey);
    let is_waiting = survey.answers.iter().any(|it| it.version < it.profile.release.oldest);
    let next = match behind(survey, latest) {
        Some(names) if is_waiting => {
            format!(" It serves once the new release runs on {names} too.")
        }
        Some(names) => format!(" Version {latest} needs a newer release on {names}."),
        None if latest > current => format!(" `shardline cluster finalize` raises it to {latest}."),
        None => String::new(),
    };
    format!("It is at cluster version {current}.{next}")
}

/// For the nodes of a survey that have since been restored or promoted, and so have their original's version.
pub fn mention_if_unfinished(target: &Target, before: &Survey) {
    let survey = Survey::take(&target.api, &before.addresses());
    let (current, latest) = versions(&survey);
    if current < latest {
        println!("{}", progress(&survey));
    }
}

pub fn finalize(target: &Target) -> Result<()> {
    let survey = target.survey().require_answer()?;
    let (current, latest) = versions(&survey);
    if Roles::of_standby(&target.api, &survey).is_some() {
        let step = behind(&survey, latest).map(|names| format!("Upgrade {names} first. "));
        bail!(
            "a standby is not finalized, but takes its original's version. {}Finalize the original",
            step.unwrap_or_default()
        );
    }
    if latest > current {
        if let Some(names) = behind(&survey, latest) {
            bail!("cannot finalize: version {latest} needs a newer release on {names}");
        }
        // One that is down may have been put back to the old release, and could then not return.
        if let Some(down) = present(&survey).find(|it| survey.answer_of(&it.name).is_none()) {
            bail!("cannot finalize: {} does not answer; start it, or remove it", down.name);
        }
        // A node refuses until its directory shows every restart.
        target.wait("waiting for the cluster to be whole", Survey::until_whole)?;
        let address = present(&survey).find_map(|profile| survey.address_of(&profile.name));
        let address = address.expect("a member has the latest version, and has answered");
        target.api.order(address, &Order::Finalize).context("cannot finalize")?;
    }
    target.wait("finalizing", |survey| {
        let has_synced = |profile: &&Profile| {
            let status = survey.answer_of(&profile.name);
            status.is_some_and(|it| it.version >= latest && it.directory_digest.is_some())
        };
        let others = present(survey).filter(|profile| !has_synced(profile));
        let mut obstacles =
            Vec::from_iter(others.map(|it| format!("{} has yet to hear of it", it.name)));
        obstacles.extend(survey.answers.is_empty().then(|| "no node answers".into()));
        obstacles
    })?;
    println!("The cluster is at version {latest}.");
    let address = present(&survey).find_map(|profile| survey.address_of(&profile.name));
    let address = address.context("no member answers")?;
    let concerns = target.api.order_within(address, &Order::Rebuild, target.deadline.left()).context(
            "not all that release 0.2 worked out otherwise has been rebuilt; mend this, and finalize again",)?;
    concerns.lines().for_each(|concern| eprintln!("{concern}"));
    Ok(())
}
