//! The object that makes a place an archive. It is never encrypted, and only its format changes.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use shardline_replication::ClusterId;

use super::encode;
use super::seal::{Key, Seal};

pub const LABEL: &str = "label";
const HEADING: &[u8] = b"Shardline archive, format ";
/// Its records and rows are those of cluster version 4. Release 0.4 reads no other.
const FIRST_FORMAT: &[u8] = b"1\n";
/// Its manifests may name later versions.
const VERSIONED_FORMAT: &[u8] = b"2\n";

#[derive(Deserialize, Serialize)]
pub struct Label {
    pub id: u64,
    pub cluster: ClusterId,
    pub founded_with: u32,
    /// An empty block that only the right key opens.
    key_check: Option<Vec<u8>>,
    #[serde(skip)]
    pub is_versioned: bool,
}

impl Label {
    pub fn new(cluster: ClusterId, founded_with: u32, key: Option<Key>) -> Label {
        let id = crate::random_id();
        let key_check = key.map(|key| Seal::new(id, LABEL, Some(&key)).close(0, &[]));
        Label { id, cluster, founded_with, key_check, is_versioned: false }
    }

    pub fn encode(&self) -> Vec<u8> {
        let format = if self.is_versioned { VERSIONED_FORMAT } else { FIRST_FORMAT };
        [HEADING, format, &Seal::new(0, LABEL, None).close(0, &encode(self))].concat()
    }

    pub fn decode(bytes: &[u8]) -> Result<Label> {
        let rest = bytes.strip_prefix(HEADING).context("is damaged")?;
        let versioned = rest.strip_prefix(VERSIONED_FORMAT);
        let block = versioned.or(rest.strip_prefix(FIRST_FORMAT));
        let block = block.context("was written by a later release")?;
        let label = Seal::new(0, LABEL, None).decode(block).context("is damaged")?;
        Ok(Label { is_versioned: versioned.is_some(), ..label })
    }

    pub fn check_key(&self, key: Option<&Key>) -> Result<()> {
        match (&self.key_check, key) {
            (None, None) => {}
            (None, Some(_)) => bail!("it is not encrypted, so it takes no --key-file"),
            (Some(_), None) => bail!("it is encrypted; give its --key-file"),
            (Some(check), key) => ensure!(
                Seal::new(self.id, LABEL, key).open(0, check).is_some(),
                "it was encrypted with another key"
            ),
        }
        Ok(())
    }
}
