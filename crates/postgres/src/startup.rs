//! The start of a connection: TLS, the startup message, and the settings that it asks for.

use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use shardline_sql::{
    Assignment, DATABASE, Identity, MOST_SESSIONS, RESTRICTED, Role, Scopes, Seat, Settings, audit,
    boolean,
};
use shardline_transaction::Catalog;
use shardline_value::{SqlError, SqlState, Value};

use crate::frontend::Frontend;
use crate::link::{Link, within};
use crate::refusal;
use crate::tls::Tls;
use crate::wire::{Authentication, Body, Closed, Fields};

const LOGIN_TIME_MAX: Duration = Duration::from_secs(30);
/// A node that leads no partition may not have heard of a new database.
pub const FRESH_CATALOG_WAIT: Duration = Duration::from_secs(1);

/// With this a superuser can log in to a cluster whose standby has been promoted, to read its last commits.
const READ_DEPOSED: &str = "shardline.read_deposed";

/// Superusers may go over the limit by this many, so as to end the sessions that have reached it.
const RESERVED_CONNECTIONS: usize = 3;

/// What stands in place of a protocol version in the three special requests.
const CANCEL_REQUEST: u32 = 80877102;
const TLS_REQUEST: u32 = 80877103;
const GSS_REQUEST: u32 = 80877104;

pub struct Login {
    pub seat: Seat,
    pub settings: Rc<Settings>,
    /// With `replication=database`.
    pub is_replication: bool,
}

pub async fn log_in(
    frontend: &Frontend,
    link: &mut Link,
    peer: SocketAddr,
) -> Result<Login, Closed> {
    let startup = Startup { frontend, link, peer, tls: None };
    within(Some(LOGIN_TIME_MAX), Box::pin(startup.run())).await.ok_or(Closed::Gone)?
}

/// Whether all that a client has sent only asks for a session. A cancel request does more, and so may
/// a message that follows the startup packet.
pub fn is_only_a_greeting(sent: &[u8]) -> bool {
    let mut fields = Fields::new(sent);
    let (Ok(length), Ok(code)) = (fields.u32(), fields.u32()) else { return true };
    code != CANCEL_REQUEST && sent.len() <= length as usize
}

fn too_many_clients(frontend: &Frontend) -> SqlError {
    frontend.metrics.borrow_mut().turned_away_at = Some(crate::clock::instant());
    SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already")
}

pub struct Startup<'a> {
    pub frontend: &'a Frontend,
    pub link: &'a mut Link,
    pub peer: SocketAddr,
    /// Once the connection is encrypted.
    pub tls: Option<Tls>,
}

