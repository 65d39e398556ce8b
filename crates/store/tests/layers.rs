//! Layers behave as one ordered map, whatever flushes and merges do. Undo and images keep them exactly.

use std::collections::BTreeMap;

use proptest::collection::vec;
use proptest::prelude::*;
use shardline_store::{
    Batch, File, FileId, FileKey, Image, JobId, LayerChange, Probe, Rows, Run, Space, Undo, View,
    is_valid,
};

const KEYS: u8 = 6;

/// None is a tombstone.
type Entries = BTreeMap<u8, Option<u8>>;

/// What each job's one file holds.
#[derive(Default)]
struct Files(BTreeMap<JobId, Entries>);

impl Files {
    fn merged(&self, runs: &[Run]) -> Entries {
        runs.iter().flat_map(|run| self.0[&run.files()[0].id.job].clone()).collect()
    }

    fn read(&self, view: &View, key: u8) -> Option<u8> {
        match view.probe(&[key]) {
            Probe::Row(row) => Some(row[0]),
            Probe::Absent => None,
            Probe::InFiles(runs) => *self.merged(runs).get(&key)?,
        }
    }

    fn build(&mut self, view: &View, job: JobId) -> Run {
        let (mut entries, older) = match view.merges().iter().find(|it| it.0 == job) {
            Some((_, runs)) => (self.merged(&view.runs()[runs.clone()]), runs.start),
            None => {
                let frozen = view.frozen().unwrap();
                let dead = frozen.tombstones.range(&[], None).map(|(key, _)| (key[0], None));
                let live = frozen.rows.range(&[], None).map(|(key, row)| (key[0], Some(row[0])));
                (dead.chain(live).collect(), view.runs().len())
            }
        };
        entries.retain(|_, row| row.is_some() || older > 0);
        let file = entries.keys().next().zip(entries.keys().last()).map(|(&first, &last)| File {
            id: FileId { job, tag: 0 },
            key: FileKey([0; 32]),
            index_at: 1,
            filter_at: 2,
            bytes: 3,
            rows: 0,
            tombstones: 0,
            first: [first].into(),
            last: [last].into(),
        });
        self.0.insert(job, entries);
        Run::new(Vec::from_iter(file))
    }
}

fn copy_of(rows: &Rows, max_bytes: usize) -> Rows {
    let (mut image, mut copy) = (Image::new(rows.clone()), Rows::default());
    while !image.is_finished() {
        let chunk = image.next_chunk(max_bytes);
        assert!(is_valid(&chunk));
        copy.apply(&chunk);
    }
    copy
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn layers_are_one_map(steps in vec((0..40u8, 0..4usize, 0..KEYS), 0..200), max_bytes in 0..200usize) {
        let (mut rows, mut files, mut undo) = (Rows::default(), Files::default(), Undo::default());
        let (mut models, mut history) = (<[BTreeMap<u8, u8>; 2]>::default(), Vec::new());
        // Also those that a `Clear` has taken away.
        let mut built = Vec::new();
        for (number, (kind, which, key)) in (0..).zip(steps) {
            let (space, model) = (Space(which as u32 / 3), &mut models[which / 3]);
            let (view, mut batch) = (rows.view(space), Batch::new());
            let new = JobId { epoch: 1, number: number.into() };
            let open = view.jobs().nth(usize::from(key) % 2).or(view.jobs().next());
            match (kind, open) {
                (0..12, _) => {
                    batch.put(space, &[key], &[number]);
                    model.insert(key, number);
                }
                (12..18, _) => {
                    batch.delete(space, &[key]);
                    model.remove(&key);
                }
                (18..24, _) => batch.change_layers(space, &LayerChange::BeginFlush(new)),
                (24..29, _) => {
                    let runs = usize::from(key / 2)..usize::from(key / 2 + key % 2 + 1);
                    batch.change_layers(space, &LayerChange::BeginMerge(new, runs));
                }
                (29..36, Some(job)) => {
                    built.push(LayerChange::Finish(job, files.build(view, job)));
                    batch.change_layers(space, built.last().unwrap());
                }
                (36, Some(job)) => batch.change_layers(space, &LayerChange::Cancel(job)),
                (37, _) => built.iter().for_each(|stale| batch.change_layers(space, stale)),
                (38, _) if key == 0 => {
                    batch.clear_space(space);
                    model.clear();
                }
                (39, _) => {
                    batch.swap_spaces(Space(0), Space(1));
                    models.swap(0, 1);
                }
                _ => {}
            }
            let (before, mut follower) = (rows.clone(), rows.clone());
            history.push((rows.apply_with_undo(batch.as_bytes(), &mut undo), before));
            follower.apply_all([batch.as_bytes()].into_iter());
            assert_eq!(follower, rows);
            assert_eq!(copy_of(&rows, max_bytes), rows);
            for (view, model) in [0, 1].map(|it| rows.view(Space(it))).into_iter().zip(&models) {
                for key in 0..KEYS {
                    let row = model.get(&key).copied();
                    assert_eq!(files.read(view, key), row);
                    assert!(view.get(&[key]).is_none_or(|it| Some(it[0]) == row));
                    let alone = view.tree_for(&[key], Some(&[key + 1]));
                    assert!(alone.is_none_or(|tree| tree.get(&[key]).map(|it| it[0]) == row));
                }
            }
        }
        for (range, before) in history.into_iter().rev() {
            rows.undo(&undo, range);
            assert_eq!(rows, before);
        }
    }
}

#[test]
#[should_panic = "read through its view"]
fn the_tree_of_a_space_with_cold_layers_is_refused() {
    let (mut rows, mut batch) = (Rows::default(), Batch::new());
    batch.put(Space(1), b"key", b"row");
    batch.change_layers(Space(1), &LayerChange::BeginFlush(JobId { epoch: 1, number: 1 }));
    rows.apply(batch.as_bytes());
    rows.tree(Space(1));
}
