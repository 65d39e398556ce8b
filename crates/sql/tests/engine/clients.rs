//! Many clients at once, in the nodes' own time.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::task::Poll;
use std::time::Duration;

use shardline_transaction::Request;

use crate::node::{ROUND_TRIP, TestNode, reply};

pub fn submit(node: &TestNode, text: &str) -> Request {
    node.submit(&node.script(text).unwrap())
}

/// Clients that each send another statement as soon as the last has ended.
pub struct Clients<'a> {
    node: &'a TestNode,
    statement: &'a dyn Fn(u64) -> String,
    requests: Vec<Request>,
    sent: u64,
    pub commits: u32,
    pub failures: u32,
}

impl<'a> Clients<'a> {
    pub fn new(
        node: &'a TestNode,
        clients: usize,
        statement: &'a dyn Fn(u64) -> String,
    ) -> Clients<'a> {
        let sent = clients as u64;
        let requests = (0..sent).map(|number| submit(node, &statement(number))).collect();
        Clients { node, statement, requests, sent, commits: 0, failures: 0 }
    }

    /// Goes on until the future is ready, or the time is over.
    pub fn until<T>(&mut self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        let (node, mut future) = (self.node, pin!(future));
        let clients = poll_fn(|cx| {
            for request in &mut self.requests {
                if let Poll::Ready(result) = Pin::new(&mut *request).poll(cx) {
                    match reply(result).error {
                        None => self.commits += 1,
                        Some(_) => self.failures += 1,
                    }
                    *request = submit(node, &(self.statement)(self.sent));
                    self.sent += 1;
                }
            }
            future.as_mut().poll(cx)
        });
        node.wait_at_most(limit, clients)
    }

    /// Over one span, after another in which the nodes get to find the hot rows.
    pub fn commits_a_round_trip(&mut self, span: Duration) -> f64 {
        self.until(span, std::future::pending::<()>());
        self.commits = 0;
        self.until(span, std::future::pending::<()>());
        f64::from(self.commits) / span.div_duration_f64(ROUND_TRIP)
    }
}
