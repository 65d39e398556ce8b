//! What one seed is about: its cluster, its workload and its faults.

use std::time::Duration;

use shardline_transaction::replication::runs::Sizes;
use strum::VariantArray;

use super::faults::Fault;
use super::races::Race;
use crate::rng::{Rng, micros, millis};
use crate::workload::{Motif, Repertoire, Workload};
use crate::world::{Parameters, World};

/// Seeds from here on have the same scenarios as the others, but their clients do little else than
/// add to a few rows and read them. An ordinary workload seldom has two such reads close together.
pub const FIRST_HOT_SEED: u64 = 1_000_000_000;
/// From here on they queue for a few rows instead, which turn hot; and many fail or give up.
pub const FIRST_CROWDED_SEED: u64 = 2_000_000_000;
/// Each of these begins the seeds of one directed theme.
pub const FIRST_LAST_AGENT_SEED: u64 = 3_000_000_000;
/// Those of groups at a last agent. Some have a feed, and some split their partitions instead.
pub const FIRST_GROUP_SEED: u64 = 3_500_000_000;
/// The same, but the ledgers only add to their hot accounts before they draw.
pub const FIRST_TURN_SEED: u64 = 3_600_000_000;
/// As those of groups, with blocks that add to a hot row and stamp it, and no feed.
pub const FIRST_STAMP_SEED: u64 = 3_750_000_000;
pub const FIRST_CATALOG_SEED: u64 = 4_000_000_000;
pub const FIRST_TWO_DISKS_SEED: u64 = 5_000_000_000;
pub const FIRST_THIRD_AWAY_SEED: u64 = 5_500_000_000;
/// These have nothing but the directed tests with which a churn may end.
pub const FIRST_DIRECTED_SEED: u64 = 5_800_000_000;
pub const FIRST_ZONE_SEED: u64 = 5_900_000_000;
pub const FIRST_CUT_SEED: u64 = 6_000_000_000;
/// From here on each is like a seed of one of the kinds above, with a change feed.
pub const FIRST_FEED_SEED: u64 = 7_000_000_000;
/// The same, but the cluster begins with few partitions and splits them. Half have a feed.
pub const FIRST_SPLIT_SEED: u64 = 8_000_000_000;
/// From here on clients mostly add to one row, which is split into shares. Half have a feed.
pub const FIRST_SHARE_SEED: u64 = 9_000_000_000;
/// From here on the seeds take each [`Race`] in turn.
pub const FIRST_RACE_SEED: u64 = 10_000_000_000;
/// Added to any of those, it has blocks pipeline half of their steps.
pub const PIPELINED_SEEDS: u64 = 100_000_000_000;
/// Added to any of those, it keeps the cluster and the workload, and raises the cluster's version.
pub const RAISED_SEEDS: u64 = 2 * PIPELINED_SEEDS;
/// Added to any of those, it gives a node one to four shards at each start. Some clusters are founded
/// at the version before shards, and finalized under load.
pub const SHARDED_SEEDS: u64 = 4 * PIPELINED_SEEDS;
/// Added to any of those, it has the cluster archived, with times of day that are hours apart, and restored.
pub const ARCHIVED_SEEDS: u64 = 8 * PIPELINED_SEEDS;
/// Added to any of those, it has every row flushed to a tiny file at once. Half have no filters.
pub const COLD_SEEDS: u64 = 16 * PIPELINED_SEEDS;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Theme {
    /// Nodes come and go as planned, and nothing fails. No takeover may happen.
    Calm,
    /// A whole cluster suffers one fault at a time. Clients must see no more than a short delay.
    OneFault,
    /// Faults overlap. Only safety is demanded until they end.
    Storm,
    /// A storm of many short faults, aimed at the changes of epoch of one or two partitions.
    Churn,
    /// One fault at a time, each aimed at a step of last-agent commit.
    LastAgent,
    /// The same, for the steps of a last agent's group.
    Groups,
    /// The same, for blocks that queue for a row which they stamp.
    Stamps,
    /// The same, for the commit of a change to the catalog.
    Catalog,
    /// Two of a partition's three nodes lose their disks at once.
    TwoDisks,
    /// The same, after they have gone on without the third.
    ThirdAway,
    /// One fault or move at a time, each aimed at a step of making a cut or of reading at it.
    Cuts,
    /// Nodes are added, and faults aimed at the steps of the splits that follow.
    Splits,
    /// One fault at a time, each aimed at a step in the life of a counter's share.
    Shares,
    /// Chains of faults in one exact order, on a cluster like that of a churn.
    Directed,
    /// A zone is lost and returns, or two are cut apart.
    Zones,
    /// One scripted order of messages, several times over.
    Race(Race),
}

