//! Adding nodes and taking them away. The balancer does the moving; these commands watch it.

use std::slice;

use anyhow::{Context, Result, bail, ensure};
use shardline_replication::{MemberState, needed_leaver};

use super::survey::Survey;
use super::target::{Selection, Target};
use super::{lifecycle, local, report};
use crate::http::admin::Order;
use crate::http::client::{Refused, for_all};

/// Starts new nodes on this machine. Those of an interrupted `add` count towards `count`.
pub fn add_local(mut target: Target, count: u16) -> Result<()> {
    target.survey().require_answer()?;
    let Some(local) = &mut target.local else {
        bail!("start `shardline node` on the new machine, and give its HTTP address as --node");
    };
    local.change(|layout| {
        let added = layout.grow(count.saturating_sub(layout.joining.len() as u16));
        layout.joining.extend(added);
    })?;
    let joining = local.layout.joining.clone();
    local.start(&target.api, &joining, target.deadline)?;

    let names: Vec<_> = joining.iter().map(|&index| local::name(index)).collect();
    await_shares(&target, &names)?;
    let local = target.local.as_mut().expect("it was a moment ago");
    for &index in &joining {
        println!("Added {}, with SQL on port {}.", local::name(index), local.sql_port(index));
    }
    local.change(|layout| layout.joining = &layout.joining - &joining)
}

/// Has running nodes join, if their own --join has not made them.
pub fn add_running(target: &Target, addresses: &[String]) -> Result<()> {
    let survey = target.survey().require_answer()?;
    let member = survey.answers.iter().find(|status| status.cluster.is_some());
    let member =
        member.context("there is no cluster yet; `shardline cluster init` bootstraps one")?;
    let mut names = Vec::new();
    for address in addresses {
        let new =
            target.api.status(address).with_context(|| format!("{address} does not answer"))?;
        match new.cluster {
            None => {
                let peer_address = member.profile.peer_address.clone();
                target.api.order(address, &Order::Join { peer_address })?;
            }
            cluster => ensure!(cluster == member.cluster, "{address} belongs to another cluster"),
        }
        names.push(new.profile.name);
    }
    await_shares(target, &names)?;
    println!("Added {}.", names.join(", "));
    Ok(())
}

fn await_shares(target: &Target, names: &[String]) -> Result<()> {
    target.wait("moving partitions to the new nodes", |survey| {
        let outside = names
            .iter()
            .filter(|name| survey.answer_of(name).is_none_or(|status| status.cluster.is_none()));
        let outside: Vec<_> = outside.map(|name| format!("{name} has yet to join")).collect();
        if outside.is_empty() { survey.until_balanced() } else { outside }
    })
}

pub fn drain(target: &Target, nodes: &Selection) -> Result<()> {
    let survey = target.survey().require_answer()?;
    let names = target.select(&survey, nodes)?;
    let listed = names.join(", ");
    ensure!(
        survey.machines_without(&names) >= 2,
        "without {listed} no partition could have a backup; add a node on another machine first"
    );
    await_drained(target, &names, MemberState::Draining)?;
    for name in names {
        println!("{name} is drained. It takes partitions again when it is restarted.");
    }
    Ok(())
}

fn await_drained(target: &Target, names: &[String], state: MemberState) -> Result<()> {
    target.deadline.wait(&format!("draining {}", names.join(", ")), || {
        let (survey, mut obstacles) = (target.survey(), Vec::new());
        for name in names {
            // Asked each time, because a node that crashes and restarts is active again.
            if survey.state_of(name) == Some(MemberState::Active) {
                tell_one(target, &survey, name, state)?;
                obstacles.push(format!("{name} has yet to begin"));
            } else if obstacles.is_empty() {
                obstacles = survey.until_unused(name);
            }
        }
        Ok(obstacles)
    })
}

pub fn remove(mut target: Target, node: &str) -> Result<()> {
    let name = target.member_named(&target.survey().require_answer()?, node)?;
    // If the node is restarted meanwhile, it is a member again, and all has to be done once more.
    loop {
        await_drained(&target, slice::from_ref(&name), MemberState::Removing)?;
        let survey = target.survey();
        if matches!(survey.state_of(&name), Some(MemberState::Draining | MemberState::Removing)) {
            tell_one(&target, &survey, &name, MemberState::Removed)?;
        }
        target.wait(&format!("removing {name}"), |survey| survey.until_agreed(&name))?;
        if target.survey().has_left(&name) {
            stop_for_good(&mut target, &name)?;
            if target.survey().has_left(&name) {
                break;
            }
        }
        ensure!(!target.deadline.has_passed(), "ran out of time while removing {name}");
    }
    println!("Removed {name}. Its directory is no longer needed.");
    report::warn_of_few_machines(target.survey().machines_without(&[name]));
    Ok(())
}

