//! A join to the groups of an indexed table fetches few rows through one node, however many match.

use crate::node::TestNode;
use crate::splits::ask;

/// The ledger's rows belong to forty accounts, of which the join meets the first in its second batch.
const TABLES: &str = "CREATE TABLE accounts (id int PRIMARY KEY);
    CREATE TABLE ledger (id int PRIMARY KEY, account int, amount int, note text);
    CREATE INDEX ON ledger (account);
    INSERT INTO accounts SELECT generate_series(1, 2500)";

fn check(accounts: &str, groups: &str) -> String {
    format!(
        "SELECT count(*), count(account), sum(owed * a.id::bigint) FROM ({accounts}) a
            LEFT JOIN ({groups}) l ON l.account = a.id"
    )
}

#[test]
fn very_many_matches_are_grouped_in_their_partitions() {
    let node = TestNode::with_peers(8, 3);
    ask(&node, TABLES);
    for part in 0..15 {
        let rows = format!("generate_series({part}0000, {part}9999) n");
        ask(
            &node,
            &format!(
                "INSERT INTO ledger SELECT n, 1990 + n % 40, n % 7, repeat('x', 100) FROM {rows}"
            ),
        );
    }
    for groups in [
        "SELECT account, sum(amount) owed FROM ledger GROUP BY 1",
        "SELECT account, 1000 / (count(note) - 3749) owed FROM ledger GROUP BY 1",
        "SELECT DISTINCT account, amount owed FROM ledger",
    ] {
        let query = check("SELECT id FROM accounts ORDER BY 1 OFFSET 0", groups);
        let before = node.bytes_sent.get();
        let answer = ask(&node, &query);
        let sent = node.bytes_sent.get() - before;
        assert!(sent < 3 << 20, "{sent} bytes for {groups}");
        assert_eq!(answer, ask(&node, &query.replace("l.account = a.id", "l.account + 0 = a.id")));
    }
}

#[test]
fn matches_that_are_few_for_their_table_are_still_looked_up() {
    let node = TestNode::start(4);
    ask(&node, TABLES);
    for part in 0..20 {
        let rows = format!("generate_series({part}000, {part}999) n");
        ask(
            &node,
            &format!("INSERT INTO ledger SELECT n, n % 100, 1, repeat('x', 10000) FROM {rows}"),
        );
    }
    let is_scanned = |accounts: u32| {
        let groups = "SELECT account, sum(amount) owed FROM ledger GROUP BY 1";
        let query = check(&format!("SELECT id FROM accounts WHERE id <= {accounts} + 0"), groups);
        let owed = 200 * accounts * (accounts + 1) / 2;
        assert_eq!(ask(&node, &query), format!("{accounts} | {accounts} | {owed}"));
        let plan = ask(&node, &format!("EXPLAIN ANALYZE {query}"));
        !plan.lines().rfind(|it| it.contains("Gather")).unwrap().ends_with("(never executed)")
    };
    assert_eq!([1, 2].map(is_scanned), [false, true]);
}
