//! The tokens that a node's HTTP port takes, each with a name and a right.
//!
//! `admin.token` and `monitor.token` are shared, and go by their files' names. Any other is one line of
//! `tokens.txt`, which has only its hash, so a node's files do not let anyone act under that name.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use base64::prelude::*;
use clap::ValueEnum;
use subtle::ConstantTimeEq;

use super::issue::{PUBLIC, SECRET, new_token, write};
use super::{AUTHORITY, MONITOR_TOKEN, NAMED_TOKENS, SHORTEST_TOKEN, TOKEN, read, read_token};

/// Has a folder for each named token, until that is handed to its holder.
const HOLDERS: &str = "holders";

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Right {
    /// Gives orders, and reads.
    Admin,
    /// Only reads.
    Monitor,
}

pub struct Token {
    pub name: String,
    pub right: Right,
    hash: Vec<u8>,
}

pub struct Tokens(Vec<Token>);

fn hash_of(secret: &str) -> Vec<u8> {
    ring::digest::digest(&ring::digest::SHA256, secret.as_bytes()).as_ref().to_vec()
}

impl Tokens {
    pub fn load(dir: &Path) -> Result<Tokens> {
        let mut tokens = Vec::new();
        for (name, right) in [(TOKEN, Right::Admin), (MONITOR_TOKEN, Right::Monitor)] {
            if right == Right::Admin || dir.join(name).exists() {
                let hash = hash_of(&read_token(dir, name)?);
                tokens.push(Token { name: name.into(), right, hash });
            }
        }
        tokens.extend(read_named(dir)?.into_iter().filter_map(|(_, token)| token));
        Ok(Tokens(tokens))
    }

    pub fn find(&self, offered: &str) -> Option<&Token> {
        let hash = hash_of(offered);
        self.0.iter().find(|it| it.hash.ct_eq(&hash).into())
    }

    /// Whether a word or a string of some JSON is a token.
    pub fn occur_in(&self, text: &str) -> bool {
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && !"-_".contains(it));
        words.chain(text.split('"')).any(|it| it.len() >= SHORTEST_TOKEN && self.find(it).is_some())
    }
}

fn check_name(name: &str) -> Result<()> {
    let is_allowed = |it: char| it.is_ascii_alphanumeric() || "._@-".contains(it);
    ensure!(
        name.starts_with(|it: char| it.is_ascii_alphanumeric())
            && name.len() <= 64
            && name.chars().all(is_allowed),
        "a name is a letter or a digit, and then up to 63 of those or of . _ @ -"
    );
    ensure!(![TOKEN, MONITOR_TOKEN].contains(&name), "that name is a shared token's");
    Ok(())
}

/// No error quotes the line, since someone may have put a secret there.
fn parse_line(line: &str) -> Result<Option<Token>> {
    let words = line.split('#').next().unwrap_or_default().split_whitespace();
    let (name, right, hash) = match Vec::from_iter(words)[..] {
        [] => return Ok(None),
        [name, right, hash] => (name, right, hash),
        _ => bail!("expected a name, a right and a hash"),
    };
    check_name(name)?;
    let right = Right::from_str(right, false).ok().context("a right is admin or monitor")?;
    let hash = hash.strip_prefix("sha256:").and_then(|it| BASE64_STANDARD.decode(it).ok());
    let hash = hash.filter(|it| it.len() == 32).context("a hash is sha256: and its base64")?;
    Ok(Some(Token { name: name.into(), right, hash }))
}

/// Each line, with its token if it has one.
fn read_named(dir: &Path) -> Result<Vec<(String, Option<Token>)>> {
    let path = dir.join(NAMED_TOKENS);
    let text = if path.try_exists()? { read(dir, NAMED_TOKENS)? } else { String::new() };
    let mut lines = Vec::<(String, Option<Token>)>::new();
    for (line, number) in text.lines().zip(1..) {
        let place = || format!("line {number} of {}", path.display());
        let token = parse_line(line).with_context(place)?;
        if let Some(Token { name, hash, .. }) = &token {
            let mut earlier = lines.iter().filter_map(|it| it.1.as_ref());
            let is_repeated = earlier.any(|it| it.name == *name || it.hash == *hash);
            ensure!(!is_repeated, "{} repeats a name or a hash", place());
        }
        lines.push((line.into(), token));
    }
    Ok(lines)
}