#[derive(Debug)]
pub struct Plan {
    pub theme: Theme,
    pub is_hot: bool,
    /// Whether a raise takes the place of the theme.
    pub is_raised: bool,
    pub is_finalized_late: bool,
    pub is_archived: bool,
    /// The machine of each founding node.
    pub machines: Vec<usize>,
    pub faults: Vec<Fault>,
    /// How many faults can be under way at once, and how many follow each other.
    pub saboteurs: u32,
    pub rounds: u32,
    /// The share of faults that wait for a protocol step.
    pub aimed: f64,
    /// The longest that a fault lasts, or that passes between two.
    pub fault_span: Duration,
    pub membership_changes: u32,
}

impl Plan {
    pub fn is_timed(&self) -> bool {
        !self.is_raised && matches!(self.theme, Theme::Calm | Theme::OneFault)
    }

    pub fn draw(seed: u64) -> (Plan, World) {
        let rng = Rng::new(seed);
        let (is_cold, seed) = (seed >= COLD_SEEDS, seed % COLD_SEEDS);
        let (is_archived, seed) = (seed >= ARCHIVED_SEEDS, seed % ARCHIVED_SEEDS);
        let (is_sharded, seed) = (seed >= SHARDED_SEEDS, seed % SHARDED_SEEDS);
        let (is_raised, seed) = (seed >= RAISED_SEEDS, seed % RAISED_SEEDS);
        let (pipelines, seed) = (seed >= PIPELINED_SEEDS, seed % PIPELINED_SEEDS);
        let race = seed.checked_sub(FIRST_RACE_SEED);
        let race = race.map(|rank| Race::VARIANTS[rank as usize % Race::VARIANTS.len()]);
        let seed = if race.is_some() { FIRST_LAST_AGENT_SEED } else { seed };
        let is_directed = (FIRST_DIRECTED_SEED..FIRST_ZONE_SEED).contains(&seed);
        let seed = if is_directed { seed - FIRST_DIRECTED_SEED } else { seed };
        let (is_derived, shares) = (seed >= FIRST_FEED_SEED, seed >= FIRST_SHARE_SEED);
        let has_groups = (FIRST_GROUP_SEED..FIRST_CATALOG_SEED).contains(&seed);
        let has_stamps = (FIRST_STAMP_SEED..FIRST_CATALOG_SEED).contains(&seed);
        let splits =
            (FIRST_SPLIT_SEED..FIRST_SHARE_SEED).contains(&seed) || has_groups && seed % 8 == 7;
        let has_feed = is_derived && (seed < FIRST_SPLIT_SEED || rng.chance(0.5))
            || has_groups && !has_stamps && rng.chance(0.4);
        let kinds =
            [0, 0, FIRST_HOT_SEED, FIRST_CROWDED_SEED, FIRST_LAST_AGENT_SEED, FIRST_CUT_SEED];
        let seed = if shares {
            0
        } else if is_derived {
            rng.pick(&kinds)
        } else {
            seed
        };
        let is_hot = (FIRST_HOT_SEED..FIRST_CROWDED_SEED).contains(&seed);
        let is_crowded =
            (FIRST_CROWDED_SEED..FIRST_TWO_DISKS_SEED).contains(&seed) || seed >= FIRST_CUT_SEED;
        let theme = match rng.below(10) {
            _ if is_directed => Theme::Directed,
            _ if splits && seed > FIRST_CROWDED_SEED => Theme::Splits,
            5..=9 if shares => Theme::Shares,
            0..=2 if splits => Theme::Splits,
            _ if seed >= FIRST_CUT_SEED => Theme::Cuts,
            _ if seed >= FIRST_ZONE_SEED => Theme::Zones,
            _ if seed >= FIRST_THIRD_AWAY_SEED => Theme::ThirdAway,
            _ if seed >= FIRST_TWO_DISKS_SEED => Theme::TwoDisks,
            _ if seed >= FIRST_CATALOG_SEED => Theme::Catalog,
            7.. if has_groups => Theme::Storm,
            _ if has_stamps => Theme::Stamps,
            _ if has_groups => Theme::Groups,
            _ if seed >= FIRST_LAST_AGENT_SEED => Theme::LastAgent,
            3 if splits => Theme::Calm,
            0 => Theme::Calm,
            1 | 2 => Theme::OneFault,
            3..=6 => Theme::Storm,
            _ => Theme::Churn,
        };
        let stormy = matches!(theme, Theme::Storm | Theme::Churn | Theme::Directed);
        let churning = matches!(theme, Theme::Churn | Theme::Directed);
        let count = match theme {
            Theme::OneFault | Theme::TwoDisks | Theme::ThirdAway => rng.pick(&[3, 4, 4, 5, 6]),
            Theme::LastAgent
            | Theme::Groups
            | Theme::Stamps
            | Theme::Catalog
            | Theme::Cuts
            | Theme::Shares
            | Theme::Race(_) => rng.pick(&[3, 4, 4, 5]),
            Theme::Zones => rng.pick(&[6, 6, 7, 9]),
            Theme::Splits => rng.pick(&[2, 3, 3]),
            Theme::Churn | Theme::Directed => rng.pick(&[3, 4, 4, 4, 5]),
            Theme::Calm | Theme::Storm => rng.pick(&[1, 2, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6]),
        };
        let mut machines: Vec<usize> = (0..count).collect();
        for _ in 0..if churning { 0 } else { rng.pick(&[0, 0, 0, 0, 1, 2]) } {
            machines.push(rng.below(count));
        }
        let mut plan = Plan {
            theme,
            is_hot,
            is_raised,
            is_archived,
            is_finalized_late: is_sharded && stormy && rng.chance(0.3),
            faults: if churning {
                [rng.taste(&Fault::SHARP), Fault::SHARP.to_vec()].concat()
            } else {
                rng.taste(Fault::VARIANTS)
            },
            saboteurs: rng.pick(if churning { &[2, 3, 4] } else { &[1, 2, 2, 3] }),
            rounds: rng.within(if churning { 8..=25 } else { 2..=8 }),
            aimed: rng.pick(if churning { &[0.7, 0.9] } else { &[0.0, 0.5, 0.9] }),
            fault_span: millis(rng.pick(if churning {
                &[400, 1000, 2000]
            } else {
                &[100, 1000, 2000, 4000]
            })),
            membership_changes: match theme {
                Theme::Calm => rng.within(2..=5),
                Theme::OneFault
                | Theme::LastAgent
                | Theme::Groups
                | Theme::Stamps
                | Theme::Catalog
                | Theme::TwoDisks
                | Theme::ThirdAway
                | Theme::Splits
                | Theme::Zones
                | Theme::Directed
                | Theme::Shares
                | Theme::Race(_)
                | Theme::Cuts => 0,
                Theme::Storm | Theme::Churn => rng.pick(&[0, 0, 1, 2, 4]) + u32::from(count == 1),
            },
            machines,
        };
        let mut parameters = Parameters {
            delay: micros(rng.pick(if stormy { &[100, 1000, 8000] } else { &[100, 1000] })),
            sync: micros(rng.pick(if stormy { &[200, 2000, 20_000] } else { &[200, 2000] })),
            turn: micros(rng.pick(&[10, 100, 500])),
            drift: rng.pick(if stormy { &[0, 1, 300] } else { &[0, 1] }),
            hints: rng.pick(if theme == Theme::Storm { &[0.0, 0.5, 1.0, 1.0] } else { &[1.0] }),
            checkpoint_bytes: rng.pick(&[500, 4000, 4000, 30_000]),
            chunk_bytes: rng.pick(&[40, 200, 200, 2000]),
            crowd: rng.pick(&[1, 2, 30]),
            aggregation_threshold: rng.pick(&[10, 14_000]),
            // Some are as in a large cluster. All the nodes together would hide any other rule.
            onlookers: match theme {
                Theme::ThirdAway => rng.pick(&[1, 1, 6]),
                _ if seed % 4 == 0 => 0,
                _ => 6,
            },
            split_bytes: splits.then(|| rng.pick(&[if stormy { 20_000 } else { 5000 }, 1 << 30])),
            share_threshold: if shares { rng.pick(&[1, 4]) } else { u32::MAX },
            // So few that much can happen between the waking of a task and its running.
            polls_per_turn: if is_crowded && stormy { rng.pick(&[1, 3, 2048]) } else { 2048 },
            cold_rows: is_cold.then(|| Sizes {
                file_bytes: rng.pick(&[2, 256]),
                has_filters: rng.chance(0.5),
                ..Sizes::TINY
            }),
            shards: if is_sharded { 4 } else { 1 },
            // Only then do a node's shards pause for a cut at times that are well apart.
            stalls: if theme == Theme::Cuts { 0.4 } else { 0.02 },
            shard_stall: millis(if is_sharded && stormy { rng.pick(&[2, 40, 200]) } else { 2 }),
        };
        let mut repertoire = Repertoire {
            partitions: rng.pick(if churning { &[1, 2, 2] } else { &[1, 2, 2, 3, 3, 4, 6, 8] }),
            slots: rng.pick(&[1, 2, 4, 8]),
            motifs: rng.taste(Motif::VARIANTS),
            length: rng.within(1..=3),
            blocks: rng.pick(&[0.0, 0.1, 0.5]),
            frozen: rng.pick(&[0.0, 0.03, 0.2]),
            impatient: rng.pick(&[0.0, 0.0, 0.1]),
            onlookers: rng.chance(0.5),
            deferred: 0.4,
            payments: 0.0,
            ledgers: 0.0,
            postings: 0.0,
            stamps: 0.0,
            drops_jobs: has_stamps,
            catalog_work: 0.0,
            pipelined: 0.0,
            own_reads: 0.0,
            defined: 0.0,
            feed: has_feed,
            founded_with: splits.then(|| rng.within(1..=3)),
        };
        let most_clients = if churning { 1 } else { (12 / plan.machines.len() as u32).clamp(1, 4) };
        let mut clients = rng.within(1..=most_clients);
        if is_hot {
            (repertoire, clients) = (heat(repertoire, &rng), most_clients);
        } else if is_crowded {
            let clients_in_all = if stormy { 16 } else { 12 };
            (repertoire, clients) =
                (crowd(repertoire, &rng), clients_in_all / plan.machines.len() as u32);
        }
        if matches!(theme, Theme::LastAgent | Theme::Catalog) {
            repertoire = spread(repertoire, theme, &rng);
            (parameters.crowd, parameters.polls_per_turn) = (1, rng.pick(&[1, 3, 2048]));
        }
        if has_groups {
            (repertoire, parameters.crowd) = (keep_books(repertoire, &rng), 1);
        }
        if (FIRST_TURN_SEED..FIRST_STAMP_SEED).contains(&seed) {
            repertoire.postings = std::mem::take(&mut repertoire.ledgers);
            (repertoire.blocks, repertoire.payments) = (rng.pick(&[0.0, 0.1, 0.3]), 0.1);
            repertoire.motifs.extend([Motif::HotTransfer, Motif::ReadOneBalance]);
        }
        if has_stamps {
            (repertoire.ledgers, repertoire.stamps, repertoire.blocks) = (0.0, 0.8, 0.9);
            repertoire.motifs.extend([Motif::ReadBalances, Motif::ReadOneBalance]);
        }
        if seed == FIRST_CUT_SEED && splits || theme == Theme::Cuts {
            repertoire = photograph(repertoire, &rng);
            (parameters.crowd, parameters.polls_per_turn) =
                (rng.pick(&[1, 1, 30]), rng.pick(&[3, 2048]));
        }
        if splits {
            repertoire.partitions = rng.pick(&[4, 8, 16]);
        }
        if shares {
            (repertoire, clients) = (count_up(repertoire, &rng), most_clients);
        }
        if let Some(race) = race {
            race.adapt(&mut plan, &mut parameters, &mut repertoire, &rng);
            clients = 2;
        }
        if pipelines {
            (repertoire.pipelined, repertoire.blocks) = (0.5, 0.7);
            repertoire.own_reads = rng.pick(&[0.0, 0.9]);
        }
        let rest = millis(rng.pick(&[200, 600]) * u64::from(clients));
        let think = millis(rng.pick(if stormy { &[1, 10, 600] } else { &[1, 5] }));
        let think = if race == Some(Race::IdleReader) { millis(1000) } else { think };
        tracing::info!("{plan:?}\n{parameters:?}\n{repertoire:?}, {clients} clients a node");
        let mut world =
            World::new(rng, parameters, Workload::new(repertoire, clients, rest, think));
        world.has_shippers = is_archived;
        (plan, world)
    }
}

