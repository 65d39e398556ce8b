//! `CHECKPOINT`: every node rewrites what it stores, without deleted rows and under its newest key.
//!
//! The session first [deletes what nobody can read](crate::erasure). It then polls every shard through three
//! steps. If a node restarts or joins meanwhile, those begin again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use shardline_transaction::PartitionId;
use shardline_transaction::replication::{ErasureStep, Incarnation, NodeId, ShardId};

use super::Sessions;
use super::registry::Request;
use crate::erasure::{PATIENCE, POLL, delete_unreadable, held_up};
use crate::execute::{Flow, Run};
use crate::{Severity, bail, error};

/// Since cluster version 6.
#[derive(Clone, Copy, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) enum Stage {
    Settle,
    Shed,
    Renew,
}

/// Since cluster version 6. One shard's answer.
#[derive(Deserialize, Serialize)]
pub(super) struct Report {
    incarnation: Incarnation,
    steps: Vec<ErasureStep>,
    /// Those that the steps are of, in the first stage.
    partitions: Vec<PartitionId>,
    /// The id of the log's key, from the first shard in the last stage.
    key: Option<String>,
}

struct Order<'a> {
    run: &'a Run,
    sessions: &'a Sessions,
    id: u64,
    /// The process of each node that has done the first stage.
    processes: BTreeMap<NodeId, Incarnation>,
    keys: BTreeMap<NodeId, Option<String>>,
}

impl Sessions {
    pub(super) fn take_checkpoint_step(&self, order: u64, stage: Stage) -> Report {
        let (client, mut partitions, mut key) = (&self.client, Vec::new(), None);
        let steps = match stage {
            Stage::Settle => {
                let steps;
                (partitions, steps) = client.settle_for_erasure(order).into_iter().unzip();
                steps
            }
            Stage::Shed => vec![client.shed_for_erasure(order)],
            Stage::Renew if client.shard() == ShardId::FIRST => {
                let step;
                (step, key) = client.renew_log(order);
                vec![step]
            }
            Stage::Renew => Vec::new(),
        };
        Report { incarnation: client.incarnations().0, steps, partitions, key }
    }
}

pub async fn checkpoint(run: &Run) -> Flow<()> {
    run.require_superuser("do CHECKPOINT")?;
    // Away from its session's node it has a branch in a partition, whose move would wait for it.
    run.go_to_session()?;
    if run.txn.has_changes().await? {
        let message = "CHECKPOINT cannot run in a transaction that has made changes";
        let error = error!(ACTIVE_SQL_TRANSACTION, "{message}")
            .with_detail("It would not erase the rows that this transaction has deleted.")
            .with_hint("Commit, and then send CHECKPOINT by itself.");
        return Err(error.into());
    }
    Box::pin(delete_unreadable(run)).await?;
    let sessions = run.sessions()?;
    let keys = loop {
        let (id, processes, keys) = (rand::random(), BTreeMap::new(), BTreeMap::new());
        let mut order = Order { run, sessions: &sessions, id, processes, keys };
        if order.complete(Stage::Settle).await?
            && order.complete(Stage::Shed).await?
            && order.complete(Stage::Renew).await?
        {
            break order.keys;
        }
    };
    for &node in keys.keys() {
        let kept: Option<Vec<String>> = sessions.ask_node(node, &Request::KeptFiles).await;
        let name = sessions.client.name_of(node);
        for path in kept.into_iter().flatten() {
            let warning = error!(WARNING, "{name} keeps {path}, which may still have erased rows")
                .with_hint("Delete it once you are sure that you will not need it.");
            run.notify(Severity::Warning, warning)?;
        }
    }
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    keys.into_iter().for_each(|(node, key)| by_key.entry(key).or_default().push(node));
    let describe = |(key, nodes): (&Option<String>, &Vec<NodeId>)| {
        let key = key.as_ref().map_or("no key".into(), |it| format!("the key {it}"));
        format!("{key} on {} node(s), such as {}", nodes.len(), sessions.client.name_of(nodes[0]))
    };
    if by_key.len() > 1 {
        let keys = Vec::from_iter(by_key.iter().map(describe)).join("; ");
        run.notify(
            Severity::Warning,
            error!(WARNING, "the nodes' logs have different keys: {keys}"),
        )?;
    } else if let Some(Some(key)) = by_key.keys().next() {
        let notice =
            error!(SUCCESSFUL_COMPLETION, "every node's log is encrypted with the key {key}");
        run.notify(Severity::Notice, notice)?;
    }
    Ok(())
}

impl Order<'_> {
    /// Returns false if the order must begin again.
    async fn complete(&mut self, stage: Stage) -> Flow<bool> {
        let mut unblocked_at = Instant::now();
        loop {
            let Some(steps) = self.poll(stage).await else { return Ok(false) };
            let mut obstacle = None;
            for step in &steps {
                match step {
                    ErasureStep::Failed(why) => {
                        bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "CHECKPOINT failed: {why}")
                    }
                    ErasureStep::Blocked(why) => obstacle = Some(why),
                    ErasureStep::Done | ErasureStep::Working => {}
                }
            }
            match obstacle {
                None if steps.iter().all(|it| *it == ErasureStep::Done) => return Ok(true),
                None => unblocked_at = Instant::now(),
                // The restart waits for this session, and the order for the node's partitions.
                Some(_) if self.sessions.client.is_restarting() => {
                    let message = "CHECKPOINT could not finish: this node is about to restart";
                    let error = error!(ADMIN_SHUTDOWN, "{message}");
                    return Err(error.with_hint("Send it again after the restart.").into());
                }
                Some(why) if unblocked_at.elapsed() > PATIENCE => return Err(held_up(why).into()),
                Some(_) => {}
            }
            self.run.sleep(POLL).await?;
        }
    }

    /// None if a node has restarted or joined since the first stage. A silent node comes last.
    async fn poll(&mut self, stage: Stage) -> Option<Vec<ErasureStep>> {
        let (client, nodes) = (&self.sessions.client, self.sessions.nodes_for(None));
        let request = Request::Checkpoint(self.id, stage);
        let answers = self.sessions.ask_all::<Report>(nodes.clone(), &request).await;
        let (mut steps, mut silent, mut led) = (Vec::new(), None, BTreeSet::new());
        for (node, reports) in nodes.into_iter().zip(answers) {
            let Some(reports) = reports else {
                silent = Some(format!("{} does not answer", client.name_of(node)));
                continue;
            };
            self.keys.insert(node, reports.iter().find_map(|it| it.key.clone()));
            for report in reports {
                let earlier = self.processes.insert(node, report.incarnation);
                (stage == Stage::Settle || earlier == Some(report.incarnation)).then_some(())?;
                led.extend(report.partitions);
                let locate = |why| format!("on {}, {why}", client.name_of(node));
                steps.extend(report.steps.into_iter().map(|step| match step {
                    ErasureStep::Failed(why) => ErasureStep::Failed(locate(why)),
                    ErasureStep::Blocked(why) => ErasureStep::Blocked(locate(why)),
                    step => step,
                }));
            }
        }
        let count = if stage == Stage::Settle { client.partition_count() } else { 0 };
        let unled = (0..count).find(|&it| !led.contains(&PartitionId(it)));
        let unled = unled.map(|it| format!("partition {it} has no primary"));
        steps.extend(unled.into_iter().chain(silent).map(ErasureStep::Blocked));
        Some(steps)
    }
}
