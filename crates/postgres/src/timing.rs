//! Where a transaction's time goes, as its gateway sees it. The parts add up to the whole.

use std::collections::BTreeMap;
use std::time::Duration;

use shardline_sql::Histogram;
use shardline_transaction::{Phase, Phases};

/// The gateway's own parts, which follow the coordinator's phases.
const OWN_PARTS: [&str; 4] = ["admission", "transit", "commit_and_transit", "client"];
const PARTS: usize = Phase::ALL.len() + OWN_PARTS.len();
const KINDS: [&str; 3] = ["one_partition", "several_partitions", "block"];
/// Wholes are told apart by doublings, from below 256 µs to above 8 s.
const DOUBLINGS: usize = 17;
const LEAST_BOUND_LOG: u32 = 8;

/// Of one transaction.
#[derive(Clone, Default)]
pub struct Timing {
    pub phases: Phases,
    pub admission: Duration,
    /// The part of that which came before its first statement was parsed.
    pub before_start: Duration,
    /// All but the time that it waited for its client.
    pub busy: Duration,
    /// Whether its statements ran on the gateway.
    pub is_block: bool,
}

impl Timing {
    pub fn since(&self, earlier: &Timing) -> Timing {
        Timing {
            phases: self.phases.since(&earlier.phases),
            admission: self.admission - earlier.admission,
            before_start: self.before_start - earlier.before_start,
            busy: self.busy - earlier.busy,
            is_block: self.is_block,
        }
    }

    pub fn phases_of(&self, whole: Duration) -> BTreeMap<&'static str, Duration> {
        let mut alone = Cohort::default();
        self.split(whole.as_micros() as u64, |part, micros| alone.micros[part] = micros);
        alone.phases()
    }

    /// Gives each part that took any time, by its number, with its microseconds.
    #[inline]
    fn split(&self, whole: u64, mut give: impl FnMut(usize, u64)) {
        // Two machines' clocks differ a little, and the parts must not exceed the whole.
        let mut left = whole;
        let mut take = |part: usize, micros: u64| {
            let micros = micros.min(left);
            left -= micros;
            if micros > 0 {
                give(part, micros);
            }
        };
        let own = Phase::ALL.len();
        take(own + 3, whole.saturating_sub(self.busy.as_micros() as u64));
        take(own, self.admission.as_micros() as u64);
        self.phases.iter().for_each(|(phase, micros)| take(phase as usize, micros.into()));
        take(own + 1 + usize::from(self.phases.lacks_commit), u64::MAX);
    }

    #[inline]
    fn kind(&self) -> usize {
        let spans = self.phases.has(Phase::Prepare) || self.phases.has(Phase::LastAgent);
        if self.is_block { 2 } else { spans.into() }
    }
}

fn name_of(part: usize) -> &'static str {
    Phase::ALL.get(part).map_or_else(|| OWN_PARTS[part - Phase::ALL.len()], |it| it.name())
}

/// The sums over a shard's committed transactions.
#[derive(Clone, Debug, Default)]
pub struct PhaseTotals(Box<[OfKind; KINDS.len()]>);

#[derive(Clone, Debug, Default)]
struct OfKind {
    parts: [Histogram; PARTS],
    by_whole: [Cohort; DOUBLINGS],
}

/// The transactions whose wholes are in one doubling.
#[derive(Clone, Debug, Default)]
pub struct Cohort {
    pub count: u64,
    micros: [u64; PARTS],
}

impl Cohort {
    pub fn phases(&self) -> BTreeMap<&'static str, Duration> {
        let taken = self.micros.iter().enumerate().filter(|(_, micros)| **micros > 0);
        taken.map(|(part, &micros)| (name_of(part), Duration::from_micros(micros))).collect()
    }
}

impl PhaseTotals {
    #[inline]
    pub fn record(&mut self, timing: &Timing, whole: Duration) {
        let (OfKind { parts, by_whole }, whole) =
            (&mut self.0[timing.kind()], whole.as_micros() as u64);
        let doubling = ((whole | 1).ilog2() + 1).saturating_sub(LEAST_BOUND_LOG) as usize;
        let cohort = &mut by_whole[doubling.min(DOUBLINGS - 1)];
        cohort.count += 1;
        timing.split(whole, |part, micros| {
            cohort.micros[part] += micros;
            parts[part].record_micros(micros);
        });
    }

    pub fn add(&mut self, other: &PhaseTotals) {
        for (own, other) in self.0.iter_mut().zip(other.0.iter()) {
            own.parts.iter_mut().zip(&other.parts).for_each(|(own, other)| own.add(other));
            for (own, other) in own.by_whole.iter_mut().zip(&other.by_whole) {
                own.count += other.count;
                own.micros.iter_mut().zip(other.micros).for_each(|(own, other)| *own += other);
            }
        }
    }

    /// By kind and phase, over the transactions that had the phase.
    pub fn histograms(&self) -> impl Iterator<Item = (&'static str, &'static str, &Histogram)> {
        KINDS.into_iter().zip(self.0.iter()).flat_map(|(kind, totals)| {
            let used = totals.parts.iter().enumerate().filter(|(_, it)| it.count() > 0);
            used.map(move |(part, histogram)| (kind, name_of(part), histogram))
        })
    }

    /// Each with its kind, and the bound that its wholes are below. The last has none.
    pub fn cohorts(&self) -> impl Iterator<Item = (&'static str, Option<Duration>, &Cohort)> {
        KINDS.into_iter().zip(self.0.iter()).flat_map(|(kind, totals)| {
            let used = totals.by_whole.iter().enumerate().filter(|(_, it)| it.count > 0);
            used.map(move |(doubling, cohort)| {
                let bound = Duration::from_micros(1 << LEAST_BOUND_LOG << doubling);
                (kind, (doubling < DOUBLINGS - 1).then_some(bound), cohort)
            })
        })
    }
}
