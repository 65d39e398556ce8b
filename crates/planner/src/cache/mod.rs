//! A map that forgets, so that a stream of statements that never repeat cannot fill the memory.
//!
//! It has two generations. New and used entries go to the young one; when that is full it becomes
//! the old one, and whatever was not used in a whole generation is dropped.
//!
//! An entry that would crowd a generation is kept apart, until the next such. It must be kept, since
//! each partition is sent the same piece of a plan, and would otherwise decode it again. For the
//! same reason only one job makes such an entry, and the others that want it wait.
//!
//! Clients can make a node have any number of caches, by their search paths and by changes of schema.
//! So all of them together keep to an [`allowance`], and beyond it the heaviest gives something up.

mod database;
mod decoder;
mod relation;

use std::cell::{Cell, RefCell};
use std::hash::{BuildHasher, Hash};
use std::mem::take;
use std::num::NonZeroU64;
use std::rc::{Rc, Weak};
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use shardline_fiber::FiberId;
use shardline_value::Result;

pub use self::database::{CompiledPiece, Database};
pub use self::decoder::Decoder;
pub use self::relation::{Columns, Relation};
use crate::plan::LARGEST_PLAN_BYTES;

/// What the keys and values of a generation may take, as the statement's budget measures them.
const GENERATION_BYTES: usize = 32 << 20;
/// The least that an entry is taken to weigh.
const ENTRY_BYTES: usize = 4 << 10;
const BIG_KEY_BYTES: usize = 64 << 10;
const BIG_ENTRY_BYTES: usize = GENERATION_BYTES / 16;
const LARGEST_ENTRY_BYTES: usize = 64 << 20;
/// How often a job gives way to one that is making the same. That one may be slow, or set aside.
const MOST_WAITS: usize = 64;

thread_local! {
    /// What is being made or waited for, and by whom.
    static CLAIMS: RefCell<Vec<Claim>> = const { RefCell::new(Vec::new()) };
    static TOTAL_BYTES: Cell<usize> = const { Cell::new(0) };
    static ALL: RefCell<Vec<Weak<dyn Evict>>> = const { RefCell::new(Vec::new()) };
}

/// For testing that a cache changes no answer. In a debug build, `SHARDLINE_EVICT_EVERY=N` has one
/// lookup in N first empty its cache.
#[inline(always)]
fn forgets_now() -> bool {
    static PERIOD: LazyLock<Option<NonZeroU64>> = LazyLock::new(|| {
        let text = std::env::var("SHARDLINE_EVICT_EVERY").ok()?;
        Some(text.parse().expect("SHARDLINE_EVICT_EVERY must be a positive number"))
    });
    static LOOKUPS: AtomicU64 = AtomicU64::new(0);
    cfg!(debug_assertions) && PERIOD.is_some_and(|it| LOOKUPS.fetch_add(1, Relaxed) % it == 0)
}

/// What a shard's caches may take together. Its old schemas may take as much again.
pub fn allowance() -> usize {
    shardline_fiber::shard_share(shardline_fiber::memory_limit() / 8)
}

/// Comes before something is made for a cache, and first lets another job finish that is making it. So
/// look in the cache again. After a change of schema all sessions need the same plans at once.
pub fn claim<C, K: Hash>(cache: &C, key: K) -> impl Sized + use<C, K> {
    let (what, who) =
        (FxBuildHasher.hash_one((std::ptr::from_ref(cache), key)), shardline_fiber::current());
    for _ in 0..MOST_WAITS {
        if !CLAIMS.with_borrow(|all| is_worth_waiting(all, what, who)) {
            break;
        }
        let _waiting = Claim { what, who, is_waiting: true }.enter();
        if !shardline_fiber::wait() {
            break;
        }
    }
    Claim { what, who, is_waiting: false }.enter()
}

#[derive(Clone, Copy, PartialEq)]
struct Claim {
    what: u64,
    who: Option<FiberId>,
    is_waiting: bool,
}

