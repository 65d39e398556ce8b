//! How a cluster hears that its standby has been promoted: by an object that the standby leaves in the archive.

use anyhow::Result;

use crate::{Archive, Lost};

/// Since cluster version 7. Earlier releases never look for it.
const PROMOTION: &str = "promotion";

impl Archive {
    pub async fn mark_promotion(&self) -> Result<()> {
        self.check_presence().await?;
        self.put(PROMOTION, self.seal(PROMOTION).close(0, &[])).await?;
        self.check_presence().await
    }

    /// A mark that was made for another archive, or without this one's key, does not count.
    pub async fn has_promotion(&self) -> Result<bool> {
        match self.get(PROMOTION).await {
            Err(error) if error.is::<Lost>() => Ok(false),
            found => Ok(self.seal(PROMOTION).open(0, &found?).is_some()),
        }
    }
}
