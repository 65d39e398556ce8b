//! Reading back the records that went to files while the archive was away.

use shardline_replication::Unarchived;
use shardline_replication::runs::Done;

use super::reads::FileWork;
use crate::state::Shared;
use crate::timeouts::GIVE_UP;

impl Shared {
    /// The other partitions' records wait meanwhile, so it may leave this one with none until the next round.
    /// If no node can supply a file, the primary lets go of it, and the archive goes on after a gap.
    pub async fn read_spilled(&self, replica: &mut Unarchived) {
        let (partition, Some(scan)) = (replica.partition, replica.scan.take()) else { return };
        let work = FileWork::start(self, partition, scan);
        match self.timeout(GIVE_UP / 2, std::pin::pin!(work.result())).await {
            Some(Ok(Done::Piece(piece))) => {
                replica.fill(&piece);
                self.state().replication.count("archive_backlog_read_back");
            }
            Some(Ok(_)) => unreachable!("each work has its own result"),
            Some(Err(_)) | None => {}
        }
    }
}
