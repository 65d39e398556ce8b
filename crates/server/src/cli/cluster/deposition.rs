//! What the operator's commands do about a cluster whose standby is promoted.

use anyhow::Result;

use super::target::Target;
use crate::health::{DEPOSED, Health};
use crate::http::admin::HEALTH;
use crate::http::archive::{ARCHIVE, ArchiveOrder};
use crate::http::client::for_all;
use crate::node::standby::NOTICE;

/// Takes the answers of a standby's nodes to the order to mark the promotion.
pub fn await_original(answers: Vec<Result<()>>) {
    match answers.into_iter().reduce(Result::or) {
        Some(Err(error)) => println!(
            "The original could not be told, and serves whoever reaches it, so fence it ({error:#})."
        ),
        _ => std::thread::sleep(NOTICE),
    }
}

pub fn reinstate(target: &Target) -> Result<()> {
    target.survey().require_answer()?;
    let is_deposed = |address: &String| {
        let health = target.api.get::<Health>(address, HEALTH);
        health.is_ok_and(|it| it.problems.iter().any(|it| it.name == DEPOSED))
    };
    let mut was_deposed = false;
    target.wait("reinstating", |survey| {
        let addresses = survey.addresses();
        let answers = for_all(&addresses, is_deposed);
        let Some((address, _)) = addresses.iter().zip(answers).find(|it| it.1) else {
            return Vec::new();
        };
        was_deposed = true;
        let told =
            target.api.post(address, ARCHIVE, &ArchiveOrder::Reinstate, target.deadline.left());
        vec![told.map_or_else(|it| format!("{it:#}"), |_| format!("{address} refuses clients"))]
    })?;
    match was_deposed {
        true => println!("The cluster serves again, and has no archive. Give it a new place."),
        false => println!("The cluster is not deposed."),
    }
    Ok(())
}
