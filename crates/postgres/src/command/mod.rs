//! What each message and each kind of statement does to a [`Pipeline`](crate::pipeline::Pipeline).

pub mod bind;
pub mod control;
pub mod copy;
pub mod cursors;
pub mod execute;
pub mod prepare;
pub mod simple;
pub mod suspend;