fn heat(ordinary: Repertoire, rng: &Rng) -> Repertoire {
    let mut motifs = [[Motif::Transfer; 4], [Motif::ReadOneBalance; 4]].concat();
    motifs.extend(rng.pick_any(&ordinary.motifs).filter(|_| rng.chance(0.5)));
    Repertoire {
        partitions: rng.within(2..=4),
        slots: rng.pick(&[1, 1, 2]),
        motifs,
        length: rng.pick(&[1, 1, 2]),
        blocks: ordinary.blocks / 4.0,
        frozen: ordinary.frozen / 4.0,
        deferred: 0.9,
        ..ordinary
    }
}

fn crowd(ordinary: Repertoire, rng: &Rng) -> Repertoire {
    Repertoire {
        partitions: rng.pick(&[2, 2, 3]),
        slots: rng.pick(&[1, 1, 2]),
        length: 1,
        blocks: ordinary.blocks / 4.0,
        frozen: ordinary.frozen / 4.0,
        impatient: rng.pick(&[0.0, 0.1, 0.3]),
        deferred: rng.pick(&[0.8, 1.0]),
        payments: 0.85,
        ..ordinary
    }
}

/// Additions to one row, and its readers. Keys carry their hashes, as they do for splits.
fn count_up(ordinary: Repertoire, rng: &Rng) -> Repertoire {
    use Motif::*;
    let partitions = rng.within(4..=7);
    let others = rng.pick_any(&ordinary.motifs).filter(|_| rng.chance(0.5));
    Repertoire {
        partitions,
        founded_with: Some(partitions),
        motifs: [HotTransfer; 12].into_iter().chain([ReadOneBalance]).chain(others).collect(),
        length: rng.pick(&[1, 1, 1, 2]),
        blocks: ordinary.blocks / 4.0,
        deferred: 1.0,
        ..ordinary
    }
}

