//! How long a reader of the change feed takes to catch up.

use std::time::Duration;

use shardline_sql::{FeedFetcher, FeedMessage, FeedStart, FeedStream};

use crate::node::TestNode;
use crate::splits::ask;

const ROUND_TRIP: Duration = Duration::from_millis(8);
const ROWS: usize = 4000;

/// Among so many partitions an ordinary one's page has 16 of these rows.
#[test]
fn one_busy_partition_among_a_thousand_takes_few_round_trips() {
    let node = TestNode::with_peers_at(ROUND_TRIP, 1024, 2);
    ask(&node, "CREATE TABLE taps (tenant int, id int, note text, PRIMARY KEY (tenant, id))");
    ask(&node, "CREATE PUBLICATION p FOR TABLE taps");
    let client = node.node.client();
    let snapshot = node.wait(client.begin(None).step(shardline_sql::snapshot_job())).unwrap();
    let position = shardline_sql::snapshot_position(&snapshot).unwrap();
    for part in 0..ROWS / 100 {
        let rows = format!("generate_series({part}00, {part}99) n");
        ask(&node, &format!("INSERT INTO taps SELECT 7, n, repeat('x', 1000) FROM {rows}"));
    }

    let (catalog, settings) = (node.wait(client.fresh_catalog()).unwrap(), Default::default());
    let publications = (vec!["p".into()], Default::default());
    let start = node.wait(FeedStart::new(&client, &catalog, &settings, publications, position));
    let mut feed = FeedStream::new(start.unwrap()).unwrap();
    let (mut fetcher, began, mut rows) = (FeedFetcher::new(&client), node.now.get(), 0);
    while rows < ROWS {
        let batch = feed.next_batch().unwrap();
        rows += batch.messages.iter().filter(|it| matches!(it.1, FeedMessage::Row { .. })).count();
        if batch.is_last && rows < ROWS {
            let pages = node.wait(fetcher.fetch(feed.round()));
            fetcher.ask(feed.take(pages.unwrap()).unwrap());
        }
    }
    let trips = (node.now.get() - began).as_micros() / ROUND_TRIP.as_micros();
    assert!(rows == ROWS && trips < 100, "{rows} rows in {trips} round trips");
}
