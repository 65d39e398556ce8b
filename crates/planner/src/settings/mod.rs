//! Who a session is, and the values of its parameters.
//!
//! Every job carries its session's settings, but only where they differ from the defaults. The
//! bytes are made once for each change, and are the key to the receiver's cache.

mod parameters;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shardline_value::{Context, DateOrder, Encoding, Parameter, Result, SqlState, TimeZone};

use self::parameters::{MEANINGFUL, MESSAGE_LEVELS, STYLE_ALONE};
pub use self::parameters::{bytes_in, milliseconds, on_or_off, parameters, unrecognized};
use crate::access::lockout::{FAILED_LOGIN_ATTEMPTS, PASSWORD_LOCK_TIME};
use crate::access::{Access, DATABASE_ID, Role, SUPERUSER, SUPERUSER_ID, no_such_role};
use crate::catalog::Definer;
use crate::catalog::{DEFAULT_SEARCH_PATH, Oid, PG_TEMP, Temporary};
use crate::parse::names_in;
use crate::plan::SessionUse;
use crate::{bail, codec, refuse};

/// They travel with every job, to every partition that it visits.
const MOST_BYTES: usize = 256 << 10;

/// A role as it was when the session took it on. Rights go by the id alone, which is never reused.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Identity {
    pub id: Oid,
    pub name: String,
    is_superuser: bool,
}

const REPLICATION_ROLE: &str = "session_replication_role";
/// While it is `low`, the session's transactions give way under overload.
const PRIORITY: &str = "shardline.priority";
/// Only superusers may set these.
pub const RESTRICTED: [&str; 6] = [
    REPLICATION_ROLE,
    PRIORITY,
    "log_lock_waits",
    "log_min_duration_statement",
    FAILED_LOGIN_ATTEMPTS,
    PASSWORD_LOCK_TIME,
];
/// Only a superuser may set it, and only for a database. No session has a value of its own.
pub const MAX_SIZE: &str = "shardline.max_size";
/// `shardline restore` turns it on.
pub const RESTORING: &str = "shardline.restoring";
/// While it is on, deletes are published as those of row expiry are.
pub const AS_EXPIRY: &str = "shardline.as_expiry";
/// The tables that a transaction reads from a snapshot, though it writes others.
pub const SNAPSHOT_TABLES: &str = "shardline.snapshot_tables";
/// No parameter has these names, so no client can set them.
const SWEEP: &str = "is_sweep";
const PAUSED_TABLES: &str = "paused_tables";

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Settings {
    pub database: Oid,
    pub temporary: Option<Temporary>,
    login: Identity,
    /// From `SET SESSION AUTHORIZATION`.
    user: Option<Identity>,
    /// From `SET ROLE`.
    role: Option<Identity>,
    /// What `RESET` goes back to. Names are in lower case.
    at_login: BTreeMap<String, String>,
    values: BTreeMap<String, String>,
    #[serde(skip)]
    parsed: OnceCell<Parsed>,
    #[serde(skip)]
    bytes: OnceCell<Vec<u8>>,
    #[serde(skip)]
    definers: OnceCell<Vec<u32>>,
}

/// The values that are needed too often to be looked up.
#[derive(Clone, Debug)]
pub struct Parsed {
    time_zone: TimeZone,
    has_iso_intervals: bool,
    pub date_order: DateOrder,
    pub encoding: Encoding,
    /// `None` if it has its default.
    pub search_path: Option<Rc<str>>,
    /// `session_replication_role` turns off foreign keys and ordinary triggers.
    pub is_replica: bool,
    /// Whether [`RESTORING`] is on, which counts only for a superuser.
    pub is_restoring: bool,
    /// Whether it is expiry's session.
    pub is_sweep: bool,
    /// Whether [`AS_EXPIRY`] is on.
    pub deletes_as_expiry: bool,
    /// [`SNAPSHOT_TABLES`], unless that is empty.
    pub snapshot_tables: Option<Rc<str>>,
    pub has_low_priority: bool,
    /// Whether `row_security` is off.
    pub refuses_policies: bool,
    /// See [`Context::parameters`].
    pub own_parameters: Option<Arc<[Parameter]>>,
    pub statement_timeout: Option<Duration>,
    pub lock_timeout: Option<Duration>,
    pub deadlock_timeout: Duration,
    pub log_min_duration: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub idle_session_timeout: Option<Duration>,
    pub wal_sender_timeout: Option<Duration>,
    pub default_modes: TransactionModes,
}

