//! Where a node's messages and its audit log go.

use std::fs::DirBuilder;
use std::io::IsTerminal;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use anyhow::{Context, Result};
use shardline_sql::AUDIT_TARGET;
use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_appender::rolling::{RollingFileAppender, Rotation};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt;
use tracing_subscriber::prelude::*;

use super::args::{Args, LogFormat};

/// Messages are written even if this fails. The audit log is written until the guard is dropped.
pub fn start(args: &Args) -> Result<Option<WorkerGuard>> {
    let messages = fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        .log_internal_errors(false)
        .with_target(false);
    let messages = match args.log_format {
        LogFormat::Text => messages.boxed(),
        LogFormat::Json => messages.json().flatten_event(true).boxed(),
    };
    let messages = messages.with_filter(
        Targets::new().with_default(args.log_level).with_target(AUDIT_TARGET, LevelFilter::OFF),
    );
    let opened = args.audit_log.then(|| open_audit_log(&args.dir.join("audit"))).transpose();
    let audit = opened.iter().flatten().next().map(|(writer, _)| {
        shardline_sql::turn_on_audit();
        let layer = fmt::layer().json().flatten_event(true).with_target(false).with_level(false);
        layer
            .with_writer(writer.clone())
            .with_filter(Targets::new().with_target(AUDIT_TARGET, LevelFilter::INFO))
    });
    tracing_subscriber::registry().with(messages).with(audit).init();
    Ok(opened?.map(|(_, guard)| guard))
}

fn open_audit_log(folder: &Path) -> Result<(NonBlocking, WorkerGuard)> {
    let open = || {
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        let files =
            RollingFileAppender::builder().rotation(Rotation::DAILY).filename_suffix("jsonl");
        anyhow::Ok(
            NonBlockingBuilder::default()
                .lossy(false)
                .thread_name("audit")
                .finish(files.build(folder)?),
        )
    };
    open().with_context(|| format!("could not open the audit log in {}", folder.display()))
}
