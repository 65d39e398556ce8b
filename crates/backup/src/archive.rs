//! The files of a backup: `manifest.json`, a file of rows for each table, and `SHA256SUMS`.
//!
//! `SHA256SUMS` covers all the others and is written last, once they are synced, so a backup that
//! was cut short never looks whole. `sha256sum --check` reads it too. The manifest holds password
//! verifiers, so only the owner may enter the directory. With a key, all but `SHA256SUMS` are
//! [encrypted](crate::encryption), and the sums are of the ciphertext.
//!
//! Each other database is a backup of its own, in a directory within the first. The first one's
//! `SHA256SUMS` lists its files too, and the manifest has the digest of its `SHA256SUMS`. So no file of
//! another backup can stand in for one of this, and a key vouches for that.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::{self, DirBuilder, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use ring::digest::{self, SHA256};
use serde::{Deserialize, Serialize};
use shardline_keys::Keyring;
use shardline_value::{Type, Value, quote_identifier};

use crate::encryption::{Encrypting, Secret, read_heading};
use crate::order::Ending;
use crate::statement::{items, made_role, split_at_database, unquoted};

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
    /// The digest of each one's `SHA256SUMS`. Release 0.6 wrote none.
    #[serde(default)]
    pub database_sums: Vec<String>,
    /// The database, if only that one was asked for.
    #[serde(default)]
    pub only: Option<String>,
    /// The database's own owner, privileges and settings, as what stands around `DATABASE name` in
    /// each statement. In the files of a whole cluster, the first manifest has those statements instead.
    #[serde(default)]
    pub about: Vec<(String, String)>,
    /// The roles, quoted for SQL, unless this is the first database, whose statements make them.
    #[serde(default)]
    pub roles: Vec<String>,
    /// Why some tables lack rows.
    #[serde(default)]
    pub unread: Vec<String>,
    /// The OID of the database that was read, while the backup is being taken.
    #[serde(skip)]
    pub source: Option<i64>,
    /// The sums of the other databases' own manifests.
    #[serde(skip)]
    pub in_others: Totals,
    /// What has been [taken out](crate::order) of `before` and `after`.
    #[serde(skip)]
    pub ending: Ending,
    /// The statements that the rehearsal could not run.
    #[serde(skip)]
    pub left_out: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Totals {
    tables: usize,
    rows: u64,
    bytes: u64,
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
    /// The positions of the file's fields that it has no column for.
    #[serde(skip)]
    pub missing_fields: Vec<usize>,
}

impl Table {
    pub fn copy_statement(&self) -> String {
        match &self.kept(items(&self.columns))[..] {
            [] => format!("COPY {} FROM STDIN", self.name),
            columns => format!("COPY {} ({}) FROM STDIN", self.name, columns.join(", ")),
        }
    }

    /// What that statement takes of some lines of the file.
    pub fn taken_of(&self, lines: &[&[u8]]) -> Vec<u8> {
        if self.missing_fields.is_empty() {
            return lines.concat();
        }
        let mut taken = Vec::new();
        for line in lines {
            let fields = line.strip_suffix(b"\n").unwrap_or(line).split(|&byte| byte == b'\t');
            taken.extend(self.kept(fields).join(&b'\t'));
            taken.push(b'\n');
        }
        taken
    }

    fn kept<T>(&self, fields: impl IntoIterator<Item = T>) -> Vec<T> {
        let fields = fields.into_iter().enumerate();
        fields.filter(|it| !self.missing_fields.contains(&it.0)).map(|it| it.1).collect()
    }
}

impl Manifest {
    pub fn new(taken_at: String) -> Manifest {
        Manifest { format: FORMAT, taken_at, ..Manifest::default() }
    }

    /// Whether it has the roles and the other databases. It then ends with the superuser's password.
    pub fn is_of_cluster(&self) -> bool {
        let last = self.ending.password.as_ref().or(self.after.last());
        last.is_some_and(|sql| sql.starts_with("ALTER ROLE "))
    }

    /// What its statements say about a database, in the form of `about`.
    fn statements_about(&self, database: &str) -> Vec<(String, String)> {
        let (all, name) = (self.before.iter().chain(&self.after), quote_identifier(database));
        let about = all.filter_map(|sql| split_at_database(sql, &name));
        about.map(|(head, tail)| (head.into(), tail.into())).collect()
    }

