//! Cancel requests, which arrive on a connection of their own and name their target by its key.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

/// What a client must show to cancel. The secret is random, so others cannot guess it.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
pub struct Key {
    pub process: u32,
    pub secret: u32,
}

/// The connections of this node that have logged in.
#[derive(Default)]
pub struct Registry {
    signals: RefCell<HashMap<Key, Rc<Signal>>>,
    last_process: Cell<u32>,
}

#[derive(Default)]
struct Signal {
    raised: Cell<bool>,
    waker: Cell<Option<Waker>>,
}

/// One connection's entry in the registry, until it is dropped.
pub struct Listener<'a> {
    registry: &'a Registry,
    signal: Rc<Signal>,
    pub key: Key,
}

impl Registry {
    pub fn listen(&self) -> Listener<'_> {
        self.last_process.update(|process| process % i32::MAX.cast_unsigned() + 1);
        let key = Key { process: self.last_process.get(), secret: rand::random() };
        let signal = Rc::<Signal>::default();
        self.signals.borrow_mut().insert(key, signal.clone());
        Listener { registry: self, signal, key }
    }

    pub fn cancel(&self, key: Key) {
        if let Some(signal) = self.signals.borrow().get(&key) {
            signal.raised.set(true);
            if let Some(waker) = signal.waker.take() {
                waker.wake();
            }
        }
    }

    pub fn count(&self) -> usize {
        self.signals.borrow().len()
    }
}

impl Listener<'_> {
    /// Forgets a request that came while there was nothing to cancel.
    pub fn clear(&self) {
        self.signal.raised.set(false);
    }

    /// Tells whether there is a request, and leaves it there.
    pub fn probe(&self) -> impl Fn() -> bool + use<> {
        let signal = self.signal.clone();
        move || signal.raised.get()
    }

    pub fn poll_canceled(&self, cx: &mut Context<'_>) -> Poll<()> {
        if self.signal.raised.take() {
            return Poll::Ready(());
        }
        // A connection is one task, so the waker never changes.
        let waker = self.signal.waker.take().unwrap_or_else(|| cx.waker().clone());
        self.signal.waker.set(Some(waker));
        Poll::Pending
    }
}

impl Drop for Listener<'_> {
    fn drop(&mut self) {
        self.registry.signals.borrow_mut().remove(&self.key);
    }
}
