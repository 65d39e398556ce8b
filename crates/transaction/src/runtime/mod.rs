mod ready;
pub mod scheduler;
pub mod tasks;
