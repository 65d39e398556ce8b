//! Where a node's messages go.

use std::io::IsTerminal;

use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

use super::args::{Args, LogFormat};

pub fn start(args: &Args) {
    let messages = fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false)
        .with_target(false);
    let messages = match args.log_format {
        LogFormat::Text => messages.boxed(),
        LogFormat::Json => messages.json().flatten_event(true).boxed(),
    };
    let messages = messages.with_filter(Targets::new().with_default(args.log_level));
    tracing_subscriber::registry().with(messages).init();
}
