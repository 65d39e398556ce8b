//! Loads a table's rows, with many `COPY`s at once. No row is left out: one that its table does not
//! take is kept [elsewhere](crate::strays).

use std::cell::RefCell;
use std::io::BufRead;

use anyhow::Result;
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use shardline_client::{Cluster, Failure, RetryingConnection};

use crate::archive::{Archive, Table};
use crate::restore::Steps;
use crate::strays::Strays;
use crate::{flaw, until_failure};

pub const BATCH_BYTES: usize = 512 << 10;
/// How many of a table's rows may be refused one by one, before whole batches are set aside.
const MOST_REFUSALS: usize = 100;

/// Adds to `flaws` where the rows are that their tables have not taken.
pub async fn load_all(
    cluster: &Cluster,
    archive: &Archive,
    steps: &Steps,
    flaws: &mut Vec<String>,
) -> Result<()> {
    let progress = crate::progress("restoring", archive.manifest.bytes());
    let loader_count = (2 * cluster.node_count()).clamp(8, 64);
    let connecting = (0..loader_count).map(|node| RetryingConnection::connect(cluster, node));
    let mut loaders = try_join_all(connecting).await?;
    for (index, table) in archive.manifest.tables.iter().enumerate() {
        progress.set_message(table.name.clone());
        let loading = Loading {
            table,
            steps,
            file: RefCell::new(archive.rows(index)?),
            refusals: RefCell::default(),
            unfit: Strays::unfit(steps, index, table),
            refused: Strays::refused(steps, index, table),
        };
        until_failure(loaders.iter_mut().map(|it| loading.work(it, &progress))).await?;
        let first = loading.refusals.take().into_iter().next();
        flaws.extend(first.map(|it| flaw(cluster.database(), &table.copy_statement(), it)));
        for strays in [&loading.unfit, &loading.refused] {
            let place = strays.keep(&mut loaders[0]).await?;
            flaws.extend(place.map(|it| flaw(cluster.database(), &table.name, it)));
        }
    }
    Ok(())
}

struct Loading<'a> {
    table: &'a Table,
    steps: &'a Steps,
    file: RefCell<Box<dyn BufRead>>,
    refusals: RefCell<Vec<Failure>>,
    unfit: Strays<'a>,
    refused: Strays<'a>,
}

/// Whole lines of `COPY` text.
type Lines<'a> = Vec<&'a [u8]>;

impl Loading<'_> {
    fn next_batch(&self) -> Result<Option<Vec<u8>>> {
        next_batch(&mut *self.file.borrow_mut())
    }

    async fn work(&self, loader: &mut RetryingConnection, progress: &ProgressBar) -> Result<()> {
        while let Some(batch) = self.next_batch()? {
            let lines = Vec::from_iter(batch.split_inclusive(|&byte| byte == b'\n'));
            let (unfit, refused) = match self.table.is_left_out {
                true => (Vec::new(), lines),
                false => self.load(loader, &lines).await?,
            };
            let refused = match self.unfit.add(loader, &unfit).await {
                Ok(()) => refused,
                Err(error) if error.downcast_ref().is_some_and(Failure::is_final) => {
                    [unfit, refused].concat()
                }
                Err(error) => return Err(error),
            };
            crate::restore::forgive(self.refused.add(loader, &refused).await, |failure| {
                self.refusals.borrow_mut().push(failure)
            })?;
            progress.inc(batch.len() as u64);
        }
        Ok(())
    }

    /// A row that the table refuses does not take the rest of its batch with it. Returns the lines
    /// that fit no partition, and the others that were refused.
    async fn load<'a>(
        &self,
        loader: &mut RetryingConnection,
        lines: &[&'a [u8]],
    ) -> Result<(Lines<'a>, Lines<'a>)> {
        let (statement, mut parts) = (self.table.copy_statement(), vec![lines]);
        let (mut unfit, mut refused) = (Vec::new(), Vec::new());
        while let Some(part) = parts.pop() {
            let (marker, rows) = (self.steps.next_marker(), self.table.taken_of(part).into());
            // Fewer rows may fit at once. Only a single one is worth waiting for room.
            let sent = match part.len() {
                1 => loader.commit_once(&marker, &statement, Some(rows)).await,
                _ => loader.commit_if_room(&marker, &statement, Some(rows)).await,
            };
            let Err(error) = sent else { continue };
            let (failure, halves) = (error.downcast()?, part.chunks(part.len().div_ceil(2)));
            let is_unfit = Strays::are_unfit_by(&failure);
            match failure {
                Failure::NoRoom(_) if part.len() > 1 => parts.extend(halves),
                _ if !failure.is_final() => return Err(failure.into()),
                _ if part.len() > 1
                    && (is_unfit || self.refusals.borrow().len() < MOST_REFUSALS) =>
                {
                    parts.extend(halves)
                }
                _ if is_unfit => unfit.extend(part),
                _ => {
                    refused.extend(part);
                    self.refusals.borrow_mut().push(failure);
                }
            }
        }
        Ok((unfit, refused))
    }
}

/// Whole lines. `COPY` text escapes the line breaks inside values.
pub fn next_batch(file: &mut impl BufRead) -> Result<Option<Vec<u8>>> {
    let mut batch = Vec::new();
    while batch.len() < BATCH_BYTES && file.read_until(b'\n', &mut batch)? > 0 {}
    Ok(Some(batch).filter(|batch| !batch.is_empty()))
}
