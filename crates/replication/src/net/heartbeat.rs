//! The heartbeats by which nodes learn whether their peers, and their peers' disks, are working.
//!
//! This is only the exchange. `failure_detector` judges peers from it, and `health` judges this
//! node.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use crate::control::Control;
use crate::message::Message;
use crate::net::health::Health;
use crate::shard::notices::Notice;
use crate::timeouts::{HEARTBEAT, LATE};
use crate::{NodeId, Peer, Time};

/// While its oldest write has waited this long, a node warns the others on its machine.
const SUSPICIOUS_STALL: RangeInclusive<Duration> =
    Duration::from_millis(200)..=Duration::from_millis(450);

impl Control<'_> {
    /// The pong waits for each shard whose timers are late. So a slow shard delays it, and a stuck one
    /// silences the node, whose partitions are then failed over.
    pub fn on_ping(&mut self, from: NodeId, sent: Time) {
        let ping = Arc::new((from, sent));
        for (shard, &due) in self.summaries.tick_at.iter().enumerate() {
            if shard != self.cx.shard.index() && self.cx.now - due > LATE {
                self.notices[shard].push_back(Notice::Ping(ping.clone()));
            }
        }
        self.answer_if_last(ping);
    }

    pub fn answer_if_last(&mut self, ping: Arc<(NodeId, Time)>) {
        let Some((from, sent)) = Arc::into_inner(ping) else { return };
        let cx = &mut self.cx;
        if cx.quarantine.as_ref().is_some_and(|it| it.must_hide()) {
            return;
        }
        let (disk_stall, health) = (cx.excess_wait(cx.log.stall(cx.now)), cx.monitor.health());
        cx.send(from, &Message::Pong { sent, disk_stall, health });
    }

    pub fn on_pong(&mut self, from: Peer, sent: Time, disk_stall: Duration, health: Health) {
        let (now, cx) = (self.cx.now, &mut self.cx);
        let machine = cx.directory.members().get(&from.node).map(|it| &it.profile.machine);
        let machine = machine.filter(|&machine| *machine != cx.config.profile.machine);
        let rtt = (now - sent).saturating_sub(cx.config.cpu_queue);
        let extra_delay = machine.map(|machine| cx.monitor.on_rtt(from.node, machine, rtt, now));
        // A neighbour in its own zone would seem quicker than the others for being nearer.
        if cx.directory.are_zones_apart(from.node, cx.me.node) {
            self.reports.answer_delays.on_pong(from.node, rtt, now);
        }
        cx.detector.set_health(from.node, health);
        cx.detector.set_extra_delay(from.node, extra_delay.unwrap_or_default());
        if disk_stall > *SUSPICIOUS_STALL.start() {
            // It may be this node's disk too, under another machine's name.
            cx.local.log.probe_disk();
        }
        let own_stall = cx.log.stall(cx.now).max(cx.monitor.worst_sync());
        if let Some(machine) = machine {
            cx.monitor.on_peer_stall(machine, health, disk_stall, own_stall, cx.now);
        }
        cx.detector.on_pong(from, sent.min(cx.now), disk_stall, own_stall, cx.now);
        cx.on_direct_pong(from.node);
        if self.cx.detector.is_disk_in_doubt(from.node) {
            self.cx.tick_soon();
        }
    }

    pub fn on_lossy(&mut self, from: NodeId) {
        if let Some(member) = self.cx.directory.members().get(&from) {
            self.cx.monitor.on_complaint(&member.profile.machine, self.cx.now);
            // Only a path that is in use counts.
            self.cx.detector.watch(from, self.cx.now);
        }
    }

    pub fn on_probe_disk(&mut self, stall: Duration) {
        let stall = stall.min(*SUSPICIOUS_STALL.end()).as_micros() as u64;
        let since = Time(self.cx.now.0.saturating_sub(stall));
        self.cx.log.suspect_disk(since);
    }

    pub fn warn_of_stall(&mut self) {
        let (me, cx) = (self.cx.me.node, &mut self.cx);
        let stall = cx.log.wait(cx.now);
        if SUSPICIOUS_STALL.contains(&stall) && cx.now - *self.warned_at > HEARTBEAT {
            *self.warned_at = cx.now;
            let others = cx.directory.members().iter().filter(|&(&node, member)| {
                node != me
                    && member.is_present()
                    && member.profile.machine == cx.config.profile.machine
            });
            for node in others.map(|(&node, _)| node).collect::<Vec<_>>() {
                cx.send(node, &Message::ProbeDisk { stall });
            }
        }
    }
}
