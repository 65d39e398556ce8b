//! Trees and rows behave as `BTreeMap`s do, and pinned views never change.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use proptest::collection::vec;
use proptest::prelude::*;
use shardline_store::{Batch, Image, Rows, Slot, SlotSpace, Space, Tree, Undo, changes, is_valid};

type Bytes = Vec<u8>;
type Model = BTreeMap<Bytes, Bytes>;

#[derive(Clone, Debug)]
enum Step {
    Put(Bytes, usize),
    /// Many rows under one prefix, so that branches split.
    PutRun {
        prefix: Bytes,
        count: u16,
        stride: u16,
        length: usize,
    },
    Remove(Bytes),
    RemoveBelow(Bytes),
    /// All but one in `spared` of the rows in a range, so that nodes merge and vanish.
    Thin {
        from: Bytes,
        count: usize,
        spared: usize,
    },
    Scan {
        from: Bytes,
        to: Option<Bytes>,
        turns: u64,
    },
    Pin,
}

/// Few letters, zero among them, so that keys collide, tie in their heads and extend each other.
fn key() -> impl Strategy<Value = Bytes> + Clone {
    let padding = prop_oneof![8 => Just(0), 2 => 0..100usize, 1 => Just(5000)];
    (padding, vec(prop_oneof![Just(0), Just(1), Just(255)], 0..7))
        .prop_map(|(padding, tail)| [vec![1; padding], tail].concat())
}

fn length() -> impl Strategy<Value = usize> + Clone {
    prop_oneof![6 => 0..60usize, 2 => 500..2500usize, 2 => 3900..4200usize, 1 => Just(70_000)]
}

fn step() -> impl Strategy<Value = Step> {
    let run = (key(), 0..1500u16, prop_oneof![Just(1), Just(u16::MAX), any::<u16>()], length());
    prop_oneof![
        10 => (key(), length()).prop_map(|(key, length)| Step::Put(key, length)),
        2 => run.prop_map(|(prefix, count, stride, length)| {
            Step::PutRun { prefix, count, stride, length: length % 4200 }
        }),
        5 => key().prop_map(Step::Remove),
        1 => key().prop_map(Step::RemoveBelow),
        2 => (key(), 0..4000usize, 2..400usize)
            .prop_map(|(from, count, spared)| Step::Thin { from, count, spared }),
        3 => (key(), any::<bool>(), key(), any::<u64>()).prop_map(|(from, bounded, to, turns)| {
            Step::Scan { from, to: bounded.then_some(to), turns }
        }),
        1 => Just(Step::Pin),
    ]
}

fn assert_same(tree: &Tree, model: &Model) {
    assert_eq!(tree.len(), model.len());
    assert_eq!(tree.bytes() == 0, model.is_empty());
    assert!(tree.range(&[], None).eq(model.iter().map(|(key, value)| (&key[..], &value[..]))));
    assert!(model.iter().all(|(key, value)| tree.get(key) == Some(value)));
}

/// Takes rows from whichever end the bits of `turns` say.
fn assert_same_range(tree: &Tree, model: &Model, from: &[u8], to: Option<&[u8]>, turns: u64) {
    let mut actual = tree.range(from, to);
    let mut expected = (model.iter().map(|(key, value)| (&key[..], &value[..])))
        .filter(|(key, _)| *key >= from && to.is_none_or(|to| *key < to));
    let (mut visited, mut rest) = (Vec::new(), Some(from));
    while let Some(from) = rest {
        let keep = |key: &[u8], value: &[u8]| {
            visited.push((key.to_vec(), value.to_vec()));
            ControlFlow::<()>::Continue(())
        };
        rest = tree.range(from, to).visit(turns as usize % 10_000, keep).continue_value().unwrap();
    }
    assert!(expected.clone().eq(visited.iter().map(|(key, value)| (&key[..], &value[..]))));
    for turn in 0.. {
        let (actual, expected) = match turns.rotate_left(turn) & 1 {
            0 => (actual.next(), expected.next()),
            _ => (actual.next_back(), expected.next_back()),
        };
        assert_eq!(actual, expected);
        if actual.is_none() {
            break;
        }
    }
    assert_eq!((actual.next(), actual.next_back()), (None, None));
}

