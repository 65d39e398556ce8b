//! `LISTEN` and `NOTIFY`.
//!
//! A shard subscribes to its sessions' channels with one row each. A transaction's last work is to put
//! its notifications in the mailbox of each subscribed shard, so they commit with it or not at all.
//! Those shards are then told to fetch their mail, which they also do unasked every second.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Deref;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use shardline_fiber::shard_share;
use shardline_value::{Encoding, Result, SqlError};

use super::backend::{Effect, Transaction, now};
use super::lease::{Lease, lease_lost};
use super::registry::Request;
use super::rows::Operation;
use super::{Backend, Sessions};
use crate::catalog::Oid;
use crate::{bail, error, job};

const LONGEST_CHANNEL: usize = 63;
const LONGEST_PAYLOAD: usize = 7999;
/// A transaction's notifications are one row.
const MOST_SENT_BYTES: usize = 8 << 20;
const MOST_UNREAD_BYTES: usize = 64 << 20;
const MOST_CHANNELS: usize = 10_000;
/// About what listening to one takes, in a session and in its node.
const CHANNEL_BYTES: usize = 512;
/// So much is never refused, and a session looks for room each time that it has grown by it.
const SLIGHT_BYTES: usize = 16 << 10;

#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Notification {
    pub pid: u32,
    database: Oid,
    pub channel: String,
    pub payload: String,
}

shardline_fiber::tally! {
    static UNREAD_BYTES;
}

/// A notification that is in some inboxes, and counts once against its shard.
pub struct Unread(Notification);

impl Drop for Unread {
    fn drop(&mut self) {
        UNREAD_BYTES.with(|it| it.change(self.0.bytes(), 0));
    }
}

impl Deref for Unread {
    type Target = Notification;

    fn deref(&self) -> &Notification {
        &self.0
    }
}

/// One session's channels, and the notifications that its client has yet to be sent.
#[derive(Default)]
pub(super) struct Inbox {
    channels: BTreeSet<String>,
    unread: VecDeque<Rc<Unread>>,
    unread_bytes: usize,
    is_overrun: bool,
}

/// One shard's channels, by their [`qualified`] names.
#[derive(Default)]
pub(super) struct Channels {
    /// Who listens to each, or is about to.
    listeners: BTreeMap<String, BTreeSet<u32>>,
    /// Those that are known to have their rows.
    subscribed: BTreeSet<String>,
    /// Those in which the two may differ.
    changed: BTreeSet<String>,
}

impl Channels {
    pub fn is_settled_and_empty(&self) -> bool {
        self.listeners.is_empty() && self.subscribed.is_empty()
    }

    /// The channels to subscribe to, and those to leave.
    pub fn changes(&mut self, is_lease_new: bool) -> (Vec<String>, Vec<String>) {
        if is_lease_new {
            self.subscribed.clear();
            self.changed = self.listeners.keys().cloned().collect();
        }
        let Channels { listeners, subscribed, changed } = self;
        changed.retain(|channel| listeners.contains_key(channel) != subscribed.contains(channel));
        let (listen, unlisten): (_, Vec<_>) =
            changed.iter().cloned().partition(|it| listeners.contains_key(it));
        unlisten.iter().for_each(|channel| _ = subscribed.remove(channel));
        (listen, unlisten)
    }

    pub fn confirm(&mut self, channels: Vec<String>) {
        self.subscribed.extend(channels);
    }

    fn add(&mut self, channel: &str, pid: u32) {
        self.listeners.entry(channel.into()).or_default().insert(pid);
        self.changed.insert(channel.into());
    }

    fn remove(&mut self, channel: &str, pid: u32) {
        if self.listeners.get_mut(channel).is_some_and(|pids| pids.remove(&pid) && pids.is_empty())
        {
            self.listeners.remove(channel);
            self.changed.insert(channel.into());
        }
    }
}

/// Each database has channels of its own.
fn qualified(database: Oid, channel: &str) -> String {
    format!("{}.{channel}", database.0)
}

impl Notification {
    pub(super) fn qualified_channel(&self) -> String {
        qualified(self.database, &self.channel)
    }

    pub(super) fn bytes(&self) -> usize {
        size_of::<Notification>() + self.channel.len() + self.payload.len()
    }
}

/// A commit that has more to do than its rows.
pub struct Commit<'a> {
    backend: &'a Backend,
    /// Left when it is dropped: those of its `LISTEN`s, or once it has committed, of its `UNLISTEN`s.
    to_leave: Vec<String>,
    lease: Option<Lease>,
    receivers: Vec<Lease>,
}

