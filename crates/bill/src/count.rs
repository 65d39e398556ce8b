//! Loads a workload, runs one kind of payment, and counts.

use std::collections::BTreeMap;
use std::hint::black_box;
use std::time::Duration;

use anyhow::{Context, Result};
use shardline_bench::workload::{Choice, Workload};

use crate::archive::Shippers;
use crate::client::{Client, Protocol};
use crate::cluster::{Cluster, Delay, NODES, Traffic};
use crate::consumer::Consumer;
use crate::heap;

/// Each takes a rider, a request, and a number from 1 to `OTHERS`.
const STATEMENTS: [(&str, &str); 14] = [
    ("tap", "SELECT tap($1, $2, 1, 1)"),
    ("pay", "SELECT pay($1, $2, $3, 500)"),
    ("transfer", "SELECT transfer($1, $2, $1 % 20000 + 1, 1)"),
    // These two meet on one row: in escrow, and through a last agent.
    ("hot-pay", "SELECT pay($1, $2, 1, 500)"),
    ("hot-transfer", "SELECT transfer($1, $2, 1, 1)"),
    ("wallet", "SELECT tap(md5($2::text)::uuid, '4929' || lpad((999 + $1)::text, 12, '0'), 250)"),
    (
        "wholesale-order",
        "SELECT new_order(1 + $1::int % 64, $2, 1 + $3::int % 10, 1 + $1::int / 700, 10, 1 + $3::int / 20, 7, 1 + $1::int % 64)",
    ),
    (
        "wholesale-payment",
        "SELECT payment(1 + $1::int % 64, $2, 1 + $3::int % 10, 1 + $1::int % 64, 1 + $1::int / 700, 500)",
    ),
    ("read", "SELECT balance FROM wallets WHERE rider_id = $1"),
    ("update", "UPDATE wallets SET last_used_at = now() WHERE rider_id = $1"),
    (BLOCK, "UPDATE wallets SET last_used_at = now() WHERE rider_id = $1 RETURNING balance"),
    // These are sent a statement at a time.
    ("new-order", include_str!("../blocks/new-order.sql")),
    ("payment", include_str!("../blocks/payment.sql")),
    ("shuffle", include_str!("../blocks/shuffle.sql")),
];
/// These all update one row. `ledger` is the fast path, since its client gives the entry's id.
const ON_HOT_ROW: [(&str, &str); 8] = [
    ("ledger", "SELECT post($2)"),
    ("ledger-serial", "SELECT post_serial($2)"),
    ("ledger-wallet", "SELECT pay_serial($1, $2)"),
    ("ledger-clock", "SELECT post_timed($2)"),
    ("ledger-balance", "SELECT post_ranked($2)"),
    ("ledger-index", "UPDATE scores SET points = points + 1 WHERE id = 0 AND $2 > 0"),
    // These are sent a statement at a time, and the first is their fast path.
    ("ledger-block", include_str!("../blocks/credit.sql")),
    ("ledger-touch", include_str!("../blocks/credit-and-touch.sql")),
];
const SCHEMA_OF_HOT_ROW: &str = include_str!("../blocks/ledgers.sql");
const SCHEMA_OF_BLOCKS: &str = include_str!("../blocks/schema.sql");
const END: &str = ";\n";
/// Its statement is run twice between `BEGIN` and `COMMIT`, and each is answered by itself.
const BLOCK: &str = "block";
/// The workloads other than Kestrel, with their sizes. Their statements' names begin with their own.
const WORKLOADS: [(&str, &[&str]); 2] =
    [("wallet", &[]), ("wholesale", &["buyers=30", "items=600"])];
const PROTOCOLS: [(&str, Protocol); 3] = [
    ("+prepared", Protocol::Prepared),
    ("+extended", Protocol::Extended),
    ("+simple", Protocol::Simple),
];
/// Kestrel's payments by a tenant's role. The two differ only in that the second has policies.
const TENANCIES: [(&str, &str); 2] =
    [("+tenant", ""), ("+policies", include_str!("../tenants/policies.sql"))];
const TENANT: &str = include_str!("../tenants/tenant.sql");
/// The statements that write no table of a variant's publication.
const UNPUBLISHED: [&str; 3] = ["read", "update", BLOCK];
const OTHERS: i64 = 10_000;
const RIDERS: i64 = 20_000;
const CLIENTS: usize = 32 * NODES;
pub const PAYMENTS: usize = 4000;
/// Enough for one to have its gateway and its primaries all on different nodes.
const LONE_PAYMENTS: usize = 40;

pub type Counts = BTreeMap<String, f64>;

