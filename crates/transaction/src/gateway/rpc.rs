//! Requests from one node's engine to another's, about what lives in a node and not in a partition:
//! its sessions. They are no part of any transaction. Each is sent once, and may go unanswered.

use std::task::Waker;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shardline_replication::{Address, ClusterVersion, Destination, Incarnation, NodeId, ShardId};

use crate::message::{Bytes, Message};
use crate::state::{Shared, State};
use crate::timeouts::{TICK, TIDY};
use crate::{Client, PartitionId, Txn};

/// The requests that this node waits for, by number.
#[derive(Default)]
pub(crate) struct Rpcs(FxHashMap<u64, (Option<Vec<u8>>, Option<Waker>)>);

/// A request in flight. It may be dropped unawaited.
pub struct Rpc {
    shared: Shared,
    pub(crate) number: u64,
}

impl Rpc {
    pub async fn response(self, timeout: Duration) -> Option<Vec<u8>> {
        let response = self.shared.within(timeout, |state, waker| {
            let (response, waiting) = state.gateway.rpcs.0.get_mut(&self.number)?;
            *waiting = Some(waker.clone());
            response.take()
        });
        response.await
    }
}

impl Drop for Rpc {
    fn drop(&mut self) {
        self.shared.state().gateway.rpcs.0.remove(&self.number);
    }
}

impl Client {
    pub fn node(&self) -> NodeId {
        self.0.state().replication.me().node
    }

    /// As far as this node knows.
    pub fn primary_of(&self, partition: PartitionId) -> NodeId {
        self.0.state().replication.route(partition).primary.node
    }

    pub fn shard(&self) -> ShardId {
        self.0.state().replication.shard()
    }

    pub fn shard_count(&self) -> u16 {
        self.0.state().replication.shard_count()
    }

    /// Which formats may be sent or stored.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.0.state().replication.version()
    }

    /// The members that are expected to be running.
    pub fn nodes(&self) -> Vec<NodeId> {
        self.0.state().replication.present_nodes().collect()
    }

    /// Whether most of the nodes that this one pings have stopped answering.
    pub fn suspects_most_peers(&self) -> bool {
        self.0.state().replication.suspects_most_peers()
    }

    /// Whether a node's machine has said that nothing listens at its address.
    pub fn refuses_connections(&self, node: NodeId) -> bool {
        self.0.state().replication.refuses_connections(node)
    }

    /// Returns when the failure detector has given a node up. Its word may be out of date, so the node
    /// first gets a moment to answer whatever it has just been asked.
    pub async fn until_gone(&self, node: NodeId) {
        self.0.sleep(TIDY).await;
        while !self.0.state().replication.is_gone(node) {
            self.0.sleep(2 * TICK).await;
        }
    }

    /// Sends bytes to [`crate::Engine::respond`] on a node, which may be this one.
    pub fn rpc(&self, node: NodeId, request: Vec<u8>) -> Rpc {
        self.rpc_to(node, ShardId::FIRST, request)
    }

    /// The same, on one of its shards. If it has too few, the first answers.
    pub fn rpc_to(&self, node: NodeId, shard: ShardId, request: Vec<u8>) -> Rpc {
        let rpc = self.0.expect_response();
        let state = &mut *self.0.state();
        state.send(Destination::shard_of(node, shard), &Message::Rpc(rpc.number, Bytes(request)));
        state.nudge();
        rpc
    }
}

impl Txn {
    /// For work outside this transaction, on the node that runs this job.
    pub fn client(&self) -> Client {
        Client(self.shared.clone())
    }
}

impl Shared {
    pub fn expect_response(&self) -> Rpc {
        let state = &mut *self.state();
        let number = state.next_number();
        state.gateway.rpcs.0.insert(number, Default::default());
        Rpc { shared: self.clone(), number }
    }

    pub fn on_rpc(&self, from: Address, number: u64, request: &[u8]) {
        let engine = self.state().engine.clone();
        let response = Bytes(engine.respond(request));
        self.state().send(from, &Message::RpcResponse(from.peer.incarnation, number, response));
    }
}

impl State {
    pub fn on_rpc_response(&mut self, to: Incarnation, number: u64, bytes: Vec<u8>) {
        if to == self.replication.me().incarnation
            && let Some((response, waker)) = self.gateway.rpcs.0.get_mut(&number)
        {
            *response = Some(bytes);
            waker.take().into_iter().for_each(Waker::wake);
        }
    }
}
