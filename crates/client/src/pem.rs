//! Reads certificates and keys, however an editor has saved them.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustls::pki_types::pem::PemObject;

/// With plain line ends. What is not UTF-8 becomes U+FFFD, which does no harm in a comment.
pub fn read_file(path: &Path) -> Result<String> {
    let bytes = fs::read(path).with_context(|| format!("could not read {}", path.display()))?;
    let is_utf16 = matches!(bytes[..], [0xFF, 0xFE, ..] | [0xFE, 0xFF, ..]);
    ensure!(!is_utf16, "could not read {}: it is in UTF-16, so save it as UTF-8", path.display());
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.replace('\u{FEFF}', "").replace("\r\n", "\n").replace('\r', "\n"))
}

/// At least one.
pub fn read_pem<T: PemObject>(path: &Path) -> Result<Vec<T>> {
    let all: Result<Vec<T>, _> = T::pem_slice_iter(read_file(path)?.as_bytes()).collect();
    // The parser's own message may quote the file, which may be a key.
    (all.ok().filter(|all| !all.is_empty()))
        .with_context(|| format!("{} is not in PEM form", path.display()))
}