impl Claim {
    fn enter(self) -> impl Sized {
        CLAIMS.with_borrow_mut(|all| all.push(self));
        // A thread may drop its tasks as it ends.
        scopeguard::guard(self, |own| {
            _ = CLAIMS.try_with(|all| {
                let mut all = all.borrow_mut();
                all.iter().position(|it| *it == own).map(|at| all.swap_remove(at))
            });
        })
    }
}

/// Whether another job is making it, and does not in turn wait for this one, as happens when
/// functions or triggers call each other.
fn is_worth_waiting(all: &[Claim], mut what: u64, who: Option<FiberId>) -> bool {
    if all.iter().any(|it| it.what == what && it.who == who) {
        return false;
    }
    for hops in 0..MOST_WAITS {
        let Some(maker) = all.iter().find(|it| it.what == what && !it.is_waiting) else {
            return hops > 0;
        };
        match all.iter().find(|it| it.who == maker.who && it.is_waiting) {
            Some(awaited) => what = awaited.what,
            None => return maker.who != who,
        }
    }
    false
}

trait Evict {
    fn bytes(&self) -> usize;
    /// Drops something. That may drop other caches, so nothing is borrowed meanwhile.
    fn evict(&self);
}

/// Bytes that count against the allowance for as long as this lives.
#[derive(Default)]
struct Weight(usize);

impl Weight {
    fn of(bytes: usize) -> Weight {
        let mut weight = Weight(0);
        weight.add(bytes);
        weight
    }

    fn add(&mut self, bytes: usize) {
        self.0 += bytes;
        TOTAL_BYTES.set(TOTAL_BYTES.get() + bytes);
    }

    fn subtract(&mut self, bytes: usize) {
        self.0 -= bytes;
        TOTAL_BYTES.set(TOTAL_BYTES.get() - bytes);
    }
}

impl Drop for Weight {
    fn drop(&mut self) {
        self.subtract(self.0);
    }
}

/// Comes before a cache takes an entry.
fn make_room(cache: &Rc<impl Evict + 'static>, bytes: usize) {
    if Rc::weak_count(cache) == 0 {
        ALL.with_borrow_mut(|all| {
            if all.len() == all.capacity() {
                all.retain(|it| it.strong_count() > 0);
                all.reserve(all.len());
            }
            all.push(Rc::downgrade(cache) as _);
        });
    }
    while TOTAL_BYTES.get() > allowance().saturating_sub(bytes).max(allowance() / 2) {
        let heaviest =
            ALL.with_borrow(|all| all.iter().filter_map(Weak::upgrade).max_by_key(|it| it.bytes()));
        let Some(heaviest) = heaviest.filter(|it| it.bytes() > 0) else { return };
        shardline_fiber::release(|| heaviest.evict());
    }
}

/// For what is worked out once from a schema, and is forgotten only for want of room.
pub struct Memo<K, V>(Rc<RefCell<Entries<K, V>>>);

struct Entries<K, V> {
    /// Each value with its weight.
    map: FxHashMap<K, (V, usize)>,
    weight: Weight,
}

impl<K, V> Default for Memo<K, V> {
    fn default() -> Self {
        Memo(Rc::new(RefCell::new(Entries { map: FxHashMap::default(), weight: Weight(0) })))
    }
}

impl<K: Eq + Hash + 'static, V: Clone + 'static> Memo<K, V> {
    #[inline]
    pub fn get(&self, key: &K) -> Option<V> {
        if forgets_now() {
            self.shrink_to(0);
        }
        self.0.borrow().map.get(key).map(|(value, _)| value.clone())
    }

    /// Gives the value that is kept, which is the earlier one if another job has made it meanwhile.
    pub fn keep(&self, key: K, value: V, bytes: usize) -> V {
        let bytes = bytes.max(ENTRY_BYTES);
        make_room(&self.0, bytes);
        self.get(&key).unwrap_or_else(|| {
            let entries = &mut *self.0.borrow_mut();
            entries.weight.add(bytes);
            entries.map.insert(key, (value.clone(), bytes));
            value
        })
    }

