//! How many of a checkpoint's bytes a commit waits behind.

use super::Cluster;

/// The budget, and a row of 40 kB beyond it for each of four shards.
const MOST_AHEAD: u64 = (128 << 10) + 4 * 41_000;

impl Cluster {
    fn checkpointed(&self) -> u64 {
        let shards = self.processes[0].node.shards.iter();
        shards.filter_map(|it| it.replication.counts().get("checkpoint_bytes").copied()).sum()
    }

    /// One node whose log a bulk update has just taken past its limit.
    fn behind_with_checkpoints() -> Cluster {
        let mut cluster = Cluster::with_rows(1);
        (0..800).for_each(|key| cluster.put_everywhere((key % 100) as u8, 40_000));
        // The update's own fsync carries its share.
        (0..2).for_each(|_| cluster.step());
        cluster
    }

    /// Makes small commits for so many steps, and returns the bytes that are checkpointed meanwhile.
    fn checkpointed_beside_commits(&mut self, steps: u32) -> u64 {
        let before = self.checkpointed();
        for _ in 0..steps {
            self.put_everywhere(u8::MAX, 100);
            self.step();
        }
        self.checkpointed() - before
    }
}

#[test]
fn a_late_checkpoint_adds_little_to_each_commit_and_still_shortens_the_log() {
    let mut cluster = Cluster::behind_with_checkpoints();
    let length = |it: &Cluster| it.processes[0].log.iter().map(Vec::len).sum::<usize>();
    assert!(length(&cluster) > 120 << 20);
    let most = (0..4000).map(|_| cluster.checkpointed_beside_commits(1)).max().unwrap();
    assert!(most <= MOST_AHEAD, "a commit waited behind {most} bytes");
    assert!(length(&cluster) < 50 << 20, "the log still has {} bytes", length(&cluster));
}

#[test]
fn a_checkpoint_hurries_if_the_rows_that_it_pins_could_fill_the_node() {
    let [roomy, full] = [u64::MAX, 0].map(|capacity| {
        let mut cluster = Cluster::behind_with_checkpoints();
        cluster.processes[0].node.set_row_capacity(capacity);
        cluster.checkpointed_beside_commits(30)
    });
    assert!(full > roomy + roomy / 4, "{full} bytes on a full node, and {roomy} on another");
}

#[test]
fn checkpoints_do_not_pile_up_behind_a_slow_fsync() {
    let mut cluster = Cluster::behind_with_checkpoints();
    // It hears of no more fsyncs.
    cluster.processes[0].node.is_disk_full = true;
    let ahead = cluster.checkpointed_beside_commits(49);
    let commits = 49 * 4 * 150;
    assert!((1..=MOST_AHEAD + 2 * commits).contains(&ahead), "{ahead} bytes were queued");
}
