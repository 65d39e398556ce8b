//! What the console's banner says: the nodes' own problems, and those that only a whole round shows.

use super::view::View;
use crate::health::{LOCK_HELD_LONG, Problem, Severity};
use crate::text::{count, names};

/// A wait that is worth a mention, though not yet an alert.
const NOTABLE_WAIT_MS: u64 = 1000;

/// The gravest first. Among equals, what is lost or stopped comes before what a node says of itself.
pub fn of(view: &View) -> Vec<Problem> {
    let (all, mut found) = (view.partition_count as usize, Vec::new());
    let mut add = |name: &str, severity, text, advice: &str| {
        found.push(Problem { name: name.into(), severity, text, advice: advice.into() });
    };
    if view.stalled > 0 {
        let text = format!("{} of {all} partitions are not serving", view.stalled);
        add("not_serving", Severity::Page, text, "`shardline cluster status` says what they need.");
    }
    let down = view.nodes.iter().filter(|it| it.state == "down");
    let is_planned = down.clone().all(|it| it.is_restarting);
    let down = Vec::from_iter(down.map(|it| it.name.as_str()));
    if !down.is_empty() && is_planned {
        add(
            "planned_restart",
            Severity::Notice,
            format!("A planned restart of {}", names(&down)),
            "",
        );
    } else if !down.is_empty() {
        let lacking = match view.serving - view.replicated {
            0 => String::new(),
            lacking => format!(", leaving {} without a whole replica", count(lacking, "partition")),
        };
        let verb = if down.len() == 1 { "does" } else { "do" };
        add("down", Severity::Ticket, format!("{} {verb} not answer{lacking}", names(&down)), "");
    } else if view.nodes.len() == 1 && all > 0 {
        add("alone", Severity::Ticket, "One node alone: no replicas".into(), "");
    } else if view.long_unreplicated > 0 {
        let text = format!("No whole replica of {}", count(view.long_unreplicated, "partition"));
        add("unreplicated", Severity::Ticket, text, "");
    }
    if let Some(queue) = view.queues.iter().find(|it| it.longest_ms >= NOTABLE_WAIT_MS) {
        add("lock", Severity::Ticket, format!("Transactions wait for {}", queue.table), "");
    }
    if view.moves_left > 0 {
        let text = format!("{} left to move", count(view.moves_left as usize, "partition"));
        let advice = "That includes whole ones, which only await a new arbiter or a better place.";
        add("moving", Severity::Notice, text, advice);
    }
    found.extend(view.node_problems.iter().cloned());
    // A dead node must not hide behind one row's wait.
    let follows_death = |it: &Problem| it.name == LOCK_HELD_LONG && !is_planned;
    found.sort_by_key(|it| if follows_death(it) { Severity::Ticket } else { it.severity });
    found
}
