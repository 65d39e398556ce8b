//! Time zones. Their rules are compiled in, so every node gives the same answers.

use std::fmt;
use std::sync::{Arc, LazyLock};

use jiff::tz::{self, AmbiguousOffset, Offset, TimeZoneDatabase};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::calendar::CYCLE_DAYS;
use super::{DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH, is_finite, shifted, write_offset};
use crate::{Result, SqlError};

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// The commonest abbreviations, with their minutes east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: [(&str, i64); 30] = [
    ("z", 0), ("zulu", 0), ("ut", 0), ("utc", 0), ("gmt", 0), ("wet", 0), ("bst", 60), ("cet", 60),
    ("cest", 120), ("eet", 120), ("ist", 120), ("eest", 180), ("msk", 180), ("hkt", 480),
    ("sgt", 480), ("jst", 540), ("kst", 540), ("aest", 600), ("aedt", 660), ("nzst", 720),
    ("nzdt", 780), ("edt", -240), ("est", -300), ("cdt", -300), ("cst", -360), ("mdt", -360),
    ("mst", -420), ("pdt", -420), ("pst", -480), ("hst", -600),
];

/// UTC by default. Offsets are microseconds east of Greenwich.
#[derive(Clone, Default)]
pub struct TimeZone(Option<Arc<Named>>);

struct Named {
    name: String,
    rules: tz::TimeZone,
}

impl TimeZone {
    /// Reads a value of the `TimeZone` setting: a name, hours east, or a POSIX rule.
    pub fn parse(name: &str) -> Result<Self> {
        let zone = match name.parse::<f64>() {
            Ok(hours) if hours.abs() < 24.0 => Self::fixed((hours * 3600.0) as i64 * SECOND),
            _ => Self::named(name),
        };
        let invalid = || format!("invalid value for parameter \"TimeZone\": \"{name}\"");
        zone.ok_or_else(|| SqlError::invalid_parameter(invalid()))
    }

    /// Reads the zone of `AT TIME ZONE` or of a timestamp, where abbreviations count too.
    pub(crate) fn lookup(name: &str) -> Result<Self> {
        let abbreviation = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        abbreviation
            .map_or_else(|| Self::named(name), |&(_, minutes)| Self::fixed(minutes * MINUTE))
            .ok_or_else(|| {
                SqlError::invalid_parameter(format!("time zone \"{name}\" not recognized"))
            })
    }

    fn named(name: &str) -> Option<Self> {
        if name.eq_ignore_ascii_case("utc") {
            return Some(Self(None));
        }
        // PostgreSQL lets a POSIX rule go without an abbreviation: `+3` is three hours west.
        let rules = (DATABASE.get(name).or_else(|_| tz::TimeZone::posix(name)))
            .or_else(|_| tz::TimeZone::posix(&format!("UTC{name}")))
            .ok()?;
        let name = rules.iana_name().map_or_else(|| name.to_uppercase(), str::to_owned);
        Some(Self(Some(Arc::new(Named { name, rules }))))
    }

    pub(crate) fn fixed(offset: i64) -> Option<Self> {
        let written = |offset| {
            let mut text = Vec::new();
            write_offset(offset, &mut text);
            String::from_utf8_lossy(&text).into_owned()
        };
        let rules =
            tz::TimeZone::fixed(Offset::from_seconds((offset / SECOND).try_into().ok()?).ok()?);
        let name = format!("<{}>{}", written(offset).replace(':', ""), written(-offset));
        (offset.abs() < 24 * HOUR).then(|| Self(Some(Arc::new(Named { name, rules }))))
    }

    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.name)
    }

    pub(crate) fn abbreviation_at(&self, utc: i64) -> String {
        let Some(zone) = &self.0 else { return "UTC".into() };
        zone.rules.to_offset_info(instant(utc)).abbreviation().into()
    }

    pub(crate) fn offset_at(&self, utc: i64) -> i64 {
        self.0.as_ref().map_or(0, |zone| micros(zone.rules.to_offset(instant(utc))))
    }

    pub(crate) fn to_local(&self, utc: i64) -> i64 {
        if is_finite(utc) { utc.saturating_add(self.offset_at(utc)) } else { utc }
    }

    /// A wall-clock time that was skipped or repeated is read as the later instant.
    pub(crate) fn to_utc(&self, local: i64) -> Result<i64> {
        let Some(zone) = self.0.as_ref().filter(|_| is_finite(local)) else { return Ok(local) };
        let civil = Offset::UTC.to_datetime(instant(local));
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            zone.rules.to_ambiguous_timestamp(civil).offset();
        shifted(local, -micros(offset))
    }
}

/// An instant in `jiff`'s range that has the same offset: by then every zone's rules repeat.
fn instant(micros: i64) -> jiff::Timestamp {
    const CYCLE: i64 = CYCLE_DAYS * DAY;
    let near = if micros > 2 * CYCLE { CYCLE + micros % CYCLE } else { micros.max(-20 * CYCLE) };
    jiff::Timestamp::from_second((near - UNIX_EPOCH).div_euclid(SECOND)).expect("it is in range")
}

fn micros(offset: Offset) -> i64 {
    i64::from(offset.seconds()) * SECOND
}

impl fmt::Debug for TimeZone {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// By name; UTC takes one byte.
impl Serialize for TimeZone {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.as_ref().map(|zone| &zone.name).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for TimeZone {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = Option::<String>::deserialize(deserializer)?;
        name.map_or(Ok(Self(None)), |name| Self::parse(&name).map_err(de::Error::custom))
    }
}
