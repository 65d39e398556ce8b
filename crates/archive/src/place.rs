//! Where an archive is: in a directory that all nodes share, or in an S3 bucket.

use std::fmt;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::list::{PaginatedListOptions, PaginatedListResult, PaginatedListStore};
use object_store::local::LocalFileSystem;
use object_store::path::{DELIMITER, Path};
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ListResult, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};

use crate::credentials::Credentials;

/// Looks up an environment variable.
type Environment<'a> = &'a dyn Fn(&str) -> Option<String>;

/// It holds no secret and names no server. Both come from each process's own environment.
#[derive(Clone, Debug, Eq, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Place {
    Directory(PathBuf),
    S3 { bucket: String, prefix: String },
}

impl FromStr for Place {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Place> {
        let rest = match text.split_once("://") {
            None => return Ok(Place::Directory(std::path::absolute(text)?)),
            Some(("s3", rest)) => rest,
            Some(_) => bail!("expected a directory, or s3://BUCKET/PREFIX"),
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_allowed = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
        ensure!(
            bucket.starts_with(char::is_alphanumeric) && bucket.chars().all(is_allowed),
            "expected s3://BUCKET/PREFIX; the server and the credentials come from the environment"
        );
        Ok(Place::S3 { bucket: bucket.into(), prefix: Path::parse(prefix)?.to_string() })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Directory(path) => write!(f, "{}", path.display()),
            Place::S3 { bucket, prefix } if prefix.is_empty() => write!(f, "s3://{bucket}"),
            Place::S3 { bucket, prefix } => write!(f, "s3://{bucket}/{prefix}"),
        }
    }
}

impl Place {
    /// A new directory is private, since it will hold every row.
    pub(crate) fn create(&self) -> Result<()> {
        let Place::Directory(path) = self else { return Ok(()) };
        let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
        created.with_context(|| format!("could not create {self}"))
    }

    /// A request fails after `silence` without an answer, or without more of one. None is tried again.
    pub(crate) fn open(&self, silence: Option<Duration>) -> Result<Store> {
        match self {
            Place::Directory(path) => {
                std::fs::read_dir(path).with_context(|| format!("could not open {self}"))?;
                let files = LocalFileSystem::new_with_prefix(path)?;
                let objects = Arc::new(files.with_fsync(true).with_automatic_cleanup(true));
                Ok(Store { objects, bucket: None })
            }
            Place::S3 { bucket, prefix } => {
                let client = s3_client(&|name| std::env::var(name).ok(), silence)?;
                let (bucket, prefix) =
                    (client.with_bucket_name(bucket).build()?, Path::parse(prefix)?);
                let objects = Arc::new(PrefixStore::new(bucket.clone(), prefix.clone()));
                Ok(Store { objects, bucket: Some((bucket, prefix)) })
            }
        }
    }
}

/// An open place.
pub(crate) struct Store {
    pub objects: Arc<dyn ObjectStore>,
    /// With the place's prefix in it.
    bucket: Option<(AmazonS3, Path)>,
}

/// How much of a folder a listing has.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Depth {
    /// Its own objects and folders.
    Children,
    AllObjects,
}

impl Store {
    /// Makes one request, for the page that `token` names or else the first. A directory has one page.
    pub async fn list_page(
        &self,
        folder: &str,
        depth: Depth,
        token: Option<String>,
    ) -> object_store::Result<PaginatedListResult> {
        let Some((bucket, prefix)) = &self.bucket else {
            let folder = Some(&Path::from(folder));
            let result = match depth {
                Depth::Children => self.objects.list_with_delimiter(folder).await?,
                Depth::AllObjects => ListResult {
                    common_prefixes: Vec::new(),
                    objects: self.objects.list(folder).try_collect().await?,
                    extensions: Default::default(),
                },
            };
            return Ok(PaginatedListResult { result, page_token: None });
        };
        let delimiter = (depth == Depth::Children).then(|| DELIMITER.into());
        let options = PaginatedListOptions { delimiter, page_token: token, ..Default::default() };
        let folder = Path::from_iter(prefix.parts().chain(Path::from(folder).parts()));
        let mut page =
            bucket.list_paginated(Some(&format!("{folder}{DELIMITER}")), options).await?;
        let ListResult { objects, common_prefixes, .. } = &mut page.result;
        for path in objects.iter_mut().map(|it| &mut it.location).chain(common_prefixes) {
            *path = path.parts().skip(prefix.parts().count()).collect();
        }
        Ok(page)
    }
}

/// It always has credentials of its own. Without any, the library would ask the machine's metadata service.
fn s3_client(environment: Environment, silence: Option<Duration>) -> Result<AmazonS3Builder> {
    let optional = |name: &str| environment(name).filter(|value| !value.is_empty());
    let credentials = Credentials::named_in(optional)?;
    let region = optional("AWS_REGION").or_else(|| optional("AWS_DEFAULT_REGION"));
    let endpoint = optional("AWS_ENDPOINT_URL_S3").or_else(|| optional("AWS_ENDPOINT_URL"));
    // The library panics on what cannot go in a request's head, and a panic ends a node.
    ensure!(
        endpoint.iter().all(|it| it.bytes().all(|byte| byte.is_ascii_graphic()))
            && region.iter().all(|it| it.chars().all(|c| c.is_ascii_alphanumeric() || c == '-')),
        "an AWS_ variable in the environment has a character that it cannot have"
    );
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let provider = rustls::crypto::ring::default_provider();
    // It fails only if the process has one already.
    _ = provider.install_default();
    let options = ClientOptions::new().with_timeout_disabled();
    let mut client = AmazonS3Builder::new()
        .with_client_options(silence.into_iter().fold(options, ClientOptions::with_read_timeout))
        .with_credentials(Arc::new(credentials))
        // A bucket with Object Lock takes no object without one.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    if let Some(region) = region {
        client = client.with_region(region);
    }
    if let Some(endpoint) = endpoint {
        let url = (reqwest::Url::parse(&endpoint).ok())
            .filter(|url| ["http", "https"].contains(&url.scheme()))
            .context("AWS_ENDPOINT_URL is not an http:// or https:// address")?;
        client = client.with_allow_http(url.scheme() == "http").with_endpoint(url);
    }
    Ok(client)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_has_no_secret_and_names_no_server() {
        assert_eq!("s3://b/x/y/".parse::<Place>().unwrap().to_string(), "s3://b/x/y");
        for text in
            ["s3://key:secret@b/x", "s3://host:9000/b", "s3://", "s3://b/../x", "http://b", ""]
        {
            assert!(text.parse::<Place>().is_err(), "{text}");
        }
    }

    /// No client is built here, so nothing could be sent.
    #[test]
    fn s3_takes_its_credentials_only_from_the_environment() {
        for missing in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            for value in [None, Some(String::new())] {
                let environment = |name: &str| match name == missing {
                    true => value.clone(),
                    false => name.contains("ACCESS_KEY").then(|| "x".into()),
                };
                assert!(s3_client(&environment, None).unwrap_err().to_string().contains(missing));
            }
        }
    }
}