impl Startup<'_> {
    async fn run(mut self) -> Result<Login, Closed> {
        let packet = self.negotiate().await?;
        let mut parameters = self.read_parameters(&packet)?;
        let mut take = |name| parameters.extract_if(.., |(key, _)| key == name).last();
        let (_, role) = take("user").ok_or_else(|| forbidden("no user name in startup packet"))?;
        let database = take("database").map(|(_, name)| name).filter(|name| !name.is_empty());
        let is_replication = match take("replication") {
            Some((_, mode)) if mode == "database" => true,
            Some((name, mode)) if boolean(&name, &mode)? => {
                Err(SqlError::unsupported("physical replication"))?
            }
            _ => false,
        };
        self.check_open()?;
        self.check_room(true)?;

        let database = database.as_deref().unwrap_or(DATABASE);
        let proven = self.authenticate(&role, database).await?;
        let login = self.open_session(&role, proven, database, is_replication, parameters).await;
        login.inspect_err(|closed| self.audit_failure(Some(&role), closed.code()))
    }

    pub fn audit_failure(&self, user: Option<&str>, code: SqlState) {
        // It is refused in any case.
        _ = audit(&[
            ("event", "login_failed".into()),
            ("sqlstate", code.as_str().into()),
            ("user", user.map_or(Value::Null, Value::from)),
            ("client", self.peer.to_string().into()),
        ]);
    }

    async fn open_session(
        &mut self,
        role: &str,
        (mut catalog, entry): (Rc<Catalog>, Role),
        database: &str,
        is_replication: bool,
        mut parameters: Vec<(String, String)>,
    ) -> Result<Login, Closed> {
        self.check_room(entry.superuser)?;
        let asked = parameters.iter().rfind(|it| it.0 == READ_DEPOSED);
        let reads_deposed = asked.map_or(Ok(false), |(name, value)| boolean(name, value))?;
        if reads_deposed {
            parameters.push(("default_transaction_read_only".into(), "on".into()));
        }
        let mut settings = Settings::new(Identity::new(role, &entry));
        let mut shared = self.frontend.engine.enter(&catalog, &mut settings, database);
        if shared.is_err() {
            // The catalog may be this node's old one, which is no proof that a database is missing.
            catalog = self.confirmed_catalog().await?;
            shared = self.frontend.engine.enter(&catalog, &mut settings, database);
        }
        let shared = shared?;
        if is_replication {
            self.frontend.engine.require_replication(&catalog, &settings)?;
        }
        settings.state_fact("max_connections", &self.frontend.options.max_connections.to_string());
        let engine = &self.frontend.engine;
        engine.learn_cluster_time(&self.frontend.client, &settings).await;
        let mut scopes = Scopes::new(Rc::new(settings));
        let mut set = |name: &str, value: &str, is_stored: bool| {
            // Only a superuser can have stored one of those, so it needs no check.
            if !Assignment::depends_on_roles(name) || is_stored && RESTRICTED.contains(&name) {
                return Rc::make_mut(&mut scopes.current).set_at_login(name, value);
            }
            scopes
                .assign(&engine.assignment(&catalog, &scopes.current, name, Some(value))?, true)?;
            if name.eq_ignore_ascii_case("role") {
                Rc::make_mut(&mut scopes.current).state_fact("role", value);
            }
            Ok(())
        };
        // A stored setting may have gone stale, and a role that cannot log in cannot mend it.
        let is_asked = |name| parameters.iter().any(|it| it.0.eq_ignore_ascii_case(name));
        let stored = shared.iter().chain(&entry.settings).filter(|it| !is_asked(&it.0));
        let stale = Vec::from_iter(stored.filter_map(|(name, value)| set(name, value, true).err()));
        // A partial `DateStyle` builds on the client's earlier ones, though on no stored one.
        let mut asked = Settings::default();
        for (name, value) in &parameters {
            if name.eq_ignore_ascii_case("datestyle") {
                asked.apply(&Assignment::new(name, Some(value))?);
                set(name, asked.get("datestyle"), false)?;
            } else {
                set(name, value, false)?;
            }
        }
        if self.frontend.is_deposed().await && !(reads_deposed && entry.superuser) {
            return Err(refusal::deposed(SqlState::CANNOT_CONNECT_NOW).into());
        }
        self.check_open()?;
        let Frontend { options, client, .. } = self.frontend;
        let seat = options.roster.take_seat(client.node(), self.most_sessions(entry.superuser));
        let mut seat = seat.ok_or_else(|| too_many_clients(self.frontend))?;
        engine.count_session(&catalog, &scopes.current, &mut seat)?;
        audit(&[
            ("event", "login".into()),
            ("user", role.into()),
            ("database", database.into()),
            ("pid", Value::Int(seat.pid.into())),
            ("client", self.peer.to_string().into()),
            ("tls", Value::Bool(self.tls.is_some())),
        ])?;
        self.link.output.authentication(Authentication::Ok, "");
        stale.iter().for_each(|error| self.link.output.notice("WARNING", error));
        Ok(Login { seat, settings: scopes.current, is_replication })
    }

    /// libpq goes on to its next host only if this error comes before AuthenticationOk.
    fn check_open(&self) -> Result<(), SqlError> {
        match self.frontend.is_closed() {
            true => Err(refusal::leaving(SqlState::CANNOT_CONNECT_NOW)),
            false => Ok(()),
        }
    }

    /// Answers special requests until the startup message comes.
    async fn negotiate(&mut self) -> Result<Body, Closed> {
        if let Some(current) = &self.frontend.options.tls
            && self.link.socket.begins_with_tls().await?
        {
            let config = self.adopt(current());
            self.link.socket.encrypt_directly(config).await?;
        }
        loop {
            let packet = self.link.socket.startup_packet().await?;
            let mut fields = Fields::new(&packet);
            match (fields.u32()?, &self.frontend.options.tls) {
                (TLS_REQUEST, Some(current)) if self.tls.is_none() => {
                    let config = self.adopt(current());
                    self.link.socket.encrypt(config).await?;
                }
                (TLS_REQUEST | GSS_REQUEST, _) => self.link.socket.send(b"N").await?,
                (CANCEL_REQUEST, _) => {
                    self.frontend.sessions.cancel(fields.u32()?, fields.u32()?).await;
                    return Err(Closed::Gone);
                }
                _ => return Ok(packet),
            }
        }
    }

    fn adopt(&mut self, mut tls: Tls) -> Arc<rustls::ServerConfig> {
        let rules = self.frontend.options.login_rules.as_ref();
        if let Some(verifier) = rules.and_then(|current| current().verifier.clone()) {
            tls = tls.verifying_clients(verifier);
        }
        self.tls.insert(tls).sql_config.clone()
    }

    fn read_parameters(&mut self, packet: &[u8]) -> Result<Vec<(String, String)>, SqlError> {
        let mut fields = Fields::new(packet);
        let version = fields.u32()?;
        let (major, minor) = (version >> 16, version & 0xFFFF);
        if major != 3 {
            return Err(SqlError::unsupported(format!("frontend protocol {major}.{minor}")));
        }
        let (mut parameters, mut extensions) = (Vec::new(), Vec::new());
        loop {
            let name = fields.string()?;
            if name.is_empty() {
                break;
            }
            match (name, fields.string()?) {
                // As in PostgreSQL, these are applied first, wherever they stand.
                ("options", options) => drop(parameters.splice(..0, parse_options(options)?)),
                _ if name.starts_with("_pq_.") => extensions.push(name),
                (_, value) => parameters.push((name.to_owned(), value.to_owned())),
            }
        }
        if minor > 0 || !extensions.is_empty() {
            self.link.output.negotiate_version(&extensions);
        }
        Ok(parameters)
    }

    fn check_room(&self, is_superuser: bool) -> Result<(), SqlError> {
        if self.frontend.client.partition_count() == 0 {
            let error =
                SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this node is not in a cluster");
            return Err(error.with_hint("Start it with --join, or run \"shardline cluster init\"."));
        }
        if self.frontend.options.roster.count() >= self.most_sessions(is_superuser) {
            return Err(too_many_clients(self.frontend));
        }
        Ok(())
    }

    fn most_sessions(&self, is_superuser: bool) -> usize {
        let limit = self.frontend.options.max_connections.min(MOST_SESSIONS - RESERVED_CONNECTIONS);
        limit + RESERVED_CONNECTIONS * usize::from(is_superuser)
    }

    async fn confirmed_catalog(&self) -> Result<Rc<Catalog>, SqlError> {
        let fresh = tokio::time::timeout(FRESH_CATALOG_WAIT, self.frontend.client.fresh_catalog());
        fresh.await.ok().and_then(Result::ok).ok_or_else(|| {
            let message = "could not look up the database because the cluster is unavailable";
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
        })
    }
}

/// Reads `-c name=value --name=value`, in which a backslash keeps a space from ending a word.
fn parse_options(options: &str) -> Result<Vec<(String, String)>, SqlError> {
    let options = options.replace("\\ ", "\0");
    let words = options.split_whitespace().filter(|&word| word != "-c");
    words
        .map(|word| {
            let setting = word.strip_prefix("--").or(word.strip_prefix("-c")).unwrap_or(word);
            let (name, value) = setting.split_once('=').ok_or_else(|| {
                SqlError::new(SqlState::SYNTAX_ERROR, format!("invalid startup option: {word}"))
            })?;
            Ok((name.replace('-', "_"), value.replace('\0', " ")))
        })
        .collect()
}

pub fn forbidden(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn options_are_read_as_postgresql_reads_them() {
        let options = parse_options(r"-c a=1 -cb=x\ y --c-d=3").unwrap();
        let expected = [("a", "1"), ("b", "x y"), ("c_d", "3")];
        assert_eq!(options, expected.map(|(name, value)| (name.to_owned(), value.to_owned())));
    }
}
