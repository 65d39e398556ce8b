//! Runs the scripts in `testdata/locks`. Each is a series of commands, `---`, and what they print.
//!
//!     acquire t1 apple shared      owners are as old as their numbers; `a..c` is a range
//!     restore t1 apple shared      the same for a lock that was logged
//!     claim t1 apple 10 -4 0..20   on a counter that is now 10: add -4, and stay within 0..=20
//!     blockers t1                  the holders that t1 waits for
//!     yield t1                     let others pass t1
//!     park t1                      the same, and do not grant it; `unpark` ends that
//!     move-up t5 t1                give t5 the place of one as old as t1
//!     release t1

use std::cell::Cell;
use std::fmt::Write;

use shardline_replication::Incarnation;

use super::*;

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
        [verb @ ("acquire" | "restore"), who, what, mode] => {
            let range = what.split_once("..").map(|(from, to)| Target::range(key(from), key(to)));
            let mode = match mode {
                "exists" => LockMode::Exists,
                "key-share" => LockMode::KeyShare,
                "shared" => LockMode::Shared,
                "escrow" => LockMode::Escrow,
                "update" => LockMode::Update,
                _ => LockMode::Exclusive,
            };
            let target = range.unwrap_or(Target::Key(key(what)));
            if verb == "restore" {
                let conflicts = table.restore(owner(who), &target, mode, &[]);
                return writeln!(out, "{who} holds {what}{}", if conflicts { " too" } else { "" });
            }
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
        [verb @ ("park" | "unpark"), who] => {
            (table.set_parked(owner(who).attempt, verb == "park").into_iter())
                .try_for_each(|granted| writeln!(out, "wake {}", name(granted)))
        }
        ["move-up", who, like] => {
            (table.move_up(Owner { age: owner(like).age, ..owner(who) }).into_iter())
                .try_for_each(|granted| writeln!(out, "wake {}", name(granted)))
        }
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
        assert!(table.keys.is_empty() && !table.has_ranges(), "{} leaks", path.display());
    }
}

/// `release` looks only at the waiters that it might have freed. It must miss none.
#[test]
fn nobody_waits_behind_nobody() {
    lock_at_random(|table, who, dice| drop(table.set_yielding(who.attempt, dice.bool())));
}

#[test]
fn nor_when_waiters_are_parked_and_moved_up() {
    lock_at_random(|table, who, dice| {
        let is_for_key = matches!(table.wanted_by(who.attempt), Some((Target::Key(_), _)));
        drop(match dice.u8(..4) {
            0 | 1 if is_for_key => table.set_parked(who.attempt, dice.bool()),
            2 if is_for_key => {
                let age = table.wanted(who.attempt).unwrap().1.owner.age;
                table.move_up(Owner { age: Age { micros: dice.u64(..=age.micros), tie: 0 }, ..who })
            }
            _ => table.set_yielding(who.attempt, dice.bool()),
        });
    });
}

fn lock_at_random(change_waiter: impl Fn(&mut LockTable, Owner, &mut fastrand::Rng)) {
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
                LockMode::Exists,
                LockMode::Update,
                LockMode::LentToUpdate(borrower),
            ];
            let mode = dice.choice(modes).unwrap();
            let (from, to) = (dice.u8(..keys), dice.u8(1..=keys));
            let [from, to] = [from, from + to].map(|it| key(&it.to_string()));
            if dice.f32() < 0.2 {
                table.release(who.attempt);
            } else if dice.f32() < 0.05 {
                table.release_after(who.attempt, dice.usize(..3));
            } else if table.wanted_by(who.attempt).is_some() {
                change_waiter(&mut table, who, &mut dice);
            } else if (mode.is_exclusive() || matches!(mode, LockMode::Exists | LockMode::Shared))
                && dice.f32() < ranges
            {
                table.acquire(who, Target::range(from, to), mode);
            } else {
                table.acquire(who, Target::Key(from), mode);
            }
            assert_eq!(
                table.waiting,
                table.owners.values().filter(|it| it.wanted.is_some()).count()
            );
            for (&one, holdings) in table.owners.iter() {
                let is_blocked = table.wanted(one).is_some_and(|it| table.is_blocked(&it.0, &it.1));
                assert_eq!(holdings.wanted.is_some(), is_blocked, "seed {seed}");
                for &other in table.owners.keys().filter(|&&other| other != one) {
                    assert!(!clash(&table, one, other), "seed {seed}");
                }
            }
        }
        (0..OWNERS).for_each(|number| drop(table.release(owner(&format!("t{number}")).attempt)));
        assert!(table.keys.is_empty() && !table.has_ranges(), "seed {seed} leaks");
    }
}

fn clash(table: &LockTable, one: AttemptId, other: AttemptId) -> bool {
    table.held_by(one).any(|(mine, mode)| {
        table.held_by(other).any(|(theirs, its)| mine.overlaps(theirs) && mode.conflicts_with(its))
    })
}

thread_local! {
    static COMPARISONS: Cell<u32> = const { Cell::new(0) };
}

pub(super) fn count_comparison() {
    COMPARISONS.set(COMPARISONS.get() + 1);
}

