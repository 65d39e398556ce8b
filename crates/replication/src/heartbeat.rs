//! The pings by which nodes learn whether each other, and each other's disks, are working.
//!
//! This is only the exchange. What is made of it is in `liveness`, of others, and `pace`, of oneself.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::liveness::PING_INTERVAL;
use crate::message::Message;
use crate::pace::Pace;
use crate::{NodeId, Peer, Replication, Time};

/// While its oldest write has waited this long, a node warns the others on its machine.
const SUSPICIOUS_STALL: RangeInclusive<Duration> =
    Duration::from_millis(200)..=Duration::from_millis(450);

impl Replication {
    pub(crate) fn on_ping(&mut self, from: NodeId, sent: Time) {
        let cx = &mut self.cx;
        let (disk_stall, pace) = (cx.undue(cx.log.stall(cx.now)), cx.pacer.pace());
        cx.send(from, &Message::Pong { sent, disk_stall, pace });
    }

    pub(crate) fn on_pong(&mut self, from: Peer, sent: Time, disk_stall: Duration, pace: Pace) {
        let cx = &mut self.cx;
        let machine = cx.directory.members().get(&from.node).map(|it| &it.profile.machine);
        let machine = machine.filter(|&machine| *machine != cx.config.profile.machine);
        let lag = machine.map(|machine| cx.pacer.on_echo(machine, cx.now - sent, cx.now));
        cx.liveness.set_pace(from.node, pace, lag.unwrap_or_default());
        if disk_stall > *SUSPICIOUS_STALL.start() {
            // It may be this node's disk too, under another machine's name.
            cx.log.try_disk();
        }
        let own_stall = cx.log.stall(cx.now).max(cx.pacer.worst_sync());
        cx.liveness.on_pong(from, sent.min(cx.now), disk_stall, own_stall, cx.now);
        cx.on_direct_echo(from.node);
        if self.cx.liveness.is_disk_in_doubt(from.node) {
            self.tick_soon();
        }
    }

    pub(crate) fn on_try_disk(&mut self, stall: Duration) {
        let stall = stall.min(*SUSPICIOUS_STALL.end()).as_micros() as u64;
        self.cx.log.suspect_disk(Time(self.cx.now.0.saturating_sub(stall)));
    }

    pub(crate) fn warn_of_stall(&mut self) {
        let (me, cx) = (self.me().node, &mut self.cx);
        let stall = cx.log.wait(cx.now);
        if SUSPICIOUS_STALL.contains(&stall) && cx.now - self.warned_at > PING_INTERVAL {
            self.warned_at = cx.now;
            let others = cx.directory.members().iter().filter(|&(&node, member)| {
                node != me
                    && member.is_present()
                    && member.profile.machine == cx.config.profile.machine
            });
            for node in others.map(|(&node, _)| node).collect::<Vec<_>>() {
                cx.send(node, &Message::TryDisk { stall });
            }
        }
    }
}
