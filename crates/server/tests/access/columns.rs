//! Ways to a column that PostgreSQL lacks, and that `column_privileges.slt` therefore cannot try.

use super::{PASSWORD, log_in};
use crate::harness::Cluster;
use crate::sessions::ask;

#[test]
fn no_name_reaches_a_column_without_its_privilege() {
    let cluster = Cluster::start_with(3, &["--partitions", "1"]);
    let setup = format!(
        "CREATE TABLE cards (number text PRIMARY KEY, city int); INSERT INTO cards VALUES ('4111', 1);
         CREATE TABLE notes (note text); GRANT ALL ON notes TO PUBLIC;
         CREATE FUNCTION notes() RETURNS SETOF notes LANGUAGE sql AS $$ SELECT 'note' $$;
         CREATE USER analyst PASSWORD '{PASSWORD}'; GRANT SELECT (city) ON cards TO analyst"
    );
    assert_eq!(ask(&mut cluster.connect(0), &setup), "");
    let mut analyst = log_in(&cluster, "analyst", PASSWORD).unwrap();
    ask(&mut analyst, "SET shardline.restoring = on; SET search_path = public");
    for (sql, answer) in [
        ("SELECT city FROM cards", "1"),
        ("SELECT shardline_key.first FROM cards TABLESAMPLE keyed_partition(0)", "0A000"),
        ("SELECT shardline_key.first FROM notes TABLESAMPLE keyed_partition(0)", "0A000"),
        // A row's partition tells of its key.
        ("SELECT city FROM cards TABLESAMPLE partition(0)", "42501"),
        ("SELECT ctid FROM cards", "42501"),
        // A stored row has its id after its columns. Here the next item's first column is there.
        ("SELECT n.ctid FROM notes() n, cards", "0A000"),
    ] {
        assert_eq!(ask(&mut analyst, sql), answer, "{sql}");
    }
}
