//! The start of a connection: TLS, who the client is, and the settings that it asks for.
//!
//! A failed login never tells whether the role exists, and nothing secret reaches the log.

use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::hmac;
use shardline_sql::{
    Assignment, DATABASE, Identity, MOST_SESSIONS, RESTRICTED, Role, SUPERUSER, Scopes, Seat,
    Settings, Verifier, audit, boolean,
};
use shardline_transaction::Catalog;
use shardline_value::{Context, SqlError, SqlState, Value, utf8};

use crate::frontend::Frontend;
use crate::link::{Link, within};
use crate::refusal;
use crate::scram::{BOUND_MECHANISM, Binding, Challenge, MECHANISM};
use crate::tls::Tls;
use crate::wire::{Authentication, Body, Closed, Fields, violation};

const LOGIN_TIME_MAX: Duration = Duration::from_secs(30);
/// A node that leads no partition may not have heard of a new database.
const FRESH_CATALOG_WAIT: Duration = Duration::from_secs(1);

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

fn too_many_clients() -> SqlError {
    SqlError::new(SqlState::TOO_MANY_CONNECTIONS, "sorry, too many clients already")
}

struct Startup<'a> {
    frontend: &'a Frontend,
    link: &'a mut Link,
    peer: SocketAddr,
    /// Once the connection is encrypted.
    tls: Option<Tls>,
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
        self.check_room(true)?;

        let proven = self.authenticate(&role).await?;
        let database = database.as_deref().unwrap_or(DATABASE);
        let login = self.open_session(&role, proven, database, is_replication, parameters).await;
        login.inspect_err(|_| self.audit_failure(Some(&role)))
    }

    fn audit_failure(&self, user: Option<&str>) {
        // It is refused in any case.
        _ = audit(&[
            ("event", "login_failed".into()),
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
        parameters: Vec<(String, String)>,
    ) -> Result<Login, Closed> {
        self.check_room(entry.superuser)?;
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
        let Frontend { options, client, .. } = self.frontend;
        let seat = options.roster.take_seat(client.node(), self.most_sessions(entry.superuser));
        let mut seat = seat.ok_or_else(too_many_clients)?;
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

    /// Answers special requests until the startup message comes.
    async fn negotiate(&mut self) -> Result<Body, Closed> {
        if let Some(current) = &self.frontend.options.tls
            && self.link.socket.begins_with_tls().await?
        {
            self.link
                .socket
                .encrypt_directly(self.tls.insert(current()).sql_config.clone())
                .await?;
        }
        loop {
            let packet = self.link.socket.startup_packet().await?;
            let mut fields = Fields::new(&packet);
            match (fields.u32()?, &self.frontend.options.tls) {
                (TLS_REQUEST, Some(current)) if self.tls.is_none() => {
                    self.link.socket.encrypt(self.tls.insert(current()).sql_config.clone()).await?;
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
            return Err(too_many_clients());
        }
        Ok(())
    }

    fn most_sessions(&self, is_superuser: bool) -> usize {
        let limit = self.frontend.options.max_connections.min(MOST_SESSIONS - RESERVED_CONNECTIONS);
        limit + RESERVED_CONNECTIONS * usize::from(is_superuser)
    }

    /// Returns the role, and the catalog that has it.
    async fn authenticate(&mut self, name: &str) -> Result<(Rc<Catalog>, Role), Closed> {
        let Frontend { options, client, engine, .. } = self.frontend;
        let shuns_tls = options.tls.is_some() && self.tls.is_none();
        let trusts_all = options.insecure && options.tls.is_none();
        let is_trusted = !needs_password(name, self.peer.ip(), trusts_all, shuns_tls)?;
        // A node with certificates is in earnest, and the users of its machine are strangers too.
        let is_in_earnest = options.tls.is_some() && !options.insecure;
        let needs_no_proof = is_trusted && !is_in_earnest;
        // So the superuser gets in while the cluster is down.
        let catalog = match needs_no_proof {
            true => match tokio::time::timeout(FRESH_CATALOG_WAIT, client.fresh_catalog()).await {
                Ok(Ok(fresh)) => fresh,
                Ok(Err(_)) | Err(_) => client.catalog(),
            },
            false => client.fresh_catalog().await.map_err(refusal::failed)?,
        };
        let role = engine.role(&catalog, name)?.filter(|role| role.can_login);
        let verifier = role.as_ref().and_then(|role| role.verifier.clone());
        if needs_no_proof || is_trusted && verifier.is_none() {
            if let Some(role) = role {
                return Ok((catalog, role));
            }
        } else if let verifier = verifier.unwrap_or_else(|| self.decoy(name))
            && self.challenge(&verifier).await?
        {
            // The client may have taken its time, and the role have been changed meanwhile.
            let catalog = client.fresh_catalog().await.map_err(refusal::failed)?;
            let is_let_in = |role: &Role| {
                role.can_login
                    && role.verifier.as_ref().is_some_and(|it| it.stored_key == verifier.stored_key)
                    && role.valid_until.is_none_or(|until| Context::default().clock() <= until)
            };
            if let Some(role) = engine.role(&catalog, name)?.filter(is_let_in) {
                return Ok((catalog, role));
            }
        }
        // Any other name is left out, since people type passwords there by mistake.
        let user = engine.role(&catalog, name)?.map(|_| name);
        tracing::warn!(peer = %self.peer, user, "a client failed to log in");
        self.audit_failure(user);
        self.frontend.metrics.borrow_mut().logins_failed += 1;
        let message = format!("password authentication failed for user \"{name}\"");
        Err(SqlError::new(SqlState::INVALID_PASSWORD, message).into())
    }

    async fn confirmed_catalog(&self) -> Result<Rc<Catalog>, SqlError> {
        let fresh = tokio::time::timeout(FRESH_CATALOG_WAIT, self.frontend.client.fresh_catalog());
        fresh.await.ok().and_then(Result::ok).ok_or_else(|| {
            let message = "could not look up the database because the cluster is unavailable";
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
        })
    }

    /// A verifier that no password fits, and that looks the same at each try, on every node. The
    /// cluster's id is random, and is told to nobody who has not logged in.
    fn decoy(&self, name: &str) -> Verifier {
        let key =
            hmac::Key::new(hmac::HMAC_SHA256, &self.frontend.client.cluster_id().to_le_bytes());
        Verifier::unmatchable(hmac::sign(&key, name.as_bytes()).as_ref())
    }

    async fn challenge(&mut self, verifier: &Verifier) -> Result<bool, Closed> {
        let end_point = self.tls.as_ref().and_then(|it| it.end_point);
        let bound = end_point.map(|_| format!("{BOUND_MECHANISM}\0")).unwrap_or_default();
        let first = self.ask(Authentication::Sasl, &format!("{bound}{MECHANISM}\0\0")).await?;
        let mut fields = Fields::new(&first);
        let binding = match (fields.string()?, &end_point) {
            (BOUND_MECHANISM, Some(end_point)) => Binding::To(end_point.as_ref()),
            (MECHANISM, Some(_)) => Binding::Declined,
            (MECHANISM, None) => Binding::NotOffered,
            _ => return Err(violation("client selected an invalid SASL mechanism").into()),
        };
        let nonce = BASE64.encode(rand::random::<[u8; 18]>());
        let challenge =
            Challenge::new(verifier, binding, utf8(fields.value()?.unwrap_or_default())?, &nonce)?;
        let last = self.ask(Authentication::SaslContinue, &challenge.text).await?;
        let Some(proof) = challenge.check(utf8(&last)?)? else { return Ok(false) };
        self.link.output.authentication(Authentication::SaslFinal, &proof);
        Ok(true)
    }

    async fn ask(&mut self, step: Authentication, data: &str) -> Result<Body, Closed> {
        self.link.output.authentication(step, data);
        self.link.flush(None).await?;
        self.link.socket.password_packet().await
    }
}

/// Who is let in on their word, and who is not even heard out.
fn needs_password(
    role: &str,
    from: IpAddr,
    insecure: bool,
    shuns_tls: bool,
) -> Result<bool, SqlError> {
    let trusted = insecure || from.to_canonical().is_loopback();
    if shuns_tls && !trusted {
        let error = forbidden("connections from other machines must use TLS");
        return Err(error.with_hint("Connect with sslmode=verify-full."));
    }
    Ok(!trusted || role != SUPERUSER)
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

fn forbidden(message: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_AUTHORIZATION_SPECIFICATION, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_superuser_is_trusted_and_only_nearby() {
        let (near, far) = ("::ffff:127.0.0.1".parse().unwrap(), "192.0.2.1".parse().unwrap());
        assert!(!needs_password(SUPERUSER, near, false, true).unwrap());
        assert!(!needs_password(SUPERUSER, far, true, false).unwrap());
        assert!(needs_password(SUPERUSER, far, false, false).unwrap());
        assert!(needs_password("gate", near, true, false).unwrap());
        assert!(needs_password("gate", far, false, true).is_err());
    }

    #[test]
    fn options_are_read_as_postgresql_reads_them() {
        let options = parse_options(r"-c a=1 -cb=x\ y --c-d=3").unwrap();
        let expected = [("a", "1"), ("b", "x y"), ("c_d", "3")];
        assert_eq!(options, expected.map(|(name, value)| (name.to_owned(), value.to_owned())));
    }
}
