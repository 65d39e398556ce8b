mod ready;
pub mod tasks;
