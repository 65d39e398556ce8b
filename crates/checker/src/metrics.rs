//! Watches the nodes' counters of events, since a pass says nothing of a path that never ran.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

const PERIOD: Duration = Duration::from_millis(500);

/// How often, at least, each of `events` happens on the nodes during `work`.
pub fn count_during<'a, T>(
    events: &'a [String],
    http_addresses: &[String],
    work: impl FnOnce() -> T,
) -> (T, BTreeMap<&'a str, u64>) {
    let mut totals: BTreeMap<_, _> = events.iter().map(|event| (event.as_str(), 0)).collect();
    let is_done = AtomicBool::new(events.is_empty());
    let result = scope(|scope| {
        scope.spawn(|| {
            let mut latest = HashMap::new();
            while !is_done.load(Relaxed) {
                for address in http_addresses {
                    let Ok(page) = fetch(address) else { continue };
                    for (&event, total) in &mut totals {
                        let now = value(&page, event).unwrap_or(0);
                        let before = latest.insert((address, event), now).unwrap_or(0);
                        // A restart begins again from zero.
                        *total += now.checked_sub(before).unwrap_or(now);
                    }
                }
                sleep(PERIOD);
            }
        });
        let result = work();
        is_done.store(true, Relaxed);
        result
    });
    (result, totals)
}

fn fetch(address: &str) -> io::Result<String> {
    let (mut stream, mut page) = (TcpStream::connect(address)?, String::new());
    stream.set_read_timeout(Some(PERIOD))?;
    write!(stream, "GET /metrics HTTP/1.1\r\nHost: {address}\r\nConnection: close\r\n\r\n")?;
    stream.read_to_string(&mut page)?;
    if page.starts_with("HTTP/1.1 200") { Ok(page) } else { Err(io::Error::other("no metrics")) }
}

fn value(page: &str, event: &str) -> Option<u64> {
    let (_, rest) = page.split_once(&format!("shardline_events_total{{event=\"{event}\"}} "))?;
    rest.lines().next()?.parse().ok()
}
