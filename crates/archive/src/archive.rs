//! An open archive: its label, its key, and its objects by name.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, stream};
use object_store::path::Path;
use object_store::{
    ListResult, OBJECT_STORE_COALESCE_DEFAULT, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    coalesce_ranges,
};
use serde::{Deserialize, Serialize};
use shardline_keys::{Key, Keyring};
use shardline_replication::ClusterId;

use crate::Place;
use crate::client::{BRIEFLY, Client, Written, answer_in};
use crate::format::label::{LABEL, Label};
use crate::format::seal::Seal;
use crate::place::Depth;

/// How long a failed read is tried again, since a restore would lose all its work.
const PATIENCE: Duration = Duration::from_mins(5);
/// The same for the first, which fails also if the store's address is wrong.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);
/// The least for a request that goes on with a listing or a deletion, which the caller would have to begin again.
const MIDWAY_PATIENCE: Duration = Duration::from_secs(30);
/// The most that S3 takes in one request.
const NAMES_A_DELETE: usize = 1000;

/// All that it takes to open an archive. The key itself never leaves its machine.
#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Source {
    pub place: Place,
    pub key_file: Option<PathBuf>,
}

impl Source {
    pub fn keys(&self) -> Result<Option<Keyring>> {
        self.key_file.as_deref().map(Keyring::read).transpose()
    }

    /// Whether it is not the directory of a single backup.
    pub fn may_be_archive(&self) -> bool {
        match &self.place {
            Place::Directory(path) => [LABEL, "manifests"].iter().any(|it| path.join(it).exists()),
            Place::S3 { .. } => true,
        }
    }
}

/// The error for what is missing or damaged. Unlike a failed request, it says something of the archive.
#[derive(Debug)]
pub struct Lost(pub(crate) String);

impl std::fmt::Display for Lost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Lost {}

pub struct Archive {
    pub(crate) place: Place,
    client: Client,
    patience: Duration,
    label: Label,
    key: Option<Key>,
}

impl Archive {
    /// Begins an archive, or opens the one that this cluster has there already.
    pub async fn create(source: &Source, cluster: ClusterId, founded_with: u32) -> Result<Archive> {
        let (place, label) = (&source.place, Label::new(cluster, founded_with, source.keys()?));
        place.create()?;
        let (client, bytes) = (Client::open(place)?, label.encode());
        // Some stores ignore the condition, and a second label would spoil every object.
        match read(&client, place, LABEL, BRIEFLY).await {
            Err(error) if error.is::<Lost>() => {
                let path = Path::from(LABEL);
                let put = || {
                    let (store, bytes) = (&client.reader.objects, bytes.clone().into());
                    store.put_opts(&path, bytes, PutMode::Create.into()).map_err(retry_conflict)
                };
                match client.retry(BRIEFLY, put).await {
                    Ok(_) | Err(object_store::Error::AlreadyExists { .. }) => {}
                    Err(error) => bail!("could not write to {place}: {error}"),
                }
            }
            found => _ = found?,
        }
        let archive = Archive::open(source).await?;
        ensure!(archive.label.cluster == cluster, "{place} has the archive of another cluster");
        Ok(archive)
    }

    pub async fn open(source: &Source) -> Result<Archive> {
        Archive::open_with(source, PATIENCE).await
    }

    /// For a caller that reports failures, and tries again by itself.
    pub async fn open_impatiently(source: &Source) -> Result<Archive> {
        Archive::open_with(source, BRIEFLY).await
    }

    async fn open_with(source: &Source, patience: Duration) -> Result<Archive> {
        let (place, keys) = (source.place.clone(), source.keys()?);
        let client = Client::open(&place)?;
        let label = read_label(&client, &place, patience.min(FIRST_PATIENCE)).await?;
        let key = label.find_key(keys).with_context(|| format!("could not open {place}"))?;
        Ok(Archive { place, client, patience, label, key })
    }

