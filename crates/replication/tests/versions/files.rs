//! The files of cold rows: copying, repair and deletion. These tests stand in for the layer above.

use std::collections::BTreeSet;
use std::time::Duration;

use shardline_replication::runs::{Done, FileError, Layers, Memory, Sizes, Work, next_merge};
use shardline_replication::{
    ClusterVersion, Config, CopyState, EpochNumber, HELD, Incarnation, MARK, MemberState,
    MemoryFiles, PartitionId, RecordId, Replication, Status, WorkId,
};
use shardline_store::{Batch, FileId, JobId, LayerChange, Run, Space};

use super::Cluster;

const RELEASE: u16 = ClusterVersion::RELEASE_0_6.0;
const PARTITION: PartitionId = PartitionId(1);
const SPACE: Space = Space(100);
/// In steps.
const SECOND: u32 = 200;

struct Site {
    cluster: Cluster,
    /// The nodes that are cut off.
    away: Vec<usize>,
    /// Rows are numbered from 0.
    rows: u32,
    scrub_period: Duration,
    wipes: u64,
    /// The bytes of the file that [`with_lost_file`] has taken.
    taken_away: Option<Vec<u8>>,
}

#[derive(Clone, Copy)]
struct Job {
    id: JobId,
    work: WorkId,
    term: (usize, EpochNumber),
}

/// Scattered, so that runs overlap.
fn key(row: u32) -> Vec<u8> {
    row.reverse_bits().to_be_bytes().to_vec()
}

impl Site {
    fn of(nodes: usize) -> Site {
        Site::scrubbing(nodes, Duration::MAX)
    }

    fn scrubbing(nodes: usize, scrub_period: Duration) -> Site {
        let cluster = Cluster::of(&vec![RELEASE; nodes]);
        let mut site =
            Site { cluster, away: vec![], rows: 0, scrub_period, wipes: 0, taken_away: None };
        (0..nodes).for_each(|rank| site.restart(rank));
        site.settle();
        site
    }

    fn restart(&mut self, rank: usize) {
        let (scrub_period, log_bits) = (self.scrub_period, self.wipes << Incarnation::START_BITS);
        self.cluster.start_with(rank, RELEASE, |config| Config {
            incarnation: Incarnation(config.incarnation.0 | log_bits),
            cold_rows: Some(Sizes::TINY),
            chunk_bytes: 40,
            scrub_period,
            ..config
        });
        self.cluster.processes[rank].node.vouch_for_disk();
        for other in self.ranks().filter(|&other| other != rank) {
            for (from, to) in [(rank, other), (other, rank)] {
                let hello = self.cluster.processes[from].node.hello();
                self.cluster.processes[to].node.on_hello(hello).unwrap();
            }
        }
    }

    fn wipe(&mut self, rank: usize) {
        self.cluster.processes[rank].log.clear();
        *self.disk(rank) = MemoryFiles::default();
        self.wipes += 1;
        self.restart(rank);
    }

    fn drain(&mut self, rank: usize) {
        let node = self.cluster.processes[rank].node.me().node;
        let asked = self.ranks().find(|it| !self.away.contains(it)).unwrap();
        self.cluster.processes[asked].node.set_member_state(node, MemberState::Draining).unwrap();
    }

    fn ranks(&self) -> std::ops::Range<usize> {
        0..self.cluster.processes.len()
    }

    fn run(&mut self, steps: u32) {
        self.cluster.run_without_all(&self.away, steps);
    }

    fn problems(&self) -> Vec<String> {
        Status::problems(&Vec::from_iter(self.cluster.processes.iter().map(|it| it.node.status())))
    }

    fn is_whole(&self) -> bool {
        self.problems().is_empty()
    }

    fn settle(&mut self) {
        self.away.clear();
        for _ in 0..120 {
            self.run(SECOND);
            if self.is_whole() {
                return;
            }
        }
        self.cluster.settle();
    }

    /// The latest primary, and the first epoch of its term.
    fn term(&self) -> Option<(usize, EpochNumber)> {
        let of = |rank: usize| Some((rank, self.cluster.processes[rank].node.term(PARTITION)?.0));
        self.ranks().filter_map(of).max_by_key(|it| it.1)
    }

    fn pair(&self) -> [usize; 2] {
        let primary = self.term().unwrap().0;
        let placement = self.cluster.processes[primary].node.placements()[PARTITION.index()];
        [primary, self.cluster.rank_of(placement.backup.unwrap())]
    }

    fn shard(&mut self, rank: usize) -> &mut Replication {
        let node = &mut self.cluster.processes[rank].node;
        let owner = node.owner(PARTITION);
        &mut node.shards[owner].replication
    }

