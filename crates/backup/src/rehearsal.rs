//! Proving that a backup can be restored.
//!
//! Its schema is made in a node that lives in this process, with no disk and no port. So this takes no lock
//! in any cluster, and nobody can connect to it. No role's code is run. Rows are loaded a batch at a
//! time and rolled back, so they need no room.

mod repairs;

use std::cell::RefCell;
use std::io::BufRead;
use std::pin::pin;
use std::rc::Rc;
use std::task::{self, Poll, Waker};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, bail};
use shardline_sql::{
    Control, CopyPiece, Prepared, Reply, Script, Session, Sessions, Settings, SqlEngine, Statement,
};
use shardline_transaction::replication::{
    Config, Incarnation, Member, MemberState, MemoryFiles, Profile, Replay, Status, Time,
};
use shardline_transaction::{Client, Failure, Interactive, Node};
use shardline_value::copy::{Decoder, Options};
use shardline_value::{Context, Value, quote_literal};

use crate::archive::{Archive, Manifest, Table};
use crate::guards::Grant;
use crate::loading::next_batch;
use crate::statement::is_attempt;
use crate::{FIRST_DATABASE, OLD_PATH, RESTORING, first_release, flaw, order};

const LONGEST_SLEEP: Duration = Duration::from_micros(200);

/// An exclusion constraint compares each row with all the others that are tried with it.
const ROWS_TRIED_AT_ONCE: usize = 128;

/// Any value of these can be read back, whatever the schema. Most big tables have no others.
const PLAIN_TYPES: &str =
    "{bool,int2,int4,int8,numeric,text,varchar,bpchar,bytea,uuid,date,timestamp,timestamptz}";

pub const MOVING_TIMES: [&str; 4] = ["now", "today", "tomorrow", "yesterday"];

#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    Schema,
    SchemaAndRows,
}

/// Takes out of the archive the statements that would fail, and names all that cannot be restored.
pub fn rehearse(archive: &mut Archive, extent: Extent) -> Result<Vec<String>> {
    let (stage, mut flaws) = (Stage::new(Default::default(), extent)?, Vec::new());
    let manifest = &archive.manifest;
    let has_roles =
        manifest.is_of_cluster() || manifest.only.is_some() || !manifest.roles.is_empty();
    for role in &manifest.roles {
        stage.run(&Settings::default(), &[&format!("CREATE ROLE {role}")])?;
    }
    stage.rehearse(FIRST_DATABASE, archive, has_roles, &mut flaws)?;
    Ok(flaws)
}

pub struct Stage {
    engine: SqlEngine,
    node: Node,
    files: RefCell<MemoryFiles>,
    _sessions: Rc<Sessions>,
    began: Instant,
    extent: Extent,
}

impl Stage {
    /// Its node, as of an earlier start.
    pub fn member() -> Member {
        let profile = Profile { name: "rehearsal".into(), ..Profile::default() };
        Member { version: 1, state: MemberState::Active, incarnation: Incarnation(2), profile }
    }

    /// From the log of a cluster with only that member.
    pub fn recover(log: Replay, files: MemoryFiles) -> Result<Stage> {
        let stage = Stage::new((log, files), Extent::Schema)?;
        // A change of the catalog that was in doubt has then been settled.
        while stage.client().settled_catalog().is_none() {
            std::thread::sleep(stage.turn());
        }
        Ok(stage)
    }

    fn new((log, files): (Replay, MemoryFiles), extent: Extent) -> Result<Stage> {
        let (engine, began) = (SqlEngine::new(), Instant::now());
        let profile = Stage::member().profile;
        let config = Config { split_bytes: None, ..Config::new(profile, Incarnation(1)) };
        let config = Config { checkpoint_bytes: 1 << 40, files: files.inventory(), ..config };
        let node = Node::new(config, log, Rc::new(engine.clone()), Time(0));
        if node.hello().cluster.is_none() {
            node.bootstrap(1).map_err(|refusal| anyhow!("could not start a node: {refusal:?}"))?;
        }
        let _sessions = Sessions::start(&engine, node.client(), Default::default(), drop);
        let stage = Stage { engine, node, files: files.into(), _sessions, began, extent };
        while !Status::problems(&[stage.node.status()]).is_empty() {
            stage.turn();
        }
        Ok(stage)
    }

    pub fn client(&self) -> Client {
        self.node.client()
    }

    pub fn enter(&self, database: &str) -> Result<Settings> {
        let catalog = self.wait(self.client().fresh_catalog()).map_err(|it| anyhow!("{it:?}"))?;
        let mut settings = Settings::default();
        self.engine.enter(&catalog, &mut settings, database)?;
        Ok(settings)
    }