fn stop_for_good(target: &mut Target, name: &str) -> Result<()> {
    if !drop_local(target, name)? {
        let address = target.survey().members.get(name).map(|m| m.profile.http_address.clone());
        let is_it = |at: &String| target.api.status(at).is_ok_and(|node| node.profile.name == name);
        lifecycle::stop_by_address(target, address.filter(is_it).as_slice())?;
    }
    Ok(())
}

pub fn forget(mut target: Target, nodes: &Selection, accept_data_loss: bool) -> Result<()> {
    let survey = target.survey().require_answer()?;
    let names = target.select(&survey, nodes)?;
    let state = if accept_data_loss { MemberState::LostWithData } else { MemberState::Lost };
    for name in &names {
        // A node with an empty disk may be running, and yet have lost the last good replica.
        ensure!(
            accept_data_loss || survey.answer_of(name).is_none(),
            "{name} is running; `shardline cluster remove` takes it out without any risk"
        );
    }
    println!("{}", risk(&names.join(" or "), accept_data_loss));
    let others = survey.members.values().filter(|it| !names.contains(&it.profile.name));
    if let Some(name) = needed_leaver(others).map(|it| &it.profile.name) {
        println!(
            "Too few machines are left, so {name} is no longer drained, and takes partitions \
             again. Keep it running."
        );
    }

    // The partition that spreads such news may be among those that wait, so all are told.
    let orders = Vec::from_iter(names.iter().map(|it| Order::SetState { node: it.clone(), state }));
    let mut told = for_all(&survey.addresses(), |address| {
        orders.iter().try_for_each(|order| target.api.order(address, order))
    });
    let count = told.iter().filter(|told| told.is_ok()).count();
    if count == 0 {
        told.swap_remove(0).context("no node took the order")?;
    }
    for name in names.iter().filter(|name| survey.answer_of(name).is_none()) {
        drop_local(&mut target, name)?;
    }
    println!("Told {count} of {} nodes. Watch them with `shardline cluster wait`.", told.len());
    Ok(())
}

fn risk(name: &str, accept_data_loss: bool) -> String {
    if accept_data_loss {
        format!(
            "Partitions whose last good replica was on {name} will serve the best rows that are left, \
             or none.\nAcknowledged transactions may be gone, wholly or in part. Check the data, \
             or restore a backup.\nIf {name} returns with its old directory it stops, until that is emptied."
        )
    } else {
        format!(
            "Partitions will go on without {name}, from their other copy.\nThe risk: if {name} is \
             in fact running, or another disk has been put back from an old copy, acknowledged \
             transactions can be lost.\nIf only one machine is left, and it has restarted, vouch for its disk \
             by deleting log/unwitnessed.\nPartitions with no other copy stay refused, until this is \
             repeated with --accept-data-loss."
        )
    }
}

/// Tells a node, best the one concerned. If that one cannot be reached, the caller will try again.
fn tell_one(target: &Target, survey: &Survey, name: &str, state: MemberState) -> Result<()> {
    let members = || survey.answers.iter().filter(|status| status.cluster.is_some());
    let teller = members().find(|status| status.profile.name == name).or_else(|| members().next());
    let Some(address) = teller.and_then(|status| survey.address_of(&status.profile.name)) else {
        return Ok(());
    };
    match target.api.order(address, &Order::SetState { node: name.into(), state }) {
        Err(error) if error.is::<Refused>() => Err(error),
        _ => Ok(()),
    }
}

/// Stops a node and starts it no more, if it is one of this machine's. Returns whether it is.
fn drop_local(target: &mut Target, name: &str) -> Result<bool> {
    let (Some(local), Some(index)) = (&mut target.local, local::index(name)) else {
        return Ok(false);
    };
    local.change(|layout| {
        layout.nodes.remove(&index);
        layout.joining.remove(&index);
    })?;
    local.stop([index].into_iter())?;
    Ok(true)
}
