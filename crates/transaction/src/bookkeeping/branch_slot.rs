//! A prepared branch, as its slot holds it since cluster version 4.
//!
//! Its whole rows are *staged* there, as a batch, so that its commit need only name the slot. Then come
//! its attempt, its decider, some tagged items, and its floor. Unless an item says otherwise:
//!
//! - each staged row is locked exclusively;
//! - the branch's only other writes add the deltas of its claims.
//!
//! Its age is left out. That orders only waiters, and a branch that is found in a slot takes no more locks.

use shardline_replication::{Incarnation, PartitionId, encode_into};
use shardline_store::varint::{self, Head};
use shardline_store::{Batch, Space, split_staged};
use smallvec::SmallVec;

use super::Date;
use super::names::Names;
use super::prepared::Prepared;
use crate::ids::{Age, AttemptId, Key};
use crate::locks::LockMode::{self, Escrow, Exclusive, Exists, KeyShare, Shared, Update};
use crate::locks::Target;
use crate::participant::writes::Writes;
use crate::{Claim, CommandId};

/// In place of the number of the attempt's incarnation, which then follows.
const UNNUMBERED: u8 = u8::MAX;

/// A lock on a key, with its claims, has the place of its mode here for a tag.
const MODES: [LockMode; 6] = [Escrow, Exists, KeyShare, Shared, Update, Exclusive];
/// A bit for each staged row, set if its lock is only `Update`. Another branch may have prepared with
/// `Exists` on that key, so it cannot come back as `Exclusive`.
const UPDATES: u8 = 8;
/// The staged rows' locks are listed like any others. One may be written under a range's, or a loan.
const ALL_LISTED: u8 = 9;
/// All the writes that are not staged, and the locks on ranges and loans, as postcard encodes them.
const MORE: u8 = 10;

/// What a claim's bounds usually are. Each is logged as its place here.
const USUAL: [i128; 6] =
    [i64::MAX as _, i64::MIN as _, i32::MAX as _, i32::MIN as _, i128::MAX, i128::MIN];
/// A number follows at its full width. Any higher code is a small one, in zigzag order.
const WIDE: u64 = USUAL.len() as u64;

pub(super) type Lock<'a> = (&'a Target, LockMode, &'a [Claim]);

/// All but the floor.
#[inline]
pub(super) fn encode<'a>(
    (attempt, decider): (AttemptId, PartitionId),
    name: Option<u8>,
    writes: &Writes,
    locks: impl Iterator<Item = Lock<'a>>,
    staged: &mut Batch,
    to: &mut Vec<u8>,
) {
    varint::append::<32>(to, |head| {
        let head = match name {
            Some(name) => head.bytes([name]).number(attempt.number()),
            None => attempt.put(head.bytes([UNNUMBERED])),
        };
        head.number(decider.0)
    });
    let (mut implied, mut others) = (SmallVec::<[_; 4]>::new(), Vec::new());
    let mut additions = Some(0);
    for lock @ (target, mode, claims) in locks {
        if let (Target::Key(key), Update | Exclusive, []) = lock
            && let Some(at) = writes.staged_at(key)
        {
            implied.push((at, target, mode == Update));
            continue;
        }
        if claims.iter().any(|it| it.delta != 0) {
            let is_as_claimed = writes.surely_adds_just(target.start(), claims);
            additions = additions.filter(|_| is_as_claimed).map(|count| count + 1);
        }
        if put_lock(lock, to).is_none() {
            others.push(lock);
        }
    }
    let rows = writes.stage_into(staged);
    if rows != implied.len() {
        to.push(ALL_LISTED);
        for &(_, target, is_update) in &implied {
            put_lock((target, if is_update { Update } else { Exclusive }, &[]), to);
        }
    } else if implied.iter().any(|&(.., is_update)| is_update) {
        implied.sort_unstable_by_key(|&(at, ..)| at);
        varint::append::<8>(to, |head| head.bytes([UPDATES]).length(rows.div_ceil(8)));
        to.extend(
            implied
                .chunks(8)
                .map(|eight| eight.iter().rfold(0, |bits, it| bits << 1 | u8::from(it.2))),
        );
    }
    if !others.is_empty() || additions.is_none_or(|it| writes.only_keys() != Some(rows + it)) {
        to.push(MORE);
        encode_into(&(writes.unstaged(), others), to);
    }
}