    /// The literal for the time zone that the database has stored.
    pub fn time_zone(&self) -> Option<&str> {
        let mut settings =
            self.about.iter().filter_map(|it| it.1.strip_prefix("SET ")?.split_once(" TO "));
        settings.find(|it| unquoted(it.0).eq_ignore_ascii_case("timezone")).map(|it| it.1)
    }

    fn instant(&self) -> Option<i64> {
        match Value::from_text(&self.taken_at, Type::TIMESTAMPTZ, &Default::default()) {
            Ok(Value::TimestampTz(instant)) => Some(instant),
            _ => None,
        }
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

    pub fn count_other(&mut self, other: &Manifest) {
        self.in_others = other.added_to(self.in_others);
    }

    fn added_to(&self, sums: Totals) -> Totals {
        Totals {
            tables: sums.tables + self.tables.len(),
            rows: sums.rows + self.tables.iter().map(|table| table.rows).sum::<u64>(),
            bytes: sums.bytes + self.bytes(),
        }
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes).sum()
    }
}

impl fmt::Display for Manifest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Totals { tables, rows, bytes } = self.added_to(self.in_others);
        let (rows, bytes) = (HumanCount(rows), HumanBytes(bytes));
        write!(f, "{rows} rows of {tables} tables ({bytes}) as of {}", self.taken_at)?;
        match &self.databases[..] {
            [] => self.only.iter().try_for_each(|it| write!(f, ", of the database {it} alone")),
            others => write!(f, ", the other databases ({}) included", others.join(", ")),
        }
    }
}

/// Files are numbered, since a table's name may hold any character.
fn rows_file(table: usize) -> String {
    format!("table-{table}.copy")
}

pub fn database_dir(dir: &Path, database: usize) -> PathBuf {
    dir.join(database_dir_name(database))
}

fn database_dir_name(database: usize) -> String {
    format!("database-{database}")
}

fn digest_of(text: &str) -> String {
    hex::encode(digest::digest(&SHA256, text.as_bytes()))
}

/// A backup that is being written.
pub struct Draft {
    dir: PathBuf,
    sums: String,
    secret: Option<Secret>,
}

pub struct Output {
    name: String,
    file: Summed,
    encrypting: Option<Encrypting>,
}

struct Summed {
    file: BufWriter<File>,
    digest: digest::Context,
}

impl Write for Summed {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.file.write(bytes).inspect(|&count| self.digest.update(&bytes[..count]))
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.file.flush()
    }
}

impl Output {
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let written = match &mut self.encrypting {
            Some(encrypting) => encrypting.write(bytes, &mut self.file),
            None => self.file.write_all(bytes),
        };
        written.with_context(|| format!("could not write {}", self.name))
    }
}

impl Draft {
    pub fn create(dir: &Path, keys: Option<&Keyring>) -> Result<Draft> {
        let created = DirBuilder::new().mode(0o700).create(dir);
        created.with_context(|| format!("could not create {}", dir.display()))?;
        let mut backup = [0; _];
        getrandom::fill(&mut backup)?;
        let secret = keys.map(|it| Secret { keys: it.clone(), backup });
        Ok(Draft { dir: dir.canonicalize()?, sums: String::new(), secret })
    }

    pub fn open_rows(&self, table: usize) -> Result<Output> {
        self.open(rows_file(table))
    }

    fn open(&self, name: String) -> Result<Output> {
        let file = BufWriter::with_capacity(BUFFER_BYTES, File::create(self.dir.join(&name))?);
        let mut file = Summed { file, digest: digest::Context::new(&SHA256) };
        let secret = self.secret.as_ref().filter(|_| name != SUMS);
        let encrypting = secret.map(|it| it.encrypt(&name, &mut file)).transpose()?;
        Ok(Output { name, file, encrypting })
    }

    pub fn close(&mut self, Output { name, mut file, encrypting }: Output) -> Result<()> {
        encrypting.map_or(Ok(()), |it| it.finish(&mut file))?;
        file.file.into_inner()?.sync_all()?;
        self.sums += &format!("{}  {name}\n", hex::encode(file.digest.finish()));
        Ok(())
    }