    /// Has it add the bytes that it reads to a count, as they arrive.
    pub fn counting_in(mut self, received: Arc<AtomicU64>) -> Archive {
        self.client.received = received;
        self
    }

    pub fn cluster(&self) -> ClusterId {
        self.label.cluster
    }

    pub fn id(&self) -> u64 {
        self.label.id
    }

    /// How many partitions its cluster began with.
    pub fn founded_with(&self) -> u32 {
        self.label.founded_with
    }

    /// The nodes hold the key in memory, and would go on writing what nobody can read once it is destroyed.
    pub(crate) fn check_key_is_in(&self, source: &Source) -> Result<()> {
        let (Some(key), Some(keys)) = (&self.key, source.keys()?) else { return Ok(()) };
        ensure!(
            keys.iter().any(|it| it.id() == key.id()),
            "the key file no longer lists the key {}, without which {} cannot be restored. Put it \
             back, or stop the archive and begin one in a new place",
            key.id(),
            self.place
        );
        Ok(())
    }

    /// For an operator who begins to archive, and so expects the file's first key to be used.
    pub fn check_key_is_first_in(&self, source: &Source) -> Result<()> {
        let (Some(key), Some(keys)) = (&self.key, source.keys()?) else { return Ok(()) };
        ensure!(
            keys.first().id() == key.id(),
            "{} is under the key {} for life, which is not the first in the key file. To use the \
             first, give a new place. To go on with the old key, give a file that lists it first",
            self.place,
            key.id()
        );
        Ok(())
    }

    /// Writes would succeed in a directory that has been emptied, or is no longer mounted.
    pub(crate) async fn check_presence(&self) -> Result<()> {
        self.require_id(read_label(&self.client, &self.place, self.patience).await?.id)
    }

    pub fn require_id(&self, id: u64) -> Result<()> {
        ensure!(id == self.label.id, "{} now has another archive", self.place);
        Ok(())
    }

    pub(crate) fn seal(&self, name: &str) -> Seal {
        Seal::new(self.label.id, name, self.key.as_ref())
    }

    pub(crate) fn damaged(&self, name: &str) -> Error {
        Lost(format!("{}/{name} is damaged", self.place)).into()
    }

    /// The object appears whole or not at all, and is then durable.
    pub(crate) async fn put(&self, name: &str, bytes: impl Into<Bytes>) -> Result<Written> {
        let put = self.client.put(&Path::from(name), bytes.into()).await;
        put.with_context(|| format!("could not write {}/{name}", self.place))
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        read(&self.client, &self.place, name, self.patience).await
    }

    /// None if there is no such object.
    pub(crate) async fn length_of(&self, name: &str) -> Result<Option<u64>> {
        let path = Path::from(name);
        match self.retry(name, || self.client.reader.objects.head(&path)).await {
            Err(error) if error.is::<Lost>() => Ok(None),
            found => Ok(Some(found?.size)),
        }
    }

    /// Up to so many bytes from its start, and its size.
    pub(crate) async fn get_head(&self, name: &str, bytes: u64) -> Result<(Bytes, u64)> {
        let path = Path::from(name);
        let get = || async {
            let store = &self.client.reader.objects;
            match self.client.get(&path, Some(0..bytes)).await {
                // An empty object has no range.
                Err(_) if store.head(&path).await.is_ok_and(|it| it.size == 0) => {
                    Ok((Bytes::new(), 0))
                }
                outcome => outcome,
            }
        };
        self.retry(name, get).await
    }

