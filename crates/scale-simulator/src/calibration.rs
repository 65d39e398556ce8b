//! Runs on real machines that the simulation must agree with, from `docs/results/separate-machines`.

use std::fmt;

use anyhow::Result;

use crate::{Experiment, Report, Steal};

/// The simulated p50 must be within this factor of the measured one.
const TOLERANCE: f64 = 1.5;

/// Kestrel at 1,100 transactions a second for each machine. Latencies are in milliseconds.
pub struct Measurement {
    pub machines: usize,
    steal: Steal,
    cross_shard: [f64; 3],
    tap_p50: f64,
    round_trip: [f64; 2],
    packets_per_transaction: f64,
}

pub const MEASUREMENTS: [Measurement; 3] = [
    Measurement {
        machines: 12,
        steal: Steal::QUIET,
        cross_shard: [11.14, 27.9, 41.47],
        tap_p50: 5.76,
        round_trip: [1.31, 5.08],
        packets_per_transaction: 5.64,
    },
    Measurement {
        machines: 50,
        steal: Steal::TYPICAL,
        cross_shard: [22.27, 73.22, 109.57],
        tap_p50: 11.2,
        round_trip: [1.71, 11.79],
        packets_per_transaction: 6.11,
    },
    // The median machine's steal was not recorded. This one gives the measured round trip.
    Measurement {
        machines: 80,
        steal: Steal { median: 7.0, max: 59.0 },
        cross_shard: [30.08, 105.47, 236.54],
        tap_p50: 14.14,
        round_trip: [2.48, 18.44],
        packets_per_transaction: 6.68,
    },
];

pub struct Comparison {
    measured: &'static Measurement,
    simulated: Report,
}

impl Measurement {
    pub fn compare(&'static self, seed: u64) -> Result<Comparison> {
        let (nodes, steal) = (self.machines, self.steal);
        let experiment = Experiment { nodes, steal, seed, ..Experiment::default() };
        Ok(Comparison { measured: self, simulated: experiment.run()? })
    }
}

impl Comparison {
    pub fn agrees(&self) -> bool {
        let (_, measured, simulated) = self.figures()[0];
        let is_right = self.simulated.violations.is_empty() && self.simulated.failed() == 0;
        is_right && (1.0 / TOLERANCE..=TOLERANCE).contains(&(simulated / measured))
    }

    fn figures(&self) -> [(&'static str, f64, f64); 7] {
        let Comparison { measured, simulated } = self;
        let latencies = |kind| simulated.latencies(kind, simulated.measured());
        let cross_shard = latencies("cross_shard");
        [
            ("cross-shard p50", measured.cross_shard[0], cross_shard.quantile_ms(0.5)),
            ("cross-shard p99", measured.cross_shard[1], cross_shard.quantile_ms(0.99)),
            ("cross-shard p99.9", measured.cross_shard[2], cross_shard.quantile_ms(0.999)),
            ("tap p50", measured.tap_p50, latencies("tap").quantile_ms(0.5)),
            ("bare round trip p50", measured.round_trip[0], simulated.round_trip_ms(0.5).0),
            ("bare round trip p99", measured.round_trip[1], simulated.round_trip_ms(0.99).0),
            (
                "packets a transaction",
                measured.packets_per_transaction,
                simulated.packets_per_transaction(),
            ),
        ]
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:>3} machines            measured simulated", self.measured.machines)?;
        for (name, measured, simulated) in self.figures() {
            writeln!(f, "{name:<22}{measured:>10.2}{simulated:>10.2}")?;
        }
        Ok(())
    }
}
