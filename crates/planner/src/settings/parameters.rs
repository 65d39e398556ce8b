//! Every configuration parameter of PostgreSQL 15, and what becomes of it here.
//!
//! One that would change an answer takes only the values that are honoured. One that only tunes
//! PostgreSQL, or asks for less than is given anyway, takes any value. The rest are refused by name.

use shardline_value::{Encoding, Result, SqlError, TimeZone};

use crate::access::lockout::{self, FAILED_LOGIN_ATTEMPTS, MOST_FAILED_LOGINS, PASSWORD_LOCK_TIME};
use crate::parse::boolean;
use crate::{bail, error, refuse};

#[derive(Clone, Copy)]
pub struct Parameter {
    pub name: &'static str,
    pub default: &'static str,
    pub kind: Kind,
    /// Whether the client is told its value at the start, and at each change.
    pub is_reported: bool,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Any,
    Fixed,
    Boolean,
    Timeout,
    TimeZone,
    /// The function gives a value's usual spelling, or none if it cannot be honoured.
    Limited(fn(&str) -> Option<&str>),
}

const fn quiet(name: &'static str, default: &'static str, kind: Kind) -> Parameter {
    Parameter { name, default, kind, is_reported: false }
}

const fn reported(name: &'static str, default: &'static str, kind: Kind) -> Parameter {
    Parameter { name, default, kind, is_reported: true }
}

const SERVER_VERSION: &str = concat!("15.0 (Shardline ", env!("CARGO_PKG_VERSION"), ")");

pub const MEANINGFUL: &[Parameter] = &[
    reported("application_name", "", Kind::Any),
    quiet("array_nulls", "on", Kind::Limited(only_on)),
    quiet(
        "backslash_quote",
        "safe_encoding",
        Kind::Limited(|it| one_of(it, &["safe_encoding", "on"])),
    ),
    quiet("bytea_output", "hex", Kind::Limited(|it| one_of(it, &["hex"]))),
    quiet("check_function_bodies", "on", Kind::Boolean),
    reported("client_encoding", "UTF8", Kind::Limited(encoding)),
    quiet("client_min_messages", "notice", Kind::Limited(|it| one_of(it, MESSAGE_LEVELS))),
    reported("DateStyle", "ISO, MDY", Kind::Limited(date_style)),
    quiet("deadlock_timeout", "1s", Kind::Timeout),
    quiet("default_tablespace", "", Kind::Any),
    quiet("default_transaction_deferrable", "off", Kind::Boolean),
    quiet("default_transaction_isolation", "serializable", Kind::Limited(isolation)),
    reported("default_transaction_read_only", "off", Kind::Boolean),
    quiet("default_with_oids", "off", Kind::Limited(only_off)),
    quiet("exit_on_error", "off", Kind::Limited(only_off)),
    quiet("extra_float_digits", "1", Kind::Limited(|it| one_of(it, &["1", "2", "3"]))),
    // An idle transaction holds locks that stop even readers, so by default it is not for ever.
    quiet("idle_in_transaction_session_timeout", "1min", Kind::Timeout),
    quiet("idle_session_timeout", "0", Kind::Timeout),
    reported("in_hot_standby", "off", Kind::Fixed),
    reported("integer_datetimes", "on", Kind::Fixed),
    reported(
        "IntervalStyle",
        "postgres",
        Kind::Limited(|it| one_of(it, &["postgres", "iso_8601"])),
    ),
    reported("is_superuser", "off", Kind::Fixed),
    quiet("lc_monetary", "C", Kind::Limited(c_locale)),
    quiet("lc_numeric", "C", Kind::Limited(c_locale)),
    quiet("lc_time", "C", Kind::Limited(c_locale)),
    quiet("row_security", "on", Kind::Boolean),
    quiet("lock_timeout", "0", Kind::Timeout),
    quiet("log_lock_waits", "off", Kind::Boolean),
    quiet("log_min_duration_statement", "-1", Kind::Timeout),
    quiet(
        "password_encryption",
        "scram-sha-256",
        Kind::Limited(|it| one_of(it, &["scram-sha-256"])),
    ),
    quiet("quote_all_identifiers", "off", Kind::Limited(only_off)),
    quiet("role", "none", Kind::Any),
    quiet("search_path", crate::catalog::DEFAULT_SEARCH_PATH, Kind::Any),
    reported("server_encoding", "UTF8", Kind::Fixed),
    reported("server_version", SERVER_VERSION, Kind::Fixed),
    reported("session_authorization", "", Kind::Any),
    quiet(
        "session_replication_role",
        "origin",
        Kind::Limited(|it| one_of(it, &["origin", "local", "replica"])),
    ),
    reported("standard_conforming_strings", "on", Kind::Limited(only_on)),
    quiet("statement_timeout", "0", Kind::Timeout),
    quiet("synchronous_commit", "on", Kind::Limited(|_| Some("on"))),
    reported("TimeZone", "UTC", Kind::TimeZone),
    quiet("timezone_abbreviations", "Default", Kind::Limited(|it| one_of(it, &["Default"]))),
    quiet("transaction_deferrable", "off", Kind::Boolean),
    quiet("transaction_isolation", "serializable", Kind::Limited(isolation)),
    quiet("transaction_read_only", "off", Kind::Boolean),
    quiet("transform_null_equals", "off", Kind::Limited(only_off)),
    quiet("wal_sender_timeout", "1min", Kind::Timeout),
    quiet("tcp_keepalives_count", "0", Kind::Any),
    quiet("tcp_keepalives_idle", "0", Kind::Any),
    quiet("tcp_keepalives_interval", "0", Kind::Any),
    quiet("tcp_user_timeout", "0", Kind::Any),
    // PostgreSQL 17 has added it, and every dump since then begins by turning it off.
    quiet("transaction_timeout", "0", Kind::Limited(|it| (milliseconds(it)? == 0).then_some("0"))),
];