    fn primary(&mut self) -> &mut Replication {
        self.shard(self.term().unwrap().0)
    }

    fn disk(&mut self, rank: usize) -> &mut MemoryFiles {
        &mut self.cluster.processes[rank].node.files
    }

    fn files_on(&self, rank: usize) -> BTreeSet<FileId> {
        let disk = self.cluster.processes[rank].node.files.partitions.get(&PARTITION);
        disk.iter().flat_map(|it| it.files.keys().copied()).collect()
    }

    fn bytes_of(&mut self, rank: usize, file: FileId) -> &mut Vec<u8> {
        self.disk(rank).partitions.get_mut(&PARTITION).unwrap().files.get_mut(&file).unwrap()
    }

    fn runs(&mut self) -> Vec<Run> {
        self.primary().rows(PARTITION).unwrap().view(SPACE).runs().to_vec()
    }

    fn named(&mut self) -> BTreeSet<FileId> {
        self.runs().iter().flat_map(Run::files).map(|file| file.id).collect()
    }

    fn change(&mut self, change: LayerChange) {
        let mut batch = Batch::new();
        batch.change_layers(SPACE, &change);
        self.primary().append(PARTITION, batch);
    }

    fn begin_flush(&mut self) -> Job {
        let mut batch = Batch::new();
        (self.rows..self.rows + 30).for_each(|row| batch.put(SPACE, &key(row), &row.to_le_bytes()));
        self.rows += 30;
        self.primary().append(PARTITION, batch);
        let id = self.primary().new_job(PARTITION);
        self.change(LayerChange::BeginFlush(id));
        let frozen = self.primary().rows(PARTITION).unwrap().view(SPACE).frozen().unwrap().clone();
        let memory = vec![Memory { rows: frozen.rows, tombstones: frozen.tombstones }];
        let older = self.runs();
        self.start(id, Layers { runs: vec![], memory }, older)
    }

    fn begin_merge(&mut self, first: usize) -> Job {
        let (id, mut older) = (self.primary().new_job(PARTITION), self.runs());
        self.change(LayerChange::BeginMerge(id, first..older.len()));
        self.start(id, Layers { runs: older.split_off(first), memory: vec![] }, older)
    }

    fn start(&mut self, id: JobId, layers: Layers, older: Vec<Run>) -> Job {
        let work =
            self.primary().start_file_work(PARTITION, Work::Build { job: id, layers, older });
        Job { id, work, term: self.term().unwrap() }
    }

    /// Returns whether the job has ended.
    fn try_to_finish(&mut self, job: Job) -> bool {
        match self.primary().take_file_work(job.work) {
            Some(Ok(Done::Run(run))) if self.primary().is_archived(PARTITION) => {
                let record = self.primary().finish_of(PARTITION, SPACE, job.id, run);
                self.primary().append(PARTITION, record);
            }
            Some(Ok(Done::Run(run))) => self.change(LayerChange::Finish(job.id, run)),
            Some(_) => self.change(LayerChange::Cancel(job.id)),
            None => return false,
        }
        true
    }

    /// Gives up after ten seconds.
    fn finish(&mut self, job: Job) -> bool {
        (0..10 * SECOND).any(|_| {
            self.run(1);
            self.try_to_finish(job)
        })
    }

    fn flush(&mut self, times: usize) {
        for _ in 0..times {
            let job = self.begin_flush();
            assert!(self.finish(job));
        }
        self.run(10);
    }

    fn merge(&mut self) {
        let job = self.begin_merge(0);
        assert!(self.finish(job));
    }

    /// How many rows these runs have, read on this node.
    fn count(&mut self, rank: usize, runs: Vec<Run>) -> Result<u32, FileError> {
        let (layers, shard) = (Layers { runs, memory: vec![] }, self.shard(rank).shard().index());
        let scan = Work::Scan {
            layers,
            from: vec![],
            to: None,
            is_backward: false,
            max_bytes: usize::MAX,
        };
        let work = self.shard(rank).start_file_work(PARTITION, scan);
        for _ in 0..60 * SECOND {
            self.run(1);
            if let Some(done) =
                self.cluster.processes[rank].node.shards[shard].replication.take_file_work(work)
            {
                let Done::Piece(piece) = done? else { panic!() };
                let is_right = |(at, value): (&[u8], &[u8])| {
                    at == key(u32::from_le_bytes(value.try_into().unwrap()))
                };
                assert!(piece.rows().all(is_right));
                return Ok(piece.rows().count() as u32);
            }
        }
        panic!("a read has waited for a minute")
    }

