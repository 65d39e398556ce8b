//! `pg_stat_statements`.

use std::time::Duration;

use shardline_value::Value;

use super::table::{Record, record};
use crate::StatementTotals;
use crate::execute::{Flow, Run};

pub async fn statements(run: &Run) -> Flow<Vec<Record>> {
    let (all, silent) = run.sessions()?.statement_totals().await;
    super::session::warn_of_silence(run, "statements", silent)?;
    run.follow_rights().await?;
    let (access, viewer) = (&run.database().schema.access, run.viewer());
    let record = |StatementTotals { key, text, calls, errors, rows, costs, times }| {
        let may_see = access.may_monitor(viewer) || access.has_rights_of(viewer, key.role);
        let millis = |span: Duration| Value::Float(span.as_nanos() as f64 / 1e6);
        record! {
            userid: key.role, dbid: key.database, toplevel: key.is_top_level,
            queryid: may_see.then_some(key.id.cast_signed()),
            query: if may_see { &text } else { "<insufficient privilege>" },
            calls: calls, rows: rows, errors: errors, total_exec_time: millis(times.sum()),
            min_exec_time: millis(times.quantile(0.0).min(times.sum().div_f64(calls as f64))), max_exec_time: millis(times.quantile(1.0).min(times.sum())),
            mean_exec_time: millis(times.sum().div_f64(calls as f64)),
            stddev_exec_time: millis(times.standard_deviation()),
            p99_exec_time: millis(times.quantile(0.99).min(times.sum())), lock_waits: costs.lock_waits,
            lock_wait_time: millis(Duration::from_micros(costs.lock_wait_micros)),
            partitions: costs.partitions, reruns: costs.reruns,
        }
    };
    Ok(all.into_iter().filter(|it| it.calls > 0).map(record).collect())
}