/// A change that has been checked. `None` stands for `DEFAULT`.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub enum Assignment {
    Value(String, Option<String>),
    Role(Option<Identity>),
    User(Option<Identity>),
    Temporary(Option<Temporary>),
    ResetAll,
}

/// A session's settings, with and without those of `SET LOCAL`. Cheap to clone.
#[derive(Clone)]
pub struct Scopes {
    pub current: Rc<Settings>,
    session: Rc<Settings>,
}

impl Parsed {
    /// Passes on those that decide how values are read and written.
    #[inline]
    pub fn configure(&self, context: &mut Context) {
        context.time_zone = self.time_zone.clone();
        context.has_iso_intervals = self.has_iso_intervals;
        (context.date_order, context.encoding) = (self.date_order, self.encoding);
        context.parameters = self.own_parameters.clone();
    }

    pub fn writes_values_as(&self, other: &Parsed) -> bool {
        std::ptr::eq(self, other)
            || self.time_zone.name() == other.time_zone.name()
                && self.has_iso_intervals == other.has_iso_intervals
                && (self.date_order, self.encoding) == (other.date_order, other.encoding)
    }
}

impl Identity {
    pub fn new(name: &str, role: &Role) -> Identity {
        Identity { id: role.id, name: name.into(), is_superuser: role.superuser }
    }

    pub fn superuser() -> Identity {
        Identity { id: SUPERUSER_ID, name: SUPERUSER.into(), is_superuser: true }
    }
}

impl Assignment {
    /// For any parameter but those of [`Assignment::depends_on_roles`].
    pub fn new(name: &str, value: Option<&str>) -> Result<Assignment> {
        let (value, name) = (parameters::check(name, value)?, name.to_ascii_lowercase());
        if Assignment::depends_on_roles(&name)
            || name == "transaction_read_only"
            || name == "transaction_deferrable"
        {
            refuse!("setting {name} in this way");
        }
        Ok(Assignment::Value(name, value))
    }

    /// Whether the catalog is needed to check a value.
    pub fn depends_on_roles(name: &str) -> bool {
        ["role", "session_authorization"]
            .iter()
            .chain(&RESTRICTED)
            .any(|it| name.eq_ignore_ascii_case(it))
    }

    /// Whether it gives this parameter a value.
    pub fn changes(&self, name: &str) -> bool {
        match self {
            Assignment::User(_) if name == "role" => true,
            Assignment::ResetAll => !["role", "session_authorization"].contains(&name),
            _ => self.name() == name,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Assignment::Value(name, _) => name,
            Assignment::Role(_) => "role",
            Assignment::User(_) => "session_authorization",
            Assignment::Temporary(_) => PG_TEMP,
            Assignment::ResetAll => "all",
        }
    }
}

impl Default for Settings {
    fn default() -> Settings {
        Settings::new(Identity::superuser())
    }
}

impl std::ops::Deref for Settings {
    type Target = Parsed;

    #[inline]
    fn deref(&self) -> &Parsed {
        cached(&self.parsed, || self.parse())
    }
}

impl Settings {
    pub fn new(login: Identity) -> Settings {
        let (user, role, at_login, values, parsed, bytes) = Default::default();
        Settings {
            database: DATABASE_ID,
            temporary: None,
            login,
            user,
            role,
            at_login,
            values,
            parsed,
            bytes,
            definers: OnceCell::new(),
        }
    }

    pub fn enter(&mut self, database: Oid) {
        (self.database, self.bytes) = (database, OnceCell::new());
    }

    pub fn has_same_temporary(&self, other: &Settings) -> bool {
        self.temporary == other.temporary
    }

    /// Sets the value that `RESET` goes back to.
    pub fn set_at_login(&mut self, name: &str, value: &str) -> Result<()> {
        let assignment = match name {
            _ if RESTRICTED.contains(&name) => {
                Assignment::Value(name.into(), parameters::check(name, Some(value))?)
            }
            _ => Assignment::new(name, Some(value))?,
        };
        // As in PostgreSQL, what is set at login replaces a weaker source's value, and does not build on it.
        let assignment = Settings::default().completed(&assignment);
        let Assignment::Value(name, Some(value)) = assignment else { return Ok(()) };
        self.state_fact(&name, &value);
        self.check_size()
    }

