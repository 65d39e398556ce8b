pub mod cache;
pub mod repair;
