//! A report's join does not hold all the matches of a few rows at once.

use super::{memory, number, small_cluster};

/// The first accounts have no entries, and thirty others have them all.
#[test]
fn the_matches_of_a_join_by_an_index() {
    let cluster = small_cluster(3, 1400);
    let mut client = cluster.connect(0);
    let tables =
        "CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a SELECT generate_series(0, 999);
        CREATE TABLE l (id int PRIMARY KEY, a int, n int); CREATE INDEX ON l (a)";
    client.batch_execute(tables).unwrap();
    for batch in 0..60 {
        let rows = format!("g, 970 + g % 30, 1 FROM generate_series({batch}0000, {batch}9999) g");
        client.batch_execute(&format!("INSERT INTO l SELECT {rows}")).unwrap();
    }
    let before = [0, 1, 2].map(|node| (node, memory(&cluster, node, "VmHWM")));
    assert_eq!(number(&mut client, "SELECT sum(n) FROM a JOIN l ON l.a = a.id"), 600_000);
    let outer = "SELECT sum(coalesce(n, 1)) FROM a LEFT JOIN l ON l.a = a.id";
    assert_eq!(number(&mut client, outer), 600_970);
    let late = "EXISTS (SELECT FROM l WHERE l.a = a.id AND l.id + n > a.id + 599000)";
    assert_eq!(number(&mut client, &format!("SELECT count(*) FROM a WHERE {late}")), 30);
    let odd = "EXISTS (SELECT FROM l WHERE l.a = a.id AND n = a.id % 2)";
    assert_eq!(number(&mut client, &format!("SELECT count(*) FROM a WHERE NOT {odd}")), 985);
    assert_eq!(number(&mut client, "SELECT sum(n) FROM l WHERE a IN (970, 971, 972)"), 60_000);
    let growth = before.map(|(node, peak)| memory(&cluster, node, "VmHWM").saturating_sub(peak));
    assert!(growth.iter().all(|&it| it < 60), "{growth:?} MiB");
}
