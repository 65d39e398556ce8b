//! Reading back the records that went to files while the archive was away.

use std::time::Duration;

use shardline_replication::Unarchived;
use shardline_replication::runs::Done;

use super::reads::FileWork;
use crate::state::Shared;
use crate::timeouts::GIVE_UP;

/// If no node could supply them for so long, the archive goes on without them, after a gap.
const UNREADABLE_FOR: Duration = Duration::from_mins(10);

impl Shared {
    /// The other partitions' records wait meanwhile, so it may leave this one with none until the next round.
    pub async fn read_spilled(&self, replica: &mut Unarchived) {
        let (partition, Some(scan)) = (replica.partition, replica.scan.take()) else { return };
        let work = FileWork::start(self, partition, scan);
        let Some(result) = self.timeout(GIVE_UP / 2, std::pin::pin!(work.result())).await else {
            return;
        };
        let state = &mut *self.state();
        let (now, primary) = (state.now(), state.primaries.get_mut(&partition));
        let since = primary.map(|it| &mut it.cold.get_or_insert_default().unreadable_since);
        match (result, since) {
            (Ok(Done::Piece(piece)), since) => {
                since.into_iter().for_each(|it| *it = None);
                replica.fill(&piece);
                state.replication.count("archive_backlog_read_back");
            }
            (Ok(_), _) => unreachable!("each work has its own result"),
            (Err(_), since) => {
                if since.is_some_and(|it| now - *it.get_or_insert(now) > UNREADABLE_FOR) {
                    state.replication.drop_spilled(partition, "no node can read them");
                }
            }
        }
    }
}
