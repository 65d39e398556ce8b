//! The slots that a restored or promoted cluster has from its original.
//!
//! A consumer's position may come from the original, and must not pass over a change from here. A
//! [`Timeline`] sees to that for all that the original gives in its next week. It cannot for another cluster
//! from the same original, or in one that an earlier release began below version 6. So a start that would pass over
//! changes is also refused, unless this cluster can have given its position.
//!
//! It can have given none until a stream has sent a change. Till then the slot's holder is no session, and is
//! numbered by the instant. Afterwards the position must be a message's, or have this cluster's
//! [`FeedSignature`]. The holder is then a session, and the instant takes the place of its lock's number,
//! which follows from the slot's name.

use std::time::Duration;

use shardline_store::{Batch, Rows};
use shardline_transaction::feed::Timestamp;
use shardline_transaction::replication::ClusterId;
use shardline_transaction::{Client, Node};
use shardline_value::Lsn;

use super::{HeldSlot, Slot, Slots, pauses};
use crate::execute::Flow;
use crate::feed::{FeedSignature, FeedStart, Operation, Timeline};
use crate::session::Backend;
use crate::session::queue::Entry;
use crate::session::rows::{self, SPACE, slots_in};
use crate::system::LockMode;
use crate::{Settings, error, feed, job};

/// Those of sessions are positive as 32-bit integers.
const NO_PID: u32 = u32::MAX;
/// In milliseconds. After a published commit, the clocks of release 0.4 may stay in its microsecond for a hundred.
const SIGNING_PAUSES: [u64; 6] = [0, 5, 25, 80, 160, 320];

impl Slot {
    pub(super) fn inherited_at(&self) -> Option<Lsn> {
        (self.holder.pid == NO_PID).then_some(Lsn(self.holder.number))
    }

    pub(in crate::session) fn may_doubt(&self, position: Lsn) -> bool {
        !matches!(Inheritance::of(self), Inheritance::None)
            && !self.is_lost
            && self.position < Some(position)
    }

    /// The restored instant, once a stream has sent a change.
    fn used_since(&self) -> Option<Lsn> {
        let lock = self.holder.lock;
        (lock.mode == LockMode::SHARE).then_some(Lsn(lock.key.number as u64))
    }
}

/// What a new cluster applies to a partition's rows, which are as of this reading of its original's clock.
pub fn first_change_after_restore(rows: &Rows, clock: u64, cluster: ClusterId) -> Batch {
    let mut batch = Node::first_change_after_restore();
    let instant = feed::position_after(Timestamp(clock));
    // LSNs last for some 30 years, so none are spent where no consumer can come back.
    if slots_in(rows).next().is_some() {
        let key = rows::timeline_key();
        let stored = rows.get(SPACE, &key).map(job::decode::<Timeline>);
        let mut timeline = stored.transpose().expect("it is as it was written").unwrap_or_default();
        timeline.fork(instant, cluster.0);
        batch.put(SPACE, &key, &job::encode(&timeline));
    }
    for (key, mut slot) in slots_in(rows).filter(|(_, it)| it.inherited_at().is_none()) {
        (slot.holder.pid, slot.holder.number) = (NO_PID, instant.0);
        slot.holder.lock = Slot::lock(&slot.name);
        batch.put(SPACE, &key, &job::encode(&slot));
    }
    batch
}

#[derive(Clone, Copy, Default)]
pub(super) enum Inheritance {
    #[default]
    None,
    /// Each has the restored instant.
    Unused(Lsn),
    Used(Lsn),
}

impl Inheritance {
    pub fn of(slot: &Slot) -> Inheritance {
        let unused = slot.inherited_at().map(Inheritance::Unused);
        unused.or(slot.used_since().map(Inheritance::Used)).unwrap_or_default()
    }
}

impl Backend {
    /// Every LSN that goes to a client, or comes from one, must pass through it.
    pub async fn timeline(&self) -> Flow<&Timeline> {
        let sessions = &self.sessions;
        if let Some(known) = sessions.timeline.get() {
            return Ok(known);
        }
        let mut stored: Vec<Timeline> = sessions.submit(rows::Operation::PeekTimeline).await?;
        Ok(sessions.timeline.get_or_init(|| stored.pop().unwrap_or_default()))
    }