    /// The same for a parameter that no client can set.
    pub fn state_fact(&mut self, name: &str, value: &str) {
        match parameters::find(name) {
            Ok(Some(parameter)) if parameter.default == value => self.at_login.remove(name),
            _ => self.at_login.insert(name.into(), value.into()),
        };
        (self.parsed, self.bytes, self.definers) = Default::default();
    }

    /// Takes a table from which it deletes no row but those that it knows the slots to have.
    pub fn mark_as_sweep(&mut self, verified: Option<Oid>) {
        self.state_fact(SWEEP, &verified.map_or("on".into(), |table| table.0.to_string()));
    }

    pub fn is_verified_by_sweep(&self, table: Oid) -> bool {
        self.at_login.get(SWEEP).is_some_and(|it| it.parse() == Ok(table.0))
    }

    /// For a sweep: the unpublished tables that were paused as it began.
    pub fn note_paused(&mut self, tables: impl Iterator<Item = Oid>) {
        self.state_fact(
            PAUSED_TABLES,
            &Vec::from_iter(tables.map(|it| it.0.to_string())).join(","),
        );
    }

    pub fn was_paused(&self, table: Oid) -> bool {
        let mut tables = self.at_login.get(PAUSED_TABLES).into_iter().flat_map(|it| it.split(','));
        tables.any(|it| it.parse() == Ok(table.0))
    }

    /// Who has logged in, which no statement changes.
    pub fn login(&self) -> &Identity {
        &self.login
    }

    /// What `session_user` gives.
    #[inline]
    pub fn user(&self) -> &Identity {
        self.user.as_ref().unwrap_or(&self.login)
    }

    /// What `current_user` gives, outside functions that run as their owners.
    #[inline]
    pub fn role(&self) -> &Identity {
        self.role.as_ref().unwrap_or(self.user())
    }

