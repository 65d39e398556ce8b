//! Everything besides its arguments that a function may depend on.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::codec::{Put, Reader};
use crate::time::UNIX_EPOCH;
use crate::{Cast, Encoding, Result, TimeZone, Type, Value};

/// How a date such as `03/04/05` is read.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum DateOrder {
    #[default]
    Mdy,
    Dmy,
}

/// Times are microseconds since 2000 in UTC, as in [`crate::Value::TimestampTz`].
#[derive(Clone, Debug, Default)]
pub struct Context {
    /// When the transaction began.
    pub now: i64,
    pub statement_start: i64,
    pub time_zone: TimeZone,
    /// Whether intervals are written in the style of ISO 8601.
    pub has_iso_intervals: bool,
    /// These two are not serialised, since a job's settings have them.
    pub date_order: DateOrder,
    pub encoding: Encoding,
    /// The application's own parameters, such as `app.city`, in order of their lower-case names.
    /// A job's settings have these too.
    pub parameters: Option<Arc<[Parameter]>>,
    random: Random,
    /// Whether a call that would make much work of small arguments should fail instead.
    pub(crate) is_planning: bool,
}

/// One of an application's own parameters.
#[derive(Debug)]
pub struct Parameter {
    pub name: String,
    text: Value,
    /// What it was first cast to. A policy asks for the same for each row.
    reading: OnceLock<(Type, Value)>,
}

impl Parameter {
    pub fn new(name: &str, text: &str) -> Parameter {
        Parameter { name: name.into(), text: text.into(), reading: OnceLock::new() }
    }

    /// The cast must be immutable.
    #[inline]
    pub fn value(&self, cast: Option<&Cast>, context: &Context) -> Result<Value> {
        match (cast, self.reading.get()) {
            (None, _) => Ok(self.text.clone()),
            (Some(cast), Some((ty, value))) if *ty == cast.target() => Ok(value.clone()),
            (Some(cast), _) => {
                let value = cast.apply(self.text.clone(), context)?;
                _ = self.reading.set((cast.target(), value.clone()));
                Ok(value)
            }
        }
    }
}

impl Context {
    /// Equal seeds give equal UUIDs, so each context that may draw one needs a seed of its own.
    #[inline]
    pub fn new(unix_micros: i64, random_seed: u64) -> Self {
        let now = unix_micros.saturating_add(UNIX_EPOCH);
        let random = Random { seed: random_seed, draws: AtomicU64::new(0) };
        Self {
            now,
            statement_start: now,
            time_zone: TimeZone::default(),
            has_iso_intervals: false,
            date_order: DateOrder::default(),
            encoding: Encoding::default(),
            parameters: None,
            random,
            is_planning: false,
        }
    }

    /// For working out constants. That cannot be canceled, so heavy calls are left for run time.
    pub fn for_planning() -> Self {
        Self { is_planning: true, ..Self::default() }
    }

    /// This machine's time, unless that is behind the one on which the statement started.
    pub fn clock(&self) -> i64 {
        let since_epoch = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (since_epoch.as_micros() as i64 + UNIX_EPOCH).max(self.statement_start)
    }

    /// A copy that draws other random numbers, for work that is sent elsewhere.
    #[inline]
    pub fn fork(&self) -> Self {
        Self { random: Random { seed: self.random(), draws: AtomicU64::new(0) }, ..self.clone() }
    }

    /// The start time is mixed in, so two transactions collide only if their seeds do and they
    /// began in the same microsecond.
    pub fn random(&self) -> u64 {
        // Another thread gets a fork, so this needs no locked instruction, which would wait for all stores.
        let draw = self.random.draws.load(Ordering::Relaxed);
        self.random.draws.store(draw.wrapping_add(1), Ordering::Relaxed);
        let input = [draw.to_le_bytes(), self.now.to_le_bytes(), self.random.seed.to_le_bytes()];
        xxh3_64_with_seed(input.as_flattened(), self.random.seed)
    }
}

/// The same bytes as serde's.
impl Context {
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        let mut numbers = [24; 25];
        numbers[1..9].copy_from_slice(&self.now.to_le_bytes());
        numbers[9..17].copy_from_slice(&self.statement_start.to_le_bytes());
        numbers[17..].copy_from_slice(&self.random.seed.to_le_bytes());
        out.extend_from_slice(&numbers);
        out.put_number(self.random.draws.load(Ordering::Relaxed));
        if self.time_zone.is_default() {
            out.push(0)
        } else {
            out.put_any(&self.time_zone)
        }
        out.push(self.has_iso_intervals.into());
    }

    #[inline(always)]
    pub fn read(reader: &mut Reader) -> Option<Context> {
        let &[now, start, seed] = reader.bytes()?.as_chunks().0 else { return None };
        let random = Random { seed: u64::from_le_bytes(seed), draws: reader.number()?.into() };
        let time_zone = match reader.flags()? {
            [true] => zone_named(reader.bytes()?)?,
            [false] => TimeZone::default(),
        };
        let [has_iso_intervals] = reader.flags()?;
        let (now, statement_start) = (i64::from_le_bytes(now), i64::from_le_bytes(start));
        // The rest follows from the settings.
        Some(Self { now, statement_start, time_zone, has_iso_intervals, random, ..Self::default() })
    }
}

/// Some drivers set a zone at login, so all of a node's jobs may name the same one.
fn zone_named(name: &[u8]) -> Option<TimeZone> {
    thread_local! {
        static LATEST: RefCell<Option<(Vec<u8>, TimeZone)>> = const { RefCell::new(None) };
    }
    let known = LATEST.with_borrow(|it| Some(it.as_ref().filter(|it| it.0 == name)?.1.clone()));
    known.or_else(|| {
        let zone = TimeZone::parse(str::from_utf8(name).ok()?).ok()?;
        LATEST.set(Some((name.into(), zone.clone())));
        Some(zone)
    })
}

/// Every job carries a context. Its numbers are large, so they go whole and not as varints.
impl Serialize for Context {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let numbers = [self.now, self.statement_start, self.random.seed as i64];
        let numbers = numbers.map(i64::to_le_bytes);
        (
            Bytes::new(numbers.as_flattened()),
            &self.random.draws,
            &self.time_zone,
            self.has_iso_intervals,
        )
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Context {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (numbers, draws, time_zone, has_iso_intervals): (&Bytes, _, _, _) =
            Deserialize::deserialize(deserializer)?;
        let &[now, start, seed] = numbers.as_chunks().0 else {
            return Err(de::Error::invalid_length(numbers.len(), &"three numbers"));
        };
        let [now, statement_start] = [now, start].map(i64::from_le_bytes);
        let random = Random { seed: u64::from_le_bytes(seed), draws };
        let (date_order, encoding) = Default::default();
        Ok(Self {
            parameters: None,
            now,
            statement_start,
            time_zone,
            has_iso_intervals,
            date_order,
            encoding,
            random,
            is_planning: false,
        })
    }
}

#[derive(Debug, Default)]
struct Random {
    seed: u64,
    draws: AtomicU64,
}

impl Clone for Random {
    fn clone(&self) -> Self {
        Self { seed: self.seed, draws: AtomicU64::new(self.draws.load(Ordering::Relaxed)) }
    }
}