    /// Takes in the backup of the next other database, which has been finished.
    pub fn add_database(&mut self, manifest: &mut Manifest, name: String) -> Result<()> {
        let dir = database_dir_name(manifest.databases.len());
        let sums = fs::read_to_string(self.dir.join(&dir).join(SUMS))?;
        self.sums += &sums.replace("  ", &format!("  {dir}/"));
        self.sums += &format!("{}  {dir}/{SUMS}\n", digest_of(&sums));
        manifest.database_sums.push(digest_of(&sums));
        manifest.databases.push(name);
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
    files: Files,
    pub manifest: Manifest,
    /// One for each of the manifest's `databases`.
    pub others: Vec<Archive>,
}

struct Files {
    dir: PathBuf,
    secret: Option<Secret>,
}

impl Archive {
    /// Of a whole cluster's backup it takes `only` that database, if one is named.
    pub fn open(dir: &Path, keys: Option<&Keyring>, only: Option<&str>) -> Result<Archive> {
        let (sums, first) = Archive::open_manifest(dir, keys, None)?;
        let manifest = &first.manifest;
        let open_other = |at: usize| {
            let digest = manifest.database_sums.get(at);
            let (sums, other) = Archive::open_manifest(&database_dir(dir, at), keys, digest)?;
            sums.check_rows(&other.manifest).map(|()| other)
        };
        let Some(only) = only.filter(|_| manifest.is_of_cluster()) else {
            sums.check_rows(manifest)?;
            let others = (0..manifest.databases.len()).map(open_other).collect::<Result<_>>()?;
            return Ok(first.with_others(others));
        };
        let at = manifest.databases.iter().position(|it| it == only);
        let at = at.with_context(|| {
            format!("the backup has no database {only}, so nothing was changed")
        })?;
        let mut other = open_other(at)?;
        first.introduce(at, &mut other.manifest);
        other.manifest.only = Some(only.into());
        // An earlier release has not listed them for each database.
        let roles = manifest.before.iter().filter_map(|sql| made_role(sql)).map(String::from);
        let roles = BTreeSet::from_iter(roles.chain(std::mem::take(&mut other.manifest.roles)));
        other.manifest.roles = Vec::from_iter(roles);
        Ok(other)
    }

    /// Checks no rows yet. `digest` is what its `SHA256SUMS` must have.
    fn open_manifest(
        dir: &Path,
        keys: Option<&Keyring>,
        digest: Option<&String>,
    ) -> Result<(Sums, Archive)> {
        let sums = Sums::read(dir, digest).and_then(|it| it.check(MANIFEST).map(|()| it));
        let sums = sums.with_context(|| not_whole(dir))?;
        let (files, manifest) = Files::open(dir, keys)?;
        Ok((sums, Archive { files, manifest, others: Vec::new() }))
    }

    /// For a backup that has just been written, whose bytes need no check.
    pub fn open_unchecked(dir: &Path, keys: Option<&Keyring>) -> Result<Archive> {
        let (files, manifest) = Files::open(dir, keys)?;
        let others = 0..manifest.databases.len();
        let others = others.map(|at| Archive::open_unchecked(&database_dir(dir, at), keys));
        let others = others.collect::<Result<_>>()?;
        Ok(Archive { files, manifest, others: Vec::new() }.with_others(others))
    }

    fn with_others(mut self, mut others: Vec<Archive>) -> Archive {
        for (at, other) in others.iter_mut().enumerate() {
            self.introduce(at, &mut other.manifest);
            self.manifest.count_other(&other.manifest);
        }
        if self.manifest.is_of_cluster() {
            self.manifest.about = self.manifest.statements_about(crate::FIRST_DATABASE);
        }
        Archive { others, ..self }
    }

    /// Gives another database's manifest what only the first one knows about it.
    fn introduce(&self, at: usize, other: &mut Manifest) {
        let (first, name) = (&self.manifest, &self.manifest.databases[at]);
        // Without digests, only its time can show that it is left over from an earlier backup.
        // A wrong clock could look the same, so the rest is still restored.
        let is_older = other.instant().is_some_and(|it| Some(it) < first.instant());
        if first.database_sums.is_empty() && is_older {
            let (dir, taken_at) = (database_dir(&self.files.dir, at), &other.taken_at);
            let doubt = format!(
                "The database {name} is left empty. {} is as of {taken_at}, before this backup began, \
                 so it may belong to another. If it is the right one, restore it with --from and --database.",
                dir.display()
            );
            *other = Manifest { unread: vec![doubt], ..Manifest::new(first.taken_at.clone()) };
        }
        other.about = first.statements_about(name);
    }

