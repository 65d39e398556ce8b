//! The files of a backup: `manifest.json`, a file of rows for each table, and `SHA256SUMS`.
//!
//! `SHA256SUMS` covers all the others and is written last, once they are synced, so a backup that
//! was cut short never looks whole. `sha256sum --check` reads it too. The manifest holds password
//! verifiers, so only the owner may enter the directory.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::{self, DirBuilder, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use ring::digest::{self, SHA256};
use serde::{Deserialize, Serialize};

const MANIFEST: &str = "manifest.json";
const SUMS: &str = "SHA256SUMS";
const FORMAT: u32 = 1;
const BUFFER_BYTES: usize = 1 << 20;

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Manifest {
    format: u32,
    pub taken_at: String,
    /// SQL to run before the rows are loaded.
    pub before: Vec<String>,
    pub tables: Vec<Table>,
    /// SQL to run afterwards: foreign keys, sequences' positions, privileges.
    pub after: Vec<String>,
    /// The cluster's other databases. Each has a backup of its own, in a directory within this one.
    #[serde(default)]
    pub databases: Vec<String>,
    /// The database, if only that one was asked for.
    #[serde(default)]
    pub only: Option<String>,
    /// The roles, quoted for SQL, unless this is the first database, whose statements make them.
    #[serde(default)]
    pub roles: Vec<String>,
    /// Why some tables lack rows.
    #[serde(default)]
    pub unread: Vec<String>,
    /// The OID of the database that was read, while the backup is being taken.
    #[serde(skip)]
    pub source: Option<i64>,
}

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Table {
    /// Quoted for SQL.
    pub name: String,
    /// Those in the file, quoted for SQL. An earlier release has saved all that are not generated.
    #[serde(default)]
    pub columns: String,
    pub rows: u64,
    pub bytes: u64,
    /// Whether the rehearsal could not make it.
    #[serde(skip)]
    pub is_left_out: bool,
}

impl Table {
    pub fn copy_statement(&self) -> String {
        match &*self.columns {
            "" => format!("COPY {} FROM STDIN", self.name),
            columns => format!("COPY {} ({columns}) FROM STDIN", self.name),
        }
    }
}

impl Manifest {
    pub fn new(taken_at: String) -> Manifest {
        Manifest { format: FORMAT, taken_at, ..Manifest::default() }
    }

    /// Whether it has the roles and the other databases. It then ends with the superuser's password.
    pub fn is_of_cluster(&self) -> bool {
        self.after.last().is_some_and(|sql| sql.starts_with("ALTER ROLE "))
    }

    /// Whether it is from a release that had neither schemas nor owners. Only those wrote this.
    pub fn predates_schemas(&self) -> bool {
        self.before.iter().any(|it| it == "REVOKE ALL ON ALL ROUTINES IN SCHEMA public FROM PUBLIC")
    }

    /// Where its names are found. Before there were schemas only superusers made objects, so no
    /// lesser role's function can be on that path.
    pub fn search_path(&self) -> &'static str {
        if self.predates_schemas() { "public" } else { "" }
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes).sum()
    }
}

impl fmt::Display for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = HumanCount(self.tables.iter().map(|table| table.rows).sum());
        let (tables, bytes) = (self.tables.len(), HumanBytes(self.bytes()));
        write!(f, "{rows} rows of {tables} tables ({bytes}) as of {}", self.taken_at)?;
        match &self.databases[..] {
            [] => self.only.iter().try_for_each(|it| write!(f, ", of the database {it} alone")),
            others => write!(f, ", and the other databases ({})", others.join(", ")),
        }
    }
}

/// Files are numbered, since a table's name may hold any character.
fn rows_file(table: usize) -> String {
    format!("table-{table}.copy")
}

pub fn database_dir(dir: &Path, database: usize) -> PathBuf {
    dir.join(format!("database-{database}"))
}

/// A backup that is being written.
pub struct Draft {
    dir: PathBuf,
    sums: String,
}

pub struct Output {
    name: String,
    file: BufWriter<File>,
    digest: digest::Context,
}

impl Output {
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.digest.update(bytes);
        self.file.write_all(bytes).with_context(|| format!("could not write {}", self.name))
    }
}

impl Draft {
    pub fn create(dir: &Path) -> Result<Draft> {
        let created = DirBuilder::new().mode(0o700).create(dir);
        created.with_context(|| format!("could not create {}", dir.display()))?;
        Ok(Draft { dir: dir.canonicalize()?, sums: String::new() })
    }

    pub fn open_rows(&self, table: usize) -> Result<Output> {
        self.open(rows_file(table))
    }

    fn open(&self, name: String) -> Result<Output> {
        let file = BufWriter::with_capacity(BUFFER_BYTES, File::create(self.dir.join(&name))?);
        Ok(Output { name, file, digest: digest::Context::new(&SHA256) })
    }