    /// Checks a value for any parameter, and whether this session may take on a role that it names.
    pub fn assignment(
        &self,
        access: &Access,
        name: &str,
        value: Option<&str>,
    ) -> Result<Assignment> {
        let is_restricted = RESTRICTED.iter().any(|it| name.eq_ignore_ascii_case(it));
        if is_restricted && !access.is_superuser(self.role().id) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{name}\"");
        } else if is_restricted {
            return Ok(Assignment::Value(
                name.to_ascii_lowercase(),
                parameters::check(name, value)?,
            ));
        } else if !Assignment::depends_on_roles(name) {
            return Assignment::new(name, value).map(|it| self.completed(&it));
        }
        let is_role = name.eq_ignore_ascii_case("role");
        let assignment = if is_role { Assignment::Role } else { Assignment::User };
        let value = value.or(self.at_login.get("role").filter(|_| is_role).map(String::as_str));
        let Some(wanted) = value.filter(|&value| !is_role || value != "none") else {
            return Ok(assignment(None));
        };
        let Some(role) = access.roles.get(wanted) else {
            let mut error = no_such_role(wanted);
            if error.code == SqlState::UNDEFINED_OBJECT {
                error.code = SqlState::INVALID_PARAMETER_VALUE;
            }
            return Err(error);
        };
        if is_role && !access.is_member(self.user().id, wanted) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set role \"{wanted}\"");
        } else if !is_role && role.id != self.login.id && !access.is_superuser(self.login.id) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set session authorization");
        }
        Ok(assignment(Some(Identity::new(wanted, role))))
    }

    /// Fills in what an assignment leaves as it is.
    fn completed(&self, assignment: &Assignment) -> Assignment {
        match assignment {
            Assignment::Value(name, Some(value)) if name == "datestyle" && value == STYLE_ALONE => {
                Assignment::Value(name.clone(), Some(self.get("datestyle").into()))
            }
            _ => assignment.clone(),
        }
    }

    pub fn apply(&mut self, assignment: &Assignment) {
        match self.completed(assignment) {
            Assignment::Value(name, Some(value)) => _ = self.values.insert(name, value),
            Assignment::Value(name, None) => self.reset(|it| it == name),
            Assignment::ResetAll => self.reset(|_| true),
            Assignment::Temporary(temporary) => self.temporary = temporary,
            Assignment::Role(role) => self.role = role,
            Assignment::User(user) => (self.user, self.role) = (user, None),
        }
        (self.parsed, self.bytes, self.definers) = Default::default();
    }

    /// As in PostgreSQL, an application's own parameter stays defined, with an empty value.
    fn reset(&mut self, is_meant: impl Fn(&str) -> bool) {
        self.values.retain(|name, value| {
            if is_meant(name) {
                value.clear();
            }
            !is_meant(name) || name.contains('.') && !self.at_login.contains_key(name)
        });
    }

    /// The assignment that would bring a parameter back to the value that it has now.
    pub fn restoration(&self, name: &str) -> Assignment {
        match name {
            "role" => Assignment::Role(self.role.clone()),
            "session_authorization" => Assignment::User(self.user.clone()),
            _ => Assignment::Value(name.into(), self.values.get(name).cloned()),
        }
    }

    /// Gives a parameter the value that it has in earlier settings, and changes no other.
    pub fn restore(&mut self, name: &str, earlier: &Settings) {
        let role = self.role.clone();
        self.apply(&earlier.restoration(name));
        if name != "role" {
            self.role = role;
        }
    }

    pub fn check_size(&self) -> Result<()> {
        check_size(self.bytes().len())
    }

    pub fn check_size_of(assignments: &[Assignment]) -> Result<()> {
        check_size(codec::encode(&assignments).len())
    }

    pub fn bytes(&self) -> &[u8] {
        cached(&self.bytes, || codec::encode(self)).as_slice()
    }

    /// The [`Definer`]s that every statement relies on, while it has a role's rights.
    pub fn definers_as(&self, role: Oid) -> Vec<u32> {
        let user = self.user().id;
        let membership = (user != role).then_some(Definer::Right { object: role, role: user });
        let path = names_in(self.search_path.as_deref().unwrap_or("public"));
        let roles = [user, role].map(Definer::Object).into_iter().chain(membership);
        let all = roles.chain(path.iter().map(|name| Definer::OnPath(name)));
        let mut numbers = Vec::from_iter(all.map(Definer::number));
        numbers.dedup();
        numbers
    }

    /// The same for the session's own role.
    #[inline]
    pub fn definers(&self) -> &[u32] {
        cached(&self.definers, || self.definers_as(self.role().id)).as_slice()
    }

    /// The usual spelling of a parameter's name, and its value.
    pub fn show<'a>(
        &'a self,
        name: &'a str,
        modes: TransactionModes,
    ) -> Result<(&'a str, &'a str)> {
        let (lower, parameter) = (name.to_ascii_lowercase(), parameters::find(name)?);
        let value = match lower.as_str() {
            "role" => self.role.as_ref().map(|role| role.name.as_str()),
            "session_authorization" => Some(self.user().name.as_str()),
            "is_superuser" => Some(on_or_off(self.role().is_superuser)),
            "transaction_read_only" => Some(on_or_off(modes.read_only)),
            "transaction_deferrable" => Some(on_or_off(modes.deferrable)),
            name => self.values.get(name).or(self.at_login.get(name)).map(String::as_str),
        };
        match parameter {
            Some(parameter) => Ok((parameter.name, value.unwrap_or(parameter.default))),
            None => Ok((name, value.ok_or_else(|| unrecognized(name))?)),
        }
    }

    /// The names of the parameters that have other values than they had, in lower case.
    pub fn changed_since(&self, earlier: &Settings) -> Vec<String> {
        if std::ptr::eq(self, earlier) {
            return Vec::new();
        }
        let names = self.values.keys().chain(earlier.values.keys()).map(String::as_str);
        let differs = |name: &&str| {
            let shown = [self, earlier].map(|it| it.show(name, TransactionModes::default()).ok());
            shown[0] != shown[1]
        };
        let of_roles = ["role", "session_authorization", "is_superuser"];
        names.chain(of_roles).filter(differs).map(String::from).collect()
    }

    /// Whether a query that uses these parts of a session could tell the other settings from these.
    pub fn differ_for(&self, used: &SessionUse, now: &Settings) -> bool {
        let is_utc = |it: &Settings| {
            let name = it.get("timezone");
            ["UTC", "GMT", "<+00>-00"].contains(&name.strip_prefix("Etc/").unwrap_or(name))
        };
        let differs = |name: &Option<String>| match name {
            Some(name) if name == "TimeZone" && is_utc(self) && is_utc(now) => false,
            Some(name) => {
                let [before, after] =
                    [self, now].map(|it| it.show(name, TransactionModes::default()).ok());
                before != after
            }
            None => self.bytes() != now.bytes(),
        };
        let has_other_role = self.role().id != now.role().id;
        used.asks_role && (has_other_role || self.user().id != now.user().id)
            || used.lends_rights && has_other_role && !now.role().is_superuser
            || used.settings.iter().any(differs)
    }

    /// The value of one of PostgreSQL's own parameters.
    pub fn get(&self, name: &'static str) -> &str {
        self.show(name, TransactionModes::default()).map_or("", |(_, value)| value)
    }

    /// A parameter that is a length of time, with the unit of a bare number. None if it is 0.
    pub fn span(&self, name: &'static str, unit: Duration) -> Option<Duration> {
        let with_unit = || Some(Duration::from_millis(parameters::milliseconds(self.get(name))?));
        let bare = self.get(name).trim().parse::<u32>().ok().map(|count| count * unit);
        bare.or_else(with_unit).filter(|it| !it.is_zero())
    }

    pub fn has_same_keepalives(&self, other: &Settings) -> bool {
        let is_tcps = |(name, _): &(&String, _)| name.starts_with("tcp_");
        self.values.iter().filter(is_tcps).eq(other.values.iter().filter(is_tcps))
    }

    /// What `RESET` would give a parameter, and where its present value came from.
    pub fn origin(&self, parameter: parameters::Parameter) -> (&str, &'static str) {
        let name = parameter.name.to_ascii_lowercase();
        let at_login = self.at_login.get(&name).map(String::as_str);
        let source = if at_login.is_some() { "client" } else { "default" };
        let source = if self.values.contains_key(&name) { "session" } else { source };
        (at_login.unwrap_or(parameter.default), source)
    }

    fn parse(&self) -> Parsed {
        let timeout = |name| {
            let count = parameters::milliseconds(self.get(name));
            count.filter(|&count| count > 0).map(Duration::from_millis)
        };
        // A later value replaces that from the login.
        let own = self.at_login.iter().chain(&self.values).filter(|it| it.0.contains('.'));
        let own = BTreeMap::from_iter(own).into_iter().map(|(name, it)| Parameter::new(name, it));
        Parsed {
            refuses_policies: self.get("row_security") == "off",
            own_parameters: (own.len() > 0).then(|| own.collect()),
            time_zone: TimeZone::parse(self.get("timezone")).unwrap_or_default(),
            search_path: Some(self.get("search_path"))
                .filter(|&it| it != DEFAULT_SEARCH_PATH)
                .map(Rc::from),
            is_replica: self.get(REPLICATION_ROLE) == "replica",
            is_restoring: (self.values.get(RESTORING).or(self.at_login.get(RESTORING)))
                .is_some_and(|it| it == "on"),
            is_sweep: self.at_login.contains_key(SWEEP),
            deletes_as_expiry: (self.values.get(AS_EXPIRY).or(self.at_login.get(AS_EXPIRY)))
                .is_some_and(|it| it == "on"),
            snapshot_tables: (self.values.get(SNAPSHOT_TABLES).map(|it| it.trim()))
                .filter(|it| !it.is_empty())
                .map(Rc::from),
            has_low_priority: (self.values.get(PRIORITY).or(self.at_login.get(PRIORITY)))
                .is_some_and(|it| it == "low"),
            has_iso_intervals: self.get("intervalstyle") == "iso_8601",
            date_order: if self.get("datestyle") == "ISO, DMY" {
                DateOrder::Dmy
            } else {
                DateOrder::Mdy
            },
            encoding: Encoding::named(self.get("client_encoding")).unwrap_or_default(),
            statement_timeout: timeout("statement_timeout"),
            lock_timeout: timeout("lock_timeout"),
            log_min_duration: parameters::milliseconds(self.get("log_min_duration_statement"))
                .map(Duration::from_millis),
            deadlock_timeout: timeout("deadlock_timeout").unwrap_or_default(),
            idle_in_transaction_timeout: timeout("idle_in_transaction_session_timeout"),
            idle_session_timeout: timeout("idle_session_timeout"),
            wal_sender_timeout: timeout("wal_sender_timeout"),
            default_modes: TransactionModes {
                read_only: self.get("default_transaction_read_only") == "on",
                may_write_later: false,
                deferrable: self.get("default_transaction_deferrable") == "on",
            },
        }
    }

    /// Whether the client wants notices of this severity. INFO has no rank, and is always sent.
    pub fn wants(&self, severity: &str) -> bool {
        let rank =
            |level| MESSAGE_LEVELS.iter().position(|known| known.eq_ignore_ascii_case(level));
        rank(severity).is_none() || rank(severity) >= rank(self.get("client_min_messages"))
    }

    /// Every parameter but an application's own, in order.
    pub fn all(&self, modes: TransactionModes) -> Vec<(&'static str, &str)> {
        let show = |name| Some((name, self.show(name, modes).ok()?.1));
        let mut all: Vec<_> = parameters::parameters().filter_map(|it| show(it.name)).collect();
        all.sort_by_key(|(name, _)| name.to_ascii_lowercase());
        all
    }

    /// The values that a client must be told, if it last heard those of `known`.
    pub fn news(&self, known: Option<&Settings>) -> impl Iterator<Item = (&'static str, &str)> {
        let names = MEANINGFUL.iter().filter(|parameter| parameter.is_reported);
        names
            .map(|parameter| (parameter.name, self.get(parameter.name)))
            .filter(move |&(name, value)| known.is_none_or(|known| known.get(name) != value))
    }
}