    fn count_on_primary(&mut self) -> Result<u32, FileError> {
        let runs = self.runs();
        self.count(self.term().unwrap().0, runs)
    }

    /// Sooner or later both replicas have exactly the named files, and no other node has any.
    fn assert_tidy(&mut self) {
        for _ in 0..90 {
            self.run(SECOND);
            if self.term().is_some() && self.is_whole() {
                let (named, pair) = (self.named(), self.pair());
                let is_tidy = |rank| match pair.contains(&rank) {
                    true => self.files_on(rank) == named,
                    false => self.files_on(rank).is_empty(),
                };
                if self.ranks().all(is_tidy) {
                    return;
                }
            }
        }
        let on_disks = Vec::from_iter(self.ranks().map(|it| self.files_on(it).len()));
        panic!(
            "{on_disks:?} files for {} on {:?}; {:?}",
            self.named().len(),
            self.pair(),
            self.problems()
        );
    }

    /// Fills the disks of all but these nodes.
    fn leave_room_only_on(&mut self, ranks: &[usize]) {
        self.ranks().for_each(|it| self.disk(it).limit = (!ranks.contains(&it)).then_some(0));
    }

    fn leave_room(&mut self) {
        self.leave_room_only_on(&Vec::from_iter(self.ranks()));
    }
}

#[test]
fn a_job_finishes_only_once_the_backup_has_its_files() {
    let mut site = Site::of(3);
    let [primary, backup] = site.pair();
    site.leave_room_only_on(&[primary]);
    let job = site.begin_flush();
    assert!(!site.finish(job));
    site.leave_room();
    assert!(site.finish(job));
    assert!(site.named().len() > 1);
    assert_eq!(site.files_on(backup), site.named());
}

#[test]
fn the_files_of_an_open_job_stay_and_those_of_a_canceled_one_go() {
    let mut site = Site::of(3);
    let job = site.begin_flush();
    site.run(5 * SECOND);
    assert!(site.pair().iter().all(|&it| !site.files_on(it).is_empty()));
    assert_eq!(site.cluster.count("file_deleted"), 0);
    site.change(LayerChange::Cancel(job.id));
    assert!(matches!(site.primary().take_file_work(job.work), Some(Err(_))));
    site.assert_tidy();
}

#[test]
fn replaced_files_stay_and_reach_new_replicas_until_the_mark_has_passed_their_records() {
    let mut site = Site::of(3);
    site.primary().begin_archiving(PARTITION);
    site.flush(1);
    let (first, (marked, _)) = (site.named(), site.primary().pin_durable(PARTITION).unwrap());
    site.flush(1);
    let second = &site.named() - &first;
    site.merge();
    site.run(SECOND);
    let [primary, _] = site.pair();
    site.wipe(primary);
    site.settle();
    site.run(15 * SECOND);
    let all = &(&site.named() | &first) | &second;
    assert_eq!(site.pair().map(|it| site.files_on(it)), [all.clone(), all]);

    site.primary().mark_archived(PARTITION, marked, &[]);
    site.run(5 * SECOND);
    let rest = &site.named() | &second;
    assert_eq!(site.pair().map(|it| site.files_on(it)), [rest.clone(), rest]);
    site.primary().stop_archiving(PARTITION);
    site.assert_tidy();
}

#[test]
fn offered_files_stay_while_the_archive_holds_them_though_their_job_is_canceled() {
    let mut site = Site::of(3);
    site.primary().begin_archiving(PARTITION);
    let job = site.begin_flush();
    site.run(SECOND);
    let shipment = site.primary().take_unarchived(|_| RecordId::default(), 1 << 20);
    let offered = shipment.into_iter().find(|it| it.partition == PARTITION).unwrap().offered;
    site.change(LayerChange::Cancel(job.id));
    site.primary().abandon_file_work(job.work);
    site.run(5 * SECOND);
    assert_eq!(site.count(site.pair()[0], offered), Ok(30));
    site.assert_tidy();
}

#[test]
fn a_read_of_a_deleted_file_ends_on_a_node_that_has_no_other() {
    let mut site = Site::of(3);
    site.flush(1);
    let unwatched = Vec::from_iter(site.runs().iter().map(|it| Run::new(it.files().to_vec())));
    let mut batch = Batch::new();
    batch.clear_space(SPACE);
    site.primary().append(PARTITION, batch);
    site.assert_tidy();
    assert!(site.count(site.pair()[0], unwatched).is_err());
}

