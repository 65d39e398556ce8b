//! The parameters of a session, for SET, SHOW and the startup message.
//!
//! A parameter that would change an answer takes only the values that are honoured. One that only
//! tunes PostgreSQL, or asks for less than is given anyway, takes any value.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use shardline_value::{Result, SqlError, SqlState, TimeZone};

#[derive(Clone)]
pub struct Settings {
    /// The values that differ from the defaults, under lower-case names.
    changed: BTreeMap<String, String>,
    /// The role that SET ROLE has taken on.
    pub role: Option<Rc<str>>,
    pub time_zone: TimeZone,
    pub statement_timeout: Option<Duration>,
    pub idle_in_transaction_timeout: Option<Duration>,
    pub idle_session_timeout: Option<Duration>,
    pub default_read_only: bool,
    listing: OnceCell<Rc<shardline_sql::Settings>>,
}

/// A session's settings, with and without those of SET LOCAL. Cheap to clone.
#[derive(Clone)]
pub struct Scopes {
    pub current: Rc<Settings>,
    session: Rc<Settings>,
}

impl Scopes {
    pub fn new(settings: Rc<Settings>) -> Scopes {
        Scopes { current: settings.clone(), session: settings }
    }

    pub fn change(
        &mut self,
        local: bool,
        edit: impl Fn(&mut Settings) -> Result<()>,
    ) -> Result<()> {
        edit(Rc::make_mut(&mut self.current))?;
        if local { Ok(()) } else { edit(Rc::make_mut(&mut self.session)) }
    }

    pub fn leave_transaction(&mut self) {
        self.current = self.session.clone();
    }
}

struct Parameter {
    name: &'static str,
    default: &'static str,
    kind: Kind,
    /// Whether the client is told its value at the start, and at each change.
    reported: bool,
}

#[derive(Clone, Copy)]
enum Kind {
    Any,
    Fixed,
    Boolean,
    Timeout,
    TimeZone,
    /// The function gives a value's usual spelling, or none if it cannot be honoured.
    Limited(fn(&str) -> Option<&str>),
}

const fn quiet(name: &'static str, default: &'static str, kind: Kind) -> Parameter {
    Parameter { name, default, kind, reported: false }
}

const fn reported(name: &'static str, default: &'static str, kind: Kind) -> Parameter {
    Parameter { name, default, kind, reported: true }
}

const SERVER_VERSION: &str = concat!("15.0 (Shardline ", env!("CARGO_PKG_VERSION"), ")");

const PARAMETERS: &[Parameter] = &[
    reported("application_name", "", Kind::Any),
    quiet("bytea_output", "hex", Kind::Limited(|value| one_of(value, &["hex"]))),
    quiet("check_function_bodies", "on", Kind::Boolean),
    reported("client_encoding", "UTF8", Kind::Limited(encoding)),
    quiet("client_min_messages", "notice", Kind::Limited(|value| one_of(value, MESSAGE_LEVELS))),
    reported("DateStyle", "ISO, MDY", Kind::Limited(date_style)),
    quiet("default_table_access_method", "heap", Kind::Any),
    quiet("default_tablespace", "", Kind::Any),
    quiet("default_transaction_deferrable", "off", Kind::Boolean),
    quiet("default_transaction_isolation", "serializable", Kind::Limited(isolation)),
    reported("default_transaction_read_only", "off", Kind::Boolean),
    quiet("enable_indexscan", "on", Kind::Boolean),
    quiet("enable_seqscan", "on", Kind::Boolean),
    quiet("extra_float_digits", "1", Kind::Limited(|value| one_of(value, &["1", "2", "3"]))),
    // An idle transaction holds locks that stop even readers, so by default it is not for ever.
    quiet("idle_in_transaction_session_timeout", "1min", Kind::Timeout),
    quiet("idle_session_timeout", "0", Kind::Timeout),
    reported("in_hot_standby", "off", Kind::Fixed),
    reported("integer_datetimes", "on", Kind::Fixed),
    reported("IntervalStyle", "postgres", Kind::Limited(|value| one_of(value, &["postgres"]))),
    reported("is_superuser", "off", Kind::Fixed),
    quiet("jit", "off", Kind::Boolean),
    quiet("lc_collate", "C", Kind::Fixed),
    quiet("lc_ctype", "C.UTF-8", Kind::Fixed),
    quiet("lc_messages", "C", Kind::Any),
    quiet("lock_timeout", "0", Kind::Limited(|value| one_of(value, &["0"]))),
    quiet("maintenance_work_mem", "64MB", Kind::Any),
    quiet("max_identifier_length", "63", Kind::Fixed),
    quiet("max_index_keys", "32", Kind::Fixed),
    quiet("max_prepared_transactions", "0", Kind::Fixed),
    quiet("password_encryption", "scram-sha-256", Kind::Fixed),
    quiet("plan_cache_mode", "auto", Kind::Any),
    quiet("role", "none", Kind::Limited(|value| one_of(value, &["none"]))),
    quiet("row_security", "on", Kind::Boolean),
    quiet("search_path", "\"$user\", public", Kind::Limited(search_path)),
    reported("server_encoding", "UTF8", Kind::Fixed),
    reported("server_version", SERVER_VERSION, Kind::Fixed),
    quiet("server_version_num", "150000", Kind::Fixed),
    reported("session_authorization", "", Kind::Fixed),
    reported("standard_conforming_strings", "on", Kind::Limited(only_on)),
    quiet("statement_timeout", "0", Kind::Timeout),
    quiet("synchronous_commit", "on", Kind::Limited(|_| Some("on"))),
    reported("TimeZone", "UTC", Kind::TimeZone),
    quiet("transaction_deferrable", "off", Kind::Boolean),
    quiet("transaction_isolation", "serializable", Kind::Limited(isolation)),
    quiet("work_mem", "4MB", Kind::Any),
    quiet("xmloption", "content", Kind::Any),
];

