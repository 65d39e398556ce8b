//! The object that makes a place an archive. It is never encrypted, and never changes.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use shardline_keys::{Key, Keyring};
use shardline_replication::ClusterId;

use super::encode;
use super::seal::Seal;

pub const LABEL: &str = "label";
const HEADING: &[u8] = b"Shardline archive, format ";
/// Releases 0.4 and 0.5 began an archive with this one. Only its number differs.
const FIRST_FORMAT: &[u8] = b"1\n";
const FORMAT: &[u8] = b"2\n";

#[derive(Deserialize, Serialize)]
pub struct Label {
    pub id: u64,
    pub cluster: ClusterId,
    pub founded_with: u32,
    /// An empty block that only the right key opens.
    key_check: Option<Vec<u8>>,
}

impl Label {
    pub fn new(cluster: ClusterId, founded_with: u32, keys: Option<Keyring>) -> Label {
        let id = crate::random_id();
        let key_check = keys.map(|it| Seal::new(id, LABEL, Some(it.first())).close(0, &[]));
        Label { id, cluster, founded_with, key_check }
    }

    pub fn encode(&self) -> Vec<u8> {
        [HEADING, FORMAT, &Seal::new(0, LABEL, None).close(0, &encode(self))].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Label> {
        let rest = bytes.strip_prefix(HEADING).context("is damaged")?;
        let block = rest.strip_prefix(FORMAT).or(rest.strip_prefix(FIRST_FORMAT));
        let block = block.context("was written by a later release")?;
        Seal::new(0, LABEL, None).decode(block).context("is damaged")
    }

    /// An archive keeps its key for life, wherever the key file lists that now.
    pub fn find_key(&self, keys: Option<Keyring>) -> Result<Option<Key>> {
        match (&self.key_check, keys) {
            (None, None) => Ok(None),
            (None, Some(_)) => bail!("it is not encrypted, so it takes no --key-file"),
            (Some(_), None) => bail!("it is encrypted; give its --key-file"),
            (Some(check), Some(keys)) => {
                let opens =
                    |key: &&Key| Seal::new(self.id, LABEL, Some(key)).open(0, check).is_some();
                let key = keys.iter().find(opens).context("it was encrypted with another key")?;
                Ok(Some(key.clone()))
            }
        }
    }
}
