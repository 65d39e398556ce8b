//! What a transaction does between one attempt and the next.

use std::time::Duration;

use shardline_replication::{PartitionId, Replication, Time};

use crate::ids::{Age, AttemptId};
use crate::message::Body;
use crate::state::Shared;
use crate::txn::everywhere::Setbacks;
use crate::{Abort, Failure};

/// An attempt that gave way is woken when the lock is freed, or after this long.
const PARKED: Duration = Duration::from_millis(100);
/// To wait that out a few times is usual among slow machines. This often, it is behind something long.
const BLOCKED_AFTER: u32 = 8;
/// How long a partition may be away before its clients get an error.
pub(crate) const GIVE_UP: Duration = Duration::from_secs(10);
/// Meanwhile it is tried again this often, which is when a cancellation is noticed.
const KNOCKING: Duration = Duration::from_secs(1);

/// A catalog that proves stale this often is not just changing: the partitions disagree.
const MEND_AFTER: u32 = 10;
/// So much of the forbearance is part of every wait before the first chase.
const FORBORNE: Duration = Duration::from_millis(30);
const CHASES_A_QUESTION: u32 = 3;
/// When many answers from one partition are late, most are only further back in its queue. Each is
/// then asked for this seldom, and ever less often, lest the questions take more time than the work.
const BEHIND_OTHERS: Duration = Duration::from_millis(400);

/// Counts how often an overdue answer has been looked for, so as to ask for it only now and then.
#[derive(Default)]
pub(crate) struct Poller {
    since_asking: u32,
    began_at: Option<Time>,
    asked_at: Time,
    /// When its partition last had to wait for its turn to be looked for.
    put_off_at: Time,
    /// When it last went unasked because many others were late too.
    passed_over_at: Time,
}

impl Poller {
    /// Looks for the partition's primary, and returns whether to ask it again.
    pub fn should_ask(&mut self, replication: &mut Replication, partition: PartitionId) -> bool {
        let now = replication.now();
        self.since_asking += 1;
        let began_at = *self.began_at.get_or_insert(now);
        let may_have_lost_messages = replication.may_have_lost_messages(partition);
        let is_early =
            !may_have_lost_messages && now - began_at + FORBORNE < replication.retry_delay();
        if is_early || !replication.rediscover(partition) {
            self.put_off_at = now;
            return false;
        }
        if self.since_asking < CHASES_A_QUESTION && !may_have_lost_messages
            || replication.is_pong_overdue(partition)
            || now - self.asked_at < 2 * replication.extra_delay(partition)
        {
            return false;
        }
        let longest_pause = ((now - began_at) / 2).clamp(BEHIND_OTHERS, KNOCKING);
        let asks = may_have_lost_messages
            || replication.admit_poll(partition)
            || now - self.asked_at.max(began_at) >= longest_pause;
        if asks {
            (self.since_asking, self.asked_at) = (0, now);
        } else {
            self.passed_over_at = now;
        }
        asks
    }

    /// For how long the partition has said nothing, though it could be asked.
    pub fn silence(&self, heard_at: Time, now: Time) -> Duration {
        now - heard_at.max(self.put_off_at)
    }

    /// How much of that silence may be due to its being asked so seldom. It has a limit, or a crowd
    /// would wait for ever.
    pub fn excuse(&self, heard_at: Time) -> Duration {
        (self.passed_over_at - heard_at).min(2 * KNOCKING)
    }
}

pub(crate) struct Retries {
    pub count: u32,
    pub setbacks: Setbacks,
    pub mispredicted: bool,
    /// How many times in a row it has given way and not been woken.
    unwoken: u32,
    stale: u32,
    age: Age,
    losing_since: Option<Time>,
    /// The partition that it last lost, if that came back.
    regained: Option<PartitionId>,
}

impl Retries {
    pub fn new(age: Age) -> Retries {
        Retries {
            count: 0,
            setbacks: Setbacks::default(),
            mispredicted: false,
            unwoken: 0,
            stale: 0,
            age,
            losing_since: None,
            regained: None,
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.unwoken >= BLOCKED_AFTER
    }
}

impl Shared {
    /// Aborts an attempt, waits until another has a chance, and forgets it.
    pub async fn recover(
        &self,
        id: AttemptId,
        why: Abort,
        retries: &mut Retries,
    ) -> Result<(), Failure> {
        let named = {
            let mut state = self.state();
            state.abort(id, why);
            state.replication.count(match why {
                Abort::Conflict => "abort by conflict",
                Abort::Lost(_) => "abort by lost locks",
                Abort::StaleCatalog => "abort by a stale catalog",
                Abort::Mispredicted => "abort by a wrong assumption",
                Abort::Crowded(_) => "moved to a crowded row",
                Abort::Regrouped => "abort to regroup",
                Abort::Canceled => "abort by cancel",
            });
            state.attempts.get(&id).and_then(|attempt| attempt.named_catalog)
        };
        if why == Abort::Conflict {
            let woken = self.within(PARKED, |state, waker| {
                let Some(attempt) = state.attempts.get_mut(&id) else { return Some(()) };
                attempt.waker = Some(waker.clone());
                attempt.woken.then_some(())
            });
            retries.unwoken = if woken.await.is_some() { 0 } else { retries.unwoken + 1 };
        }
        if let Some(attempt) = self.state().attempts.remove(&id) {
            retries.setbacks = attempt.setbacks;
        }
        retries.count += 1;
        retries.stale += u32::from(why == Abort::StaleCatalog);
        retries.mispredicted |= why == Abort::Mispredicted;
        if let Some((version, node)) = named
            && let Ok(catalog) =
                self.fetch_catalog_within(2 + retries.stale, version, Some(node)).await
        {
            self.state().catalogs.latest = catalog;
        }
        match why {
            Abort::Canceled | Abort::Crowded(_) => Err(Failure::Aborted(why)),
            Abort::Lost(partition) => self.wait_for(partition, retries).await,
            Abort::StaleCatalog if retries.stale.is_multiple_of(MEND_AFTER) => {
                // If it fails, the next attempts will find that out.
                _ = self.request(PartitionId::SYSTEM, Body::RepairCatalog).await;
                Ok(())
            }
            Abort::StaleCatalog if retries.count > 1 => {
                self.sleep(Duration::from_millis(2)).await;
                Ok(())
            }
            Abort::Conflict | Abort::StaleCatalog | Abort::Mispredicted | Abort::Regrouped => {
                Ok(())
            }
        }
    }

    /// Waits until a partition that was lost is back, and has reached this transaction in its backlog.
    async fn wait_for(&self, partition: PartitionId, retries: &mut Retries) -> Result<(), Failure> {
        let now = self.state().now();
        // To meet one move after another is no outage.
        if retries.regained.is_some_and(|earlier| earlier != partition) {
            retries.losing_since = None;
        }
        let waited = now - *retries.losing_since.get_or_insert(now);
        if waited > GIVE_UP {
            let missing = self.state().replication.silent_nodes(partition);
            return Err(Failure::Unavailable { partition, missing });
        }
        self.sleep((waited / 8).min(Duration::from_millis(20))).await;
        let knock = self.timeout(KNOCKING, self.request_aged(partition, Body::Ready, retries.age));
        retries.regained = matches!(knock.await, Some(Ok(_))).then_some(partition);
        Ok(())
    }
}
