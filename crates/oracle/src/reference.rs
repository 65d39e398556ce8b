//! A throwaway PostgreSQL server, set up as Shardline behaves: UTF-8, the C collation and UTC.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use postgres::{Client, NoTls};
use tempfile::TempDir;

/// PostgreSQL will not run as root, so then it runs as `nobody`.
const NOBODY: u32 = 65_534;

/// Listens on a socket in its own directory, and stops when dropped.
pub struct Reference {
    server: Child,
    programs: PathBuf,
    directory: TempDir,
    port: u16,
}

impl Reference {
    /// Starts the PostgreSQL 15 whose programs are in `$POSTGRES_BIN`, or else Debian's. On a Debian
    /// that ships another version, which differs in details, this says so and returns `None`.
    pub fn start() -> Result<Option<Self>> {
        Self::start_on(None)
    }

    /// With a port, it also listens on loopback.
    pub fn start_on(port: Option<u16>) -> Result<Option<Self>> {
        let (host, port) = port.map_or(("", 5432), |port| ("127.0.0.1", port));
        let debian = Path::new("/usr/lib/postgresql");
        let programs = match std::env::var_os("POSTGRES_BIN") {
            Some(programs) => programs.into(),
            None if debian.exists() && !debian.join("15").exists() => {
                // Straight to the stream, which a test runner does not capture.
                writeln!(std::io::stderr(), "NOT COMPARED: set POSTGRES_BIN to a PostgreSQL 15")?;
                return Ok(None);
            }
            None => debian.join("15/bin"),
        };
        let directory = tempfile::Builder::new().prefix("shardline-oracle-").tempdir_in("/tmp")?;
        let home = directory.path();
        if fs::metadata(home)?.uid() == 0 {
            chown(home, Some(NOBODY), Some(NOBODY))?;
        }
        let created = command(&programs, "initdb", home)?
            .args(["--no-sync", "--auth=trust", "--locale=C", "--encoding=UTF8", "-U", "shardline"])
            .output()
            .context("cannot run initdb: install postgresql-15, or set POSTGRES_BIN")?;
        ensure!(created.status.success(), "initdb: {}", String::from_utf8_lossy(&created.stderr));
        let server = command(&programs, "postgres", home)?
            .args(["-F", "-h", host, "-p", &port.to_string(), "--timezone=UTC", "--jit=off", "-k"])
            .arg(home)
            .stderr(Stdio::null())
            .spawn()?;
        let reference = Self { server, programs, directory, port };
        let deadline = Instant::now() + Duration::from_secs(120);
        while let Err(error) = reference.connect() {
            ensure!(Instant::now() < deadline, "PostgreSQL did not start: {error:#}");
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(Some(reference))
    }

    /// Drops everything that clients have made.
    pub fn reset(&self) -> Result<()> {
        Ok(self.connect()?.batch_execute(FRESH_SCHEMA)?)
    }

    /// The directory of its socket, which tools take as a host.
    pub fn host(&self) -> &Path {
        self.directory.path()
    }

    pub fn connect(&self) -> Result<Client> {
        let mut config = Client::configure();
        config
            .host_path(self.directory.path())
            .port(self.port)
            .user("shardline")
            .dbname("postgres");
        Ok(config.connect(NoTls)?)
    }
}

/// Where a row lives changes no answer, so here Shardline's placement functions do nothing.
const FRESH_SCHEMA: &str = "
    DO $$ DECLARE own name; BEGIN
        FOR own IN SELECT nspname FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema)' LOOP
            EXECUTE format('DROP SCHEMA %I CASCADE', own);
        END LOOP;
    END $$;
    CREATE SCHEMA public;
    GRANT USAGE ON SCHEMA public TO PUBLIC;
    CREATE FUNCTION create_distributed_table(text, text) RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
    CREATE FUNCTION create_distributed_table(text, text, anyelement) RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
    CREATE FUNCTION create_reference_table(text) RETURNS void LANGUAGE plpgsql AS 'BEGIN END';";

impl Drop for Reference {
    fn drop(&mut self) {
        let stopped = command(&self.programs, "pg_ctl", self.directory.path())
            .and_then(|mut pg_ctl| Ok(pg_ctl.args(["stop", "--mode=immediate"]).output()?));
        if !stopped.is_ok_and(|output| output.status.success()) {
            let _ = self.server.kill();
        }
        let _ = self.server.wait();
    }
}

/// One of PostgreSQL's programs, run as the owner of `home`.
fn command(programs: &Path, name: &str, home: &Path) -> Result<Command> {
    let owner = fs::metadata(home)?;
    let mut command = Command::new(programs.join(name));
    command.current_dir(home).env("PGDATA", home.join("data")).uid(owner.uid()).gid(owner.gid());
    Ok(command)
}
