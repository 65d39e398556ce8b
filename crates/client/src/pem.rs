//! Reads certificates and keys, however an editor has saved them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;

pub fn read_file(path: &Path) -> Result<String> {
    let text =
        fs::read_to_string(path).with_context(|| format!("could not read {}", path.display()))?;
    Ok(text.replace('\u{FEFF}', ""))
}

/// At least one.
pub fn read_pem<T: PemObject>(path: &Path) -> Result<Vec<T>> {
    let all: Result<Vec<T>, _> = T::pem_slice_iter(read_file(path)?.as_bytes()).collect();
    // The parser's own message may quote the file, which may be a key.
    (all.ok().filter(|all| !all.is_empty()))
        .with_context(|| format!("{} is not in PEM form", path.display()))
}
