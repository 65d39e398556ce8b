//! Decides whether a panic costs one statement or report, or the whole node.
//!
//! SQL changes nothing but through its transaction, so unwinding a statement leaves nothing broken.
//! Nor does unwinding a report, such as the console's, so those run under a guard too.
//! A panic anywhere else may have, and a node that is unsure of its state must not go on answering.

use std::backtrace::Backtrace;
use std::cell::OnceCell;
use std::rc::Rc;

use tracing::error;

use super::shard::Driver;

/// The crates that keep the data safe. A panic in one is fatal even if a statement called it,
/// unless `#[track_caller]` puts it down to that caller.
const FAIL_STOP_CRATES: [&str; 4] = ["wal", "store", "replication", "transaction"];

/// These threads own none of the node's data. A panic there ends only its task.
const AUXILIARY_THREADS: [&str; 2] = [crate::http::THREAD, shardline_archive::THREAD];

thread_local! {
    static DRIVER: OnceCell<Rc<Driver>> = const { OnceCell::new() };
}

pub fn install_hook() {
    std::panic::set_hook(Box::new(|panic| {
        let is_contained = (shardline_fiber::contain_panic() || is_auxiliary_thread())
            && !panic.location().is_none_or(|location| is_fail_stop(location.file()))
            && !DRIVER.with(|driver| driver.get().is_some_and(|it| it.node.is_mid_change()));
        if is_contained {
            // No backtrace: resolving one takes long enough to cause a failover.
            error!("a statement or a report failed on a bug: {panic}");
        } else {
            error!(backtrace = %Backtrace::force_capture(), "{panic}");
            std::process::abort();
        }
    }));
}

/// Makes fatal, too, a panic in anything that the protocols call while they change their state.
pub fn watch(driver: Rc<Driver>) {
    DRIVER.with(|cell| _ = cell.set(driver));
}

fn is_auxiliary_thread() -> bool {
    std::thread::current().name().is_some_and(|name| AUXILIARY_THREADS.contains(&name))
}

fn is_fail_stop(file: &str) -> bool {
    let name = file.rsplit_once("crates/").and_then(|(_, path)| path.split('/').next());
    name.is_some_and(|name| FAIL_STOP_CRATES.contains(&name))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;

    #[test]
    fn the_fail_stop_crates_are_known_by_their_paths() {
        for name in FAIL_STOP_CRATES {
            let file = file!().replace("server/src/node/panics", &format!("{name}/src/lib"));
            assert!(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(&file).exists());
            assert!(is_fail_stop(&file));
        }
        assert!(!is_fail_stop("crates/sql/src/store/mod.rs"));
    }
}