/// Facts about the server that clients ask for.
const FIXED: &str = "
    autovacuum=off autovacuum_naptime=1min autovacuum_vacuum_scale_factor=0.2
    autovacuum_vacuum_threshold=50 block_size=8192 fsync=on hot_standby=off lc_collate=C lc_ctype=C.UTF-8 max_connections=10000
    max_function_args=100 max_identifier_length=63 max_index_keys=32 max_prepared_transactions=0
    max_replication_slots=256 max_wal_senders=256 server_version_num=150000 shared_preload_libraries=
    track_activity_query_size=1kB track_commit_timestamp=off data_directory_mode=0700
    wal_level=logical wal_segment_size=16MB";

/// These tune parts of PostgreSQL that have no counterpart here.
const WITHOUT_EFFECT: &str = "
    backend_flush_after=0 client_connection_check_interval=0 commit_delay=0 commit_siblings=5
    compute_query_id=auto constraint_exclusion=partition cpu_index_tuple_cost=0.005
    cpu_operator_cost=0.0025 cpu_tuple_cost=0.01 cursor_tuple_fraction=0.1
    default_statistics_target=100 default_table_access_method=heap
    default_text_search_config=pg_catalog.simple default_toast_compression=pglz
    effective_cache_size=4GB effective_io_concurrency=1 enable_async_append=on enable_bitmapscan=on
    enable_gathermerge=on enable_hashagg=on enable_hashjoin=on enable_incremental_sort=on
    enable_indexonlyscan=on enable_indexscan=on enable_material=on enable_memoize=on
    enable_mergejoin=on enable_nestloop=on enable_parallel_append=on enable_parallel_hash=on
    enable_partition_pruning=on enable_partitionwise_aggregate=off enable_partitionwise_join=off
    enable_seqscan=on enable_sort=on enable_tidscan=on escape_string_warning=on
    force_parallel_mode=off from_collapse_limit=8 geqo=on geqo_effort=5 geqo_generations=0
    geqo_pool_size=0 geqo_seed=0 geqo_selection_bias=2 geqo_threshold=12 gin_fuzzy_search_limit=0
    gin_pending_list_limit=4MB hash_mem_multiplier=2 jit=off jit_above_cost=100000
    jit_expressions=on jit_inline_above_cost=500000 jit_optimize_above_cost=500000
    jit_tuple_deforming=on join_collapse_limit=8 lc_messages=C log_error_verbosity=default
    log_min_error_statement=error log_min_messages=warning log_parameter_max_length=-1
    log_parameter_max_length_on_error=0 logical_decoding_work_mem=64MB maintenance_io_concurrency=10
    maintenance_work_mem=64MB max_parallel_maintenance_workers=2 max_parallel_workers=8
    max_parallel_workers_per_gather=2 max_stack_depth=2MB min_parallel_index_scan_size=512kB
    min_parallel_table_scan_size=8MB parallel_leader_participation=on parallel_setup_cost=1000
    parallel_tuple_cost=0.1 plan_cache_mode=auto random_page_cost=4 recursive_worktable_factor=10
    seq_page_cost=1 stats_fetch_consistency=cache synchronize_seqscans=on
    temp_buffers=8MB temp_file_limit=-1 temp_tablespaces= vacuum_cost_delay=0 vacuum_cost_limit=200
    vacuum_cost_page_dirty=20 vacuum_cost_page_hit=1 vacuum_cost_page_miss=2
    vacuum_failsafe_age=1600000000 vacuum_freeze_min_age=50000000 vacuum_freeze_table_age=150000000
    vacuum_multixact_failsafe_age=1600000000 vacuum_multixact_freeze_min_age=5000000
    vacuum_multixact_freeze_table_age=150000000 wal_skip_threshold=2MB
    work_mem=4MB xmlbinary=base64 xmloption=content";

