//! Questions from other threads.

use std::rc::Rc;

use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

use super::Server;

type Query = Box<dyn FnOnce(&Server) + Send>;

/// How other threads reach the node's.
#[derive(Clone)]
pub struct Handle(mpsc::Sender<Query>);

impl Handle {
    pub(super) fn start(server: Rc<Server>) -> Handle {
        let (sender, mut queries) = mpsc::channel::<Query>(64);
        spawn_local(async move {
            while let Some(query) = queries.recv().await {
                query(&server);
                server.shard.driver.wake();
                tokio::task::yield_now().await;
            }
        });
        Handle(sender)
    }

    /// Runs `question` on the node's thread, where payments wait for it: it should only copy.
    pub async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Server) -> T + Send + 'static,
    ) -> T {
        let (reply, answer) = oneshot::channel();
        let query = Box::new(move |server: &Server| drop(reply.send(question(server))));
        self.0.send(query).await.expect("the node's thread ends only with the process");
        answer.await.expect("every query is run")
    }
}