/// None, with nothing written, for a range or a loan.
fn put_lock((target, mode, claims): Lock, to: &mut Vec<u8>) -> Option<()> {
    let Target::Key(key) = target else { return None };
    let tag = MODES.iter().position(|&it| it == mode)? as u8;
    varint::append::<16>(to, |head| {
        head.bytes([tag]).number(key.space().0).length(claims.len()).length(key.bytes().len())
    });
    to.extend_from_slice(key.bytes());
    for &Claim { column, delta, min, max } in claims {
        varint::append::<64>(to, |head| {
            put_number(put_number(put_number(head.number(column), delta), min), max)
        });
    }
    Some(())
}

fn take_lock(mode: LockMode, from: &mut &[u8]) -> Option<(Target, LockMode, Vec<Claim>)> {
    let (space, count) = (Space(varint::take(from)? as u32), varint::take(from)?);
    let key = Key::new(space, take_field(from)?);
    let claim = |_| {
        let (column, delta) = (varint::take(from)? as u16, take_number(from)?);
        Some(Claim { column, delta, min: take_number(from)?, max: take_number(from)? })
    };
    Some((Target::Key(key), mode, (0..count).map(claim).collect::<Option<_>>()?))
}

#[inline(always)]
fn put_number(head: Head<64>, number: i128) -> Head<64> {
    if number.unsigned_abs() < i32::MAX as u128 {
        let small = number as i64;
        head.number((small << 1 ^ small >> 63) as u64 + WIDE + 1)
    } else if let Some(place) = USUAL.iter().position(|&it| it == number) {
        head.bytes([place as u8])
    } else {
        head.number(WIDE).bytes(number.to_le_bytes())
    }
}

fn take_number(from: &mut &[u8]) -> Option<i128> {
    Some(match varint::take(from)? {
        place @ ..WIDE => USUAL[place as usize],
        WIDE => i128::from_le_bytes(from.split_off(..size_of::<i128>())?.try_into().ok()?),
        code => {
            let zigzag = i128::from(code - WIDE - 1);
            zigzag >> 1 ^ -(zigzag & 1)
        }
    })
}

fn take_field<'a>(from: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = varint::take(from)? as usize;
    from.split_off(..length)
}

fn take_attempt(names: &Names, from: &mut &[u8]) -> Option<AttemptId> {
    let incarnation = match *from.split_off_first()? {
        UNNUMBERED => Incarnation(u64::from_le_bytes(from.split_off(..8)?.try_into().ok()?)),
        number => names.get(number)?,
    };
    Some(AttemptId::new(incarnation, varint::take(from)?))
}

pub(super) fn decode(names: &Names, value: &[u8]) -> Option<(AttemptId, Prepared<Writes, Target>)> {
    let (staged, rest) = split_staged(value);
    let (mut items, floor) = Date::split_off(rest)?;
    let attempt = take_attempt(names, &mut items)?;
    let decider = PartitionId(varint::take(&mut items)? as u32);
    let (mut locks, mut updates, mut are_implied) = (Vec::new(), &[][..], true);
    let mut more: Option<(Writes, Vec<_>)> = None;
    while let Some(&tag) = items.split_off_first() {
        match tag {
            UPDATES => updates = take_field(&mut items)?,
            ALL_LISTED => are_implied = false,
            MORE => more = Some(postcard::from_bytes(std::mem::take(&mut items)).ok()?),
            _ => locks.push(take_lock(*MODES.get(usize::from(tag))?, &mut items)?),
        }
    }
    let adds_as_claimed = more.is_none();
    let (mut writes, others) = more.unwrap_or_default();
    locks.extend(others);
    for (at, key) in writes.restore_staged(staged).enumerate().filter(|_| are_implied) {
        let is_update = updates.get(at / 8).is_some_and(|bits| bits >> (at % 8) & 1 == 1);
        let mode = if is_update { LockMode::Update } else { LockMode::Exclusive };
        locks.push((Target::Key(key.clone()), mode, Vec::new()));
    }
    for (target, _, claims) in locks.iter().filter(|_| adds_as_claimed) {
        writes.add(CommandId::default(), target.start().clone(), Default::default(), claims);
    }
    Some((attempt, Prepared { decider, age: Age { micros: 0, tie: 0 }, floor, writes, locks }))
}

