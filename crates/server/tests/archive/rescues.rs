//! `restore --table` into a cluster that has changed since, and that others use.

use std::time::SystemTime;

use super::{archive, await_success, check, lull, restore, run, start};
use crate::harness::{Cluster, ask, succeed};

fn archived(sql: &str) -> (Cluster, SystemTime) {
    let cluster = start(1);
    succeed(&mut archive(&cluster));
    run(&cluster, sql);
    let instant = lull();
    await_success(&mut check(&cluster, lull()));
    (cluster, instant)
}

fn rescue(cluster: &Cluster, instant: SystemTime, table: &str) {
    succeed(restore(cluster, cluster, instant).args(["--table", table, "--into", "rescue"]));
}

#[test]
fn a_repeat_removes_what_an_interrupted_one_has_left_and_no_others_draft() {
    let (cluster, instant) = archived("CREATE TABLE cards (id int PRIMARY KEY)");
    for (number, name) in [(7, "public.rescue"), (8, "public.other")] {
        let draft = format!("shardline_restore_179944812702821551{number}");
        let digest = ask(&mut cluster.connect(0), &format!("SELECT md5('{name}')"));
        run(&cluster, &format!("CREATE SCHEMA {draft}; CREATE TABLE {draft}.for_{digest} ()"));
    }
    rescue(&cluster, instant, "cards");
    let left =
        "SELECT string_agg(right(nspname, 1), '') FROM pg_namespace WHERE nspname ~ 'restore'";
    assert_eq!(ask(&mut cluster.connect(0), left), "8");
}

#[test]
fn every_value_comes_back_whatever_has_become_of_its_type_and_schema() {
    let (cluster, instant) = archived(
        "CREATE SCHEMA shop; CREATE TYPE shop.state AS ENUM ('new');
        CREATE TYPE renamed AS ENUM ('new'); CREATE TYPE grown AS ENUM ('new');
        CREATE TYPE price AS (amount numeric, unit text); CREATE TYPE pair AS (a int, b int);
        CREATE DOMAIN positive AS int CHECK (VALUE > 0); CREATE DOMAIN small AS numeric(4, 1);
        CREATE TABLE shop.orders (a shop.state, b renamed[], c grown, d price, e pair, f positive,
            g small, h int[], i regclass, j bpchar, k inet, l bool);
        INSERT INTO shop.orders VALUES ('new', '{new}', 'new', (1.55, 'x'), (NULL, NULL), 1,
            100, '{1}', 'shop.orders', 'a  ', '10.0.0.1', true);
        INSERT INTO shop.orders DEFAULT VALUES;
        ALTER DOMAIN small ADD CHECK (VALUE < 10) NOT VALID",
    );
    let client = &mut cluster.connect(0);
    let rows = |table| format!("SELECT string_agg(t::text, ' ' ORDER BY f) FROM {table} t");
    let before = ask(client, &rows("shop.orders"));
    run(
        &cluster,
        "DROP SCHEMA shop CASCADE; ALTER TYPE renamed RENAME VALUE 'new' TO 'open';
        ALTER TYPE grown ADD VALUE 'old';
        DROP TYPE price; CREATE TYPE price AS (amount numeric(4, 1), unit text)",
    );
    rescue(&cluster, instant, "shop.orders");
    assert_eq!(ask(client, &rows("shop.rescue")), before);
    let types = "SELECT string_agg(format_type(atttypid, atttypmod), ' ' ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = 'shop.rescue'::regclass AND attnum > 0";
    assert_eq!(
        ask(client, types),
        "text text[] grown text pair positive numeric(4,1) integer[] text bpchar inet boolean"
    );
}

#[test]
fn the_copy_is_not_granted_and_is_published_only_when_it_is_whole() {
    let (cluster, instant) = archived(
        "CREATE TABLE cards (id int PRIMARY KEY); INSERT INTO cards VALUES (1);
        CREATE ROLE analyst; GRANT CREATE ON DATABASE shardline TO analyst;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO analyst;
        ALTER DEFAULT PRIVILEGES GRANT ALL ON SCHEMAS TO analyst;
        CREATE PUBLICATION everything FOR ALL TABLES",
    );
    rescue(&cluster, instant, "cards");
    let client = &mut cluster.connect(0);
    assert_eq!(ask(client, "SELECT has_table_privilege('analyst', 'rescue', 'SELECT')"), "f");

    // As a restore has it while it runs.
    let scratch = "shardline_restore_1799448127028215517";
    run(&cluster, &format!("CREATE SCHEMA {scratch}; CREATE TABLE {scratch}.steps (n int)"));
    let published =
        "SELECT string_agg(tablename, ' ' ORDER BY tablename) FROM pg_publication_tables";
    assert_eq!(ask(client, published), "cards rescue");
    let may_use = format!("SELECT has_schema_privilege('analyst', '{scratch}', 'USAGE')");
    assert_eq!(ask(client, &may_use), "f");

    // No table leaves or joins a publication unnoticed by way of such a name.
    assert_eq!(ask(client, &format!("ALTER SCHEMA {scratch} RENAME TO plain")), "42939");
    let other = "shardline_restore_1799448127028215518";
    assert_eq!(ask(client, &format!("ALTER SCHEMA public RENAME TO {other}")), "42939");
    assert_eq!(ask(client, &format!("SET ROLE analyst; CREATE SCHEMA {other}")), "42939");
}
