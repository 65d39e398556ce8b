//! A trip that asks the counter's two replicas at once, which is two hops in place of four.
//!
//! The backup is asked after every draw of the trip has begun. If it is still in the primary's epoch,
//! no successor had given a number by then. The primary answers below a ceiling that is on both disks,
//! so a successor's numbers are all later. As for a block's reads (`gateway::confirmations`), the
//! primary must first have confirmed an answer itself over the same connection.

use serde::{Deserialize, Serialize};
use shardline_replication::{
    Address, Barrier, Destination, EpochNumber, PartitionId, PrimaryLink, Replication,
};

use super::Source;
use crate::gateway::rpc::Rpc;
use crate::ids::AttemptId;
use crate::message::{Body, Bytes, Message};
use crate::participant::primary::Primary;
use crate::state::{Shared, State};
use crate::timeouts::backup_lag;
use crate::{Abort, CatalogVersion, Failure};

/// The reply to `Body::Draw`. Since cluster version 4.
#[derive(Deserialize, Serialize)]
pub(crate) struct Drawn {
    first: u64,
    term: EpochNumber,
    is_confirmed: bool,
}

impl Primary {
    /// A change of the schema that is in doubt here may have been acknowledged.
    pub fn may_be_ahead_of(&self, catalog: CatalogVersion) -> bool {
        self.catalog.version > catalog || self.locks.schema_changer().is_some()
    }

    /// Returns the reply, and what it must wait for.
    pub fn draw(
        &mut self,
        node: &mut Replication,
        (counter, count, taker): (u64, u64, AttemptId),
        attested: Option<EpochNumber>,
    ) -> Result<(Drawn, Barrier), Abort> {
        let (first, record) = self.take_numbers(node, counter, count, taker)?;
        let (barrier, is_confirmed) = match node.log_position(self.partition, record) {
            // Since the backup attested, this primary may have been deposed, and then been told
            // "abort" of a commit that closed the counter.
            Some(it) if Some(it.epoch) == attested => {
                (node.make_durable(self.partition, record.max(self.last_abort)), false)
            }
            _ => (node.read_index(self.partition, record), true),
        };
        Ok((Drawn { first, term: self.term, is_confirmed }, barrier))
    }
}

impl Shared {
    /// Returns the first of `count` numbers.
    pub(super) async fn ask_replicas(
        &self,
        partition: PartitionId,
        source: Source,
        count: u64,
        taker: AttemptId,
    ) -> Result<u64, Abort> {
        let link_now = || self.state().replication.link_to_primary(partition);
        let Some(link) = link_now() else {
            return self.ask_counter(partition, source, count, taker).await;
        };
        let ask = |count, attested| self.ask_primary(partition, source, count, taker, attested);
        let sightings = self.state().gateway.sightings.clone();
        if sightings.borrow().is_proven(partition, link) {
            let question = self.ask_backup(partition, link);
            let Drawn { first, term, is_confirmed } = ask(count, Some(link.epoch)).await?;
            let limit = backup_lag(&self.state().replication);
            if is_confirmed {
                return Ok(first);
            } else if link_now() == Some(link)
                && question.response(limit).await.is_some_and(|it| it == [1])
            {
                self.state().replication.count("draw_attested");
                return Ok(first);
            }
            self.state().replication.count("draw_attestation_failed");
            sightings.borrow_mut().prove(partition, None);
            // The numbers need not become a gap, if the primary can confirm its term itself.
            if ask(0, None).await?.term == term {
                return Ok(first);
            }
        }
        let first = ask(count, None).await?.first;
        sightings.borrow_mut().prove(partition, Some(link));
        Ok(first)
    }

    /// Returns the first of `count` numbers. Fails with `LockTimeout` if any but `taker` is closing the
    /// counter.
    pub(super) async fn ask_counter(
        &self,
        partition: PartitionId,
        source: Source,
        count: u64,
        taker: AttemptId,
    ) -> Result<u64, Abort> {
        Ok(self.ask_primary(partition, source, count, taker, None).await?.first)
    }

    async fn ask_primary(
        &self,
        partition: PartitionId,
        Source { counter, checked_under }: Source,
        count: u64,
        taker: AttemptId,
        attested: Option<EpochNumber>,
    ) -> Result<Drawn, Abort> {
        let body = match checked_under.filter(|_| count > 0) {
            Some(catalog) => Body::DrawUnder { catalog, counter, count, taker, attested },
            None => Body::Draw { counter, count, taker, attested },
        };
        self.state().replication.count("counter_asked");
        match self.request(partition, body).await {
            Ok(reply) => postcard::from_bytes(&reply).map_err(|_| Abort::Lost(partition)),
            Err(Failure::Aborted(why @ (Abort::StaleCatalog | Abort::LockTimeout))) => Err(why),
            Err(_) => Err(Abort::Lost(partition)),
        }
    }

    fn ask_backup(&self, partition: PartitionId, link: PrimaryLink) -> Rpc {
        let question = self.expect_response();
        self.state().replication.send_unaggregated(
            Destination::partition_on(link.backup, partition),
            &Message::IsCountersBackup { partition, epoch: link.epoch, number: question.number },
        );
        question
    }
}

impl State {
    pub fn on_is_counters_backup(
        &mut self,
        from: Address,
        partition: PartitionId,
        epoch: EpochNumber,
        number: u64,
    ) {
        let answer = Bytes(vec![self.replication.is_backup_in(partition, epoch).into()]);
        let response = Message::RpcResponse(from.peer.incarnation, number, answer);
        self.replication.send_unaggregated(from, &response);
    }
}