const MESSAGE_LEVELS: &[&str] = &[
    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error",
];

const TIME_UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

impl Settings {
    pub fn new(user: &str, superuser: bool) -> Settings {
        let mut settings = Settings {
            changed: BTreeMap::new(),
            role: None,
            time_zone: TimeZone::default(),
            statement_timeout: None,
            idle_in_transaction_timeout: None,
            idle_session_timeout: None,
            default_read_only: false,
            listing: OnceCell::new(),
        };
        settings.store("session_authorization", user);
        settings.store("is_superuser", on_or_off(superuser));
        settings
    }

    /// The usual spelling of a parameter's name, and its value.
    pub fn get<'a>(&'a self, name: &'a str) -> Result<(&'a str, &'a str)> {
        let changed = self.changed.get(&name.to_ascii_lowercase()).map(String::as_str);
        match (find(name), changed) {
            (Some(parameter), value) => Ok((parameter.name, value.unwrap_or(parameter.default))),
            (None, Some(value)) => Ok((name, value)),
            (None, None) => Err(unrecognized(name)),
        }
    }

    pub fn set(&mut self, name: &str, value: &str) -> Result<()> {
        let kind = match find(name) {
            Some(parameter) => parameter.kind,
            // As in PostgreSQL, an application may keep its own under names with a dot.
            None if name.contains('.') => Kind::Any,
            None => return Err(unrecognized(name)),
        };
        let value = match kind {
            Kind::Any => value.to_owned(),
            Kind::Fixed => {
                let message = format!("parameter \"{name}\" cannot be changed");
                return Err(SqlError::new(SqlState::CANT_CHANGE_RUNTIME_PARAM, message));
            }
            Kind::Boolean => on_or_off(boolean(name, value)?).to_owned(),
            Kind::Timeout => {
                spell_timeout(milliseconds(value).ok_or_else(|| invalid(name, value))?)
            }
            Kind::TimeZone => {
                self.time_zone = TimeZone::parse(value).map_err(|_| invalid("TimeZone", value))?;
                self.time_zone.name().to_string()
            }
            Kind::Limited(spell) => spell(value)
                .ok_or_else(|| SqlError::unsupported(format!("setting {name} to \"{value}\"")))?
                .to_owned(),
        };
        self.store(name, &value);
        Ok(())
    }

    /// Gives a parameter the value that it has in `initial`.
    pub fn reset(&mut self, name: &str, initial: &Settings) -> Result<()> {
        self.set(name, initial.get(name).map_or("", |(_, value)| value))
    }

    /// `set` takes no role but "none", so that every other has been checked by this one's caller.
    pub fn set_role(&mut self, role: &str) {
        self.store("role", role);
    }

    fn store(&mut self, name: &str, value: &str) {
        self.changed.insert(name.to_ascii_lowercase(), value.to_owned());
        self.listing.take();
        let timeout = |name| {
            milliseconds(self.value(name)).filter(|&count| count > 0).map(Duration::from_millis)
        };
        (self.statement_timeout, self.idle_in_transaction_timeout, self.idle_session_timeout) = (
            timeout("statement_timeout"),
            timeout("idle_in_transaction_session_timeout"),
            timeout("idle_session_timeout"),
        );
        self.role = Some(self.value("role")).filter(|&role| role != "none").map(Rc::from);
        self.default_read_only = self.value("default_transaction_read_only") == "on";
    }

    fn value(&self, name: &'static str) -> &str {
        self.get(name).map_or("", |(_, value)| value)
    }

    /// Whether the client wants notices of this severity. INFO has no rank, and is always sent.
    pub fn wants(&self, severity: &str) -> bool {
        let rank =
            |level| MESSAGE_LEVELS.iter().position(|known| known.eq_ignore_ascii_case(level));
        rank(severity).is_none() || rank(severity) >= rank(self.value("client_min_messages"))
    }

    /// Every parameter under its lower-case name, for `current_setting`.
    pub fn listing(&self) -> Rc<shardline_sql::Settings> {
        let list = || {
            let defaults =
                PARAMETERS.iter().map(|p| (p.name.to_ascii_lowercase(), p.default.into()));
            let values: BTreeMap<_, _> = defaults.chain(self.changed.clone()).collect();
            Rc::new(values.into_iter().collect())
        };
        self.listing.get_or_init(list).clone()
    }

    pub fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        PARAMETERS.iter().map(|parameter| (parameter.name, self.value(parameter.name)))
    }

    /// The values that a client must be told, if it last heard those of `known`.
    pub fn news(&self, known: Option<&Settings>) -> impl Iterator<Item = (&'static str, &str)> {
        let names = PARAMETERS.iter().filter(|parameter| parameter.reported);
        names
            .map(|parameter| (parameter.name, self.value(parameter.name)))
            .filter(move |&(name, value)| known.is_none_or(|known| known.value(name) != value))
    }
}