fn run(steps: Vec<Step>) {
    let (mut tree, mut model) = (Tree::default(), Model::new());
    let mut pinned = Vec::new();
    for (number, step) in steps.into_iter().enumerate() {
        let mut set = |model: &mut Model, key: Bytes, length: Option<usize>| {
            assert_eq!(tree.get(&key), model.get(&key).map(Vec::as_slice));
            if let Some(length) = length {
                tree.put(&key, &vec![number as u8; length]);
                model.insert(key, vec![number as u8; length]);
            } else {
                tree.remove(&key);
                model.remove(&key);
            }
        };
        match step {
            Step::Put(key, length) => set(&mut model, key, Some(length)),
            Step::Remove(key) => set(&mut model, key, None),
            Step::RemoveBelow(key) => {
                tree.remove_below(&key);
                model = model.split_off(&key);
            }
            Step::PutRun { prefix, count, stride, length } => {
                for suffix in (0..count).map(|index| index.wrapping_mul(stride).to_be_bytes()) {
                    set(&mut model, [&prefix, &suffix[..]].concat(), Some(length));
                }
            }
            Step::Thin { from, count, spared } => {
                let keys: Vec<_> =
                    model.range(from..).take(count).map(|row| row.0.clone()).collect();
                for (_, key) in (1..).zip(keys).filter(|(index, _)| index % spared != 0) {
                    set(&mut model, key, None);
                }
            }
            Step::Scan { from, to, turns } => {
                assert_same_range(&tree, &model, &from, to.as_deref(), turns);
            }
            Step::Pin => pinned.push((tree.clone(), model.clone())),
        }
    }
    assert_same(&tree, &model);
    model.keys().for_each(|key| tree.remove(key));
    assert_same(&tree, &Model::new());
    pinned.iter().for_each(|(tree, model)| assert_same(tree, model));
}

/// A space, then a put, a delete (no length) or a clear (no key).
type Edit = (u32, Option<(Bytes, Option<usize>)>);

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    let change = proptest::option::weighted(0.95, (key(), proptest::option::of(length())));
    vec((prop_oneof![0..3u32, Just(u32::MAX)], change), 0..40)
}

