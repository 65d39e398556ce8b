//! Looks names up in the background, since a slow name server must not pass for a silent peer.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::task::spawn_local;

#[derive(Default)]
struct Name {
    /// From the last lookup that succeeded.
    sockets: Vec<SocketAddr>,
    failure: Option<String>,
    asked_at: Option<Instant>,
    is_pending: bool,
}

thread_local! {
    static NAMES: RefCell<HashMap<String, watch::Sender<Name>>> = RefCell::default();
}

/// Begins a lookup, unless one is under way or is younger than `max_age`.
fn refresh(address: &str, max_age: Duration) -> watch::Receiver<Name> {
    let name = NAMES.with_borrow_mut(|names| names.entry(address.into()).or_default().clone());
    let (known, address) = (name.subscribe(), address.to_owned());
    if !known.borrow().is_pending
        && known.borrow().asked_at.is_none_or(|at| at.elapsed() >= max_age)
    {
        name.send_modify(|it| (it.is_pending, it.asked_at) = (true, Some(Instant::now())));
        spawn_local(async move {
            let found = lookup_host(address).await;
            name.send_modify(|it| {
                it.is_pending = false;
                it.failure =
                    found.map(|all| it.sockets = all.collect()).err().map(|it| it.to_string());
            });
        });
    }
    known
}

/// What the name last stood for, which may be nothing yet.
pub fn last_known(address: &str, max_age: Duration) -> Vec<SocketAddr> {
    match address.parse() {
        Ok(socket) => vec![socket],
        Err(_) => refresh(address, max_age).borrow().sockets.clone(),
    }
}

/// Waits only for a name that has never been found.
pub async fn until_known(address: &str) -> io::Result<()> {
    if address.parse::<SocketAddr>().is_ok() {
        return Ok(());
    }
    let mut known = refresh(address, Duration::ZERO);
    let name = known.wait_for(|it| !it.is_pending || !it.sockets.is_empty()).await;
    let name = name.map_err(io::Error::other)?;
    match &name.failure {
        Some(why) if name.sockets.is_empty() => Err(io::Error::other(why.clone())),
        _ => Ok(()),
    }
}