/// The file's text without a name's line, and whether it had one.
fn text_without(dir: &Path, name: &str) -> Result<(String, bool)> {
    check_name(name)?;
    let is_other =
        |(_, token): &(_, Option<Token>)| token.as_ref().is_none_or(|it| it.name != name);
    let (others, own): (Vec<_>, Vec<_>) = read_named(dir)?.into_iter().partition(is_other);
    Ok((others.into_iter().map(|(line, _)| line + "\n").collect(), !own.is_empty()))
}

/// Returns a new folder with all that the holder needs for `--certs`.
pub fn add_token(dir: &Path, name: &str, right: Right) -> Result<PathBuf> {
    let (authorities, (others, is_taken)) = (read(dir, AUTHORITY)?, text_without(dir, name)?);
    ensure!(!is_taken, "{name} has a token already; withdraw that first");
    let (secret, folder) = (new_token()?, dir.join(HOLDERS).join(name));
    remove_folder(&folder)?;
    (DirBuilder::new().recursive(true).mode(0o700).create(&folder))
        .with_context(|| format!("could not create {}", folder.display()))?;
    let (file, right) = match right {
        Right::Admin => (TOKEN, "admin"),
        Right::Monitor => (MONITOR_TOKEN, "monitor"),
    };
    write(&folder, AUTHORITY, &authorities, PUBLIC)?;
    write(&folder, file, &format!("{secret}\n"), SECRET)?;
    let hash = BASE64_STANDARD.encode(hash_of(&secret));
    replace_named(dir, &format!("{others}{name} {right} sha256:{hash}\n"))?;
    Ok(folder)
}

pub fn withdraw_token(dir: &Path, name: &str) -> Result<()> {
    let (others, was_there) = text_without(dir, name)?;
    ensure!(was_there, "{} has no token of that name", dir.join(NAMED_TOKENS).display());
    replace_named(dir, &others)?;
    remove_folder(&dir.join(HOLDERS).join(name))
}

/// A failure leaves the other holders their tokens.
fn replace_named(dir: &Path, text: &str) -> Result<()> {
    let draft = format!("{NAMED_TOKENS}.new");
    write(dir, &draft, text, SECRET)?;
    fs::rename(dir.join(draft), dir.join(NAMED_TOKENS))?;
    // A power cut must not bring a withdrawn token back.
    Ok(fs::File::open(dir)?.sync_all()?)
}

fn remove_folder(folder: &Path) -> Result<()> {
    let removed = if folder.exists() { fs::remove_dir_all(folder) } else { Ok(()) };
    removed.with_context(|| format!("could not remove {}", folder.display()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::certs::{DAY, make};

    #[test]
    fn the_file_is_read_as_editors_save_it_and_a_bad_line_is_named_but_not_quoted() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, file) = (dir.path(), dir.path().join(NAMED_TOKENS));
        make(dir, Vec::new(), DAY).unwrap();
        let secret = read_token(&add_token(dir, "ada", Right::Admin).unwrap(), TOKEN).unwrap();
        let line = fs::read_to_string(&file).unwrap().trim().replace(' ', "\t");
        fs::write(&file, format!("\u{FEFF}# On call\r\n\r\n{line} # until May")).unwrap();
        assert!(Tokens::load(dir).unwrap().find(&secret).is_some());
        fs::write(&file, [b"# On call at the caf\xE9\r", line.as_bytes(), b"\r"].concat()).unwrap();
        add_token(dir, "bob", Right::Monitor).unwrap();
        assert_eq!(Tokens::load(dir).unwrap().find(&secret).unwrap().name, "ada");
        assert!(add_token(dir, "ada", Right::Monitor).is_err());
        assert!(["../ada", "", TOKEN].iter().all(|it| add_token(dir, it, Right::Admin).is_err()));

        for bad in [&secret, &format!("eve admin {secret}"), &line.replace("admin", &secret), &line]
        {
            fs::write(&file, format!("{line}\n{bad}\n")).unwrap();
            let error = format!("{:#}", Tokens::load(dir).err().unwrap());
            assert!(error.contains("line 2 of") && !error.contains(&secret), "{error}");
        }
    }
}
