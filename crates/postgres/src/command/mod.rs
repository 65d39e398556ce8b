//! What each message and each kind of statement does to a [`Pipeline`](crate::pipeline::Pipeline).

mod bind;
pub mod control;
mod copy;
mod cursors;
mod execute;
pub mod extended;
mod prepare;
pub mod simple;
mod suspend;
