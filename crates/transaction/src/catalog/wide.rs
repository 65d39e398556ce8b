//! A short form of a change that names thousands of spaces, since each partition is sent a copy.

use std::mem::take;

use serde::{Deserialize, Serialize};
use shardline_store::Space;

use crate::message::CatalogChange;

/// Since cluster version 5.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub(crate) struct SpaceRuns {
    /// The first and the last of each run of altered, dropped and retired spaces.
    lists: [Vec<(Space, Space)>; 3],
}

fn lists_of(change: &mut CatalogChange) -> [&mut Vec<Space>; 3] {
    [&mut change.altered, &mut change.dropped, &mut change.retired]
}

impl SpaceRuns {
    pub fn take_from(change: &mut CatalogChange) -> SpaceRuns {
        let lists = lists_of(change).map(take).map(|mut spaces| {
            spaces.sort_unstable();
            let runs = spaces.chunk_by(|one, next| next.0 - one.0 <= 1);
            runs.map(|run| (run[0], run[run.len() - 1])).collect()
        });
        SpaceRuns { lists }
    }

    pub fn put_into(self, change: &mut CatalogChange) {
        for (spaces, runs) in lists_of(change).into_iter().zip(self.lists) {
            spaces.extend(runs.into_iter().flat_map(|(first, last)| first.0..=last.0).map(Space));
        }
    }
}
