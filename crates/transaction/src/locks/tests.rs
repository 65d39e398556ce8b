//! Runs the scripts in `testdata/locks`. Each is a series of commands, `---`, and what they print.
//!
//!     acquire t1 apple shared      owners are as old as their numbers; `a..c` is a range
//!     claim t1 apple 10 -4 0..20   on a counter that is now 10: add -4, and stay within 0..=20
//!     blockers t1                  the holders that t1 waits for
//!     yield t1                     let others pass t1
//!     release t1

use std::fmt::Write;

use shardline_replication::Incarnation;

use super::*;
use crate::Claim;

fn owner(name: &str) -> Owner {
    let number = name[1..].parse().unwrap();
    Owner { attempt: AttemptId::new(Incarnation(0), number), age: Age { micros: number, tie: 0 } }
}

fn name(attempt: AttemptId) -> String {
    format!("t{}", attempt.key()[15])
}

fn key(text: &str) -> Key {
    Key::new(Space(16), text.as_bytes())
}

fn run(table: &mut LockTable, command: &str, out: &mut String) -> std::fmt::Result {
    match command.split_whitespace().collect::<Vec<_>>()[..] {
        ["acquire", who, what, mode] => {
            let range = what.split_once("..").map(|(from, to)| Target::range(key(from), key(to)));
            let mode = match mode {
                "key-share" => LockMode::KeyShare,
                "shared" => LockMode::Shared,
                "escrow" => LockMode::Escrow,
                _ => LockMode::Exclusive,
            };
            let target = range.unwrap_or(Target::Key(key(what)));
            let waits = table.acquire(owner(who), target, mode) == Grant::Queued;
            writeln!(out, "{who} {} {what}", if waits { "waits for" } else { "holds" })
        }
        ["claim", who, what, value, delta, bounds] => {
            let (min, max) = bounds.split_once("..").unwrap();
            let [value, delta, min, max] = [value, delta, min, max].map(|n| n.parse().unwrap());
            let claim = Claim { column: 0, delta, min, max };
            let admitted = table.claim(owner(who).attempt, &key(what), &[claim], |_| Some(value));
            writeln!(out, "{who} {} {delta:+}", if admitted { "may add" } else { "may not add" })
        }
        ["blockers", who] => (table.holders_blocking(owner(who).attempt))
            .try_for_each(|holder| writeln!(out, "{who} waits for {}", name(holder))),
        ["yield", who] => (table.set_yielding(owner(who).attempt, true).into_iter())
            .try_for_each(|granted| writeln!(out, "wake {}", name(granted))),
        ["release", who] => (table.release(owner(who).attempt).into_iter())
            .try_for_each(|granted| writeln!(out, "wake {}", name(granted))),
        _ => panic!("no such command: {command}"),
    }
}

#[test]
fn scripts() {
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/testdata/locks")).unwrap() {
        let (path, mut table) = (file.unwrap().path(), LockTable::default());
        for block in std::fs::read_to_string(&path).unwrap().split("\n\n") {
            let (commands, expected) = block.split_once("---").unwrap();
            let mut printed = String::new();
            for command in commands.lines().filter(|line| !line.starts_with('#')) {
                run(&mut table, command, &mut printed).unwrap();
            }
            assert_eq!(printed.trim(), expected.trim(), "in {}:\n{commands}", path.display());
        }
        for attempt in table.owners.keys().copied().collect::<Vec<_>>() {
            table.release(attempt);
        }
        assert!(table.keys.is_empty() && table.ranges.is_empty(), "{} leaks", path.display());
    }
}

/// `release` looks only at the waiters that it might have freed. It must miss none.
#[test]
fn nobody_waits_behind_nobody() {
    const OWNERS: u64 = 9;
    for seed in 0..1000 {
        let (mut dice, mut table) = (fastrand::Rng::with_seed(seed), LockTable::default());
        let (keys, ranges) = (dice.u8(1..=3), dice.f32() / 4.0 - 0.1);
        for _ in 0..200 {
            let who = owner(&format!("t{}", dice.u64(..OWNERS)));
            let borrower =
                Borrower { partition: PartitionId(0), term: EpochNumber(1), generation: 0 };
            let modes = [
                LockMode::KeyShare,
                LockMode::Shared,
                LockMode::Escrow,
                LockMode::Lent(borrower),
                LockMode::Exclusive,
            ];
            let mode = dice.choice(modes).unwrap();
            let (from, to) = (dice.u8(..keys), dice.u8(1..=keys));
            let [from, to] = [from, from + to].map(|it| key(&it.to_string()));
            if dice.f32() < 0.2 {
                table.release(who.attempt);
            } else if dice.f32() < 0.05 {
                table.release_after(who.attempt, dice.usize(..3));
            } else if table.wanted_by(who.attempt).is_some() {
                table.set_yielding(who.attempt, dice.bool());
            } else if matches!(mode, LockMode::Shared | LockMode::Exclusive) && dice.f32() < ranges
            {
                table.acquire(who, Target::range(from, to), mode);
            } else {
                table.acquire(who, Target::Key(from), mode);
            }
            for (&one, holdings) in &table.owners {
                let is_blocked = table.wanted(one).is_some_and(|it| table.is_blocked(&it.0, &it.1));
                assert_eq!(holdings.wanted.is_some(), is_blocked, "seed {seed}");
                for &other in table.owners.keys().filter(|&&other| other != one) {
                    assert!(!clash(&table, one, other), "seed {seed}");
                }
            }
        }
        (0..OWNERS).for_each(|number| drop(table.release(owner(&format!("t{number}")).attempt)));
        assert!(table.keys.is_empty() && table.ranges.is_empty(), "seed {seed} leaks");
    }
}

fn clash(table: &LockTable, one: AttemptId, other: AttemptId) -> bool {
    table.held_by(one).any(|(mine, mode)| {
        table.held_by(other).any(|(theirs, its)| mine.overlaps(theirs) && mode.conflicts_with(its))
    })
}
