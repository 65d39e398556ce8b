//! Time zones. Their rules are compiled in, so every node gives the same answers.

use std::fmt;
use std::sync::{Arc, LazyLock};

use jiff::tz::{self, AmbiguousOffset, Offset, TimeZoneDatabase};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::calendar::CYCLE_DAYS;
use super::{DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH, is_finite, shifted, write_offset};
use crate::{Result, SqlError};

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// PostgreSQL's default abbreviations. Each stands for minutes east of Greenwich or, if its meaning
/// has changed over the years, for a zone.
const ABBREVIATIONS: &str = include_str!("abbreviations.txt");

/// UTC by default. Offsets are microseconds east of Greenwich.
#[derive(Clone, Default)]
pub struct TimeZone(Option<Arc<Named>>);

struct Named {
    name: String,
    rules: tz::TimeZone,
    /// Set if the zone only tells what this abbreviation has meant.
    abbreviation: Option<&'static str>,
}

impl Named {
    /// What the abbreviation meant last before a time, or else first after it.
    fn meaning(&self, at: jiff::Timestamp) -> Option<Offset> {
        const MOST_TRANSITIONS: usize = 400;
        let wanted = self.abbreviation?;
        let just_after = at + jiff::SignedDuration::from_secs(1);
        let nearest = self.rules.preceding(just_after).take(MOST_TRANSITIONS);
        let mut nearest = nearest.chain(self.rules.following(at).take(MOST_TRANSITIONS));
        nearest.find(|it| it.abbreviation().eq_ignore_ascii_case(wanted)).map(|it| it.offset())
    }
}

impl TimeZone {
    #[inline]
    pub(crate) fn is_default(&self) -> bool {
        self.0.is_none()
    }

    /// Reads a value of the `TimeZone` setting: a name, hours east, or a POSIX rule.
    pub fn parse(name: &str) -> Result<Self> {
        let zone = match name.parse::<f64>() {
            _ if let Some(offset) = name.strip_prefix('<').and_then(|it| it.split_once('>'))
                && let Ok(Some(offset)) = super::parse::numeric_zone(offset.0)
                && let Some(zone) = Self::fixed(offset).filter(|zone| zone.name() == name) =>
            {
                Some(zone)
            }
            Ok(hours) if hours.abs() < 24.0 => Self::fixed((hours * 3600.0) as i64 * SECOND),
            _ => Self::named(name),
        };
        let invalid = || format!("invalid value for parameter \"TimeZone\": \"{name}\"");
        zone.ok_or_else(|| SqlError::invalid_parameter(invalid()))
    }

    /// The name of every zone, with the abbreviation, the offset and whether it is daylight time now.
    pub fn all() -> impl Iterator<Item = (String, String, i64, bool)> {
        let now = jiff::Timestamp::now();
        DATABASE.available().filter_map(move |name| {
            let rules = DATABASE.get(name.as_str()).ok()?;
            let info = rules.to_offset_info(now);
            let offset = i64::from(info.offset().seconds()) * SECOND;
            Some((name.to_string(), info.abbreviation().into(), offset, info.dst().is_dst()))
        })
    }

    /// Reads the zone of `AT TIME ZONE` or of a timestamp, where abbreviations count too.
    pub(crate) fn lookup(name: &str) -> Result<Self> {
        static ENTRIES: LazyLock<Vec<(&str, &str)>> = LazyLock::new(|| {
            let entries = ABBREVIATIONS.split_whitespace().filter_map(|it| it.split_once('='));
            let mut entries = Vec::from_iter(entries);
            entries.sort_by_key(|(known, _)| known.to_ascii_lowercase());
            entries
        });
        fn folded(name: &str) -> impl Iterator<Item = u8> {
            name.bytes().map(|byte| byte.to_ascii_lowercase())
        }
        let first = ENTRIES.partition_point(|(known, _)| folded(known).lt(folded(name)));
        let entry = ENTRIES.get(first).filter(|(known, _)| known.eq_ignore_ascii_case(name));
        let zone = match entry.copied() {
            None => Self::named(name),
            Some((_, meaning)) if let Ok(minutes) = meaning.parse::<i64>() => {
                Self::fixed(minutes * MINUTE)
            }
            Some((known, zone)) => DATABASE.get(zone).ok().map(|rules| {
                Self(Some(Arc::new(Named { name: zone.into(), rules, abbreviation: Some(known) })))
            }),
        };
        zone.ok_or_else(|| {
            SqlError::invalid_parameter(format!("time zone \"{name}\" not recognized"))
        })
    }

    /// The zone that an abbreviation belongs to, with all its offsets.
    pub(crate) fn in_full(self) -> Self {
        self.0
            .as_ref()
            .filter(|zone| zone.abbreviation.is_some())
            .and_then(|zone| Self::named(&zone.name))
            .unwrap_or(self)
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
        Some(Self(Some(Arc::new(Named { name, rules, abbreviation: None }))))
    }

    pub(crate) fn fixed(offset: i64) -> Option<Self> {
        let written = |offset| {
            let mut text = Vec::new();
            write_offset(offset, &mut text);
            String::from_utf8_lossy(&text).into_owned()
        };
        let rules =
            tz::TimeZone::fixed(Offset::from_seconds((offset / SECOND).try_into().ok()?).ok()?);
        let name = format!("<{}>{}", written(offset), written(-offset));
        (offset.abs() < 24 * HOUR)
            .then(|| Self(Some(Arc::new(Named { name, rules, abbreviation: None }))))
    }

    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.name)
    }

    pub(crate) fn abbreviation_at(&self, utc: i64) -> String {
        let Some(zone) = &self.0 else { return "UTC".into() };
        match zone.rules.to_offset_info(instant(utc)).abbreviation() {
            // A fixed offset is called by what its name has in angle brackets.
            _ if let Some((own, _)) = zone.name.split_once('>') => {
                own.trim_start_matches('<').into()
            }
            abbreviation => abbreviation.into(),
        }
    }

    pub(crate) fn offset_at(&self, utc: i64) -> i64 {
        self.0.as_ref().map_or(0, |zone| {
            micros(zone.meaning(instant(utc)).unwrap_or_else(|| zone.rules.to_offset(instant(utc))))
        })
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
        let meaning = zone.meaning(instant(local.saturating_sub(micros(offset))));
        shifted(local, -micros(meaning.unwrap_or(offset)))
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
