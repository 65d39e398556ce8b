//! What the hosts do to the machines in the course of a run, and what the cluster's ranking makes of it.

use std::fmt;
use std::num::NonZero;
use std::time::Duration;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand_distr::Exp1;
use shardline_transaction::replication::Rank;

use crate::machine::{Machine, MachineId};

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Noise {
    /// So many times a second, one of the noisier machines finds itself short of CPU for 3 s, and is failed over
    #[arg(long, default_value_t = 0.0)]
    pub starved: f64,
    /// So many times a second, a host stops one of the noisier machines for 100 to 400 ms
    #[arg(long, default_value_t = 0.0)]
    pub stalls: f64,
    /// A machine keeps its share of steal for so many seconds on average, and then swaps with another [default: for ever]
    #[arg(long, value_name = "SECONDS")]
    pub wander: Option<NonZero<u32>>,
    /// Every machine has the median's steal
    #[arg(long)]
    pub even: bool,
}

#[derive(Clone, Copy)]
pub(crate) enum Change {
    Stall(Duration),
    Starved(Duration),
    Steal(f64),
}

/// Each with its time since the load began.
pub(crate) type Changes = Vec<(Duration, MachineId, Change)>;

impl Change {
    pub fn apply(self, machine: &mut Machine, now: Duration) {
        match self {
            Change::Stall(span) => machine.pause_until(now + span),
            Change::Starved(span) => machine.starved_until = now + span,
            Change::Steal(share) => machine.set_steal(share),
        }
    }
}

impl Noise {
    /// The worse its host at the time, the likelier a machine is to be struck.
    pub(crate) fn plan(self, steal: &[f64], seconds: f64, rng: &mut SmallRng) -> Changes {
        let swaps = self.swaps(steal.to_vec(), seconds, rng);
        let mut all = swaps.clone();
        for (rate, is_stall) in [(self.starved, false), (self.stalls, true)] {
            let (mut at, mut steal, mut swaps) = (0.0, steal.to_vec(), swaps.iter().peekable());
            while rate > 0.0 && at < seconds {
                let time = Duration::from_secs_f64(at);
                while let Some(&(_, id, Change::Steal(share))) = swaps.next_if(|it| it.0 <= time) {
                    steal[id] = share;
                }
                let Ok(machines) = WeightedIndex::new(steal.iter().map(|it| it * it)) else {
                    break;
                };
                let change = match is_stall {
                    true => Change::Stall(Duration::from_millis(rng.random_range(100..400))),
                    false => Change::Starved(Duration::from_secs(3)),
                };
                all.push((time, rng.sample(&machines), change));
                at += rng.random_range(0.5..1.5) / rate;
            }
        }
        all
    }

    /// Swaps leave the cluster as noisy as it was.
    fn swaps(self, mut steal: Vec<f64>, seconds: f64, rng: &mut SmallRng) -> Changes {
        let Some(stay) = self.wander else { return Changes::new() };
        let (mean_gap, mut all) = (2.0 * f64::from(stay.get()) / steal.len() as f64, Vec::new());
        let mut at = mean_gap * rng.sample::<f64, _>(Exp1);
        while at < seconds {
            let pair = [(); 2].map(|()| rng.random_range(0..steal.len()));
            steal.swap(pair[0], pair[1]);
            all.extend(pair.map(|id| (Duration::from_secs_f64(at), id, Change::Steal(steal[id]))));
            at += mean_gap * rng.sample::<f64, _>(Exp1);
        }
        all
    }
}

/// At the end of each second of the load, each running node's rank, and the steal that it cannot see.
#[derive(Default)]
pub struct Ranks(pub Vec<Vec<(Rank, f64)>>);

impl fmt::Display for Ranks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.0.iter().flatten().all(|(rank, _)| rank.rankings == 0) {
            return Ok(());
        }
        writeln!(
            f,
            "\nsecond  ranking   machines, and their steal in %: quiet to slowest   the oracle's"
        )?;
        for (second, ranks) in self.0.iter().enumerate() {
            let latest = ranks.iter().map(|(rank, _)| rank.rankings).max().unwrap_or(0);
            write!(f, "{second:>6}{latest:>9}  ")?;
            for class in 0..4 {
                let members = ranks.iter().filter(|(rank, _)| rank.class as u8 == class);
                let (count, sum) = (members.clone().count(), members.map(|it| it.1).sum::<f64>());
                write!(f, "{count:>8} {:>3.0}%", (100.0 * sum / count.max(1) as f64).abs())?;
            }
            for (_, steal) in ranks.iter().filter(|(rank, _)| rank.has_oracle) {
                write!(f, "{:>5.0}%", 100.0 * steal)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }
}