    pub fn shrink_to(&self, count: usize) {
        while self.0.borrow().map.len() > count {
            self.0.evict();
        }
    }
}

impl<K, V> Evict for RefCell<Entries<K, V>> {
    fn bytes(&self) -> usize {
        self.borrow().weight.0
    }

    fn evict(&self) {
        let evicted = self.borrow_mut().map.extract_if(|_, _| true).next();
        if let Some((_, (_, bytes))) = evicted {
            self.borrow_mut().weight.subtract(bytes);
        }
    }
}

pub struct Cache<T>(Rc<RefCell<Generations<T>>>);

struct Generations<T> {
    /// Each value with its weight.
    young: FxHashMap<Box<[u8]>, (T, usize)>,
    old: FxHashMap<Box<[u8]>, (T, usize)>,
    young_weight: Weight,
    old_weight: Weight,
    latest_big: Option<(Box<[u8]>, T, Weight)>,
    /// The hashes of the big keys whose values are being made.
    in_the_making: FxHashSet<u64>,
}

impl<T> Default for Cache<T> {
    fn default() -> Self {
        let (young, old, in_the_making) = Default::default();
        Cache(Rc::new(RefCell::new(Generations {
            young,
            old,
            young_weight: Weight(0),
            old_weight: Weight(0),
            latest_big: None,
            in_the_making,
        })))
    }
}

impl<T> Generations<T> {
    /// Gives the generation that has been pushed out.
    fn age(&mut self) -> impl Sized + use<T> {
        self.old_weight = take(&mut self.young_weight);
        std::mem::replace(&mut self.old, take(&mut self.young))
    }
}

impl<T> Evict for RefCell<Generations<T>> {
    fn bytes(&self) -> usize {
        let Generations { young_weight, old_weight, latest_big, .. } = &*self.borrow();
        young_weight.0 + old_weight.0 + latest_big.as_ref().map_or(0, |(.., weight)| weight.0)
    }

    fn evict(&self) {
        let big = self.borrow_mut().latest_big.take();
        let _generation = big.is_none().then(|| self.borrow_mut().age());
    }
}

