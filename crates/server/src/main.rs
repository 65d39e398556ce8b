//! The `shardline` command: a node, and the tools that run a cluster of them.

mod certs;
mod cli;
mod health;
mod http;
mod node;
mod peers;
mod ports;
mod text;
mod tuning;

use std::process::ExitCode;

use shardline_fiber::Metered;
use tuning::allocator;

#[global_allocator]
static ALLOCATOR: Metered<allocator::Allocator> = Metered(allocator::Allocator);

fn main() -> ExitCode {
    ports::raise_file_limit();
    cli::run().unwrap_or_else(|error| {
        eprintln!("shardline: {error:#}");
        ExitCode::FAILURE
    })
}
