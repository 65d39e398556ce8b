//! The time of day, as timestamps count it.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

const UNIX_MICROS_IN_2025: i64 = 1_735_689_600_000_000;

/// Microseconds since the start of 2025.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct Moment(pub(crate) i64);

impl Moment {
    pub fn now() -> Moment {
        Moment(-UNIX_MICROS_IN_2025).plus(UNIX_EPOCH.elapsed().unwrap_or_default())
    }

    pub fn age(self) -> Duration {
        Moment::now().max(self).distance(self)
    }

    pub fn plus(self, span: Duration) -> Moment {
        Moment(self.0.saturating_add(span.as_micros().try_into().unwrap_or(i64::MAX)))
    }

    pub(crate) fn minus(self, span: Duration) -> Moment {
        Moment(self.0.saturating_sub(Moment(0).plus(span).0))
    }

    pub(crate) fn distance(self, other: Moment) -> Duration {
        Duration::from_micros(self.0.abs_diff(other.0))
    }

    /// An exponential search for a near time that is wanted, or else `bound`. It tries only whole
    /// milliseconds, since times are shown so.
    pub(crate) async fn search_towards(
        self,
        bound: Moment,
        is_wanted: impl AsyncFn(Moment) -> bool,
    ) -> Moment {
        const STEP_MICROS: i64 = 100_000;
        let direction = (bound.0 - self.0).signum();
        let (mut near, mut far, mut found) = (0i64, (bound.0 - self.0).abs(), bound);
        while far - near > STEP_MICROS {
            let next = near.midpoint(far).min(2 * near + STEP_MICROS);
            let time = Moment((self.0 + direction * next).div_euclid(1000) * 1000);
            match is_wanted(time).await {
                true => (far, found) = (next, time),
                false => near = next,
            }
        }
        found
    }
}

/// The offset is required: to guess a zone could restore to hours after the mistake.
impl FromStr for Moment {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Moment> {
        let time: jiff::Timestamp = (text.parse().ok()).context(
            "expected a time with its offset from UTC, such as '2027-01-08 06:31:00+00'",
        )?;
        Ok(Moment(time.as_microsecond() - UNIX_MICROS_IN_2025))
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = jiff::Timestamp::from_microsecond(self.0.saturating_add(UNIX_MICROS_IN_2025));
        write!(f, "{}", time.unwrap_or(jiff::Timestamp::MAX).strftime("%F %T%.3f+00"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_read_as_postgresql_writes_it_and_needs_its_offset() {
        let read = |text: &str| text.parse::<Moment>().map(|it| it.to_string()).ok();
        for text in
            ["2027-01-08 06:31:00.25+00", "2027-01-08 12:01:00.25+05:30", "2027-01-08T06:31:00.25Z"]
        {
            assert_eq!(read(text).unwrap(), "2027-01-08 06:31:00.250+00");
        }
        assert_eq!([read("2027-01-08 06:31:00"), read("yesterday")], [None, None]);
    }
}