impl<T: Clone + 'static> Cache<T> {
    /// Failures are not kept. `make` may use the cache.
    #[inline]
    pub fn get_or_make(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        if forgets_now() {
            // The big entry, and then each generation.
            (0..3).for_each(|_| self.0.evict());
        }
        if key.len() < BIG_KEY_BYTES
            && let Some((value, _)) = self.0.borrow().young.get(key)
        {
            return Ok(value.clone());
        }
        self.find_or_make(key, make)
    }

    #[cold]
    fn find_or_make(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        if key.len() >= BIG_KEY_BYTES {
            return self.get_or_make_big(key, make);
        }
        let _claim = claim(&*self.0, key);
        if let Some((value, _)) = self.0.borrow().young.get(key) {
            return Ok(value.clone());
        }
        let old = self.0.borrow_mut().old.remove(key);
        if let Some((value, bytes)) = old {
            self.0.borrow_mut().old_weight.subtract(bytes);
            return Ok(self.keep(key, value, bytes));
        }
        self.latest_big(key).map_or_else(|| self.make(key, make), Ok)
    }

    fn get_or_make_big(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        shardline_fiber::step(key.len());
        let hash = FxBuildHasher.hash_one(key);
        while self.0.borrow().in_the_making.contains(&hash) && shardline_fiber::wait() {}
        if let Some(value) = self.latest_big(key) {
            return Ok(value);
        }
        self.0.borrow_mut().in_the_making.insert(hash);
        scopeguard::defer!(_ = self.0.borrow_mut().in_the_making.remove(&hash));
        self.make(key, make)
    }

    fn latest_big(&self, key: &[u8]) -> Option<T> {
        let generations = self.0.borrow();
        generations
            .latest_big
            .as_ref()
            .filter(|(known, ..)| **known == *key)
            .map(|(_, it, _)| it.clone())
    }

    fn make(&self, key: &[u8], make: impl FnOnce() -> Result<T>) -> Result<T> {
        let (value, bytes) = shardline_fiber::measure(LARGEST_PLAN_BYTES, make);
        Ok(self.keep(key, value?, (key.len() + bytes).max(ENTRY_BYTES)))
    }

    fn keep(&self, key: &[u8], value: T, bytes: usize) -> T {
        if bytes > LARGEST_ENTRY_BYTES {
            return value;
        }
        make_room(&self.0, bytes);
        let generations = &mut *self.0.borrow_mut();
        if key.len() < BIG_KEY_BYTES && bytes < BIG_ENTRY_BYTES {
            if generations.young_weight.0 > GENERATION_BYTES {
                generations.age();
            }
            generations.young_weight.add(bytes);
            generations.young.insert(key.into(), (value.clone(), bytes));
        } else {
            generations.latest_big = Some((key.into(), value.clone(), Weight::of(bytes)));
        }
        value
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::{Context, Poll, Waker};

    use super::*;

    /// Runs a job for each pair of keys, in turns. The value of the first is made from that of the
    /// second. Counts the values that are made, and the rounds of turns.
    fn made_for(jobs: &[[&'static [u8]; 2]]) -> (usize, usize) {
        let (cache, made) = (Rc::new(Cache::default()), Rc::new(Cell::new(0)));
        let mut running = Vec::from_iter(jobs.iter().map(|&[outer, inner]| {
            let (cache, made) = (cache.clone(), made.clone());
            let job = Box::pin(async move {
                let make = || {
                    made.update(|count| count + 1);
                    (0..5).for_each(|_| shardline_fiber::step(1 << 20));
                    Ok(())
                };
                cache.get_or_make(outer, || make().and_then(|()| cache.get_or_make(inner, make)))
            });
            Box::pin(shardline_fiber::run(job, async |_| {
                let mut has_waited = false;
                poll_fn(|_| match std::mem::replace(&mut has_waited, true) {
                    true => Poll::Ready(None),
                    false => Poll::Pending,
                })
                .await
            }))
        }));
        let mut rounds = 0;
        while !running.is_empty() {
            rounds += 1;
            let context = &mut Context::from_waker(Waker::noop());
            running.retain_mut(|job| job.as_mut().poll(context).is_pending());
        }
        (made.get(), rounds)
    }

    #[test]
    fn jobs_that_need_the_same_entry_make_it_once_and_do_not_wait_for_each_other_for_ever() {
        assert_eq!(made_for(&[[b"a", b"c"], [b"a", b"c"], [b"b", b"c"], [b"a", b"c"]]).0, 3);
        assert!(made_for(&[[b"a", b"b"], [b"b", b"a"], [b"c", b"c"]]).0 <= 6);
    }

    #[test]
    fn jobs_that_need_each_others_entries_do_not_wait_in_vain() {
        assert!(made_for(&[[b"a", b"b"], [b"b", b"a"]]).1 < MOST_WAITS / 2);
        assert!(made_for(&[[b"a", b"b"], [b"b", b"c"], [b"c", b"a"]]).1 < MOST_WAITS / 2);
    }

    #[test]
    fn the_latest_big_entry_is_kept_and_crowds_out_no_small_one() {
        let cache = Cache::default();
        let get = |key: &[u8], value| cache.get_or_make(key, || Ok::<u32, _>(value)).unwrap();
        let (one, other) = (vec![1; BIG_KEY_BYTES], vec![2; BIG_KEY_BYTES]);
        assert_eq!([get(b"small", 1), get(&one, 2), get(&one, 3)], [1, 2, 2]);
        assert_eq!([get(&other, 4), get(&one, 5), get(b"small", 6)], [4, 5, 1]);
    }
}