/// All the others. A name that ends in `_` stands for those that it begins.
const MISSING: &str = "
    allow_ archive_ authentication_timeout autovacuum_ backtrace_functions bgwriter_
    bonjour bonjour_name checkpoint_ cluster_name config_file data_ db_user_namespace debug_
    dynamic_ event_source extension_destdir external_pid_file full_page_writes hba_file
    hot_standby_feedback huge_ ident_file ignore_ jit_ krb_ listen_addresses lo_compat_privileges
    local_preload_libraries log_ logging_collector max_ min_ old_snapshot_threshold port
    post_auth_delay pre_auth_delay primary_ promote_trigger_file recovery_
    remove_temp_files_after_crash restart_after_crash restore_command
    restrict_nonsystem_relation_kind seed segment_size session_preload_libraries shared_ ssl ssl_
    superuser_reserved_connections synchronous_standby_names syslog_ trace_ track_ unix_socket_
    update_process_title vacuum_defer_cleanup_age wal_ zero_damaged_pages";

pub const MESSAGE_LEVELS: &[&str] = &[
    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "notice", "warning", "error",
];

const TIME_UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

pub fn parameters() -> impl Iterator<Item = Parameter> {
    let pairs = |list: &'static str| list.split_whitespace().filter_map(|it| it.split_once('='));
    let fixed = pairs(FIXED).map(|(name, value)| quiet(name, value, Kind::Fixed));
    let without_effect = pairs(WITHOUT_EFFECT).map(|(name, default)| match default {
        "on" | "off" => quiet(name, default, Kind::Boolean),
        _ => quiet(name, default, Kind::Any),
    });
    MEANINGFUL.iter().copied().chain(fixed).chain(without_effect)
}

/// `None` for a name with a dot, under which an application may keep what it likes.
pub fn find(name: &str) -> Result<Option<Parameter>> {
    if name.contains('.') {
        return Ok(None);
    }
    if let Some(parameter) = parameters().find(|it| it.name.eq_ignore_ascii_case(name)) {
        return Ok(Some(parameter));
    }
    let lower = name.to_ascii_lowercase();
    let matches = |it: &str| lower == it || it.ends_with('_') && lower.starts_with(it);
    if MISSING.split_whitespace().any(matches) {
        refuse!("the configuration parameter {lower}");
    }
    Err(unrecognized(name))
}

/// Those that would change what a function does, each with the spellings of what it does here.
const PLPGSQL: [(&str, &[&str]); 3] = [
    ("plpgsql.extra_errors", &["none", ""]),
    ("plpgsql.check_asserts", &["on", "true", "yes", "1"]),
    ("plpgsql.variable_conflict", &["error"]),
];

