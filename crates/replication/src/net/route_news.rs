//! A node that has taken over partitions tells its recent callers so.
//!
//! Otherwise each finds each new primary by itself, after a late reply and a rate-limited probe of the
//! old one. When a zone is lost that takes seconds. News may be lost, so that way remains.

use std::collections::BTreeMap;

use crate::control::Control;
use crate::timeouts::{EXPIRY, TICK};
use crate::{NodeId, PartitionId, Time};

/// About a tenth of the packets that a machine can send.
const NODES_A_TICK: usize = 24;

#[derive(Default)]
pub(crate) struct RouteNews {
    untold: BTreeMap<NodeId, Vec<PartitionId>>,
    /// Nodes are told in turn, so that further news starves none.
    last_told: Option<NodeId>,
    next_at: Time,
}

impl Control<'_> {
    /// This node has replaced a primary that cannot redirect its callers.
    pub fn note_takeover(&mut self, partition: PartitionId) {
        for node in self.cx.directory.present().filter(|&it| it != self.cx.me.node) {
            if self.cx.now - self.summaries.heard_at(self.cx.local, node) < EXPIRY {
                self.routing.news.untold.entry(node).or_default().push(partition);
            }
        }
    }

    /// Returns whether any is left.
    pub fn spread_route_news(&mut self) -> bool {
        let (news, cx) = (&mut self.routing.news, &mut self.cx);
        if !news.untold.is_empty() && news.next_at <= cx.now {
            news.next_at = cx.now + TICK;
            let last = news.last_told.unwrap_or(cx.me.node);
            let (before, after): (Vec<_>, Vec<_>) = news.untold.keys().partition(|&&it| it <= last);
            for node in after.into_iter().chain(before).take(NODES_A_TICK) {
                cx.count("route_news_sent");
                news.last_told = Some(node);
                for partition in news.untold.remove(&node).unwrap_or_default() {
                    cx.redirect(node, partition);
                }
            }
        }
        !news.untold.is_empty()
    }
}
