//! Single SQL values, as PostgreSQL 15 has them: the same results, SQLSTATEs and messages.
//!
//! The work is split between planning and running. A planner reasons about [`Type`]s: it asks
//! [`resolve_operator`], [`resolve_function`], [`resolve_aggregate`] and [`Cast::find`] once, and
//! keeps the small handles that they return. An executor applies those handles to [`Value`]s, and
//! looks nothing up. Handles and values can both be sent to another node.
//!
//! Nothing here reads a clock or the operating system: time, the time zone and randomness come
//! from a [`Context`]. Text is UTF-8 and sorts by its bytes, which is the C collation.
//!
//! Values are stored in two forms: [`key`], whose bytes sort as the values do, and [`row`], which
//! is compact and can be read without a schema.

mod aggregate;
pub mod array;
mod bits;
mod cast;
pub mod codec;
mod context;
pub mod copy;
mod encoding;
mod error;
mod function;
mod inet;
mod json;
pub mod key;
mod layout;
mod lsn;
mod numeric;
mod overload;
mod postgres;
mod range;
mod record;
pub mod row;
mod sql_state;
mod terms;
mod time;
mod types;
mod value;
mod wire;
mod work;

pub use crate::encoding::Encoding;
pub use aggregate::{Accumulator, Aggregate, is_aggregate, resolve_aggregate};
pub use cast::{Cast, Coercion};
pub use context::{Context, DateOrder, Parameter};
pub use error::{ErrorFields, Result, SqlError};
pub use function::{
    EXTENSIONS, Extension, Function, IntegerOperator, Volatility, function_signatures, is_function,
    is_partition_hashable, partition_hash, quote_identifier, quote_literal, resolve_function,
    resolve_operator,
};
pub use inet::Inet;
pub use layout::{Label, Layout};
pub use lsn::Lsn;
pub use numeric::Numeric;
pub use overload::{NoOverload, Resolved, choose_overload, common_type};
pub use postgres::PostgresRoutine;
pub use range::Range;
pub use record::{Column, Record, RowType};
pub use sql_state::SqlState;
pub use terms::terms;
pub use time::{Interval, TimeZone};
pub use types::{Kind, Type};
pub use value::{Text, Value};
pub use wire::utf8;
pub use work::one_by_one;