#[test]
fn a_build_on_a_full_disk_fails_and_can_be_done_again() {
    let mut site = Site::of(3);
    let [primary, _] = site.pair();
    site.disk(primary).limit = Some(500);
    let job = site.begin_flush();
    site.run(5);
    assert_eq!(site.primary().take_file_work(job.work), Some(Err(FileError::DiskFull)));
    site.change(LayerChange::Cancel(job.id));
    site.leave_room();
    site.flush(2);
    assert_eq!(site.count_on_primary(), Ok(site.rows));
    site.assert_tidy();
}

#[test]
fn files_stay_until_the_end_of_their_job_is_committed() {
    let mut site = Site::of(3);
    let job = site.begin_flush();
    site.run(SECOND);
    let [primary, backup] = site.pair();
    let built = site.files_on(primary);
    site.cluster.processes[backup].node.is_disk_full = true;
    site.change(LayerChange::Cancel(job.id));
    site.run(SECOND / 2);
    assert_eq!(site.files_on(primary), built);
    site.cluster.processes[backup].node.is_disk_full = false;
    site.assert_tidy();
}

#[test]
fn spilled_records_stay_in_memory_until_the_end_of_their_job_is_committed() {
    let mut site = Site::of(3);
    let [primary, backup] = site.pair();
    site.primary().begin_archiving(PARTITION);
    let write = |site: &mut Site, bytes| {
        let mut batch = Batch::new();
        batch.put(SPACE, &[], &vec![7; bytes]);
        site.primary().append(PARTITION, batch);
        site.run(SECOND / 2);
    };
    [20_000, 1].into_iter().for_each(|bytes| write(&mut site, bytes));
    let (id, mut begin) = (site.primary().new_job(PARTITION), Batch::new());
    begin.change_layers(MARK, &LayerChange::BeginFlush(id));
    site.primary().append(PARTITION, begin);
    let memory = vec![site.primary().records_to_spill(PARTITION)];
    let job = site.start(id, Layers { runs: vec![], memory }, vec![]);
    site.run(SECOND);
    let Some(Ok(Done::Run(run))) = site.primary().take_file_work(job.work) else { panic!() };

    site.cluster.processes[backup].node.is_disk_full = true;
    let finish = site.primary().finish_of(PARTITION, MARK, id, run);
    site.primary().append(PARTITION, finish);
    site.run(SECOND / 2);
    assert!(site.shard(primary).backlog_bytes() > 20_000);
    site.cluster.processes[backup].node.is_disk_full = false;
    [1, 1].into_iter().for_each(|bytes| write(&mut site, bytes));
    assert!([primary, backup].into_iter().all(|it| site.shard(it).backlog_bytes() < 20_000));
    assert!(site.primary().is_archived(PARTITION));
}

#[test]
fn a_snapshot_keeps_its_files_through_a_merge_and_a_move() {
    let mut site = Site::of(4);
    site.flush(3);
    let (pinned, [primary, _]) = (site.runs(), site.pair());
    site.merge();
    site.drain(primary);
    site.run(60 * SECOND);
    assert!(!site.pair().contains(&primary));
    assert_eq!(site.count(primary, pinned), Ok(90));
    site.assert_tidy();
}

#[test]
fn a_snapshot_keeps_a_run_that_is_cleared_in_the_turn_that_made_it() {
    let mut site = Site::of(3);
    let job = site.begin_flush();
    assert!(site.finish(job));
    let (pinned, mut batch) = (site.runs(), Batch::new());
    batch.clear_space(SPACE);
    site.primary().append(PARTITION, batch);
    site.run(5 * SECOND);
    assert_eq!(site.count(site.pair()[0], pinned), Ok(30));
    site.assert_tidy();
}

/// The backup is failed over from and drained, while the other nodes have no room for the files.
fn with_unstocked_backup() -> (Site, [usize; 2]) {
    let mut site = Site::of(4);
    site.flush(2);
    let pair @ [_, former] = site.pair();
    site.leave_room_only_on(&pair);
    site.away = vec![former];
    site.run(15 * SECOND);
    site.drain(former);
    site.run(SECOND);
    site.away.clear();
    site.run(60 * SECOND);
    assert!(site.cluster.processes[former].node.rows(PARTITION).is_none());
    (site, pair)
}

#[test]
fn a_former_replica_keeps_its_files_until_an_epoch_is_stocked() {
    let (mut site, [_, former]) = with_unstocked_backup();
    assert_eq!(site.files_on(former), site.named());
    assert!(!site.is_whole());
    site.restart(former);
    site.run(10 * SECOND);
    assert_eq!(site.files_on(former), site.named());
    site.leave_room();
    site.assert_tidy();
}

