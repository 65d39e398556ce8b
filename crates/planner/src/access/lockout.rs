//! The two settings by which a role opts into a lockout. They count only where `ALTER ROLE` stores them.

use std::time::Duration;

use super::Role;
use crate::settings::milliseconds;

pub const FAILED_LOGIN_ATTEMPTS: &str = "shardline.failed_login_attempts";
pub const PASSWORD_LOCK_TIME: &str = "shardline.password_lock_time";
pub const MOST_FAILED_LOGINS: u32 = 1000;
/// The least that PCI DSS allows.
const DEFAULT_LOCK_TIME: Duration = Duration::from_secs(30 * 60);

/// A bare number is refused, since it means days in MySQL and would mean milliseconds here.
pub fn lock_time(value: &str) -> Option<Duration> {
    let time = Duration::from_millis(milliseconds(value)?);
    (value.trim().ends_with(char::is_alphabetic) && time.as_secs() > 0).then_some(time)
}

pub fn failed_logins(value: &str) -> Option<u32> {
    value.trim().parse().ok().filter(|&it| it <= MOST_FAILED_LOGINS)
}

impl Role {
    /// How many wrong passwords lock it out, and for how long.
    pub fn lockout(&self) -> Option<(u32, Duration)> {
        let setting = |name| self.settings.iter().find(|it| it.0 == name).map(|it| &*it.1);
        let most = failed_logins(setting(FAILED_LOGIN_ATTEMPTS)?).filter(|&it| it > 0)?;
        Some((most, setting(PASSWORD_LOCK_TIME).and_then(lock_time).unwrap_or(DEFAULT_LOCK_TIME)))
    }
}