    pub fn rows(&self, table: usize) -> Result<Box<dyn BufRead>> {
        self.files.read(&rows_file(table))
    }
}

impl Files {
    fn open(dir: &Path, keys: Option<&Keyring>) -> Result<(Files, Manifest)> {
        let open = || {
            let secret = match (read_heading(read(dir, MANIFEST)?)?, keys) {
                (None, None) => None,
                (None, Some(_)) => bail!("it is not encrypted, so it takes no --key-file"),
                (Some(_), None) => bail!("it is encrypted; give its --key-file"),
                (Some(backup), Some(keys)) => Some(Secret { keys: keys.clone(), backup }),
            };
            let files = Files { dir: dir.to_owned(), secret };
            let manifest: Manifest = serde_json::from_reader(files.read(MANIFEST)?)?;
            ensure!(manifest.format == FORMAT, "it has format {}, not {FORMAT}", manifest.format);
            Ok((files, manifest))
        };
        open().with_context(|| format!("could not open {}, so nothing was changed", dir.display()))
    }

    fn read(&self, name: &str) -> Result<Box<dyn BufRead>> {
        let file = read(&self.dir, name)?;
        Ok(match &self.secret {
            Some(secret) => Box::new(secret.decrypt(name, file)?),
            None => Box::new(file),
        })
    }
}

fn read(dir: &Path, name: &str) -> Result<BufReader<File>> {
    let file = File::open(dir.join(name)).with_context(|| format!("could not read {name}"))?;
    Ok(BufReader::with_capacity(BUFFER_BYTES, file))
}

fn not_whole(dir: &Path) -> String {
    format!("{} is not a whole backup, so nothing was changed", dir.display())
}

struct Sums {
    dir: PathBuf,
    by_name: BTreeMap<String, String>,
    progress: ProgressBar,
}

impl Sums {
    fn read(dir: &Path, digest: Option<&String>) -> Result<Sums> {
        let text = fs::read_to_string(dir.join(SUMS)).context("could not read SHA256SUMS")?;
        let is_own = digest.is_none_or(|it| *it == digest_of(&text));
        ensure!(is_own, "its SHA256SUMS is damaged, or belongs to another backup");
        let lines = text.lines().filter_map(|line| line.split_once("  "));
        let by_name = lines.map(|(sum, name)| (name.into(), sum.into())).collect();
        Ok(Sums { dir: dir.into(), by_name, progress: crate::progress("checking", 0) })
    }

    fn check_rows(self, manifest: &Manifest) -> Result<()> {
        self.progress.set_length(manifest.bytes());
        let checked = (0..manifest.tables.len()).try_for_each(|it| self.check(&rows_file(it)));
        checked.with_context(|| not_whole(&self.dir))
    }

    fn check(&self, name: &str) -> Result<()> {
        let mut file = self.progress.wrap_read(read(&self.dir, name)?);
        let mut digest = digest::Context::new(&SHA256);
        while let bytes @ [_, ..] = file.fill_buf()? {
            let count = bytes.len();
            digest.update(bytes);
            file.consume(count);
        }
        let matches = self.by_name.get(name) == Some(&hex::encode(digest.finish()));
        ensure!(matches, "{name} does not match its checksum");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_byte_or_missing_file_is_noticed() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path().join("backup");
        let mut draft = Draft::create(&dir, None).unwrap();
        let mut rows = draft.open_rows(0).unwrap();
        rows.write(b"1\tone\n2\ttwo\n").unwrap();
        draft.close(rows).unwrap();
        assert!(Archive::open(&dir, None, None).is_err(), "it is not finished");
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
                assert!(Archive::open(&dir, None, None).is_err(), "byte {position} of {name}");
            }
            fs::remove_file(&path).unwrap();
            assert!(Archive::open(&dir, None, None).is_err(), "without {name}");
            fs::write(&path, good).unwrap();
        }
        assert!(Archive::open(&dir, None, None).is_ok());
        assert!(Draft::create(&dir, None).is_err(), "a backup is never overwritten");
    }
}
