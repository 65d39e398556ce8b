//! Gives up reading by a global index, once scanning the tables would be cheaper.
//!
//! There are no statistics, so this goes by what a report has really fetched. It may fetch a fixed
//! share of the tables' bytes, which bounds what a wrong choice costs either way.

use shardline_value::{Result, SqlError, SqlState};

use crate::execute::remote::access::{Access, Answer, Place, Verb};
use crate::execute::{Flow, Frame, Run, Sink, Stop};
use crate::plan::{Operator, Plan};

/// So much is fetched before the tables' size is asked for.
const FIRST_BYTES: u32 = 1 << 20;
/// Fetching a row through one node takes about as long as the partitions take to scan this many.
const SCANNED_FOR_A_FETCH: usize = 64;
const SAMPLED_PARTITIONS: usize = 16;

/// It lasts for all the runs of one plan.
pub(crate) struct FetchLimit {
    bytes_left: u32,
    knows_size: bool,
}

/// What became of one run.
pub(crate) enum Fetched {
    All,
    /// It was stopped, but may be run again with the limit that it has now.
    Retry,
    TooMany,
}

impl Default for FetchLimit {
    fn default() -> FetchLimit {
        FetchLimit { bytes_left: FIRST_BYTES, knows_size: false }
    }
}

impl Frame<'_> {
    /// It fails rather than end the scan, or the operators above would go on with part of their rows.
    pub(super) fn count_fetched(&self, bytes: usize) -> Result<()> {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        self.fetch_limit.update(|left| left.map(|it| it.saturating_sub(bytes)));
        match self.fetch_limit.get() {
            Some(0) => Err(SqlError::internal("too many rows have been fetched by an index")),
            _ => Ok(()),
        }
    }
}

impl Run {
    /// Unless it fetches all, the sink's rows must be thrown away.
    pub(crate) async fn stream_within(
        &self,
        frame: &Frame<'_>,
        plan: &Plan,
        limit: &mut FetchLimit,
        sink: Sink<'_>,
    ) -> Flow<Fetched> {
        let outer = frame.fetch_limit.replace(Some(limit.bytes_left));
        let outcome = self.stream(frame, plan, sink).await;
        limit.bytes_left = frame.fetch_limit.replace(outer).unwrap_or_default();
        match outcome {
            Err(Stop::Error(error))
                if limit.bytes_left == 0 && error.code == SqlState::INTERNAL_ERROR => {}
            outcome => return outcome.map(|_| Fetched::All),
        }
        if !std::mem::replace(&mut limit.knows_size, true) {
            let share = self.estimate_bytes_scanned(frame, plan).await? / SCANNED_FOR_A_FETCH;
            limit.bytes_left = u32::try_from(share).unwrap_or(u32::MAX);
        }
        Ok(if limit.bytes_left > FIRST_BYTES { Fetched::Retry } else { Fetched::TooMany })
    }

    async fn estimate_bytes_scanned(&self, frame: &Frame<'_>, plan: &Plan) -> Flow<usize> {
        let mut tables = Vec::new();
        plan.visit_plans(&mut |it| {
            if let Operator::Scan(scan) = &it.operator {
                tables.push(scan.table);
            }
        });
        let (count, mut accesses) = (self.partitions().count(), Vec::new());
        for table in tables {
            let space = self.relation(frame, table)?.table.space;
            let size = Access { space, key: Vec::new(), verb: Verb::Size };
            let sample = self.partitions().take(SAMPLED_PARTITIONS);
            accesses.extend(sample.map(|it| (Place::Partition(it), size.clone())));
        }
        let sizes = self.exchange(accesses).await?.into_iter();
        let bytes: usize =
            sizes.map(|it| if let Answer::Size(bytes) = it { bytes } else { 0 }).sum();
        Ok(bytes * count / count.min(SAMPLED_PARTITIONS))
    }
}