impl Commit<'_> {
    /// Whether the transaction could not write, and so may be reading a snapshot.
    pub fn is_read_only(&self) -> bool {
        !self.backend.transaction.borrow().may_have_written
    }

    /// The job that must be the transaction's last, if there is one. Its reply is for `finished`.
    pub fn last_job(&self) -> Option<Vec<u8>> {
        self.operation().map(Operation::into_job)
    }

    fn operation(&self) -> Option<Operation> {
        let transaction = self.backend.transaction.borrow();
        let sent = transaction.effects.iter().filter_map(|effect| match effect {
            Effect::Notify(notification) => Some(notification.clone()),
            _ => None,
        });
        let (notifications, pid, lease): (Vec<_>, _, _) =
            (sent.collect(), self.backend.pid, self.lease);
        let is_needed = lease.is_some() || !notifications.is_empty();
        is_needed.then(|| Operation::Finish { lease, notifications, time: now(), pid })
    }

    pub fn finished(&mut self, reply: &[u8]) -> Result<()> {
        let Some(receivers) = job::decode(reply)? else {
            self.lease.into_iter().for_each(|lease| self.backend.sessions.lose(lease));
            return Err(lease_lost());
        };
        self.receivers = receivers;
        Ok(())
    }

    pub async fn committed(mut self) {
        let (backend, sessions) = (self.backend, &self.backend.sessions);
        let mut dropped = BTreeSet::new();
        for effect in &backend.transaction.borrow().effects {
            match effect {
                Effect::Listen(channel) => _ = dropped.remove(channel),
                Effect::Unlisten(Some(channel)) => _ = dropped.insert(channel.clone()),
                Effect::Unlisten(None) => dropped = backend.inbox.borrow().channels.clone(),
                Effect::Lock(_) | Effect::Notify(_) => {}
            }
        }
        self.to_leave = dropped.into_iter().collect();
        self.receivers.iter().for_each(|&lease| sessions.announce_mail(lease));
        // As in PostgreSQL, a session hears its own notifications before its commit is answered.
        if backend.listens()
            && sessions.keeper.lease.get().is_some_and(|own| self.receivers.contains(&own))
        {
            _ = sessions.sync().await;
        }
    }
}

impl Drop for Commit<'_> {
    fn drop(&mut self) {
        self.to_leave.iter().for_each(|channel| self.backend.unlisten(channel));
    }
}

impl Backend {
    pub(crate) fn notify(&self, channel: &str, payload: &str) -> Result<()> {
        if channel.is_empty() {
            bail!(INVALID_PARAMETER_VALUE, "channel name cannot be empty");
        } else if channel.len() > LONGEST_CHANNEL {
            bail!(INVALID_PARAMETER_VALUE, "channel name too long");
        } else if payload.len() > LONGEST_PAYLOAD {
            bail!(INVALID_PARAMETER_VALUE, "payload string too long");
        }
        let notification = Notification {
            pid: self.pid,
            database: self.database,
            channel: channel.into(),
            payload: payload.into(),
        };
        self.check_room(notification.bytes() + size_of::<Effect>())?;
        let transaction = &mut *self.transaction.borrow_mut();
        // A trigger may repeat one for each row.
        if transaction.notified.contains(&notification) {
            return Ok(());
        }
        transaction.notified_bytes += notification.bytes();
        if transaction.notified_bytes > MOST_SENT_BYTES {
            bail!(PROGRAM_LIMIT_EXCEEDED, "too many notifications in one transaction");
        }
        transaction.notified.insert(notification.clone());
        transaction.effects.push(Effect::Notify(notification));
        Ok(())
    }

