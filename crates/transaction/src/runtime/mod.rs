mod ready;
pub mod scheduler;
pub mod slice_gate;
pub mod tasks;
