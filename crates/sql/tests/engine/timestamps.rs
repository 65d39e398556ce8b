//! Blocks that add to a hot row and also set its `updated_at` queue for it, and so never deadlock.

use std::time::Duration;

use futures::future::join_all;

use crate::catalog_changes::{ask, open};
use crate::clients::submit;
use crate::node::TestNode;

const SALE: &str = "INSERT INTO sales VALUES (1)";

fn credit(till: u32, amount: i32) -> String {
    format!("UPDATE tills SET takings = takings + {amount}, at = now() WHERE id = {till}")
}

fn heat(node: &TestNode) {
    let rewrite = "UPDATE tills SET takings = takings * 1 WHERE id = 1";
    let holder = open(node, rewrite);
    let waiters = Vec::from_iter((0..100).map(|_| submit(node, rewrite)));
    node.idle(Duration::from_millis(10));
    drop(holder);
    waiters.into_iter().for_each(|it| drop(node.wait(it).unwrap()));
}

/// Nine clients send the block again and again, a statement at a time. All must commit.
fn run_blocks(schema: &str, block: impl Fn(i32) -> Vec<String>) {
    let node = &TestNode::with_peers(8, 2);
    ask(
        node,
        "CREATE TABLE tills (id int PRIMARY KEY, takings int CHECK (takings >= 0), at timestamptz)",
    );
    ask(
        node,
        "INSERT INTO tills SELECT generate_series(1, 3), 2; CREATE TABLE sales (till int REFERENCES tills)",
    );
    ask(node, schema);
    heat(node);
    let gateways = [&node.node, &node.peers[0], &node.peers[1]];
    let client = async |rank: usize| {
        for round in 0..24 {
            let mut transaction = gateways[rank % 3].client().begin(None);
            for statement in block(round) {
                assert_eq!(node.step(&mut transaction, &statement).await.error, None);
            }
            transaction.commit().await.unwrap();
        }
    };
    node.wait(join_all((0..9).map(client)));
    assert_eq!(node.count("abort_by_deadlock"), 0);
}

#[test]
fn a_trigger_may_then_read_the_row() {
    let trigger = "
        CREATE FUNCTION look() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM takings FROM tills WHERE id = NEW.till; RETURN NEW; END';
        CREATE TRIGGER look BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION look()";
    run_blocks(trigger, |_| vec![credit(1, 1), SALE.into()]);
}

#[test]
fn a_foreign_key_may_come_first_though_the_row_is_near_a_bound() {
    let update = |amount| format!("{} AND takings + {amount} >= 0", credit(1, amount));
    run_blocks("SELECT", |round| vec![SALE.into(), update(if round % 3 == 0 { 5 } else { -5 })]);
}

#[test]
fn several_rows_may_be_updated_in_one_order() {
    let all = Vec::from_iter((1..=3).map(|till| credit(till, 1))).join("; ");
    let function =
        format!("CREATE FUNCTION credit() RETURNS void LANGUAGE plpgsql AS 'BEGIN {all}; END'");
    run_blocks(&function, |_| vec!["SELECT credit()".into(), SALE.into()]);
}
