//! A node gets out of a full disk by itself, and starts again from what is left of its log.

use std::fs;

use crate::harness::{Cluster, ask, eventually, succeed};
use crate::limits::bad_disks;

#[test]
fn a_node_on_a_full_disk_frees_the_room_of_the_partitions_that_have_left_it() {
    let cluster = Cluster::start_with(3, &["--partitions", "6"]);
    let log_bytes = || -> u64 {
        let files = fs::read_dir(cluster.node_dir(2).join("log")).unwrap();
        files.filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum()
    };
    let mut client = cluster.connect(0);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY, filler text)").unwrap();
    let rows = "INSERT INTO t SELECT generate_series(1, 30000), repeat('x', 1000)";
    client.batch_execute(rows).unwrap();
    cluster.kill(2);
    succeed(&mut bad_disks(&cluster)(cluster.command(&["restart", "--node", "2"])));
    cluster.wait();
    assert!(log_bytes() > 15_000_000);
    fs::write(cluster.dir().join("only-thinning"), "").unwrap();
    eventually("its log has shrunk", || {
        _ = client.batch_execute("UPDATE t SET filler = repeat('y', 1000) WHERE id < 20");
        log_bytes() < 10_000_000
    });
    fs::remove_file(cluster.dir().join("only-thinning")).unwrap();
    cluster.wait();
    cluster.run(&["stop"]);
    cluster.run(&["start"]);
    assert_eq!(ask(&mut cluster.connect(2), "SELECT sum(length(filler)) FROM t"), "30000000");
}