fn batch_of(edits: &[Edit], models: &mut BTreeMap<Space, Model>) -> Bytes {
    let mut batch = Batch::new();
    for (number, (space, change)) in edits.iter().enumerate() {
        let space = Space(*space);
        let model = models.entry(space).or_default();
        match change {
            Some((key, Some(length))) => {
                batch.put(space, key, &vec![number as u8; *length]);
                model.insert(key.clone(), vec![number as u8; *length]);
            }
            Some((key, None)) if number % 8 == 7 => {
                batch.delete_below(space, key);
                *model = model.split_off(key);
            }
            Some((key, None)) => {
                batch.delete(space, key);
                model.remove(key);
            }
            None => {
                batch.clear_space(space);
                model.clear();
            }
        }
    }
    models.retain(|_, model| !model.is_empty());
    batch.into_bytes()
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_tree_is_an_ordered_map(steps in vec(step(), 0..80)) {
        run(steps);
    }

    #[test]
    fn batches_apply_in_order_and_can_be_taken_back(batches in vec(edits(), 0..6)) {
        let (mut rows, mut models) = (Rows::default(), BTreeMap::new());
        let (mut history, mut undo) = (Vec::new(), Undo::default());
        for edits in &batches {
            let batch = batch_of(edits, &mut models);
            assert!(is_valid(&batch));
            let (before, mut without_undo) = (rows.clone(), rows.clone());
            history.push((rows.apply_with_undo(&batch, &mut undo), before));
            without_undo.apply(&batch);
            assert_eq!(rows, without_undo);
            assert!(rows.spaces().eq(models.keys().copied()));
            models.iter().for_each(|(space, model)| assert_same(rows.tree(*space), model));
        }
        for (range, before) in history.iter().rev() { rows.undo(&undo, range.clone());
            assert_eq!((&rows, rows.bytes()), (before, before.bytes()));
        }
    }

    #[test]
    fn batches_that_are_applied_together_keep_their_order(
        records in vec((edits(), 0..4usize, 0..3u32, 0..3u8), 0..40),
    ) {
        let mut rows = Rows::default();
        // Three levels, beside trees of one.
        let mut deep = Tree::new();
        (0..400u16).for_each(|key| deep.put(&key.to_be_bytes(), &[0; 1000]));
        rows.set_tree(Space(1), deep);
        let (mut together, mut batches) = (rows.clone(), Vec::new());
        for (mut edits, count, index, kind) in records {
            edits.truncate(count.pow(3));
            let edits = batch_of(&edits, &mut BTreeMap::new());
            let (slot, mut batch) = (Slot::new(SlotSpace(0), index), Batch::new());
            match kind {
                0 => batch = Batch::from(edits),
                _ if rows.slot(slot).is_some() => batch.commit_slot(slot),
                _ => batch.stage(slot, &edits, &[kind]),
            }
            rows.apply(batch.as_bytes());
            batches.push(batch);
        }
        together.apply_all(batches.iter().map(Batch::as_bytes));
        assert!(together == rows && together.bytes() == rows.bytes());
    }

    #[test]
    fn slots_are_written_committed_pinned_copied_and_taken_back(
        steps in vec(
            (0..4u8, prop_oneof![0..3u32, 62..66u32], 0..4u8, 0..30usize, prop_oneof![0..70usize, 0..700usize]),
            0..60,
        ),
        max_bytes in 0..3000usize,
    ) {
        let (mut rows, mut undo, mut history) = (Rows::default(), Undo::default(), Vec::new());
        let (mut slots, mut staged, mut tree) = (BTreeMap::new(), BTreeMap::new(), Model::new());
        for (number, (space, index, kind, kept, length)) in (0..).zip(steps) {
            let (slot, bytes) = (Slot::new(SlotSpace(space), index), vec![number; length]);
            let (mut batch, value): (_, &mut Bytes) = (Batch::new(), slots.entry((space, index)).or_default());
            match (kind, staged.remove(&(space, index))) {
                (0, _) => {
                    batch.free_slot(slot);
                    value.clear();
                }
                (_, Some((key, row))) => {
                    batch.commit_slot(slot);
                    value.clear();
                    tree.insert(key, row);
                }
                (1, None) => {
                    let mut row = Batch::new();
                    row.put(Space(1), &[kept as u8 % 3], &[number]);
                    batch.stage(slot, row.as_bytes(), &bytes);
                    *value = [&[row.as_bytes().len() as u8], row.as_bytes(), &bytes].concat();
                    staged.insert((space, index), (vec![kept as u8 % 3], vec![number]));
                }
                (_, None) if kept % 4 == 1 && length > 0 => {
batch = Batch::from(shardline_store::clock_header(number.into()).to_vec());
value.truncate(kept / 4);
batch.dated(|batch| batch.write_slot(slot, value.len(), [&bytes]));
let date = if number % 2 == 0 { number.into() } else { u64::MAX };
if date == u64::MAX { batch.redate(date); }
*value = [value, &bytes[..], &date.to_le_bytes()].concat();
}
(_, None) => {
                    batch.write_slot(slot, kept, [&bytes]);
                    value.truncate(kept);
                    value.extend(bytes);
                }
            }
            let (before, mut without_undo) = (rows.clone(), rows.clone());
            without_undo.apply(batch.as_bytes());
            assert!(before != without_undo || before.slot(slot) == without_undo.slot(slot));
            // Only some steps are pinned, so that the others write in place.
            let before = Some(before).filter(|_| number % 3 == 0);
            history.push((rows.apply_with_undo(batch.as_bytes(), &mut undo), before));
            assert_eq!(rows, without_undo);
            slots.retain(|_, value| !value.is_empty());
            let of = |space| rows.slots(SlotSpace(space)).map(move |it| ((space, it.0.index()), it.1.to_vec()));
            assert_eq!(BTreeMap::from_iter((0..4).flat_map(of)), slots);
            assert_same(rows.tree(Space(1)), &tree);
        }
        let (mut image, mut rebuilt) = (Image::new(rows.clone()), Rows::default());
        while !image.is_finished() {
            rebuilt.apply(&image.next_chunk(max_bytes));
        }
        assert_eq!((&rebuilt, rebuilt.bytes()), (&rows, rows.bytes()));
        for (range, before) in history.into_iter().rev() {
            rows.undo(&undo, range);
            assert!(before.is_none_or(|it| (&it, it.bytes()) == (&rows, rows.bytes())));
        }
    }

    #[test]
    fn an_image_rebuilds_its_rows(edits in edits(), max_bytes in 0..10_000usize) {
        let (mut rows, mut rebuilt) = (Rows::default(), Rows::default());
        rows.apply(&batch_of(&edits, &mut BTreeMap::new()));
        let mut image = Image::new(rows.clone());
        while !image.is_finished() {
            let chunk = image.next_chunk(max_bytes);
            let count = changes(&chunk).count();
            assert!(count == 1 || (count > 1 && chunk.len() <= max_bytes));
            rebuilt.apply(&chunk);
        }
        assert_eq!(rebuilt, rows);
    }

    #[test]
    fn a_batch_cut_short_is_invalid_and_keeps_its_whole_changes(edits in edits()) {
        let batch = batch_of(&edits, &mut BTreeMap::new());
        if let Some((_, cut)) = batch.split_last() {
            assert!(!is_valid(cut));
            assert!(changes(cut).eq(changes(&batch).take(edits.len() - 1)));
        }
    }

    #[test]
    fn malformed_batches_do_not_panic(bytes in vec(prop_oneof![0..10u8, any::<u8>()], 0..40)) {
        Rows::default().apply(&bytes);
    }
}

#[test]
fn a_large_staged_batch_is_committed_whole_and_in_order() {
    let (slot, mut staged, mut model) = (Slot::new(SlotSpace(0), 0), Batch::new(), Model::new());
    for number in 0..1001u32 {
        let key = vec![(number * 7 % 11) as u8];
        if number % 3 == 0 {
            staged.delete(Space(1), &key);
            model.remove(&key);
        } else {
            staged.put(Space(1), &key, &number.to_le_bytes());
            model.insert(key, number.to_le_bytes().into());
        }
    }
    let mut batch = Batch::new();
    batch.stage(slot, staged.as_bytes(), &[]);
    batch.commit_slot(slot);
    let (mut alone, mut in_a_group) = (Rows::default(), Rows::default());
    alone.apply(batch.as_bytes());
    in_a_group.apply_all([batch.as_bytes()].into_iter());
    assert_same(alone.tree(Space(1)), &model);
    assert_same(in_a_group.tree(Space(1)), &model);
}