    fn rehearse(
        &self,
        database: &str,
        archive: &mut Archive,
        has_roles: bool,
        flaws: &mut Vec<String>,
    ) -> Result<()> {
        let (manifest, mut settings) = (&mut archive.manifest, self.enter(database)?);
        flaws.extend(manifest.unread.iter().cloned());
        upgrade(manifest);
        order::arrange(manifest);
        if !has_roles {
            // An earlier release has saved one database, and not said which roles that needs.
            return Ok(());
        }
        settings.set_at_login("search_path", manifest.search_path())?;
        settings.set_at_login(RESTORING, "on")?;
        let passes = |flaws: &mut Vec<String>, settings: &Settings, sql: &str| {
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
            self.leave_out_failures(database, (&settings, &local), manifest, flaws)?;
        }
        if manifest.predates_schemas() {
            for sql in &mut manifest.before {
                if let Some(kept) = self.with_moving_default(&settings, sql) {
                    *sql = kept;
                } else {
                    flaws.extend(first_release::doubt_about(sql).map(|it| flaw(database, sql, it)));
                }
            }
        }
        for table in &mut manifest.tables {
            table.is_left_out = !passes(flaws, &settings, &format!("SELECT FROM {}", table.name));
            table.missing_fields = self.missing_fields(&settings, table);
        }
        for (index, table) in archive.manifest.tables.iter().enumerate() {
            if self.extent == Extent::SchemaAndRows && !table.is_left_out && table.rows > 0 {
                let tried = self.try_rows(&settings, table, archive.rows(index)?);
                flaws.extend(tried.err().map(|it| flaw(database, &table.copy_statement(), it)));
            }
        }
        let manifest = &mut archive.manifest;
        let Manifest { after, ending, left_out, .. } = manifest;
        let mut fails = |sql: &mut String| !(is_attempt(sql) || passes(flaws, &settings, sql));
        left_out.extend(after.extract_if(.., &mut fails));
        left_out.extend(ending.rest.extract_if(.., &mut fails));
        ending.password.iter_mut().for_each(|sql| _ = fails(sql));
        let grants = Grant::statements(&ending.grants);
        if self.run(&settings, &Vec::from_iter(grants.iter().map(String::as_str))).is_err() {
            for grant in &mut ending.grants {
                let all = grant.clone();
                if self.run(&settings, &[&all.sql()]).is_err() {
                    grant.roles.retain(|role| passes(flaws, &settings, &all.sql_for(role)));
                }
            }
            ending.grants.retain(|it| !it.roles.is_empty());
        }
        for (name, other) in manifest.databases.iter().zip(&mut archive.others) {
            self.rehearse(name, other, has_roles, flaws)?;
        }
        Ok(())
    }

    /// Makes the schema a statement at a time, by the `local` settings that those statements give.
    fn leave_out_failures(
        &self,
        database: &str,
        (settings, local): (&Settings, &Settings),
        manifest: &mut Manifest,
        flaws: &mut Vec<String>,
    ) -> Result<()> {
        let mut kept = Vec::new();
        for sql in std::mem::take(&mut manifest.before) {
            let outcome = if sql.starts_with("SET LOCAL ") {
                Ok(())
            } else {
                self.run(local, &[&sql]).map(drop)
            };
            let Err(error) = outcome else {
                kept.push(sql);
                continue;
            };
            // A comment may be on a database that has come or gone during the backup.
            if !sql.starts_with("COMMENT ON DATABASE ") {
                flaws.push(flaw(database, &sql, error));
            }
            if let Some(substitute) = self.substitute(local, &sql, &manifest.tables) {
                flaws.push(flaw(database, &substitute, "this is made in its place, for the rows"));
                kept.push(substitute);
            }
            let raising = repairs::in_place_of_stub(&sql, &kept);
            kept.extend(raising.filter(|it| self.run(local, &[it]).is_ok()));
            manifest.left_out.push(sql);
        }
        manifest.before = kept;
        if !manifest.predates_schemas() {
            let why = "it would lose its owner, so it is left out or goes to a role without rights";
            let objects = self.disown(settings, &mut manifest.before)?;
            flaws.extend(objects.iter().map(|it| flaw(database, it, why)));
        }
        Ok(())
    }