#[test]
fn a_partition_is_exposed_to_a_loss_until_its_backup_has_the_files() {
    let (mut site, _) = with_unstocked_backup();
    let exposed = |site: &Site| site.cluster.resilience().unwrap().machine.exposed;
    assert_eq!(exposed(&site), 1);
    site.leave_room();
    site.settle();
    site.run(10 * SECOND);
    assert_eq!(exposed(&site), 0);
}

#[test]
fn a_former_replica_keeps_its_files_until_its_log_says_that_it_has_left() {
    let (mut site, [_, former]) = with_unstocked_backup();
    site.cluster.processes[former].node.is_disk_full = true;
    site.leave_room();
    site.run(40 * SECOND);
    assert_eq!(site.files_on(site.pair()[1]), site.named());
    assert_eq!(site.files_on(former), site.named());
    site.restart(former);
    site.assert_tidy();
}

#[test]
fn an_earlier_epoch_that_was_stocked_does_not_release_a_former_replica() {
    let mut site = Site::of(5);
    site.flush(2);
    site.run(2 * SECOND);
    let (named, pair @ [_, former]) = (site.named(), site.pair());
    site.leave_room_only_on(&pair);
    site.away = vec![former];
    site.run(15 * SECOND);
    // It hears of the new epoch only from the others.
    site.away = site.pair().into();
    site.run(60 * SECOND);
    assert!(site.cluster.processes[former].node.rows(PARTITION).is_none());
    assert_eq!(site.files_on(former), named);
}

#[test]
fn a_damaged_file_is_not_copied() {
    let (mut site, [primary, former]) = with_unstocked_backup();
    let file = site.named().pop_first().unwrap();
    site.bytes_of(primary, file)[9] ^= 1;
    let sound = site.bytes_of(former, file).clone();
    site.leave_room();
    site.assert_tidy();
    site.pair().into_iter().for_each(|rank| assert_eq!(*site.bytes_of(rank, file), sound));
}

#[test]
fn a_primary_without_files_reads_them_from_a_former_replica() {
    let (mut site, [primary, former]) = with_unstocked_backup();
    site.away = vec![former];
    site.wipe(primary);
    site.run(5 * SECOND);
    site.leave_room();
    assert!(matches!(site.count_on_primary(), Err(FileError::Away(_))));
    site.away.clear();
    site.run(SECOND);
    assert_eq!(site.count_on_primary(), Ok(60));
    site.assert_tidy();
}

#[test]
fn a_partition_moves_only_to_a_node_that_has_its_files() {
    let mut site = Site::of(4);
    site.flush(2);
    let pair = site.pair();
    site.leave_room_only_on(&pair);
    site.drain(pair[1]);
    site.run(30 * SECOND);
    assert_eq!(BTreeSet::from(site.pair()), pair.into());
    site.leave_room();
    site.assert_tidy();
    assert!(!site.pair().contains(&pair[1]));
}

#[test]
fn a_file_that_was_damaged_while_its_node_was_down_does_not_count() {
    let mut site = Site::of(3);
    site.flush(1);
    let ([primary, backup], file) = (site.pair(), site.named().pop_first().unwrap());
    let sound = site.bytes_of(primary, file).clone();
    site.bytes_of(backup, file)[9] ^= 1;
    site.restart(backup);
    site.settle();
    site.pair().into_iter().for_each(|rank| assert_eq!(*site.bytes_of(rank, file), sound));
}

#[test]
fn rebuilds_and_moves_pass_over_a_disk_that_has_no_room_for_the_files() {
    for (is_drained, roomy) in [(false, 0), (false, 1), (false, 2), (true, 0), (true, 1), (true, 2)]
    {
        let mut site = Site::of(5);
        site.flush(4);
        let pair = site.pair();
        let roomy = site.ranks().filter(|it| !pair.contains(it)).nth(roomy).unwrap();
        let bytes = site.runs().iter().map(Run::bytes).sum::<u64>();
        site.leave_room_only_on(&[pair[0], pair[1], roomy]);
        for rank in site.ranks() {
            let has_room = site.disk(rank).limit.is_none();
            site.shard(rank).set_row_capacity(1 << 30);
            site.shard(rank).set_file_capacity(Some(if has_room { 4 * bytes } else { bytes / 2 }));
        }
        site.run(2 * SECOND);
        match is_drained {
            true => site.drain(pair[1]),
            false => site.away = vec![pair[1]],
        }
        site.run(40 * SECOND);
        assert_eq!(site.files_on(roomy), site.named(), "{is_drained}, {roomy}");
    }
}

