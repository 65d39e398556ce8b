//! A cluster that release 0.6 could not start again, since it had logged two locks that conflict.

use super::{answer, tar, unpack};
use crate::harness::{Cluster, succeed};

#[test]
fn a_cluster_whose_logged_locks_conflict_starts_with_all_its_rows() {
    let cluster = Cluster::unstarted();
    unpack("conflict-6", "cluster", cluster.dir());
    succeed(&mut cluster.start_command());
    let paid = succeed(tar("conflict-6").args(["--to-stdout", "paid"]));
    let paid = Vec::from_iter(paid.split_whitespace());
    let found = format!("SELECT count(*) FROM entries WHERE id = ANY ('{{{}}}')", paid.join(","));
    assert_eq!(answer(&cluster, &found), paid.len().to_string());
    // The blocks' entries have negative ids, and no payment. Each block has kept three.
    let books = "
        SELECT balance = (SELECT count(*) FROM entries WHERE id > 0) FROM accounts;
        SELECT count(*) = (SELECT count(*) FROM entries WHERE account = 1) FROM entries;
        SELECT count(*) FROM (SELECT FROM entries WHERE id < 0 GROUP BY id / 100 HAVING count(*) <> 3) torn;
        SELECT pay(0)";
    assert_eq!(answer(&cluster, books), "t t 0 0");
}
