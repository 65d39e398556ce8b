//! The archive of a cluster whose rows are in files.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use postgres::error::SqlState;

use super::faults::put_back;
use super::standby::{catch_up, follow, reload};
use super::{
    COUNT, archive, await_success, check, files, gauge, lull, place, restore, run, start,
    stop_archiving,
};
use crate::harness::{Cluster, Payments, ask, eventually, fail, succeed};

const CARDS: &str = "
    CREATE TABLE cards (id int PRIMARY KEY, holder text);
    INSERT INTO cards SELECT n, md5(n::text) FROM generate_series(1, 80) n";
const DIGEST: &str = "SELECT md5(string_agg(id || holder, '' ORDER BY id)) FROM";

fn cold(nodes: u16) -> Cluster {
    Cluster::start_with(nodes, &["--partitions", "3", "--", "--cold-rows", "tiny"])
}

fn on_disk(cluster: &Cluster, node: u16) -> Vec<PathBuf> {
    files(&cluster.node_dir(node).join("log/cold"))
}

/// Until no flush or merge is under way.
fn settle(cluster: &Cluster) {
    eventually("the files stay the same", || {
        let before = on_disk(cluster, 0);
        std::thread::sleep(Duration::from_secs(1));
        !before.is_empty() && before == on_disk(cluster, 0)
    });
}

fn digest(cluster: &Cluster, table: &str) -> String {
    ask(&mut cluster.connect(0), &format!("{DIGEST} {table}"))
}

/// Some flushes and merges, after which the earlier files are of no use.
fn rewrite_cards(source: &Cluster) {
    for _ in 0..4 {
        run(source, "UPDATE cards SET holder = md5(holder)");
        std::thread::sleep(Duration::from_millis(300));
    }
}

#[test]
fn any_instant_is_restored_with_its_files_and_so_is_one_table() {
    // A split would read the restored rows into memory, and so delete the very files that are looked for.
    let (source, target) = (cold(3), Cluster::start_with(2, &["--", "--no-splits"]));
    run(&source, CARDS);
    settle(&source);
    succeed(&mut archive(&source));
    // Files come and go while the store is away, and the node that wrote some of them is lost.
    let away = source.dir().join("away");
    fs::rename(place(&source), &away).unwrap();
    rewrite_cards(&source);
    let (wanted, before) = (digest(&source, "cards"), lull());
    rewrite_cards(&source);
    run(&source, "DROP TABLE cards");
    source.kill(2);
    fs::remove_dir_all(source.node_dir(2)).unwrap();
    source.restart(2);
    source.wait();
    put_back(&away, &source);
    await_success(&mut check(&source, lull()));
    eventually("the files have been let go", || (0..3).all(|it| on_disk(&source, it).is_empty()));

    succeed(&mut restore(&source, &target, before));
    assert!((0..2).all(|node| !on_disk(&target, node).is_empty()));
    assert_eq!(digest(&target, "cards"), wanted);
    let again = target.connect(1).batch_execute("INSERT INTO cards VALUES (77, 'again')");
    assert_eq!(again.unwrap_err().code(), Some(&SqlState::UNIQUE_VIOLATION));
    succeed(restore(&source, &source, before).args(["--table", "cards", "--into", "rescue"]));
    assert_eq!(digest(&source, "rescue"), wanted);
}

#[test]
fn a_missing_or_damaged_file_is_named_and_a_new_base_replaces_a_missing_one() {
    let (source, target) = (cold(1), start(1));
    run(&source, CARDS);
    settle(&source);
    succeed(&mut archive(&source));
    let time = lull();
    await_success(&mut check(&source, time));
    stop_archiving(&source, 1);
    let in_use = on_disk(&source, 0).remove(0);
    let name = in_use.strip_prefix(source.node_dir(0).join("log/cold")).unwrap();
    let path = place(&source).join("files").join(name);
    let mut flipped = fs::read(&path).unwrap();
    flipped[3] ^= 1;
    for bytes in [Some(flipped), None] {
        bytes.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
        for mut command in [check(&source, time), restore(&source, &target, time)] {
            let error = fail(&mut command);
            assert!(error.contains(path.to_str().unwrap()), "{error}");
        }
    }
    succeed(&mut archive(&source));
    succeed(&mut restore(&source, &target, time));
    assert_eq!(ask(&mut target.connect(0), COUNT), "80");
}

#[test]
fn files_that_no_node_has_come_from_the_archive() {
    let source = cold(1);
    run(&source, CARDS);
    let wanted = digest(&source, "cards");
    settle(&source);
    succeed(&mut archive(&source));
    await_success(&mut check(&source, lull()));
    on_disk(&source, 0).iter().for_each(|path| fs::write(path, "").unwrap());
    assert_eq!(digest(&source, "cards"), wanted);
    assert!(source.metrics(0).contains("file_recalled"));
}

#[test]
fn pruning_deletes_the_files_that_are_replaced_and_keeps_old_ones_that_are_in_use() {
    let (source, target) = (cold(1), start(1));
    run(&source, CARDS);
    run(&source, "CREATE TABLE old AS TABLE cards");
    let old = digest(&source, "old");
    succeed(archive(&source).args(["--keep", "10s"]));
    rewrite_cards(&source);
    run(&source, "DELETE FROM cards WHERE id > 20");
    run(&source, "CHECKPOINT");
    settle(&source);
    await_success(&mut check(&source, lull()));
    let stored = || files(&place(&source).join("files")).len();
    assert!(stored() > on_disk(&source, 0).len());
    eventually("only the files in use are left", || stored() == on_disk(&source, 0).len());
    let time = lull();
    await_success(&mut check(&source, time));
    stop_archiving(&source, 1);
    succeed(&mut restore(&source, &target, time));
    assert_eq!([digest(&target, "old"), digest(&target, "cards")], [old, digest(&source, "cards")]);

    succeed(archive(&source).args(["--keep", "10s"]));
    run(&source, "DROP TABLE cards, old");
    eventually("no file is left", || stored() == 0);
    assert_eq!(gauge(&source, 0, "failing"), Some(0));
}

#[test]
fn a_standby_keeps_just_the_files_in_use_and_is_promoted_without_the_archive() {
    let (source, standby) = (cold(3), start(2));
    Payments::create_tables(&source);
    run(&source, CARDS);
    succeed(&mut archive(&source));
    let payments = Payments::start(&source, &[0]);
    succeed(&mut follow(&source, &standby));
    rewrite_cards(&source);
    succeed(&mut reload(&source, &standby));
    for (cluster, node) in [(&source, 2), (&standby, 1)] {
        cluster.kill(node);
        std::thread::sleep(Duration::from_secs(1));
        cluster.restart(node);
        rewrite_cards(&source);
    }
    let (record, wanted) = (payments.finish(), digest(&source, "cards"));
    source.wait();
    catch_up(&standby);
    eventually("it has as many files as its original", || {
        let count = |cluster, nodes| (0..nodes).map(|it| on_disk(cluster, it).len()).sum::<usize>();
        count(&standby, 2) == count(&source, 3)
    });
    source.run(&["stop"]);
    fs::remove_dir_all(place(&source)).unwrap();
    standby.run(&["promote"]);
    standby.wait();
    record.check(&standby, 0);
    assert_eq!(digest(&standby, "cards"), wanted);
}