/// A case is a statement's name, with perhaps a variant's after a colon.
pub async fn count(case: &str) -> Result<Counts> {
    let (case, is_archived) = case.strip_suffix("+archive").map_or((case, false), |it| (it, true));
    let tenancy = TENANCIES.iter().find_map(|it| Some((case.strip_suffix(it.0)?, it.1)));
    let (case, tenancy) = tenancy.map_or((case, None), |it| (it.0, Some(it.1)));
    let protocol = PROTOCOLS.iter().find_map(|it| Some((case.strip_suffix(it.0)?, it.1)));
    let (case, protocol) = protocol.unwrap_or((case, Protocol::Binary));
    let (name, variant) = case.split_once(':').map_or((case, None), |it| (it.0, Some(it.1)));
    let all = || STATEMENTS.iter().chain(&ON_HOT_ROW);
    let (_, sql) = (all().find(|it| it.0 == name))
        .with_context(|| format!("{name} is none of {:?}", Vec::from_iter(all().map(|it| it.0))))?;
    let is_on_hot_row = ON_HOT_ROW.iter().any(|it| it.0 == name);
    let cluster = &mut Cluster::start().await?;
    let statements = Vec::from_iter(sql.split_terminator(END));
    let mut consumer = None;
    if statements.len() == 1 && !is_on_hot_row {
        let publication = load(cluster, name, variant).await?;
        if let Some(publication) = publication.filter(|_| !UNPUBLISHED.contains(&name)) {
            consumer = Some(Consumer::start(cluster, &publication).await?);
        }
    } else {
        let mut client = Client::connect(cluster, 0).await?;
        let schema = if is_on_hot_row { SCHEMA_OF_HOT_ROW } else { SCHEMA_OF_BLOCKS };
        for sql in schema.split_terminator(END) {
            client.run(cluster, sql).await?;
        }
    }
    if let Some(policies) = tenancy {
        let mut client = Client::connect(cluster, 0).await?;
        for sql in TENANT.split_terminator(END).chain(policies.split_terminator(END)) {
            client.run(cluster, sql).await?;
        }
    }
    let mut clients = Vec::new();
    for rank in 0..CLIENTS {
        clients.push(Client::connect(cluster, rank).await?);
        if tenancy.is_some() {
            clients[rank].run(cluster, "SET ROLE tenant; SET app.city = 1").await?;
        }
        clients[rank].prepare(cluster, &statements).await?;
        clients[rank].uses_blocks = name == BLOCK;
        clients[rank].protocol = protocol;
    }
    let mut rng = fastrand::Rng::with_seed(1);
    let mut draw = || [rng.i64(2..=RIDERS), rng.i64(1..), rng.i64(1..=OTHERS)];
    let mut shippers = if is_archived { Some(Shippers::start(cluster).await?) } else { None };
    keep_busy(cluster, &mut clients, consumer.as_mut(), PAYMENTS / 2, &mut draw).await?;
    if let Some(shippers) = &mut shippers {
        shippers.ship(cluster).await?;
    }

    cluster.traffic = Traffic::default();
    heap::take_usage();
    counting_begins();
    keep_busy(cluster, &mut clients, consumer.as_mut(), PAYMENTS, &mut draw).await?;
    // A node has had about as many payments as it has in a second of Kestrel's peak.
    if let Some(shippers) = &mut shippers {
        shippers.ship(cluster).await?;
    }
    counting_ends();
    let (heap, traffic) = (heap::take_usage(), cluster.traffic);
    let totals = [
        ("allocations", heap.allocations),
        ("bytes-allocated", heap.bytes),
        ("messages", traffic.messages),
        ("bytes-sent", traffic.bytes_sent),
        ("bytes-logged", traffic.bytes_logged),
    ];
    let mut counts =
        Counts::from_iter(totals.map(|(what, all)| (what.into(), all as f64 / PAYMENTS as f64)));

    if is_on_hot_row {
        counts.insert("steps".into(), traffic.rounds as f64 / PAYMENTS as f64);
    }
    if consumer.is_some() {
        // Tickets have fallen out of use while it read.
        keep_busy(cluster, &mut clients, None, CLIENTS, &mut draw).await?;
    }
    // A statement's first round waits for nothing. The client's own two hops take none.
    for (what, delay, more) in [("hops", Delay::Network, 2), ("syncs", Delay::Disk, 0)] {
        let mut longest = 0;
        for _ in 0..LONE_PAYMENTS {
            // Rounds are so short that one client could reach the oracle's rate limit, and seem to wait for a sync.
            cluster.round_after(Duration::from_millis(1)).await?;
            clients[0].call(draw())?;
            longest = longest.max(clients[0].finish(cluster, delay).await? - statements.len());
            clients.rotate_left(1);
        }
        counts.insert(what.into(), (longest + more * statements.len()) as f64);
    }
    Ok(counts)
}

/// Returns the variant's publication.
async fn load(
    cluster: &mut Cluster,
    statement: &str,
    variant: Option<&str>,
) -> Result<Option<String>> {
    let other = WORKLOADS.into_iter().find(|it| statement.starts_with(it.0));
    let (workload, sizes) = other.unwrap_or(("kestrel", &[]));
    let workload = Workload::open(&Choice {
        workload: workload.into(),
        variant: variant.map(String::from),
        riders: other.is_none().then_some(RIDERS),
        define: sizes.iter().map(|&it| it.into()).collect(),
    })?;
    let mut client = Client::connect(cluster, 0).await?;
    for sql in workload.schema.iter().chain(&workload.distribute).chain(&workload.functions) {
        client.run(cluster, sql).await?;
    }
    for table in &workload.tables {
        client.copy(cluster, &table.copy, &table.text(Vec::from_iter(1..=table.rows))?).await?;
    }
    for sql in &workload.setup {
        client.run(cluster, sql).await?;
    }
    Ok(workload.publication)
}

/// Each client sends its next payment as soon as it has an answer, until so many are done.
async fn keep_busy(
    cluster: &mut Cluster,
    clients: &mut [Client],
    consumer: Option<&mut Consumer>,
    payments: usize,
    draw: &mut impl FnMut() -> [i64; 3],
) -> Result<()> {
    clients.iter_mut().try_for_each(|client| client.call(draw()))?;
    let mut answered = 0;
    while answered < payments {
        cluster.round(Delay::Both).await?;
        for client in clients.iter_mut() {
            if client.is_answered()? {
                answered += 1;
                if answered + CLIENTS <= payments {
                    client.call(draw())?;
                }
            }
        }
    }
    match consumer {
        Some(consumer) => consumer.consume(cluster, payments).await,
        None => Ok(()),
    }
}

/// Callgrind is told to look out for these two. Their bodies differ, or they would be merged.
#[inline(never)]
fn counting_begins() {
    black_box(0);
}

#[inline(never)]
fn counting_ends() {
    black_box(1);
}