#[cfg(test)]
mod tests {
    use shardline_replication::EpochNumber;
    use shardline_store::{Rows, Slot, SlotSpace, clock_header};

    use super::*;
    use crate::feed::Timestamp;
    use crate::ids::Row;
    use crate::locks::Borrower;
    use crate::participant::writes::Change;

    #[test]
    fn any_branch_comes_back_with_the_same_writes_and_locks() {
        let borrower = Borrower { partition: PartitionId(1), term: EpochNumber(2), generation: 3 };
        let (slot, mut plain_additions) = (Slot::new(SlotSpace(0), 0), 0);
        for seed in 0..5000 {
            let (mut dice, mut writes, mut held) =
                (fastrand::Rng::with_seed(seed), Writes::default(), Vec::new());
            let number = |dice: &mut fastrand::Rng| match dice.u8(..3) {
                0 => dice.choice(USUAL).unwrap().saturating_add(dice.i128(-1..=1)),
                _ => dice.i128(..) >> dice.u8(..128),
            };
            let rarely = |dice: &mut fastrand::Rng| seed % 2 == 0 && dice.u8(..6) == 0;
            for name in 0..dice.u8(..40) >> dice.u8(..5) {
                let key = Key::new(Space(if rarely(&mut dice) { 5 } else { 200 }), &[name]);
                let claims = Vec::from_iter((0..dice.u16(..3)).map(|column| Claim {
                    column: if rarely(&mut dice) { 0 } else { 150 * column },
                    delta: number(&mut dice) / 4,
                    min: number(&mut dice),
                    max: number(&mut dice),
                }));
                let mut mode = dice.choice(MODES).unwrap();
                // A rollback to a savepoint leaves a claim without its addition.
                let added = claims.get(usize::from(rarely(&mut dice))..).unwrap_or_default();
                writes.add(CommandId::default(), key.clone(), Default::default(), added);
                if mode.is_exclusive() && claims.is_empty() || rarely(&mut dice) {
                    writes.set(
                        key.clone(),
                        dice.choice([Change::Delete, Change::Put(Row::from_slice(&[name]))])
                            .unwrap(),
                    );
                }
                mode = if rarely(&mut dice) { LockMode::Lent(borrower) } else { mode };
                held.push(match rarely(&mut dice) {
                    true => (Target::space(key.space()), mode, Vec::new()),
                    false => (Target::Key(key), mode, claims),
                });
            }
            writes.slices = rarely(&mut dice).into();

            let names = (
                AttemptId::new(Incarnation(dice.u64(..)), dice.u64(..)),
                PartitionId(dice.u32(..)),
            );
            let (mut staged, mut rest, mut batch, mut rows): (_, _, Batch, Rows) =
                Default::default();
            let name = Names::default()
                .number_of(names.0.incarnation(), &mut batch)
                .filter(|_| dice.bool());
            encode(
                names,
                name,
                &writes,
                held.iter().map(|it| (&it.0, it.1, &it.2[..])),
                &mut staged,
                &mut rest,
            );
            let date = Date { timestamp: Timestamp(dice.u64(..)), is_records: dice.bool() };
            date.end(&mut rest, &mut batch, |batch, rest| {
                batch.stage(slot, staged.as_bytes(), rest)
            });
            let clock = if date.is_records { date.timestamp.0 } else { 1 };
            rows.apply(&[&clock_header(clock), batch.as_bytes()].concat());

            let (attempt, found) = decode(&Names::load(&rows), rows.slot(slot).unwrap()).unwrap();
            assert_eq!(((attempt, found.decider), found.floor), (names, date.timestamp));
            assert!(
                found.locks.len() == held.len() && held.iter().all(|it| found.locks.contains(it)),
                "seed {seed}"
            );
            let changes = |it: &Writes| {
                let all = it.keys().map(|key| format!("{key:?} {:?}", it.get(key)));
                (std::collections::BTreeSet::from_iter(all), it.slices)
            };
            assert_eq!(changes(&found.writes), changes(&writes), "seed {seed}");
            plain_additions += usize::from(seed % 2 == 1 && writes.added_to().next().is_some());
        }
        assert!(plain_additions > 1000);
    }
}