/// A value in its usual spelling, if the parameter may be given it.
pub fn check(name: &str, value: Option<&str>) -> Result<Option<String>> {
    let (name, kind) = match find(name)? {
        Some(parameter) => (parameter.name, parameter.kind),
        None if PLPGSQL.iter().any(|&(own, usual)| {
            own.eq_ignore_ascii_case(name)
                && value.is_some_and(|it| !usual.contains(&&*it.to_ascii_lowercase()))
        }) =>
        {
            refuse!("changing {name}")
        }
        None if name.eq_ignore_ascii_case(super::MAX_SIZE) && value.is_some() => {
            return Err(error!(
                CANT_CHANGE_RUNTIME_PARAM,
                "parameter \"{name}\" cannot be set in this way"
            )
            .with_hint("A superuser can set it with ALTER DATABASE."));
        }
        None if name.eq_ignore_ascii_case(super::AS_EXPIRY) => (name, Kind::Boolean),
        None if name.eq_ignore_ascii_case(super::PRIORITY) => {
            (name, Kind::Limited(|it| one_of(it, &["normal", "low"])))
        }
        None if name.split('.').all(is_identifier) => (name, Kind::Any),
        None => bail!(INVALID_NAME, "invalid configuration parameter name \"{name}\""),
    };
    let invalid = |value| {
        error!(INVALID_PARAMETER_VALUE, "invalid value for parameter \"{name}\": \"{value}\"")
    };
    Ok(Some(match (kind, value) {
        (Kind::Fixed, _) => {
            bail!(CANT_CHANGE_RUNTIME_PARAM, "parameter \"{name}\" cannot be changed")
        }
        (_, None) => return Ok(None),
        (_, Some(value))
            if name.eq_ignore_ascii_case(FAILED_LOGIN_ATTEMPTS)
                && lockout::failed_logins(value).is_none() =>
        {
            Err(invalid(value).with_hint(format!("Give a number from 0 to {MOST_FAILED_LOGINS}.")))?
        }
        (_, Some(value))
            if name.eq_ignore_ascii_case(PASSWORD_LOCK_TIME)
                && lockout::lock_time(value).is_none() =>
        {
            Err(invalid(value)
                .with_hint("Give a time from 1s to 24d with its unit, such as '30min'."))?
        }
        (Kind::Any, Some(value)) => value.to_owned(),
        (Kind::Boolean, Some(value)) => on_or_off(boolean(name, value)?).to_owned(),
        (Kind::Timeout, Some(never @ "-1")) if name == "log_min_duration_statement" => never.into(),
        (Kind::Timeout, Some(value)) => {
            spell_timeout(milliseconds(value).ok_or_else(|| invalid(value))?)
        }
        (Kind::TimeZone, Some(value)) => {
            TimeZone::parse(value).map_err(|_| invalid(value))?.name().to_string()
        }
        (Kind::Limited(spell), Some(value)) => match spell(value) {
            Some(spelling) => spelling.to_owned(),
            None => refuse!("setting {name} to \"{value}\""),
        },
    }))
}

fn is_identifier(word: &str) -> bool {
    let is_letter = |c: char| c.is_ascii_alphabetic() || c == '_' || !c.is_ascii();
    word.starts_with(is_letter)
        && word.chars().all(|c| is_letter(c) || c.is_ascii_digit() || c == '$')
}

