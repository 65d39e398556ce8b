//! Proving that a backup's schema can be made again.
//!
//! It is made in a node that lives in this process, with no disk and no port. So this takes no lock
//! in any cluster, and nobody can connect to it. No rows are loaded, and no role's code is run.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::task::{self, Poll, Waker};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use shardline_sql::{Control, Reply, Script, Session, Sessions, Settings, SqlEngine, Statement};
use shardline_transaction::replication::{Config, Incarnation, Profile, Replay, Status, Time};
use shardline_transaction::{Failure, Node};
use shardline_value::Context;

use crate::archive::{Archive, Manifest};
use crate::{FIRST_DATABASE, RESTORING, flaw};

const OLD_PATH: &str = "SET LOCAL search_path = public;";
const LONGEST_SLEEP: Duration = Duration::from_micros(200);

/// Takes out of the archive all that cannot be restored, and says what that is.
pub fn rehearse(archive: &mut Archive) -> Result<Vec<String>> {
    let (stage, mut flaws) = (Stage::new()?, Vec::new());
    let manifest = &archive.manifest;
    let has_roles = manifest.is_of_cluster() || manifest.only.is_some();
    for role in &manifest.roles {
        stage.run(&Settings::default(), &[&format!("CREATE ROLE {role}")])?;
    }
    stage.rehearse(FIRST_DATABASE, archive, has_roles, &mut flaws)?;
    Ok(flaws)
}

struct Stage {
    engine: SqlEngine,
    node: Node,
    _sessions: Rc<Sessions>,
    began: Instant,
}

impl Stage {
    fn new() -> Result<Stage> {
        let (engine, began) = (SqlEngine::new(), Instant::now());
        let profile = Profile { name: "rehearsal".into(), ..Profile::default() };
        let config = Config { split_bytes: None, ..Config::new(profile, Incarnation(1)) };
        let config = Config { checkpoint_bytes: 1 << 40, ..config };
        let node = Node::new(config, Replay::default(), Rc::new(engine.clone()), Time(0));
        node.bootstrap(1).map_err(|refusal| anyhow!("could not start a node: {refusal:?}"))?;
        let _sessions = Sessions::start(&engine, node.client(), drop);
        let stage = Stage { engine, node, _sessions, began };
        while !Status::problems(&[stage.node.status()]).is_empty() {
            stage.turn();
        }
        Ok(stage)
    }

    fn rehearse(
        &self,
        database: &str,
        archive: &mut Archive,
        has_roles: bool,
        flaws: &mut Vec<String>,
    ) -> Result<()> {
        let (manifest, mut settings) = (&mut archive.manifest, Settings::default());
        self.engine.enter(&self.node.client().catalog(), &mut settings, database)?;
        flaws.extend(manifest.unread.iter().cloned());
        upgrade(manifest);
        if !has_roles {
            // An earlier release has saved one database, and not said which roles that needs.
            return Ok(());
        }
        settings.set_at_login("search_path", "")?;
        settings.set_at_login(RESTORING, "on")?;
        let mut passes = |settings: &Settings, sql: &str| {
            self.run(settings, &[sql]).map_err(|it| flaws.push(flaw(database, sql, it))).is_ok()
        };

        let (mut local, mut statements) = (settings.clone(), Vec::new());
        for sql in &manifest.before {
            match self.engine.parse(sql).as_deref() {
                Ok([Statement::Control(Control::Set { name, value: Some(value), .. })]) => {
                    local.set_at_login(name, value)?
                }
                _ => statements.push(sql.as_str()),
            }
        }
        if self.run(&local, &statements).is_err() {
            let failed = statements.into_iter().filter(|sql| !passes(&local, sql));
            let failed = BTreeSet::from_iter(failed.map(String::from));
            manifest.before.retain(|sql| !failed.contains(sql));
            self.check_owners(&settings, &manifest.before)?;
        }
        for table in &mut manifest.tables {
            table.is_left_out = !passes(&settings, &format!("SELECT FROM {}", table.name));
        }
        // A `DO` runs a role's code, and forgives its failure.
        let is_attempt = |sql: &str| sql.trim_start_matches(OLD_PATH).starts_with("DO ");
        manifest.after.retain(|sql| is_attempt(sql) || passes(&settings, sql));
        for (name, other) in manifest.databases.iter().zip(&mut archive.others) {
            self.rehearse(name, other, has_roles, flaws)?;
        }
        Ok(())
    }

    /// A routine that was made, but not given to its owner, would run as the superuser.
    fn check_owners(&self, settings: &Settings, kept: &[String]) -> Result<()> {
        // Each object has one of these statements, and it names the owner.
        let made = "SELECT sql FROM shardline_dump WHERE sql LIKE 'REVOKE ALL ON %'";
        for row in self.run(settings, &[made])?.outcomes.iter().flat_map(|it| &it.rows) {
            let sql = row[0].as_str().unwrap_or_default();
            ensure!(kept.iter().any(|it| it == sql), "an object would lose its owner: {sql}");
        }
        Ok(())
    }

    /// As one transaction.
    fn run(&self, settings: &Settings, statements: &[&str]) -> Result<Reply> {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let context = Context::new(now.as_micros() as i64, now.as_nanos() as u64);
        let session =
            Session { context, settings: Rc::new(settings.clone()), ..Session::default() };
        let mut script = Script::new(session);
        for sql in statements {
            // Each holds text that some role has written, and must not run into the one after it.
            match &self.engine.parse(&format!("{sql}\n;SELECT"))?[..] {
                [Statement::Query(query), _] => script.push(query),
                _ => bail!("it is not one statement"),
            }
        }
        let mut block = self.node.client().begin(None);
        let reply = match self.wait(block.step(script.encode_as_only_step())) {
            Ok(bytes) | Err(Failure::Error(bytes)) => Reply::decode(&bytes),
            Err(failure) => bail!("{failure:?}"),
        };
        if let Some(error) = &reply.error {
            bail!("{} (SQLSTATE {})", error.message, error.code.as_str());
        }
        self.wait(block.commit()).map_err(|it| anyhow!("{it:?}")).context("could not commit")?;
        Ok(reply)
    }

    fn wait<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, mut idle) = (pin!(work), Duration::ZERO);
        loop {
            match work.as_mut().poll(&mut task::Context::from_waker(Waker::noop())) {
                Poll::Ready(output) => return output,
                Poll::Pending => std::thread::sleep(idle),
            }
            idle = self.turn();
        }
    }

    /// Returns how long the node may sleep.
    fn turn(&self) -> Duration {
        let now = Time(0) + self.began.elapsed();
        let mut next = self.node.turn(now);
        while let Some(write) = self.node.poll_write() {
            self.node.synced(now, write.number);
            next = now;
        }
        (next - now).min(LONGEST_SLEEP)
    }
}

/// An earlier release left the search path to the session, and its calls to be found on that.
fn upgrade(Manifest { before, after, .. }: &mut Manifest) {
    if before.first().is_some_and(|sql| sql.starts_with("SET LOCAL search_path")) {
        return;
    }
    for sql in before.iter_mut().chain(after) {
        if let Some(call) = sql.strip_prefix("SELECT create_") {
            *sql = format!("SELECT pg_catalog.create_{call}");
        } else if sql.starts_with("DO ") {
            sql.insert_str(0, OLD_PATH);
        }
    }
    before.insert(0, OLD_PATH.trim_end_matches(';').into());
}