/// As a change to a table of many partitions locks them, beside a reader of as many others.
#[test]
fn a_range_is_not_compared_with_those_of_other_spaces() {
    const SPACES: u32 = 1000;
    let (mut table, [changer, reader]) = (LockTable::default(), ["t1", "t2"].map(owner));
    let spaces = |first| (first..first + SPACES).rev().map(|it| Target::space(Space(it)));
    let before = COMPARISONS.get();
    for (changed, read) in spaces(16).zip(spaces(16 + SPACES)) {
        assert_eq!(table.acquire(reader, read, LockMode::Shared), Grant::Alone);
        assert_eq!(table.acquire(changer, changed.clone(), LockMode::Shared), Grant::Alone);
        assert_eq!(table.acquire(changer, changed.clone(), LockMode::Exclusive), Grant::Alone);
        assert_eq!(table.holders_against(reader, &changed, LockMode::Shared), [changer.attempt]);
    }
    assert!(table.held_by(changer.attempt).map(|it| it.0).eq(table.targets_of(changer.attempt)));
    table.release_after(changer.attempt, 3);
    assert_eq!(table.range_count(changer.attempt), 3);

    let held = Target::space(Space(15 + SPACES));
    assert_eq!(table.acquire(reader, held, LockMode::Shared), Grant::Queued);
    assert_eq!(table.range_count(reader.attempt), SPACES as usize + 1);
    assert_eq!(table.release(changer.attempt), [reader.attempt]);
    let comparisons = COMPARISONS.get() - before;
    assert!(comparisons < 20 * SPACES, "{comparisons} comparisons");
}

#[test]
fn a_changes_ranges_are_not_compared_with_its_parts_of_the_schema() {
    const SPACES: u32 = 1000;
    let (mut table, changer) = (LockTable::default(), owner("t1"));
    let parts = Vec::from_iter((0..SPACES).map(|it| Key::schema(&it.to_be_bytes())));
    let before = COMPARISONS.get();
    for part in &parts {
        table.acquire(changer, Target::Key(part.clone()), LockMode::Escrow);
    }
    for space in (16..16 + SPACES).map(Space) {
        assert_eq!(table.acquire(changer, Target::space(space), LockMode::Exclusive), Grant::Alone);
    }
    let all = Target::range(Key::new(Space(0), &[]), Key::new(Space(1), &[]));
    assert_eq!(table.holders_against(owner("t2"), &all, LockMode::Shared).len(), parts.len());
    table.release_keys(changer.attempt, &parts);
    table.release(changer.attempt);
    let comparisons = COMPARISONS.get() - before;
    assert!(table.keys.is_empty() && comparisons < 20 * SPACES, "{comparisons} comparisons");
}

/// With ranges that are empty, inverted, or span spaces.
#[test]
fn the_index_of_ranges_finds_what_a_list_would_in_its_order() {
    for seed in 0..300 {
        let mut dice = fastrand::Rng::with_seed(seed);
        let (mut index, mut list) = (Ranges::default(), Vec::<RangeLock>::new());
        let spaces = [16, 17, 18, 255, 256, u32::MAX].map(Space);
        for step in 0..100 {
            let mut end = |space| match dice.choice([&b""[..], b"a", b"b", &[u8::MAX; 65], b"end"])
            {
                Some(b"end") => Key::end(space, None),
                bytes => Key::new(space, bytes.unwrap()),
            };
            let ends = spaces.map(|space| (end(space), end(space)));
            let from = dice.usize(..spaces.len());
            let to = if dice.f32() < 0.1 { dice.usize(..spaces.len()) } else { from };
            let range = match dice.f32() < 0.2 {
                true => Target::range(
                    Key::new(spaces[from], &[]),
                    Key::end(dice.choice(spaces).unwrap(), None),
                ),
                false => Target::range(ends[from].0.clone(), ends[to].1.clone()),
            };
            for target in [&range, &Target::Key(range.start().clone())] {
                let meets =
                    |it: &&RangeLock| it.target.overlaps(target) || it.target.covers(target);
                let found = index.near(target).filter(meets).map(|it| it.request.owner);
                assert!(found.eq(list.iter().filter(meets).map(|it| it.request.owner)), "{seed}");
            }
            if !list.is_empty() && dice.f32() < 0.45 {
                let RangeLock { target, request } = list.remove(dice.usize(..list.len()));
                assert!(index.remove(request.owner.attempt, &target).is_some(), "{seed}");
            } else {
                let owner = owner(&format!("t{step}"));
                let request = Request::new(owner, LockMode::Shared);
                index.push(RangeLock { target: range.clone(), request });
                list.push(RangeLock { target: range, request });
            }
            assert_eq!(index.is_empty(), list.is_empty(), "{seed}");
        }
    }
}

#[test]
fn a_row_that_is_lent_to_a_second_agent_no_longer_shares_the_first_ones_loan() {
    let lent_to = |partition| {
        let (partition, term) = (PartitionId(partition), EpochNumber(1));
        LockMode::Lent(Borrower { partition, term, generation: 0 })
    };
    let mut table = LockTable::default();
    let mut waits = |who, agent| {
        table.acquire(owner(who), Target::Key(key("row")), lent_to(agent)) == Grant::Queued
    };
    assert!(!waits("t1", 0) && !waits("t2", 0));
    assert!(waits("t1", 1));
}