    /// `None` for every channel.
    pub(crate) fn change_channel(&self, channel: Option<&str>, listens: bool) -> Result<()> {
        if self.savepoint() + self.inbox.borrow().channels.len() > MOST_CHANNELS && listens {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "a session cannot listen to more than {MOST_CHANNELS} channels"
            );
        }
        // Leaving a channel makes room, so only a flood of that is refused.
        if listens || self.savepoint() > MOST_CHANNELS {
            self.check_room(CHANNEL_BYTES + size_of::<Effect>())?;
        }
        self.transaction.borrow_mut().listened += usize::from(listens && channel.is_some());
        self.add_effect(match channel.map(String::from) {
            Some(channel) if listens => Effect::Listen(channel),
            channel => Effect::Unlisten(channel),
        });
        Ok(())
    }

    /// Roughly the memory of its channels, and of what its transaction has yet to send or listen to.
    fn held_bytes(&self) -> usize {
        let Transaction { effects, notified_bytes, listened, .. } = &*self.transaction.borrow();
        let channels = self.inbox.borrow().channels.len() + listened;
        2 * notified_bytes + size_of_val(&effects[..]) + CHANNEL_BYTES * channels
    }

    /// Each session has limits, which do not bound many. Together they may have no more than is left.
    fn check_room(&self, bytes: usize) -> Result<()> {
        let own = self.held_bytes();
        if own / SLIGHT_BYTES == (own + bytes) / SLIGHT_BYTES {
            return Ok(());
        }
        let total: usize = self.sessions.all().iter().map(|backend| backend.held_bytes()).sum();
        if total <= shard_share(2 * MOST_SENT_BYTES)
            || total <= shard_share(shardline_fiber::headroom().try_into().unwrap_or(0))
        {
            return Ok(());
        }
        let held = format!("Channels and unsent notifications hold {} MiB.", total >> 20);
        Err(error!(OUT_OF_MEMORY, "out of memory").with_detail(held))
    }

    pub(crate) fn channels(&self) -> Vec<String> {
        self.inbox.borrow().channels.iter().cloned().collect()
    }

    pub(crate) fn listens(&self) -> bool {
        !self.inbox.borrow().channels.is_empty()
    }

    pub(super) fn unlisten(&self, channel: &str) {
        self.inbox.borrow_mut().channels.remove(channel);
        self.sessions
            .keeper
            .channels
            .borrow_mut()
            .remove(&qualified(self.database, channel), self.pid);
    }

    /// Whether the transaction needs [`Backend::begin_commit`].
    pub fn has_commit_work(&self) -> bool {
        self.savepoint() > 0 || self.holds_locks()
    }

    /// Subscribes first, so that no notification which commits after this transaction is missed.
    pub async fn begin_commit(&self) -> Result<Commit<'_>> {
        let may_have_written = self.transaction.borrow().may_have_written;
        let lease = self.claims.borrow().lease().filter(|_| may_have_written);
        let mut commit =
            Commit { backend: self, to_leave: Vec::new(), lease, receivers: Vec::new() };
        for effect in &self.transaction.borrow().effects {
            if let Effect::Listen(channel) = effect
                && !self.inbox.borrow().channels.contains(channel)
            {
                self.sessions
                    .keeper
                    .channels
                    .borrow_mut()
                    .add(&qualified(self.database, channel), self.pid);
                commit.to_leave.push(channel.clone());
            }
        }
        if !commit.to_leave.is_empty() {
            self.sessions.sync().await?;
            self.inbox.borrow_mut().channels.extend(commit.to_leave.iter().cloned());
        }
        Ok(commit)
    }

    #[inline]
    pub fn has_notifications(&self) -> bool {
        !self.inbox.borrow().unread.is_empty()
    }

    /// One that the client's encoding cannot spell ends the session, since it may be neither changed nor skipped.
    pub fn next_notification(&self, encoding: Encoding) -> Option<Rc<Unread>> {
        let inbox = &mut *self.inbox.borrow_mut();
        loop {
            let next = inbox.unread.pop_front()?;
            inbox.unread_bytes -= next.bytes();
            if !inbox.channels.contains(&next.channel) {
                continue;
            }
            let Err(error) = encoding.encode(&next.channel).and(encoding.encode(&next.payload))
            else {
                return Some(next);
            };
            self.evict(inbox, error);
        }
    }

    fn evict(&self, inbox: &mut Inbox, why: SqlError) {
        (inbox.unread, inbox.unread_bytes) = Default::default();
        // Nothing more is sent, or its client would see a gap.
        inbox.is_overrun = true;
        self.terminate(why);
    }
}

impl Sessions {
    pub(super) fn deliver(&self, notification: Notification) {
        let evict = |backend: &Backend, inbox: &mut Inbox| {
            let message = "terminating connection because it has too many unread notifications";
            backend.evict(inbox, error!(PROGRAM_LIMIT_EXCEEDED, "{message}"));
        };
        UNREAD_BYTES.with(|it| it.change(0, notification.bytes()));
        let (channels, notification) =
            (self.keeper.channels.borrow(), Rc::new(Unread(notification)));
        let allowed = (shardline_fiber::memory_limit() / 8).max(2 * MOST_SENT_BYTES);
        if UNREAD_BYTES.with(|it| it.total() > allowed && it.own() > shard_share(allowed))
            && let Some(slowest) = self.all().iter().max_by_key(|it| it.inbox.borrow().unread_bytes)
            && slowest.has_notifications()
        {
            evict(slowest, &mut slowest.inbox.borrow_mut());
        }
        let pids = channels.listeners.get(&notification.qualified_channel()).into_iter().flatten();
        for backend in pids.filter_map(|&pid| self.find(pid)) {
            let inbox = &mut *backend.inbox.borrow_mut();
            if inbox.unread_bytes > MOST_UNREAD_BYTES {
                evict(&backend, inbox);
            } else if !inbox.is_overrun && inbox.channels.contains(&notification.channel) {
                inbox.unread_bytes += notification.bytes();
                inbox.unread.push_back(notification.clone());
                backend.wake();
            }
        }
    }

    /// Also revokes the lease of a node that is gone, so that its mail does not pile up.
    fn announce_mail(self: &Rc<Self>, lease: Lease) {
        if !self.keeper.awaited.borrow_mut().insert(lease) {
            return self.tell(lease, &Request::Fetch(lease));
        }
        let sessions = self.clone();
        self.spawn(async move {
            if let Ok(Some(false)) = sessions.ask_holder(lease, &Request::Fetch(lease)).await {
                _ = sessions.submit::<()>(Operation::Revoke(lease)).await;
            }
            sessions.keeper.awaited.borrow_mut().remove(&lease);
        });
    }

    /// Returns whether the lease is in use, or may be the one that is being taken.
    pub(super) fn fetch_for(self: &Rc<Self>, lease: Lease) -> bool {
        let is_in_use =
            self.keeper.lease.get().map_or(self.keeper.is_running.get(), |own| own == lease);
        if is_in_use {
            self.request_round();
        }
        is_in_use
    }
}