/// Hot rows in several partitions, so that a coordinator, its last agent and a lender all differ.
fn spread(crowded: Repertoire, theme: Theme, rng: &Rng) -> Repertoire {
    use Motif::*;
    let motifs = [Transfer, EditLists, EditLists, ReadThenWrite, ReadLists, Sweep, Try, Raise];
    Repertoire {
        partitions: rng.within(3..=4),
        motifs: [rng.taste(&motifs), vec![EditLists]].concat(),
        length: rng.within(1..=2),
        payments: rng.pick(&[0.2, 0.6]),
        catalog_work: if theme == Theme::Catalog { 0.5 } else { 0.0 },
        defined: if theme == Theme::Catalog { 0.5 } else { 0.0 },
        ..crowded
    }
}

/// Ledgers on one hot row, beside other writers, snapshots and changes of the catalog.
fn keep_books(crowded: Repertoire, rng: &Rng) -> Repertoire {
    Repertoire {
        ledgers: rng.pick(&[0.6, 0.9]),
        slots: rng.pick(&[1, 2, 8]),
        frozen: rng.pick(&[0.0, 0.5]),
        catalog_work: rng.pick(&[0.0, 0.0, 0.05]),
        ..spread(crowded, Theme::Groups, rng)
    }
}

/// Writers of every kind, and so many snapshots that a cut is nearly always being made.
fn photograph(crowded: Repertoire, rng: &Rng) -> Repertoire {
    use Motif::*;
    let catalog_work = rng.pick(&[0.0, 0.0, 0.0, 0.1]);
    // `Alter` expects a gateway's catalog to be fresh, which holds only for changes of the schema.
    let last = if catalog_work > 0.0 { Sweep } else { Alter };
    let motifs = [Transfer, HotTransfer, EditLists, ReadThenWrite, Purge, ReadBalances, last];
    // With none that reads everything, cuts are narrow.
    let frozen = rng.pick(&[0.0, 0.3, 0.5]);
    let reads = vec![ReadBalances; if frozen == 0.0 { 6 } else { 0 }];
    Repertoire {
        partitions: rng.within(3..=5),
        slots: rng.pick(&[1, 2, 4]),
        motifs: [rng.taste(&motifs), vec![Transfer, ReadThenWrite, ReadOneBalance], reads].concat(),
        length: rng.within(1..=3),
        frozen,
        blocks: rng.pick(&[0.0, 0.2]),
        impatient: rng.pick(&[0.0, 0.0, 0.1]),
        payments: rng.pick(&[0.0, 0.0, 0.6]),
        catalog_work,
        defined: 0.7,
        ..crowded
    }
}
