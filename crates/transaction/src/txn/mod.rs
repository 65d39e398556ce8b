pub mod calls;
pub mod commands;
pub mod everywhere;
pub mod rows;
