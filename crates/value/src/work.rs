//! What the handling of values costs, so that one statement cannot hold up its node.
//!
//! A call of a function or a cast is charged by the size of its values, and the node may turn to
//! other work between two calls. One call cannot pause, so a heavy one is made on another thread:
//! at once if its arguments are big, or else as soon as it foresees much work. Functions have no
//! effects, so it simply starts again there.
//!
//! A function whose work can grow faster than its arguments also counts its steps, and fails rather
//! than take too many, since nothing can cancel it on that thread.

use shardline_fiber::{self as fiber, Failure, Interrupt};

use crate::{Context, Result, SqlError, SqlState, Value};

/// A step is about a comparison of two bytes.
pub(crate) const MOST_STEPS: usize = 32 << 20;
/// A call that takes more, which is about a millisecond, is heavy.
const HEAVY_STEPS: usize = 128 << 10;

/// A value of fixed size, in an array or a row.
pub(crate) const VALUE_STEPS: usize = 16;
/// Whatever has a text or a numeric in it may do a great deal even with a short one.
const CALL_STEPS: usize = 256;
/// Arithmetic on long numerics is far from linear.
pub(crate) const NUMERIC_STEPS_PER_BYTE: usize = 64;
/// The elements of a longer array are not looked at, or taking its length would cost as much.
const FEW_ELEMENTS: usize = 16;

/// No call grows a value beyond this, since one value is copied and freed without a pause.
const LARGEST_RESULT: usize = 128 << 20;

/// Never reaches a client.
const HEAVY: SqlState = SqlState::PROGRAM_LIMIT_EXCEEDED;
const HEAVY_MESSAGE: &str = "a heavy call";

pub(crate) fn too_much_work(function: &str) -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, format!("{function} would take too long"))
}

impl From<Failure> for SqlError {
    #[cold]
    fn from(failure: Failure) -> SqlError {
        let canceled = |cause| {
            SqlError::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {cause}"))
        };
        match failure {
            Failure::Panicked(message) => SqlError::internal("internal error").with_detail(message),
            Failure::Interrupted(Interrupt::Canceled) => canceled("user request"),
            Failure::Interrupted(Interrupt::TimedOut) => canceled("statement timeout"),
            Failure::Interrupted(Interrupt::StackTooDeep) => {
                SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
            }
            Failure::Interrupted(Interrupt::NoStack) => {
                SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
                    .with_detail("The node could not reserve a stack for another costly statement.")
                    .with_hint("Run fewer at once, or raise the node's limit on virtual memory.")
            }
            Failure::Interrupted(Interrupt::OutOfMemory { held_bytes }) => {
                SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory")
                    .with_detail(format!("The statement was holding {} MiB.", held_bytes >> 20))
                    .with_hint("Filter, aggregate or limit the rows, or work in smaller batches.")
            }
        }
    }
}

/// Roughly the steps that it takes to read a value. Nothing, for one of fixed size.
#[inline]
pub(crate) fn weight(value: &Value) -> usize {
    match value {
        Value::Text(text) | Value::Char(text) => CALL_STEPS + text.len(),
        Value::Bytes(bytes) => CALL_STEPS + bytes.len(),
        Value::Numeric(number) => CALL_STEPS + NUMERIC_STEPS_PER_BYTE * number.heap_size(),
        Value::Array(elements) => array_weight(elements),
        Value::Range(range) => range.bounds().iter().map(weight).sum(),
        Value::Json(text) | Value::Jsonb(text) | Value::Citext(text) => CALL_STEPS + text.len(),
        Value::Record(record) => record.size(),
        _ => 0,
    }
}

fn array_weight(elements: &[Value]) -> usize {
    fiber::step(VALUE_STEPS);
    VALUE_STEPS * elements.len() + elements.iter().take(FEW_ELEMENTS).map(weight).sum::<usize>()
}

/// Makes a call here or on another thread, and charges for it.
#[inline]
pub(crate) fn call(
    body: impl Fn(&[Value], &Context) -> Result<Value> + Send + 'static,
    arguments: &[Value],
    context: &Context,
) -> Result<Value> {
    let steps = arguments.iter().map(weight).sum::<usize>();
    if steps < HEAVY_STEPS {
        let result = body(arguments, context);
        let is_heavy = |error: &SqlError| error.code == HEAVY && error.message == HEAVY_MESSAGE;
        if context.is_planning || !result.as_ref().is_err_and(is_heavy) {
            return charge(steps, result);
        }
    }
    charge(steps, call_aside(body, arguments.to_vec(), context.fork()))
}

#[inline]
fn charge(steps: usize, result: Result<Value>) -> Result<Value> {
    let made = result.as_ref().map_or(CALL_STEPS, weight);
    fiber::step(steps + made);
    if made > LARGEST_RESULT && made > steps {
        return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "requested length too large"));
    }
    result
}

#[cold]
fn call_aside(
    body: impl Fn(&[Value], &Context) -> Result<Value> + Send + 'static,
    arguments: Vec<Value>,
    context: Context,
) -> Result<Value> {
    fiber::aside(move || body(&arguments, &context))
}

/// For a function that knows that it will take this many steps in all. It must pass the error on.
#[inline]
pub(crate) fn foresee(steps: usize) -> Result<()> {
    match steps >= HEAVY_STEPS && fiber::current().is_some() {
        true => Err(SqlError::new(HEAVY, HEAVY_MESSAGE)),
        false => Ok(()),
    }
}

/// For `#[serde(with)]` on a list that may be very long, so that each item is charged.
pub mod one_by_one {
    use std::marker::PhantomData;

    use serde::de::{SeqAccess, Visitor};
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    const ITEM_STEPS: usize = 64;

    struct Charged<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Charged<T> {
        type Value = Vec<T>;

        fn expecting(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
            out.write_str("a sequence")
        }

        #[inline]
        fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<T>, A::Error> {
            // Lists nest, and only a step looks at the depth of the stack.
            shardline_fiber::step(ITEM_STEPS);
            // The length comes from a peer.
            let mut items = Vec::with_capacity(sequence.size_hint().unwrap_or(0).min(1 << 14));
            while let Some(item) = sequence.next_element()? {
                shardline_fiber::step(ITEM_STEPS);
                items.push(item);
            }
            Ok(items)
        }
    }

    pub fn serialize<S: Serializer>(items: &[impl Serialize], out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(items.iter().inspect(|_| shardline_fiber::step(ITEM_STEPS)))
    }

    #[inline]
    pub fn deserialize<'de, D, T, List>(deserializer: D) -> Result<List, D::Error>
    where
        D: Deserializer<'de>,
        T: Deserialize<'de>,
        List: From<Vec<T>> + std::ops::Deref<Target = [T]>,
    {
        deserializer.deserialize_seq(Charged(PhantomData)).map(List::from)
    }
}
