//! Questions from other threads. If one panics, so does the task that has asked it, and the node goes on.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shardline_fiber::{guard, guard_future};
use shardline_replication::Status;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use super::Server;
use crate::node::shard::{Remote, Shard};

type Query = Box<dyn FnOnce(&Server) + Send>;

const NO_ANSWER: &str = "the node could not answer";

/// How other threads reach the node's.
#[derive(Clone)]
pub struct Handle {
    queries: mpsc::Sender<Query>,
    shards: Arc<[Remote]>,
}

impl Handle {
    pub(super) fn start(server: Rc<Server>, shards: &[Remote]) -> Handle {
        let (sender, mut queries) = mpsc::channel::<Query>(64);
        spawn_local(async move {
            while let Some(query) = queries.recv().await {
                query(&server);
                server.shard.driver.wake();
                tokio::task::yield_now().await;
            }
        });
        Handle { queries: sender, shards: shards.into() }
    }

    /// Runs `question` on the first shard's thread, where payments wait for it: it should only copy.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Server) -> T + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        let query = Box::new(move |server: &Server| drop(reply.send(guard(|| question(server)))));
        self.queries.send(query).await.expect("the node's thread ends only with the process");
        answer.await.expect("every query is run").expect(NO_ANSWER)
    }

    /// Asks every shard, and joins their answers in order.
    pub async fn gather<T: Send + 'static>(
        &self,
        question: fn(&Shard) -> T,
        join: fn(T, T) -> T,
    ) -> T {
        let mut answers = Vec::new();
        let guarded = move |shard: &Shard| guard(|| question(shard));
        for answer in Vec::from_iter(self.shards.iter().map(|shard| shard.ask(guarded))) {
            answers.push(answer.await.expect(NO_ANSWER));
        }
        answers.into_iter().reduce(join).expect("a node has a shard")
    }

    /// For a question that the first shard must pass on to other nodes.
    pub async fn inquire<T: Send + 'static>(
        &self,
        question: impl AsyncFnOnce(Rc<Shard>) -> T + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        self.shards[0].tell(|shard| {
            let shard = shard.clone();
            spawn_local(async move { _ = reply.send(guard_future(pin!(question(shard))).await) });
        });
        answer.await.expect("every query is run").expect(NO_ANSWER)
    }

    /// How many clients are logged in.
    pub async fn sessions(&self) -> usize {
        self.gather(|shard| shard.frontend.sessions.count(), usize::saturating_add).await
    }

    /// See [`shardline_postgres::Frontend::close_for`].
    pub fn close_sessions_for(&self, span: Duration) {
        self.shards.iter().for_each(|it| it.tell(move |shard| shard.frontend.close_for(span)));
    }

    pub async fn status(&self) -> Status {
        self.gather(|shard| shard.node().status(), Status::merge).await
    }
}
