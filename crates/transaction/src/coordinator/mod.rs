pub mod attempt;
pub mod batching;
pub mod commit;
pub mod decision;
pub mod overdue;
pub mod request;
pub mod retry;
pub mod retry_queue;