fn one_of(value: &str, choices: &[&'static str]) -> Option<&'static str> {
    choices.iter().copied().find(|choice| choice.eq_ignore_ascii_case(value))
}

fn only_on(value: &str) -> Option<&str> {
    boolean("", value).ok()?.then_some("on")
}

fn only_off(value: &str) -> Option<&str> {
    (!boolean("", value).ok()?).then_some("off")
}

fn c_locale(value: &str) -> Option<&str> {
    one_of(value, &["C", "POSIX", "C.UTF-8", "C.utf8"])
}

fn encoding(value: &str) -> Option<&str> {
    let is_unchecked = value.to_ascii_uppercase().contains("ASCII");
    Encoding::named(value).map(|it| if is_unchecked { "SQL_ASCII" } else { it.name() })
}

/// A `DateStyle` that leaves the order of day and month as it is.
pub const STYLE_ALONE: &str = "ISO";

fn date_style(value: &str) -> Option<&str> {
    let has_only = |words| value.split(',').all(|word| one_of(word.trim(), words).is_some());
    let spellings: [(&[&str], _); 3] = [
        (&["ISO"], STYLE_ALONE),
        (&["ISO", "MDY", "US", "NonEuro", "NonEuropean"], "ISO, MDY"),
        (&["ISO", "DMY", "Euro", "European"], "ISO, DMY"),
    ];
    spellings.into_iter().find(|it| has_only(it.0)).map(|it| it.1)
}

/// Any level may be asked for, and the strongest is given.
fn isolation(value: &str) -> Option<&str> {
    let levels = ["serializable", "repeatable read", "read committed", "read uncommitted"];
    one_of(value, &levels).map(|_| "serializable")
}

pub fn on_or_off(value: bool) -> &'static str {
    if value { "on" } else { "off" }
}

pub fn milliseconds(value: &str) -> Option<u64> {
    let value = value.trim();
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let scale = match unit {
        "" => 1,
        unit => TIME_UNITS.iter().find(|(name, _)| *name == unit)?.1,
    };
    let count = (number.trim().parse::<f64>().ok()? * scale as f64).round();
    (0.0..=f64::from(i32::MAX)).contains(&count).then_some(count as u64)
}

/// Of a size such as `10GB`. It must have a unit, since PostgreSQL's parameters differ in their defaults.
pub fn bytes_in(value: &str) -> Option<u64> {
    let (number, unit) = value.trim().split_at(value.trim().find(char::is_alphabetic)?);
    let power = ["B", "kB", "MB", "GB", "TB"].iter().position(|it| *it == unit)?;
    let bytes = (number.trim().parse::<f64>().ok()? * 1024f64.powi(power as i32)).round();
    (1.0..i64::MAX as f64).contains(&bytes).then_some(bytes as u64)
}

fn spell_timeout(milliseconds: u64) -> String {
    let whole = |(_, scale): &&(&str, u64)| milliseconds > 0 && milliseconds.is_multiple_of(*scale);
    match TIME_UNITS.iter().find(whole) {
        Some((unit, scale)) => format!("{}{unit}", milliseconds / scale),
        None => "0".to_owned(),
    }
}

pub fn unrecognized(name: &str) -> SqlError {
    error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
}

impl Parameter {
    /// A value as `pg_settings` has it, with its unit and its type.
    pub fn in_base_unit(self, value: &str) -> (String, Option<&'static str>, &'static str) {
        match self.kind {
            Kind::Timeout => (
                milliseconds(value).map_or(value.into(), |it| it.to_string()),
                Some("ms"),
                "integer",
            ),
            _ if matches!(self.default, "on" | "off") => (value.into(), None, "bool"),
            _ if self.default.parse::<i32>().is_ok() => (value.into(), None, "integer"),
            _ => (value.into(), None, "string"),
        }
    }

    pub fn is_fixed(self) -> bool {
        matches!(self.kind, Kind::Fixed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(name: &str, value: &str) -> String {
        check(name, Some(value)).map_or_else(|error| error.code.as_str().into(), Option::unwrap)
    }

    #[test]
    fn values_are_shown_as_postgresql_spells_them() {
        assert_eq!(set("statement_timeout", "1500"), "1500ms");
        assert_eq!(set("Statement_Timeout", "120 s"), "2min");
        assert_eq!(set("client_encoding", "'utf-8'"), "UTF8");
        assert_eq!(set("datestyle", "iso"), "ISO");
        assert_eq!(set("transaction_timeout", "0ms"), "0");
        assert_eq!(set("datestyle", "iso, us"), "ISO, MDY");
        assert_eq!(set("default_transaction_isolation", "read committed"), "serializable");
    }

    #[test]
    fn what_cannot_be_honoured_is_refused() {
        assert_eq!(set("DateStyle", "German"), "0A000");
        assert_eq!(set("transaction_timeout", "5s"), "0A000");
        assert_eq!(set("wal_compression", "on"), "0A000");
        assert_eq!(set("statement_timeout", "-1"), "22023");
        assert_eq!(set("is_superuser", "on"), "55P02");
        assert_eq!(set("no_such_thing", "1"), "42704");
    }
}