    /// The first release read `DEFAULT 'now'` at each insert. Later ones, like PostgreSQL, would fix
    /// it at the time of the restore, unless it is cast from `text`.
    fn with_moving_default(&self, settings: &Settings, sql: &str) -> Option<String> {
        let (head, default) = sql.split_once(" SET DEFAULT '")?;
        let (table, column) = head.strip_prefix("ALTER TABLE ")?.split_once(" ALTER ")?;
        let (word, rest) = default.split_once('\'')?;
        MOVING_TIMES.iter().find(|it| it.eq_ignore_ascii_case(word))?;
        let ask = format!("SELECT pg_typeof((SELECT {column} FROM {table}))::text");
        let reply = self.run(settings, &[&ask]).ok()?;
        let ty = reply.outcomes.first()?.rows.first()?[0].as_str()?;
        let cast = if rest.is_empty() { ty } else { rest.strip_prefix("::")? };
        Some(format!("{head} SET DEFAULT '{word}'::text::{cast}"))
    }

    fn prepare_copy(&self, settings: &Settings, table: &Table) -> Result<(Prepared, Options)> {
        let [Statement::Copy(copy)] = &self.engine.parse(&table.copy_statement())?[..] else {
            bail!("it is not one statement")
        };
        let catalog = self.node.client().catalog();
        Ok((self.engine.prepare(&catalog, settings, &copy.query, &[])?, copy.options.clone()))
    }

    fn try_rows(&self, settings: &Settings, table: &Table, mut file: impl BufRead) -> Result<()> {
        let (insert, options) = self.prepare_copy(settings, table)?;
        let doubtful = format!(
            "SELECT FROM pg_attribute WHERE attrelid = {}::regclass AND attnum > 0
            AND (atttypid <> ALL ('{PLAIN_TYPES}'::regtype[]::oid[]) OR attgenerated <> '')",
            quote_literal(&table.name)
        );
        if self.run(settings, &[&doubtful])?.outcomes.iter().all(|it| it.rows.is_empty()) {
            return Ok(());
        }
        let (mut decoder, context) = (Decoder::new(options), Context::default());
        while let Some(batch) = next_batch(&mut file)? {
            let lines = Vec::from_iter(batch.split_inclusive(|&byte| byte == b'\n'));
            for lines in lines.chunks(ROWS_TRIED_AT_ONCE) {
                let (mut script, mut rows) = (new_script(settings), Vec::new());
                decoder.feed(&table.taken_of(lines));
                while let Some(fields) = decoder.next_row()? {
                    let values = fields.iter().zip(insert.parameters()).map(|(field, &ty)| {
                        field
                            .as_ref()
                            .map_or(Ok(Value::Null), |it| Value::from_text(it, ty, &context))
                    });
                    rows.push(values.collect::<Result<_, _>>()?);
                }
                script.push_rows(&insert, rows, CopyPiece::Last);
                self.step(&mut self.node.client().begin(None), script.encode())?;
            }
        }
        Ok(())
    }

    /// As one transaction.
    pub fn run(&self, settings: &Settings, statements: &[&str]) -> Result<Reply> {
        let mut block = self.node.client().begin(None);
        let reply =
            self.step(&mut block, self.script(settings, statements)?.encode_as_only_step())?;
        self.wait(block.commit()).map_err(|it| anyhow!("{it:?}")).context("could not commit")?;
        Ok(reply)
    }

    /// It changes nothing.
    fn would_run(&self, settings: &Settings, sql: &str) -> bool {
        let step = |it: Script| self.step(&mut self.node.client().begin(None), it.encode());
        self.script(settings, &[sql]).and_then(step).is_ok()
    }

    fn script(&self, settings: &Settings, statements: &[&str]) -> Result<Script> {
        let mut script = new_script(settings);
        for sql in statements {
            // Each holds text that some role has written, and must not run into the one after it.
            match &self.engine.parse(&format!("{sql}\n;SELECT"))?[..] {
                [Statement::Query(query), _] => script.push(query),
                _ => bail!("it is not one statement"),
            }
        }
        Ok(script)
    }

    fn step(&self, block: &mut Interactive, script: Vec<u8>) -> Result<Reply> {
        let reply = match self.wait(block.step(script)) {
            Ok(bytes) | Err(Failure::Error(bytes)) => Reply::decode(&bytes),
            Err(failure) => bail!("{failure:?}"),
        };
        if let Some(error) = &reply.error {
            bail!("{} (SQLSTATE {})", error.message, error.code.as_str());
        }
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
        while let Some(work) = self.node.poll_file_work() {
            // It builds no file, so it needs no random seed.
            self.node.file_done(now, self.files.borrow_mut().run(work, 0));
            next = now;
        }
        (next - now).min(LONGEST_SLEEP)
    }
}

fn new_script(settings: &Settings) -> Script {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
    let context = Context::new(now.as_micros() as i64, now.as_nanos() as u64);
    Script::new(Session { context, settings: Rc::new(settings.clone()), ..Session::default() })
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
