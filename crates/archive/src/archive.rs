//! An open archive: its label, its key, and its objects by name.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use serde::{Deserialize, Serialize};
use shardline_replication::ClusterId;

use crate::Place;
use crate::format::label::{LABEL, Label};
use crate::format::seal::{Key, Seal};

/// All that it takes to open an archive. The key itself never leaves its machine.
#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Source {
    pub place: Place,
    pub key_file: Option<PathBuf>,
}

impl Source {
    fn key(&self) -> Result<Option<Key>> {
        self.key_file.as_deref().map(Key::read).transpose()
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
    store: Arc<dyn ObjectStore>,
    label: Label,
    key: Option<Key>,
}

impl Archive {
    /// Begins an archive, or opens the one that this cluster has there already.
    pub async fn create(source: &Source, cluster: ClusterId, founded_with: u32) -> Result<Archive> {
        let (place, label) = (&source.place, Label::new(cluster, founded_with, source.key()?));
        place.create()?;
        let (store, bytes) = (place.open()?, label.encode());
        // Some stores ignore the condition, and a second label would spoil every object.
        match read(&*store, place, LABEL).await {
            Err(error) if error.is::<Lost>() => {
                match store.put_opts(&Path::from(LABEL), bytes.into(), PutMode::Create.into()).await
                {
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
        let (place, key) = (source.place.clone(), source.key()?);
        let store = place.open()?;
        let label = read_label(&*store, &place).await?;
        label.check_key(key.as_ref()).with_context(|| format!("could not open {place}"))?;
        Ok(Archive { place, store, label, key })
    }

    pub fn id(&self) -> u64 {
        self.label.id
    }

    /// How many partitions its cluster began with.
    pub fn founded_with(&self) -> u32 {
        self.label.founded_with
    }

    /// Writes would succeed in a directory that has been emptied, or is no longer mounted.
    pub(crate) async fn check_presence(&self) -> Result<()> {
        self.require_id(read_label(&*self.store, &self.place).await?.id)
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
    pub(crate) async fn put(&self, name: &str, bytes: impl Into<Bytes>) -> Result<()> {
        let put = self.store.put(&Path::from(name), bytes.into().into()).await;
        put.map(drop).map_err(|error| anyhow!("could not write {}/{name}: {error}", self.place))
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        read(&*self.store, &self.place, name).await
    }

    /// Up to so many bytes from its start, and its size.
    pub(crate) async fn get_head(&self, name: &str, bytes: u64) -> Result<(Bytes, u64)> {
        let (path, options) = (Path::from(name), GetOptions::new().with_range(Some(0..bytes)));
        let get = async {
            let got = self.store.get_opts(&path, options).await?;
            let size = got.meta.size;
            Ok((got.bytes().await?, size))
        };
        match get.await {
            // An empty object has no range.
            Err(_) if self.store.head(&path).await.is_ok_and(|it| it.size == 0) => {
                Err(self.damaged(name))
            }
            got => got.map_err(|error| unreadable(&self.place, name, error)),
        }
    }

    /// They must lie within the object.
    pub(crate) async fn get_ranges(&self, name: &str, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let got = self.store.get_ranges(&Path::from(name), ranges).await;
        got.map_err(|error| unreadable(&self.place, name, error))
    }

    /// What `pick` makes of the names in a folder and those within it.
    pub(crate) async fn list<T>(
        &self,
        folder: &str,
        pick: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<T>> {
        Ok(self.list_tagged(folder, pick).await?.into_iter().map(|(it, _)| it).collect())
    }

    /// The same, each with a tag that changes whenever its object does.
    pub(crate) async fn list_tagged<T>(
        &self,
        folder: &str,
        pick: impl Fn(&str) -> Option<T>,
    ) -> Result<Vec<(T, Option<String>)>> {
        let objects = self.store.list(Some(&Path::from(folder)));
        let picked = objects.try_filter_map(|it| {
            std::future::ready(Ok(pick(it.location.as_ref()).zip(Some(it.e_tag))))
        });
        picked.try_collect().await.map_err(|error| unreadable(&self.place, folder, error))
    }

    pub(crate) async fn folders_in(&self, folder: &str) -> Result<Vec<String>> {
        let listed = self.store.list_with_delimiter(Some(&Path::from(folder))).await;
        let listed = listed.map_err(|error| unreadable(&self.place, folder, error))?;
        Ok(listed.common_prefixes.into_iter().map(String::from).collect())
    }

    /// Another node may have deleted some of them already.
    pub(crate) async fn delete(&self, names: Vec<String>) -> Result<()> {
        let paths = stream::iter(names).map(|name| Ok(Path::from(name)));
        let mut outcomes = self.store.delete_stream(paths.boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => bail!("could not delete from {}: {error}", self.place),
            }
        }
        Ok(())
    }
}

async fn read(store: &dyn ObjectStore, place: &Place, name: &str) -> Result<Bytes> {
    let got = async { store.get(&Path::from(name)).await?.bytes().await };
    got.await.map_err(|error| unreadable(place, name, error))
}

async fn read_label(store: &dyn ObjectStore, place: &Place) -> Result<Label> {
    Label::decode(&read(store, place, LABEL).await?).map_err(|it| anyhow!("{place}/{LABEL} {it}"))
}

fn unreadable(place: &Place, name: &str, error: object_store::Error) -> Error {
    match error {
        object_store::Error::NotFound { .. } => Lost(format!("{place}/{name} is missing")).into(),
        error => anyhow!("could not read {place}/{name}: {error}"),
    }
}
