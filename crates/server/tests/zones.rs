//! Clusters in three zones, as their operator sees them.

use crate::harness::{Cluster, Payments, eventually, fail};

const SURVIVES_A_ZONE: &str = "survive the loss of any zone, and the rows would fit";

fn six_nodes() -> Cluster {
    let cluster = Cluster::start_with(6, &["--zones", "a,b,c", "--partitions", "24"]);
    Payments::create_tables(&cluster);
    cluster
}

#[track_caller]
fn await_status(cluster: &Cluster, text: &str) {
    eventually(text, || cluster.run(&["status"]).contains(text));
}

#[test]
fn a_zone_is_lost_and_then_a_machine_and_both_return() {
    let cluster = six_nodes();
    await_status(&cluster, SURVIVES_A_ZONE);
    let gauge = "shardline_loss_exposed_partitions{loss=\"zone\"} 0\n";
    eventually("a metric says so", || (0..6).any(|node| cluster.metrics(node).contains(gauge)));

    let payments = Payments::start(&cluster, &[2, 3]);
    [1, 4].into_iter().for_each(|node| cluster.kill(node));
    await_status(&cluster, "might not survive the loss of a zone: 24 partitions");
    await_status(&cluster, "survive the loss of any machine");
    cluster.kill(5);
    payments.await_more();
    let record = payments.finish();
    record.check(&cluster, 2);

    [1, 4, 5].into_iter().for_each(|node| cluster.restart(node));
    await_status(&cluster, SURVIVES_A_ZONE);
    record.check(&cluster, 1);
}

#[test]
fn a_rolling_restart_gives_zones_and_one_is_drained() {
    let cluster = Cluster::start_with(6, &["--partitions", "24"]);
    Payments::create_tables(&cluster);
    assert!(fail(&mut cluster.command(&["drain", "--zone", "a"])).contains("no zone a"));
    assert!(fail(&mut cluster.command(&["start", "--zones", "3"])).contains("several zones"));
    cluster.run(&["start", "--zones", "a,b,c"]);
    for node in 0..6 {
        cluster.run(&["drain", "--node", &node.to_string()]);
        cluster.restart(node);
        cluster.wait();
    }
    await_status(&cluster, SURVIVES_A_ZONE);

    let payments = Payments::start(&cluster, &[1, 2]);
    cluster.run(&["drain", "--zone", "a"]);
    [0, 3].into_iter().for_each(|node| cluster.kill(node));
    payments.await_more();
    payments.finish().check_none_failed(&cluster, 1);
    await_status(&cluster, "survive the loss of any machine");
}

#[test]
fn a_zone_that_never_returns_from_a_power_cut_is_forgotten() {
    let cluster = six_nodes();
    let payments = Payments::start(&cluster, &[0, 1]);
    assert!(fail(&mut cluster.command(&["forget", "--zone", "c"])).contains("is running"));
    let record = payments.finish();
    cluster.run(&["stop"]);
    [0, 1, 3, 4].into_iter().for_each(|node| cluster.restart(node));
    cluster.run(&["forget", "--zone", "c"]);
    cluster.wait();
    record.check(&cluster, 0);
}
