//! A consumer of the change feed, which only counts the commits that it is sent.

use std::io::{ErrorKind, Read};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Buf;
use shardline_transaction::replication::timeouts::HEARTBEAT;
use shardline_value::Lsn;
use tokio::task::spawn_local;

use crate::client::Client;
use crate::cluster::{Cluster, Delay};

/// It waits for timers, so it takes longer rounds, or the idle ones would be most of the count.
const PAUSE: Duration = Duration::from_millis(2);
const MOST_ROUNDS: usize = 5000;

pub struct Consumer {
    stream: TcpStream,
    input: Box<[u8]>,
    filled: usize,
    /// Just after the last commit.
    position: Lsn,
}

impl Consumer {
    pub async fn start(cluster: &mut Cluster, publication: &str) -> Result<Consumer> {
        let stream = Client::subscribe(cluster, publication).await?;
        Ok(Consumer { stream, input: vec![0; 1 << 20].into(), filled: 0, position: Lsn(0) })
    }

    /// Reads so many transactions, and has the outboxes trimmed and swept behind them.
    pub async fn consume(&mut self, cluster: &mut Cluster, mut commits: usize) -> Result<()> {
        let mut rounds = 0..MOST_ROUNDS;
        while commits > 0 {
            ensure!(rounds.next().is_some(), "the feed lacks {commits} commits");
            cluster.round_after(PAUSE).await?;
            commits = commits.saturating_sub(self.read()?);
        }
        let (client, position) = (cluster.client(0), self.position);
        let trim = spawn_local(async move { shardline_sql::trim_feed(&client, position).await });
        while !trim.is_finished() {
            cluster.round(Delay::Both).await?;
        }
        for _ in 0..12 {
            cluster.round_after(HEARTBEAT / 8).await?;
        }
        Ok(())
    }

    /// Returns how many commits have come.
    fn read(&mut self) -> Result<usize> {
        match self.stream.read(&mut self.input[self.filled..]) {
            Ok(0) => bail!("the node closed the feed"),
            Ok(read) => self.filled += read,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            Err(error) => return Err(error.into()),
        }
        let (mut rest, mut commits) = (&self.input[..self.filled], 0);
        while let Some((&[tag, length @ ..], body)) = rest.split_first_chunk::<5>()
            && let Some((body, after)) =
                body.split_at_checked(u32::from_be_bytes(length) as usize - 4)
        {
            ensure!(tag != b'E', "{}", String::from_utf8_lossy(body));
            // An `XLogData` has two positions and a time before the plugin's message.
            if tag == b'd' && body[0] == b'w' && body[25] == b'C' {
                (self.position, commits) = (Lsn((&body[1..]).get_u64()), commits + 1);
            }
            rest = after;
        }
        let start = self.filled - rest.len();
        self.input.copy_within(start..self.filled, 0);
        self.filled -= start;
        Ok(commits)
    }
}