/// Makes the value outside the cell, since another job may do the same while this one has yielded.
#[inline]
fn cached<T>(cell: &OnceCell<T>, make: impl FnOnce() -> T) -> &T {
    cell.get().unwrap_or_else(|| {
        let value = make();
        cell.get_or_init(|| value)
    })
}

fn check_size(bytes: usize) -> Result<()> {
    if bytes > MOST_BYTES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "a session's settings cannot exceed {MOST_BYTES} bytes");
    }
    Ok(())
}

impl Scopes {
    pub fn new(settings: Rc<Settings>) -> Scopes {
        Scopes { current: settings.clone(), session: settings }
    }

    pub fn assign(&mut self, assignment: &Assignment, is_local: bool) -> Result<()> {
        let (mut changed, assignment) = (self.clone(), &self.current.completed(assignment));
        Rc::make_mut(&mut changed.current).apply(assignment);
        if !is_local {
            Rc::make_mut(&mut changed.session).apply(assignment);
        }
        changed.current.check_size()?;
        changed.session.check_size()?;
        *self = changed;
        Ok(())
    }

    /// Whether the two differ in what outlasts the transaction.
    pub fn outlasts_differently(&self, other: &Scopes) -> bool {
        self.session.bytes() != other.session.bytes()
    }

    /// Takes over what a script has set.
    pub fn adopt(&mut self, assigned: Assigned) {
        assigned.lasting.iter().for_each(|it| Rc::make_mut(&mut self.session).apply(it));
        self.current = assigned.current;
    }