    async fn retry<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        name: &str,
        request: impl FnMut() -> F,
    ) -> Result<T> {
        let outcome = self.client.retry(self.patience, request).await;
        outcome.map_err(|error| unreadable(&self.place, name, error))
    }

    /// They must lie within the object.
    pub(crate) async fn get_ranges(&self, name: &str, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let path = &Path::from(name);
        let get = |range: Range<u64>| {
            self.retry(name, move || self.client.get(path, Some(range.clone())).map_ok(|it| it.0))
        };
        coalesce_ranges(ranges, get, OBJECT_STORE_COALESCE_DEFAULT).await
    }

    /// What `pick` makes of the names in a folder and those within it.
    pub(crate) async fn list<T>(
        &self,
        folder: &str,
        pick: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>> {
        Ok(self.list_described(folder, pick).await?.into_iter().map(|(it, _)| it).collect())
    }

    /// The same, each with its length, and a tag that changes whenever its object does.
    pub(crate) async fn list_described<T>(
        &self,
        folder: &str,
        pick: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<(T, ObjectMeta)>> {
        let mut picked = Vec::new();
        let take = |page: ListResult| {
            let objects = page.objects.into_iter();
            picked.extend(objects.filter_map(|it| Some((pick(it.location.as_ref())?, it))));
        };
        self.for_each_page(folder, Depth::AllObjects, take).await.map(|()| picked)
    }

    pub(crate) async fn folders_in(&self, folder: &str) -> Result<Vec<String>> {
        let mut folders = Vec::new();
        let take =
            |page: ListResult| folders.extend(page.common_prefixes.into_iter().map(String::from));
        self.for_each_page(folder, Depth::Children, take).await.map(|()| folders)
    }

    /// Only a page that fails is asked for again. Among thousands, one nearly always does.
    async fn for_each_page(
        &self,
        folder: &str,
        depth: Depth,
        mut take: impl FnMut(ListResult),
    ) -> Result<()> {
        let (mut token, mut patience) = (None, self.patience);
        loop {
            let list = || self.client.reader.list_page(folder, depth, token.clone());
            let page = self.client.retry(patience, list).await;
            let page = page.map_err(|error| unreadable(&self.place, folder, error))?;
            take(page.result);
            (token, patience) = (page.page_token, patience.max(MIDWAY_PATIENCE));
            if token.is_none() {
                return Ok(());
            }
        }
    }

    /// Another node may have deleted some of them already.
    pub(crate) async fn delete(&self, names: Vec<String>) -> Result<()> {
        let mut patience = self.patience;
        for names in names.chunks(NAMES_A_DELETE) {
            let delete = || async {
                let paths = stream::iter(names.to_vec()).map(|name| Ok(Path::from(name)));
                let mut outcomes = self.client.reader.objects.delete_stream(paths.boxed());
                while let Some(outcome) = outcomes.next().await {
                    match outcome {
                        Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                        Err(error) => return Err(error),
                    }
                }
                Ok(())
            };
            let deleted = self.client.retry(patience, delete).await;
            deleted.map_err(|error| anyhow!("could not delete from {}: {error}", self.place))?;
            patience = patience.max(MIDWAY_PATIENCE);
        }
        Ok(())
    }
}

/// S3 answers 409 to a conditional write that races another, and asks for a retry. The library takes
/// that for an object that exists.
fn retry_conflict(error: object_store::Error) -> object_store::Error {
    match answer_in(&error) {
        Some((409, _)) => object_store::Error::Generic { store: "S3", source: error.into() },
        _ => error,
    }
}

async fn read(client: &Client, place: &Place, name: &str, patience: Duration) -> Result<Bytes> {
    let get = || async { Ok(client.get(&Path::from(name), None).await?.0) };
    client.retry(patience, get).await.map_err(|error| unreadable(place, name, error))
}

async fn read_label(client: &Client, place: &Place, patience: Duration) -> Result<Label> {
    Label::decode(&read(client, place, LABEL, patience).await?)
        .map_err(|it| anyhow!("{place}/{LABEL} {it}"))
}

fn unreadable(place: &Place, name: &str, error: object_store::Error) -> Error {
    match error {
        object_store::Error::NotFound { .. } => Lost(format!("{place}/{name} is missing")).into(),
        error => anyhow!("could not read {place}/{name}: {error}"),
    }
}
