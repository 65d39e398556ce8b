//! A directory's objects are written as `NAME#N`, and then renamed. A crash leaves that file with its rows, and
//! the library's listings hide it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

use crate::Place;
use crate::format::base::BASES;
use crate::format::files::{FILES, LISTS};
use crate::format::manifest::MANIFESTS;
use crate::format::segment::SEGMENTS;

/// Deletes those that nobody has written to for so long. A writer that wakes after that fails, and tries again.
pub async fn delete_abandoned(place: &Place, age: Duration) -> Result<()> {
    let Place::Directory(root) = place.clone() else { return Ok(()) };
    let folders = [BASES, FILES, LISTS, MANIFESTS, SEGMENTS];
    let work = move || folders.iter().try_for_each(|it| sweep(&root.join(it), age));
    let outcome = tokio::task::spawn_blocking(work).await?;
    outcome.with_context(|| format!("could not delete from {place}"))
}

fn is_staging(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}

/// Any entry may be renamed or deleted meanwhile.
fn unless_gone(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn sweep(folder: &Path, age: Duration) -> io::Result<()> {
    let visit = |entry: fs::DirEntry| {
        if entry.file_type()?.is_dir() {
            sweep(&entry.path(), age)?;
        } else if is_staging(&entry.file_name().to_string_lossy())
            && entry.metadata()?.modified()?.elapsed().is_ok_and(|it| it > age)
        {
            fs::remove_file(entry.path())?;
            // It fails unless that was the last.
            _ = fs::remove_dir(folder);
        }
        Ok(())
    };
    unless_gone(
        fs::read_dir(folder)
            .and_then(|mut all| all.try_for_each(|it| unless_gone(it.and_then(visit)))),
    )
}