#[test]
fn filters_give_way_while_memory_is_short() {
    let mut site = Site::of(1);
    site.flush(2);
    let read = |site: &mut Site| {
        let (runs, keys) = (site.runs(), (0..site.rows).map(key).collect());
        site.primary().start_file_work(PARTITION, Work::Get { runs, keys });
        site.run(10);
        site.primary().file_cache_bytes()
    };
    let all = read(&mut site);
    site.primary().fit_file_cache(0, true);
    assert!(read(&mut site) <= all / 2);
    site.primary().fit_file_cache(usize::MAX, false);
    assert_eq!(read(&mut site), all);
}

#[test]
fn a_cluster_is_not_whole_while_a_primary_lacks_a_file() {
    let mut site = Site::of(3);
    site.flush(1);
    let ([primary, backup], file) = (site.pair(), site.named().pop_first().unwrap());
    site.leave_room_only_on(&[backup]);
    site.bytes_of(primary, file)[9] ^= 1;
    assert!(site.count_on_primary().is_err());
    assert!(!site.is_whole());
    site.leave_room();
    site.assert_tidy();
}

#[test]
fn a_read_repairs_a_damaged_file_and_fails_only_if_every_copy_is_damaged() {
    let mut site = Site::of(3);
    site.flush(2);
    let ([primary, backup], file) = (site.pair(), site.named().pop_first().unwrap());
    let sound = site.bytes_of(primary, file).clone();
    let damages: [fn(&mut Vec<u8>); 3] = [|it| it[9] ^= 1, |it| it.truncate(20), Vec::clear];
    for damage in damages {
        damage(site.bytes_of(primary, file));
        assert_eq!(site.count_on_primary(), Ok(60));
        assert_eq!(*site.bytes_of(primary, file), sound);
    }
    for rank in [primary, backup] {
        site.bytes_of(rank, file)[9] ^= 1;
    }
    assert!(matches!(site.count_on_primary(), Err(FileError::Unreadable(id, _)) if id == file));
    // An operator puts one back.
    site.bytes_of(backup, file).clone_from(&sound);
    assert_eq!(site.count_on_primary(), Ok(60));
    site.assert_tidy();
}

/// The primary's node has lost a file. So has the backup's, or else its copy is damaged.
fn with_lost_file(leaves_damaged_copy: bool) -> (Site, FileId, u32) {
    let mut site = Site::of(5);
    site.primary().stop_archiving(PARTITION);
    site.flush(3);
    let ([primary, backup], file) = (site.pair(), site.runs()[1].files()[0].clone());
    site.taken_away = Some(site.bytes_of(backup, file.id).clone());
    site.bytes_of(backup, file.id)[9] ^= 1;
    for rank in [primary].into_iter().chain((!leaves_damaged_copy).then_some(backup)) {
        site.disk(rank).partitions.get_mut(&PARTITION).unwrap().files.remove(&file.id);
    }
    assert!(site.count_on_primary().is_err());
    (site, file.id, file.rows as u32)
}

impl Site {
    /// As the layer above does.
    fn let_go_for(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.run(SECOND);
            if let Some(record) = self.primary().let_go_of_lost_files(PARTITION) {
                self.primary().append(PARTITION, record);
            }
        }
    }

    /// Those that have no role in the partition.
    fn bystanders(&mut self) -> Vec<usize> {
        let placement = self.primary().placements()[PARTITION.index()];
        let has_role = |rank| placement.nodes().any(|it| self.cluster.rank_of(it) == rank);
        self.ranks().filter(|&it| !has_role(it)).collect()
    }

    fn accept_loss_of(&mut self, rank: usize) {
        self.away.push(rank);
        let node = self.cluster.processes[rank].node.me().node;
        for told in self.ranks().filter(|it| !self.away.contains(it)) {
            let told = &mut self.cluster.processes[told].node;
            told.set_member_state(node, MemberState::LostWithData).unwrap();
        }
    }
}

#[test]
fn a_lost_file_is_named_in_the_status_and_goes_only_on_an_order() {
    let (mut site, file, rows) = with_lost_file(false);
    site.begin_merge(0);
    site.let_go_for(20);
    assert!(site.named().contains(&file));
    assert!(site.problems().iter().any(|it| it.contains("can supply 1 files of partition 1")));
    let bystander = site.bystanders()[0];
    site.accept_loss_of(bystander);
    site.let_go_for(20);
    assert_eq!(site.count_on_primary(), Ok(90 - rows));
    let copies = site.cluster.processes[site.pair()[0]].node.status().copies;
    assert!(copies.iter().any(|it| it.partition == PARTITION && it.state == CopyState::Primary));
}

#[test]
fn a_file_is_not_given_up_while_a_member_is_silent() {
    let (mut site, file, _) = with_lost_file(false);
    let [silent, given_up] = site.bystanders()[..] else { panic!() };
    site.away = vec![silent];
    site.let_go_for(10);
    site.accept_loss_of(given_up);
    site.let_go_for(30);
    assert!(site.named().contains(&file));
    site.away = vec![given_up];
    site.let_go_for(30);
    assert!(!site.named().contains(&file));
}

