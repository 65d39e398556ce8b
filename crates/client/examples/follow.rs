//! Reads a slot of the change feed, and says how long after their commits transactions arrive.
//!
//! `follow HOST:PORT SLOT SECONDS` reads the publication that is named like the slot. It compares
//! its own clock with the cluster's, so run it on one of the cluster's machines.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use shardline_client::feed::{Consumer, Event};

const UNIX_TO_2000: Duration = Duration::from_secs(946_684_800);
const REPORT_EVERY: Duration = Duration::from_secs(30);

fn report(what: &str, lags: &mut [i32], span: Duration) {
    lags.sort_unstable();
    let at = |share: f64| lags.get((share * (lags.len().max(1) - 1) as f64) as usize).unwrap_or(&0);
    let rate = lags.len() as f64 / span.as_secs_f64();
    println!(
        "{what}: {rate:.0} tx/s, lag p50 {} ms, p99 {} ms, max {} ms",
        at(0.5),
        at(0.99),
        at(1.0)
    );
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, address, slot, seconds] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: follow HOST:PORT SLOT SECONDS")
    };
    let mut consumer = Consumer::connect(address, "shardline", "shardline").await?;
    consumer.start(slot, slot, 0).await?;
    let (began, length) = (Instant::now(), Duration::from_secs(seconds.parse()?));
    let (mut lags, mut reported, mut reported_at) = (Vec::new(), 0, began);
    while began.elapsed() < length {
        match consumer.next().await? {
            Event::Keepalive(position) => consumer.acknowledge(position).await?,
            Event::Transaction(transaction) => {
                let now = (SystemTime::UNIX_EPOCH + UNIX_TO_2000).elapsed()?.as_micros() as i64;
                lags.push(((now - transaction.committed_at) / 1000) as i32);
            }
        }
        if reported_at.elapsed() >= REPORT_EVERY {
            let what = format!("{} s", began.elapsed().as_secs());
            report(&what, &mut lags[reported..], reported_at.elapsed());
            (reported, reported_at) = (lags.len(), Instant::now());
        }
    }
    report("in all", &mut lags, length);
    Ok(())
}