fn find(name: &str) -> Option<&'static Parameter> {
    PARAMETERS.iter().find(|parameter| parameter.name.eq_ignore_ascii_case(name))
}

fn one_of(value: &str, choices: &[&'static str]) -> Option<&'static str> {
    choices.iter().copied().find(|choice| choice.eq_ignore_ascii_case(value))
}

fn only_on(value: &str) -> Option<&str> {
    boolean("", value).ok()?.then_some("on")
}

fn encoding(value: &str) -> Option<&str> {
    let value = value.replace(|c: char| !c.is_ascii_alphanumeric(), "");
    match one_of(&value, &["UTF8", "UNICODE", "SQLASCII"])? {
        "SQLASCII" => Some("SQL_ASCII"),
        _ => Some("UTF8"),
    }
}

fn date_style(value: &str) -> Option<&str> {
    let honoured = |word: &str| one_of(word.trim(), &["ISO", "MDY", "US"]).is_some();
    value.split(',').all(honoured).then_some("ISO, MDY")
}

/// Any level may be asked for, and the strongest is given.
fn isolation(value: &str) -> Option<&str> {
    let levels = ["serializable", "repeatable read", "read committed", "read uncommitted"];
    one_of(value, &levels).map(|_| "serializable")
}

/// All tables are in the one schema `public`.
fn search_path(value: &str) -> Option<&str> {
    value.split(',').any(|schema| schema.trim().trim_matches('"') == "public").then_some(value)
}

pub fn boolean(name: &str, value: &str) -> Result<bool> {
    match value.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Ok(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Ok(false),
        _ => Err(SqlError::new(
            SqlState::INVALID_PARAMETER_VALUE,
            format!("parameter \"{name}\" requires a Boolean value"),
        )),
    }
}

pub fn on_or_off(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

fn milliseconds(value: &str) -> Option<u64> {
    let value = value.trim();
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let scale = match unit {
        "" => 1,
        unit => TIME_UNITS.iter().find(|(name, _)| *name == unit)?.1,
    };
    let count = (number.trim().parse::<f64>().ok()? * scale as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&count).then_some(count as u64)
}

fn spell_timeout(milliseconds: u64) -> String {
    let whole = |(_, scale): &&(&str, u64)| milliseconds > 0 && milliseconds.is_multiple_of(*scale);
    match TIME_UNITS.iter().find(whole) {
        Some((unit, scale)) => format!("{}{unit}", milliseconds / scale),
        None => "0".to_owned(),
    }
}

fn unrecognized(name: &str) -> SqlError {
    let message = format!("unrecognized configuration parameter \"{name}\"");
    SqlError::new(SqlState::UNDEFINED_OBJECT, message)
}

fn invalid(name: &str, value: &str) -> SqlError {
    let message = format!("invalid value for parameter \"{name}\": \"{value}\"");
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(name: &str, value: &str) -> std::result::Result<String, SqlState> {
        let mut settings = Settings::new("gate", false);
        settings.set(name, value).map_err(|error| error.code)?;
        Ok(settings.get(name).unwrap().1.to_owned())
    }

    #[test]
    fn values_are_shown_as_postgresql_spells_them() {
        assert_eq!(set("statement_timeout", "1500").unwrap(), "1500ms");
        assert_eq!(set("Statement_Timeout", "120 s").unwrap(), "2min");
        assert_eq!(set("client_encoding", "'utf-8'").unwrap(), "UTF8");
        assert_eq!(set("datestyle", "iso").unwrap(), "ISO, MDY");
        assert_eq!(set("default_transaction_isolation", "read committed").unwrap(), "serializable");
    }

    #[test]
    fn what_cannot_be_honoured_is_refused() {
        assert_eq!(set("DateStyle", "German"), Err(SqlState::FEATURE_NOT_SUPPORTED));
        assert_eq!(set("statement_timeout", "-1"), Err(SqlState::INVALID_PARAMETER_VALUE));
        assert_eq!(set("is_superuser", "on"), Err(SqlState::CANT_CHANGE_RUNTIME_PARAM));
        assert_eq!(set("no_such_thing", "1"), Err(SqlState::UNDEFINED_OBJECT));
    }
}
