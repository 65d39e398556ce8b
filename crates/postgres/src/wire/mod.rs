//! Version 3.0 of the PostgreSQL protocol as bytes: nothing here knows what a message is for.
//!
//! Messages are read in place and written straight into one buffer, so a request costs one read,
//! one write and no allocation. Every length that a client states is checked before it is used.

mod buffer;
mod input;
mod output;
mod records;
mod socket;

pub use buffer::Body;
pub use input::{Bind, Fields, Format, Formats, Frame, Message, Target, violation};
pub use output::{
    Authentication, Direction, Mark, Output, Signal, Status, string, tuple, with_length,
};
pub use socket::{Closed, Socket};