/// A file that has long been lacking is asked for only now and then.
#[test]
fn a_file_is_not_given_up_on_answers_from_before_the_order() {
    let (mut site, file, _) = with_lost_file(false);
    let bytes = site.taken_away.take().unwrap();
    site.let_go_for(240);
    let tries = site.cluster.count("file_not_fetched");
    while site.cluster.count("file_not_fetched") == tries {
        site.run(1);
    }
    let [finder, given_up] = site.bystanders()[..] else { panic!() };
    site.disk(finder).partitions.entry(PARTITION).or_default().files.insert(file, bytes);
    site.restart(finder);
    site.run(SECOND);
    site.accept_loss_of(given_up);
    site.let_go_for(90);
    assert_eq!(site.count_on_primary(), Ok(90));
}

#[test]
fn a_file_is_not_given_up_while_a_damaged_copy_is_left_or_the_archive_may_have_one() {
    for is_damaged in [true, false] {
        let (mut site, file, _) = with_lost_file(is_damaged);
        if !is_damaged {
            site.primary().begin_archiving(PARTITION);
        }
        site.let_go_for(10);
        let bystander = site.bystanders()[0];
        site.accept_loss_of(bystander);
        site.let_go_for(30);
        assert!(site.named().contains(&file));
    }
}

#[test]
fn lost_files_that_only_the_archive_needs_go_without_an_order() {
    for is_backlog in [true, false] {
        let mut site = Site::of(3);
        site.primary().begin_archiving(PARTITION);
        site.flush(2);
        site.merge();
        site.run(SECOND);
        if is_backlog {
            let (id, mut begin) = (site.primary().new_job(PARTITION), Batch::new());
            begin.change_layers(MARK, &LayerChange::BeginFlush(id));
            site.primary().append(PARTITION, begin);
            let memory = vec![site.primary().records_to_spill(PARTITION)];
            let job = site.start(id, Layers { runs: vec![], memory }, vec![]);
            site.run(2 * SECOND);
            let Some(Ok(Done::Run(run))) = site.primary().take_file_work(job.work) else {
                panic!()
            };
            let finish = site.primary().finish_of(PARTITION, MARK, id, run);
            site.primary().append(PARTITION, finish);
            site.run(SECOND);
        }
        let space = if is_backlog { MARK } else { HELD };
        let file = site.primary().rows(PARTITION).unwrap().view(space).runs()[0].files()[0].id;
        for rank in site.pair() {
            site.disk(rank).partitions.get_mut(&PARTITION).unwrap().files.remove(&file);
            site.restart(rank);
        }
        site.run(10 * SECOND);
        assert!(!site.is_whole());
        site.let_go_for(10);
        site.settle();
        assert_eq!(site.count_on_primary(), Ok(60));
    }
}

#[test]
fn two_copies_that_are_damaged_in_different_blocks_mend_each_other() {
    let mut site = Site::of(3);
    site.flush(1);
    let ([primary, backup], file) = (site.pair(), site.runs()[0].files()[0].clone());
    site.bytes_of(primary, file.id)[9] ^= 1;
    site.bytes_of(backup, file.id)[file.index_at as usize - 1] ^= 1;
    assert_eq!(site.count_on_primary(), Ok(30));
}

#[test]
fn a_replica_that_returns_with_its_files_replaces_a_backup_that_lacks_them() {
    let mut site = Site::of(5);
    site.flush(2);
    let pair @ [_, former] = site.pair();
    site.leave_room_only_on(&pair);
    site.away = vec![former];
    site.run(60 * SECOND);
    assert!(!site.pair().contains(&former));
    site.away.clear();
    site.run(3 * SECOND);
    assert_eq!(site.pair(), pair);
    assert_eq!(site.cluster.count("file_fetched"), site.named().len() as u64);
}

#[test]
fn a_backup_takes_over_from_a_slow_primary_only_once_it_has_the_files() {
    let (mut site, [primary, _]) = with_unstocked_backup();
    site.cluster.processes[primary].node.set_cpu_steal(1.0);
    site.run(20 * SECOND);
    assert!(site.cluster.processes[primary].node.is_degraded());
    assert_eq!(site.pair()[0], primary);
    site.leave_room();
    site.run(30 * SECOND);
    assert_ne!(site.pair()[0], primary);
}

