//! How long requests to a store may take, and how long a failed one is tried again.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, ObjectStoreExt};
use tokio::time::{Instant, sleep, timeout};

use crate::Place;
use crate::place::Store;

/// How long a store may be silent.
pub const SILENCE: Duration = Duration::from_secs(30);
/// For those that report a failure, and try again by themselves.
pub const BRIEFLY: Duration = Duration::from_secs(1);
/// No upload tells of its progress. So it has time for so many bytes a second, and for half as many
/// after each that has run out.
const FIRST_RATE: u64 = 100_000;
const LEAST_RATE: u64 = 4000;
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

pub struct Client {
    pub reader: Store,
    writer: Store,
    /// None for a directory, whose writes cannot be called off.
    rate: Option<AtomicU64>,
    /// It rises with each piece of an object that arrives.
    pub received: Arc<AtomicU64>,
}

/// Of a write that has succeeded.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Written {
    Once,
    /// An earlier try may yet take effect, after any later write to the same name.
    InDoubt,
}

/// The error for a write that has failed, and that surely never takes effect.
#[derive(Debug)]
pub struct Refused(Error);

impl std::fmt::Display for Refused {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for Refused {}

impl Client {
    pub fn open(place: &Place) -> Result<Client> {
        let rate = matches!(place, Place::S3 { .. }).then(|| FIRST_RATE.into());
        Ok(Client {
            reader: place.open(Some(SILENCE))?,
            writer: place.open(None)?,
            rate,
            received: Arc::default(),
        })
    }

    /// All of an object or a range of it, and the object's size.
    pub async fn get(&self, path: &Path, range: Option<Range<u64>>) -> Result<(Bytes, u64), Error> {
        let got = self.reader.objects.get_opts(path, GetOptions::new().with_range(range)).await?;
        // A file would be streamed in pieces of 8 kB, each by another task.
        if self.rate.is_none() {
            let (size, bytes) = (got.meta.size, got.bytes().await?);
            self.received.fetch_add(bytes.len() as u64, Relaxed);
            return Ok((bytes, size));
        }
        let (size, mut pieces, mut bytes) = (got.meta.size, got.into_stream(), Vec::new());
        while let Some(piece) = pieces.try_next().await? {
            self.received.fetch_add(piece.len() as u64, Relaxed);
            bytes.extend_from_slice(&piece);
        }
        Ok((bytes.into(), size))
    }

    /// The pauses grow, so many readers together slow down to what a store that throttles allows.
    pub async fn retry<T, F: Future<Output = Result<T, Error>>>(
        &self,
        patience: Duration,
        mut request: impl FnMut() -> F,
    ) -> Result<T, Error> {
        let patience = if self.rate.is_some() { patience } else { BRIEFLY / 4 };
        let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
        loop {
            match request().await {
                Err(Error::Generic { .. }) if began.elapsed() < patience => {}
                outcome => return outcome,
            }
            sleep(pause * u32::from(crate::random::<1>()[0]) / 255).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    pub async fn put(&self, path: &Path, bytes: Bytes) -> Result<Written> {
        let doubts = &AtomicU64::new(0);
        let attempt = || async {
            let outcome = self.writer.objects.put(path, bytes.clone().into()).await;
            outcome.inspect_err(|error| _ = doubts.fetch_add((!is_refusal(error)).into(), Relaxed))
        };
        // One failure is no outage, however long that try has taken.
        let put = async {
            match attempt().await {
                Err(Error::Generic { .. }) => self.retry(BRIEFLY, attempt).await,
                outcome => outcome,
            }
        };
        let outcome = match &self.rate {
            None => put.await,
            Some(rate) => {
                let assumed = rate.load(Relaxed);
                let limit = SILENCE + Duration::from_secs(bytes.len() as u64 / assumed);
                timeout(limit, put).await.map_err(|_| {
                    if limit > SILENCE {
                        rate.store(LEAST_RATE.max(assumed / 2), Relaxed);
                    }
                    anyhow!("it took over {} s", limit.as_secs())
                })?
            }
        };
        match (outcome, doubts.load(Relaxed)) {
            (Ok(_), 0) => Ok(Written::Once),
            (Ok(_), _) => Ok(Written::InDoubt),
            (Err(error), 0) => Err(Refused(error).into()),
            (Err(error), _) => Err(anyhow!("{error}")),
        }
    }
}

/// The status and the body of the store's answer. The library tells them only in its message.
pub fn answer_in(error: &Error) -> Option<(u16, String)> {
    let message = error.to_string();
    let (status, body) = message.split_once("non-2xx status code: ")?.1.split_once(' ')?;
    Some((status.parse().ok()?, body.to_owned()))
}

/// Whether the answer proves that a request has no effect, now or later.
///
/// No 5xx status does by itself, nor one that says that a connection was given up: a proxy sends those
/// also after it has passed the request on. S3's code for throttling comes only from the store.
fn is_refusal(error: &Error) -> bool {
    answer_in(error).is_some_and(|(status, body)| match status {
        400 | 401 | 403 | 404 | 409 | 429 => true,
        _ => body.contains("<Code>SlowDown"),
    })
}