    /// After all that has committed so far, and before all that has yet to. A consumer may start from
    /// it, so beside an inherited slot it is signed, unless the clocks stand still.
    pub async fn current_position(&self, client: &Client) -> Flow<Lsn> {
        let now = async || Operation::now(client).await.map(feed::position_after);
        let first = now().await?;
        let slots = Slots::new(&self.sessions, None).list().await?;
        if slots.iter().all(|it| matches!(Inheritance::of(it), Inheritance::None)) {
            return Ok(first);
        }
        for pause in SIGNING_PAUSES.map(Duration::from_millis) {
            client.rest(pause).await;
            let signed = FeedSignature::of(client).round_down(now().await?);
            if signed >= first {
                return Ok(signed);
            }
        }
        Ok(first)
    }
}

impl HeldSlot<'_> {
    /// How the row of a slot that it has claimed names it.
    pub(super) fn claimant(&self) -> Entry {
        let mut entry = self.holder;
        if let Inheritance::Unused(instant) | Inheritance::Used(instant) = self.inheritance.get() {
            (entry.lock.mode, entry.lock.key.number) = (LockMode::SHARE, instant.0 as i64);
        }
        entry
    }

    /// For the positions that its stream gives between messages, if they may have to be told from an original's.
    pub fn signature(&self) -> Option<FeedSignature> {
        let is_inherited = !matches!(self.inheritance.get(), Inheritance::None);
        is_inherited.then(|| FeedSignature::of(&self.slots.sessions.client))
    }

    /// Before its consumer is sent a change, or once it has shown a position of this cluster.
    pub async fn note_use(&self) -> Flow<()> {
        if let Inheritance::Unused(instant) = self.inheritance.get() {
            self.inheritance.set(Inheritance::Used(instant));
            self.edit(|slot| Ok(Some(Slot { holder: self.claimant(), ..slot.clone() }))).await?;
        }
        Ok(())
    }

    /// Before it is read from a position, or without `publications` is advanced to one.
    pub async fn check_start(
        &self,
        wanted: Lsn,
        publications: Option<&[String]>,
        settings: &Settings,
    ) -> Flow<()> {
        let slot = self.slots.find(&self.name).await?;
        let Some(slot) = slot.filter(|it| !it.is_lost && it.database == settings.database) else {
            return Ok(());
        };
        let Some(instant) = slot.inherited_at().or(slot.used_since()) else { return Ok(()) };
        let start = slot.position.map_or(instant, |it| it.max(instant));
        if wanted <= start
            || !self.would_skip(&slot, [start, wanted], publications, settings).await?
        {
            return Ok(());
        }
        let timeline = self.backend.timeline().await?;
        let [wanted, instant] = [wanted, instant].map(|it| timeline.outward(it));
        let error = error!(
            INVALID_PARAMETER_VALUE,
            "requested starting point {wanted} is not in this cluster's history"
        );
        Err(error
            .with_detail(format!(
                "This cluster parted from its original at {instant}. Starting later could skip its own commits."
            ))
            .with_hint(format!(
                "Start from {instant}. A subscription is set there by pg_replication_origin_advance."
            ))
            .into())
    }

    async fn is_own(&self, position: Lsn) -> Flow<bool> {
        let client = &self.slots.sessions.client;
        let starts: Vec<(String, Lsn)> = self.slots.run(rows::Operation::PeekStarts).await?;
        Ok(FeedSignature::of(client).is_on(position) || starts.iter().any(|it| it.1 == position))
    }

    async fn would_skip(
        &self,
        slot: &Slot,
        [start, wanted]: [Lsn; 2],
        publications: Option<&[String]>,
        settings: &Settings,
    ) -> Flow<bool> {
        let client = &self.slots.sessions.client;
        let now = feed::position_after(Operation::now(client).await?);
        if wanted > now {
            return Ok(true);
        }
        let timeline = self.backend.timeline().await?;
        // With no gap, the original gives the same numbers. So none counts until a consumer has made the
        // slot its own, by acknowledging a position of this cluster.
        let may_be_own = slot.used_since().is_some_and(|instant| match timeline.has_forked() {
            true => timeline.is_beyond_ancestors(wanted, now),
            false => start > instant,
        });
        if may_be_own && self.is_own(wanted).await? {
            return Ok(false);
        }
        let streams = match publications.or(slot.last_read()) {
            Some(names) => vec![names.to_vec()],
            None => {
                let all = pauses::schema_of(self.slots, slot).await?.feed.publications;
                all.values().map(|it| vec![it.name.clone()]).collect()
            }
        };
        for names in streams {
            let catalog = client.fresh_catalog().await;
            let catalog =
                catalog.map_err(|_| error!(SERIALIZATION_FAILURE, "could not read the schema"))?;
            let switch = slot.switch_to(&names, wanted);
            let stream = FeedStart::new(client, &catalog, settings, (names, switch), start).await?;
            if feed::sends_before(client, stream, wanted, may_be_own).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