    /// Goes back to earlier values. An application's own parameters stay defined, and queries that
    /// read one in a later transaction rely on that.
    pub fn roll_back(&mut self, earlier: &Scopes) {
        let later = std::mem::replace(self, earlier.clone()).current;
        Scopes::keep_defined(&mut self.current, &later);
        Scopes::keep_defined(&mut self.session, &later);
    }

    /// The same for `DISCARD ALL`, which forgets them if they would soon leave no room for others.
    pub fn discard(&mut self, initial: Rc<Settings>) {
        let names = self.current.values.keys().map(String::len).sum::<usize>();
        let initial = Scopes::new(initial);
        if names > MOST_BYTES / 64 { *self = initial } else { self.roll_back(&initial) }
    }

    #[inline]
    pub fn leave_transaction(&mut self) {
        if !Rc::ptr_eq(&self.current, &self.session) {
            Scopes::keep_defined(&mut self.session, &self.current);
            self.current = self.session.clone();
        }
    }

    fn keep_defined(settings: &mut Rc<Settings>, later: &Settings) {
        for name in later.values.keys().filter(|name| name.contains('.')) {
            if !settings.values.contains_key(name) && !settings.at_login.contains_key(name) {
                Rc::make_mut(settings).apply(&Assignment::Value(name.clone(), Some(String::new())));
            }
        }
    }
}

/// The settings that belong to a transaction, and not to its session.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct TransactionModes {
    pub read_only: bool,
    /// Whether that was set late, so that the transaction may yet write: after a rollback to a
    /// savepoint, or for the `ON COMMIT` clauses of its tables.
    pub may_write_later: bool,
    pub deferrable: bool,
}

/// What a script's own `SET`s and calls of `set_config` have done.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Assigned {
    pub current: Rc<Settings>,
    /// Those that are to outlast the transaction, in order.
    pub lasting: Vec<Assignment>,
}

impl Assigned {
    pub fn add_lasting(&mut self, assignment: Assignment) {
        self.lasting.retain(|earlier| earlier.name() != assignment.name());
        self.lasting.push(assignment);
    }
}
