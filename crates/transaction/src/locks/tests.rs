//! Runs the scripts in `testdata/locks`. Each is a series of commands, `---`, and what they print.
//!
//!     acquire t1 apple shared      owners are as old as their numbers; `a..c` is a range
//!     begin t1 apple exclusive     the same, for an owner that holds nothing elsewhere
//!     claim t1 apple 10 -4 0..20   on a counter that is now 10: add -4, and stay within 0..=20
//!     elder t1                     whom t1 would give way to
//!     release t1

use std::fmt::Write;

use shardline_replication::Incarnation;
use shardline_store::Space;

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
        [verb @ ("acquire" | "begin"), who, what, mode] => {
            let range = what.split_once("..").map(|(from, to)| Box::new((key(from), key(to))));
            let modes = [Mode::Shared, Mode::Escrow, Mode::Exclusive];
            let mode = modes.into_iter().find(|m| format!("{m:?}").eq_ignore_ascii_case(mode));
            let target = range.map_or(Target::Key(key(what)), Target::Range);
            let waits =
                table.request(owner(who), target, mode.unwrap(), verb == "begin") == Grant::Queued;
            writeln!(out, "{who} {} {what}", if waits { "waits for" } else { "holds" })
        }
        ["claim", who, what, value, delta, bounds] => {
            let (min, max) = bounds.split_once("..").unwrap();
            let [value, delta, min, max] = [value, delta, min, max].map(|n| n.parse().unwrap());
            let claim = Claim { column: 0, delta, min, max };
            let admitted = table.claim(owner(who).attempt, &key(what), &[claim], |_| Some(value));
            writeln!(out, "{who} {} {delta:+}", if admitted { "may add" } else { "may not add" })
        }
        ["elder", who] => match table.elder_ahead_of(owner(who).attempt) {
            Some(elder) => writeln!(out, "{who} gives way to {}", name(elder)),
            None => writeln!(out, "{who} keeps waiting"),
        },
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

#[test]
fn one_who_stands_back_is_not_passed_for_ever() {
    let (mut table, apple) = (LockTable::default(), Target::Key(key("apple")));
    let numbered = |number| owner(&format!("t{number}"));
    table.acquire(numbered(1), apple.clone(), Mode::Exclusive);
    table.acquire_only_here(numbered(0), apple.clone(), Mode::Exclusive);
    assert!((1..100).any(|holder| {
        table.acquire(numbered(holder + 1), apple.clone(), Mode::Exclusive);
        table.release(numbered(holder).attempt) == [numbered(0).attempt]
    }));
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
            let mode = dice.choice([Mode::Shared, Mode::Escrow, Mode::Exclusive]).unwrap();
            let (from, to) = (dice.u8(..keys), dice.u8(1..=keys));
            let [from, to] = [from, from + to].map(|it| key(&it.to_string()));
            if dice.f32() < 0.2 {
                table.release(who.attempt);
            } else if table.wanted_by(who.attempt).is_some() {
                continue;
            } else if !table.owners.contains_key(&who.attempt) {
                table.acquire_catalog(who, Mode::Shared);
            } else if dice.f32() < 0.01 {
                table.acquire_catalog(who, Mode::Exclusive);
            } else if mode != Mode::Escrow && dice.f32() < ranges {
                table.acquire(who, Target::Range(Box::new((from, to))), mode);
            } else {
                table.request(who, Target::Key(from), mode, dice.bool());
            }
            for (&one, holdings) in &table.owners {
                let is_blocked = table.all_ahead_of(one).next().is_some();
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
    let catalog = Target::Key(Key::catalog_name());
    let shared = table.owners[&one].shares_catalog.map(|_| (&catalog, Mode::Shared));
    table.held_by(one).chain(shared).any(|(mine, mode)| {
        table.held_by(other).any(|(theirs, its)| mine.overlaps(theirs) && mode.conflicts_with(its))
    })
}
