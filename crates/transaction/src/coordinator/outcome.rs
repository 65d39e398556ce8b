//! The final outcome of a request that its gateway has given up on.
//!
//! The gateway then leaves the request's slot alone for a while, so the slot's row goes on saying
//! whether it has committed. If it has not, a try may still be running or on its way. The coordinator
//! cancels the one and *fences* the other. The fence needs no record: no try is sent after the gateway
//! has given up, and a later term runs none that was addressed to an earlier one.

use std::fmt;
use std::str::FromStr;

use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Serialize};
use sha2::Sha256;
use shardline_replication::{EpochNumber, PartitionId};

use super::replies::Slots;
use crate::message::{Body, RequestId, encode};
use crate::state::Shared;
use crate::timeouts::{GIVE_UP, TICK};
use crate::{Abort, Client, Failure};

/// In one term of a partition. Any client can ask, so there must be a limit.
const MOST_FENCES: usize = 1 << 16;

/// Names a request whose outcome is unknown, to any node of its cluster. Since cluster version 4.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct OutcomeId {
    pub(crate) coordinator: PartitionId,
    pub(crate) request: RequestId,
    pub(crate) first_epoch: EpochNumber,
    /// An id that was mistyped or made up would name another request, and cancel it.
    signature: u64,
}

impl OutcomeId {
    /// The cluster's id is the key, since only operators and roles that may replicate can see it.
    pub(crate) fn signed(
        cluster: u64,
        coordinator: PartitionId,
        request: RequestId,
        first_epoch: EpochNumber,
    ) -> OutcomeId {
        let mac = Hmac::<Sha256>::new_from_slice(&cluster.to_le_bytes()).expect("any length does");
        let tag = mac.chain_update(encode(&("\0outcome", coordinator, request, first_epoch)));
        let tag = tag.finalize().into_bytes();
        let signature = u64::from_le_bytes(*tag.first_chunk().expect("32 bytes"));
        OutcomeId { coordinator, request, first_epoch, signature }
    }
}

/// Since cluster version 4.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum FinalOutcome {
    Committed,
    /// It has written nothing, and never will.
    Aborted,
    /// It will not commit later, but whether it has is no longer recorded.
    Forgotten,
}

impl fmt::Display for OutcomeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(encode(self)))
    }
}

impl FromStr for OutcomeId {
    type Err = ();

    fn from_str(text: &str) -> Result<OutcomeId, ()> {
        let bytes = hex::decode(text.trim()).map_err(drop)?;
        postcard::from_bytes(&bytes).map_err(drop)
    }
}

impl Client {
    /// None if the id is not one of this cluster's.
    pub async fn final_outcome(&self, id: OutcomeId) -> Option<Result<FinalOutcome, Failure>> {
        let genuine =
            OutcomeId::signed(self.cluster_id(), id.coordinator, id.request, id.first_epoch);
        let is_ours = id.signature == genuine.signature;
        let lost = Failure::Aborted(Abort::Lost(id.coordinator));
        if is_ours && id.coordinator.0 >= self.0.state().replication.partition_count() {
            return Some(Err(lost));
        }
        let request =
            is_ours.then(|| self.0.request(id.coordinator, Body::Outcome(Box::new(id))))?;
        Some(match request.await {
            Ok(reply) => postcard::from_bytes(&reply).map_err(|_| lost),
            Err(Failure::Unknown { .. }) => Err(lost),
            Err(other) => Err(other),
        })
    }
}

impl Slots {
    #[inline]
    pub fn is_fenced(&self, request: RequestId) -> bool {
        !self.fenced.is_empty() && self.fenced.contains(&request)
    }
}

impl Shared {
    /// The caller must yet confirm that the term has no successor.
    pub async fn settle_outcome(
        &self,
        id: OutcomeId,
        (here, term): (PartitionId, EpochNumber),
    ) -> Result<FinalOutcome, Abort> {
        let (request, deadline) = (id.request, self.state().now() + GIVE_UP / 2);
        loop {
            {
                let state = &mut *self.state();
                let is_in_time = state.now() < deadline;
                let primary =
                    state.primaries.get_mut(&here).filter(|it| it.term == term && is_in_time);
                let primary = primary.ok_or(Abort::Lost(here))?;
                if primary.slots.fenced.len() >= MOST_FENCES && !primary.slots.is_fenced(request) {
                    return Err(Abort::Overloaded(here));
                }
                primary.slots.fenced.insert(request);
                if let Some(running) = primary.slots.running(request) {
                    running.canceled = true;
                    running.attempt.into_iter().for_each(|it| state.abort(it, Abort::Canceled));
                } else if primary.locks.writer_of(&request.lock_key()).is_none() {
                    state.replication.count("outcome_made_final");
                    return Ok(request.outcome_in(
                        &primary.slots,
                        primary.rows(&state.replication),
                        id.first_epoch,
                    ));
                }
            }
            self.sleep(TICK).await;
        }
    }
}
