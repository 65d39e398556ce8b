//! Work that other threads give a shard: clients to serve, and questions.

use std::rc::Rc;

use tokio::sync::{mpsc, oneshot};

use super::Shard;

type Job = Box<dyn FnOnce(&Rc<Shard>) + Send>;

/// Its queue needs no limit, since each job is for a connection, and those have one.
#[derive(Clone)]
pub struct Remote(mpsc::UnboundedSender<Job>);

pub struct Jobs(mpsc::UnboundedReceiver<Job>);

impl Remote {
    pub fn new() -> (Remote, Jobs) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Remote(sender), Jobs(receiver))
    }

    pub fn tell(&self, job: impl FnOnce(&Rc<Shard>) + Send + 'static) {
        // A shard's thread ends only with the process.
        _ = self.0.send(Box::new(job));
    }

    /// The question is sent at once. Payments wait for it, so it should only copy.
    pub fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Shard) -> T + Send + 'static,
    ) -> impl Future<Output = T> {
        let (reply, answer) = oneshot::channel();
        self.tell(move |shard| _ = reply.send(question(shard)));
        async {
            match answer.await {
                Ok(answer) => answer,
                Err(_) => std::future::pending().await,
            }
        }
    }
}

impl Jobs {
    pub async fn run_on(mut self, shard: Rc<Shard>) {
        while let Some(job) = self.0.recv().await {
            job(&shard);
            shard.driver.wake();
        }
    }
}