    pub fn close(&mut self, output: Output) -> Result<()> {
        output.file.into_inner()?.sync_all()?;
        self.sums += &format!("{}  {}\n", hex::encode(output.digest.finish()), output.name);
        Ok(())
    }

    pub fn finish(mut self, manifest: &Manifest) -> Result<()> {
        self.write(MANIFEST, &serde_json::to_vec_pretty(manifest)?)?;
        self.write(SUMS, self.sums.clone().as_bytes())?;
        self.dir.ancestors().take(2).try_for_each(|dir| Ok(File::open(dir)?.sync_all()?))
    }

    fn write(&mut self, name: &str, bytes: &[u8]) -> Result<()> {
        let mut output = self.open(name.to_owned())?;
        output.write(bytes)?;
        self.close(output)
    }
}

/// A backup of which every byte has been checked.
pub struct Archive {
    dir: PathBuf,
    pub manifest: Manifest,
    /// One for each of the manifest's `databases`.
    pub others: Vec<Archive>,
}

impl Archive {
    pub fn open(dir: &Path) -> Result<Archive> {
        let manifest = check(dir).with_context(|| {
            format!("{} is not a whole backup, so nothing was changed", dir.display())
        })?;
        let others = (0..manifest.databases.len()).map(|it| Archive::open(&database_dir(dir, it)));
        Ok(Archive { dir: dir.to_owned(), others: others.collect::<Result<_>>()?, manifest })
    }

    /// For a backup that has just been written, whose bytes need no check.
    pub fn open_unchecked(dir: &Path) -> Result<Archive> {
        let manifest: Manifest = serde_json::from_reader(read(dir, MANIFEST)?)?;
        let others = (0..manifest.databases.len()).map(|it| database_dir(dir, it));
        let others = others.map(|dir| Archive::open_unchecked(&dir)).collect::<Result<_>>()?;
        Ok(Archive { dir: dir.to_owned(), others, manifest })
    }

    pub fn rows(&self, table: usize) -> Result<impl BufRead + use<>> {
        read(&self.dir, &rows_file(table))
    }
}

fn read(dir: &Path, name: &str) -> Result<BufReader<File>> {
    let file = File::open(dir.join(name)).with_context(|| format!("could not read {name}"))?;
    Ok(BufReader::with_capacity(BUFFER_BYTES, file))
}

fn check(dir: &Path) -> Result<Manifest> {
    let sums = fs::read_to_string(dir.join(SUMS)).context("could not read SHA256SUMS")?;
    let lines = sums.lines().filter_map(|line| line.split_once("  "));
    let sums: BTreeMap<_, _> = lines.map(|(sum, name)| (name, sum)).collect();
    let progress = crate::progress("checking", 0);
    let check_file = |name: &str| {
        let mut file = progress.wrap_read(read(dir, name)?);
        let mut digest = digest::Context::new(&SHA256);
        while let bytes @ [_, ..] = file.fill_buf()? {
            let count = bytes.len();
            digest.update(bytes);
            file.consume(count);
        }
        let matches = sums.get(name) == Some(&hex::encode(digest.finish()).as_str());
        ensure!(matches, "{name} does not match its checksum");
        Ok(())
    };

    check_file(MANIFEST)?;
    let manifest: Manifest = serde_json::from_reader(read(dir, MANIFEST)?)?;
    ensure!(manifest.format == FORMAT, "it has format {}, not {FORMAT}", manifest.format);
    progress.set_length(manifest.bytes());
    (0..manifest.tables.len()).try_for_each(|table| check_file(&rows_file(table)))?;
    Ok(manifest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_or_missing_file_is_noticed() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path().join("backup");
        let mut draft = Draft::create(&dir).unwrap();
        let mut rows = draft.open_rows(0).unwrap();
        rows.write(b"1\tone\n2\ttwo\n").unwrap();
        draft.close(rows).unwrap();
        assert!(Archive::open(&dir).is_err(), "it is not finished");
        draft
            .finish(&Manifest { tables: vec![Table::default()], ..Manifest::new("now".into()) })
            .unwrap();

        for name in [MANIFEST, SUMS, &rows_file(0)] {
            let path = dir.join(name);
            let good = fs::read(&path).unwrap();
            for position in 0..good.len() {
                let mut bad = good.clone();
                bad[position] ^= 1;
                fs::write(&path, bad).unwrap();
                assert!(Archive::open(&dir).is_err(), "byte {position} of {name}");
            }
            fs::remove_file(&path).unwrap();
            assert!(Archive::open(&dir).is_err(), "without {name}");
            fs::write(&path, good).unwrap();
        }
        assert!(Archive::open(&dir).is_ok());
        assert!(Draft::create(&dir).is_err(), "a backup is never overwritten");
    }
}