#[test]
fn scrubbing_repairs_files_that_nobody_reads() {
    let mut site = Site::scrubbing(3, Duration::from_secs(10));
    site.flush(2);
    let [primary, backup] = site.pair();
    site.named().into_iter().for_each(|file| site.bytes_of(backup, file)[9] ^= 1);
    site.run(15 * SECOND);
    assert_eq!(
        site.disk(backup).partitions[&PARTITION].files.clone(),
        site.disk(primary).partitions[&PARTITION].files
    );
}

#[test]
fn a_node_alone_flushes_merges_and_restarts() {
    let mut site = Site::of(1);
    site.flush(3);
    site.merge();
    site.run(SECOND);
    site.restart(0);
    site.settle();
    assert_eq!(site.count_on_primary(), Ok(90));
    assert_eq!(site.files_on(0), site.named());
}

/// Flushes and merges go on through random faults. After every step, each named file is on two disks, or on
/// one if a disk has been lost since the cluster was whole.
fn storm(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut site = Site::of(rng.usize(3..=5));
    let (mut job, mut least_copies, mut finished) = (None::<Job>, 2, 0);
    let mut latest_term = EpochNumber(0);
    for _ in 0..12 {
        let victim = match site.term() {
            Some(_) if rng.bool() => site.pair()[rng.usize(..2)],
            _ => rng.usize(site.ranks()),
        };
        site.away.clear();
        match rng.u8(..7) {
            0 => site.restart(victim),
            1 => site.ranks().for_each(|rank| site.restart(rank)),
            2 | 3 => site.away = vec![victim],
            4 => site.disk(victim).limit = Some(0),
            5 if site.is_whole() => {
                least_copies = 1;
                site.wipe(victim);
            }
            _ => site.leave_room(),
        }
        site.cluster
            .processes
            .iter_mut()
            .for_each(|it| it.node.lag = if seed.is_multiple_of(2) { 0.0 } else { 0.2 });
        let most = rng.choice([SECOND / 4, 2 * SECOND, 8 * SECOND, 40 * SECOND]).unwrap();
        for step in 0..rng.u32(..most) {
            site.run(1);
            if least_copies == 1 && step % SECOND == SECOND - 1 && site.is_whole() {
                least_copies = 2;
            }
            // A deposed primary that is cut off names old files, and is all there is while its successor restarts.
            let Some(term) = site.term().filter(|it| it.1 >= latest_term) else { continue };
            latest_term = term.1;
            let disks = Vec::from_iter(site.ranks().map(|it| site.files_on(it)));
            for file in site.named() {
                let copies = disks.iter().filter(|it| it.contains(&file)).count();
                assert!(copies >= least_copies, "seed {seed}: {file} is on {copies} disks");
            }
            if let Some(ended) = job.take_if(|it| it.term != term) {
                let shards = &mut site.cluster.processes[ended.term.0].node.shards;
                shards.iter_mut().for_each(|it| it.replication.abandon_file_work(ended.work));
            }
            let open = site.primary().rows(PARTITION).unwrap().jobs().next();
            match (job, open) {
                (Some(it), _) if rng.u8(..4) == 0 && site.try_to_finish(it) => {
                    (job, finished) = (None, finished + 1)
                }
                (Some(_), _) => {}
                (None, Some(orphan)) => site.change(LayerChange::Cancel(orphan)),
                (None, None) => match next_merge(&site.runs(), 0) {
                    Some(inputs) => job = Some(site.begin_merge(inputs.start)),
                    None if step < SECOND && rng.u8(..50) == 0 => job = Some(site.begin_flush()),
                    None => {}
                },
            }
        }
    }
    site.leave_room();
    site.settle();
    // Otherwise the checks above were skipped for a term that was lost, and not for one that was restarting.
    assert!(
        site.term().is_some_and(|it| it.1 >= latest_term),
        "seed {seed}: an older term has won"
    );
    if let Some(Job { work, term: (rank, _), .. }) = job {
        site.cluster.processes[rank]
            .node
            .shards
            .iter_mut()
            .for_each(|it| it.replication.abandon_file_work(work));
    }
    let open = site.primary().rows(PARTITION).unwrap().jobs().next();
    open.into_iter().for_each(|it| site.change(LayerChange::Cancel(it)));
    site.assert_tidy();
    let stored = site.runs().iter().map(Run::rows).sum::<u64>();
    assert_eq!(site.count_on_primary(), Ok(stored as u32), "seed {seed}, after {finished} jobs");
}

#[test]
fn no_storm_of_faults_costs_a_file() {
    (0..20).for_each(storm);
}

#[test]
#[ignore = "takes minutes; run it before a release"]
fn nor_do_many_more_storms() {
    (20..1000).for_each(storm);
}
