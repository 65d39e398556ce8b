//! A start that is refused leaves the cluster fit for the release that stored it.

use std::fs;
use std::net::TcpListener;
use std::process::Command;

use super::unpack;
use crate::harness::{Cluster, fail, shardline, succeed};

#[test]
fn a_log_of_format_2_is_left_as_it_was_with_directions() {
    let (cluster, original) = (Cluster::unstarted(), tempfile::tempdir().unwrap());
    for dir in [cluster.dir(), original.path()] {
        unpack("version-0", "cluster", dir);
    }
    let mut node = shardline();
    node.args(["node", "--port", &cluster.sql_port(0).to_string(), "--dir"])
        .arg(cluster.node_dir(0));
    for mut command in [cluster.start_command(), cluster.command(&["restart", "--node", "1"]), node]
    {
        let refusal = fail(&mut command);
        succeed(Command::new("diff").arg("-r").args([cluster.dir(), original.path()]));
        for words in ["has format 2", "`shardline backup`", "`shardline restore`"] {
            assert!(refusal.contains(words), "{refusal}");
        }
    }
}

#[test]
fn a_refused_start_forgets_its_flags_and_leaves_no_node_running() {
    let cluster = Cluster::unstarted();
    unpack("version-3", "cluster", cluster.dir());
    let layout = || fs::read_to_string(cluster.dir().join("cluster.json")).unwrap();
    let before = layout();
    let taken = TcpListener::bind(cluster.sql_address(2)).unwrap();
    for flags in [&["--", "--no-such-flag"][..], &["--certs", "no-such-directory"], &[]] {
        fail(cluster.start_command().args(flags));
        assert_eq!(layout(), before, "{flags:?}");
        assert_eq!(cluster.run(&["stop"]), "Stopped 0 nodes.\n");
    }
    drop(taken);
    succeed(&mut cluster.start_command());
}
