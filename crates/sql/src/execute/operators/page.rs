//! `ORDER BY … LIMIT n` over many partitions, without reading n rows from each.

use shardline_transaction::PartitionId;
use shardline_value::Value;

use crate::execute::remote::gather::in_waves;
use crate::execute::{Buffer, Flow, Frame, Run, Sink, breathe};
use crate::plan::{Gather, Plan, Span, Top, Walk};

/// Each window is this many times as long as should hold the missing rows. The rest comes after them.
const MARGINS: [i128; 3] = [1, 2, 16];

/// As many of `rows` as one of some partitions is at all likely to have: the mean and four deviations.
pub(crate) fn share_of(rows: usize, partitions: usize) -> usize {
    let mean = rows / partitions.max(1);
    mean.saturating_add(4 * (mean + 1).isqrt())
}

impl Run {
    /// Asks the partitions of the next keys, and all the others only if the keys turn out to be sparse.
    /// Yields, in no order, rows among which are the first n.
    pub(crate) async fn walk(
        &self,
        frame: &Frame<'_>,
        (gather, walk): (&Gather, &Walk),
        input: &Plan,
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let mut rest = match walk.is_descending {
            true => Span::evaluate(frame, walk.end.as_ref(), Some(&walk.start))?,
            false => Span::evaluate(frame, Some(&walk.start), walk.end.as_ref())?,
        };
        let Some(top) = &gather.top else { unreachable!("a walk is for the first rows") };
        let wanted = self.window(frame, &top.order).await?.1 as i128;
        let (mut found, mut covered, mut margins) = (0, 0, MARGINS.iter());
        while found < wanted && !rest.is_empty() {
            let values_a_row = (covered / found.max(1)).max(1);
            let length = margins.next().map_or(i128::MAX, |margin| {
                (margin * (wanted - found)).saturating_mul(values_a_row)
            });
            let split = |length: i128| {
                rest.split(length.min(rest.last - rest.first + 1), walk.width, walk.is_descending)
            };
            let [window, later] = Some(split(length))
                .filter(|[window, _]| window.buckets(walk.width).is_some())
                .unwrap_or_else(|| split(i128::MAX));
            walk.window.into_iter().zip(window.ends()).for_each(|(at, end)| frame.set(at, end));
            let partitions = self.partitions_of(window.buckets(walk.width))?;
            let mut count = |row: &[Value]| {
                found += 1;
                sink(row)
            };
            if !self.gather_from(frame, gather, input, &partitions, &mut count).await? {
                return Ok(false);
            }
            (covered, rest) = (covered + window.last - window.first + 1, later);
        }
        Ok(true)
    }

    /// Hashing gives each partition about an equal share of the first n rows, so each is asked for a
    /// little over that. Those whose rows all turn out to be among the first are asked again, for n.
    pub(crate) async fn gather_top(
        &self,
        frame: &Frame<'_>,
        (gather, top): (&Gather, &Top),
        input: &Plan,
        partitions: &[PartitionId],
        sink: Sink<'_>,
    ) -> Flow<bool> {
        let wanted = self.window(frame, &top.order).await?.1.min(i64::MAX as usize);
        let share = share_of(wanted, self.map.count() as usize);
        let mut again = Vec::from(partitions);
        if partitions.len() == self.map.count() as usize && share <= wanted / 2 {
            frame.set(top.count, Value::Int(share as i64));
            let mut rows = self.gather_tagged(frame, gather, input).await?;
            rows.rows = self.sort(std::mem::take(&mut rows.rows), &top.order.keys).await?;
            let first = &rows[..wanted.min(rows.len())];
            let source = |row: &[Value]| row[input.width].as_int().unwrap_or_default() as usize;
            let mut counts = vec![0; partitions.len()];
            first.iter().for_each(|row| counts[source(row)] += 1);
            again.retain(|partition| counts[partition.0 as usize] == share);
            for row in first.iter().filter(|row| counts[source(row)] < share) {
                if !sink(&row[..input.width])? {
                    return Ok(false);
                }
                breathe!(self);
            }
        }
        frame.set(top.count, Value::Int(wanted as i64));
        self.gather_each(frame, gather, input, &again, sink).await
    }

    /// The rows of all partitions, each followed by its partition's number.
    async fn gather_tagged(
        &self,
        frame: &Frame<'_>,
        gather: &Gather,
        input: &Plan,
    ) -> Flow<Buffer> {
        let remote = Vec::from_iter(self.partitions().filter(|&it| Some(it) != self.here));
        let job = self.piece_job(frame, gather, input, false)?;
        let mut waves = in_waves(&remote, &job)?;
        let calls = self.send_to_each(waves.next().unwrap_or_default(), &job)?;
        let mut rows = Buffer::default();
        let mut keep = |row: &[Value], from: PartitionId| {
            rows.push(row.iter().cloned().chain([Value::Int(from.0.into())]).collect());
            Ok(true)
        };
        let own = match self.here {
            Some(here) => self.stream(frame, input, &mut |row| keep(row, here)).await.map(drop),
            None => Ok(()),
        };
        let mut replies = self.finish_calls(calls, own).await?;
        for wave in waves {
            replies.extend(self.finish_calls(self.send_to_each(wave, &job)?, Ok(())).await?);
        }
        for (reply, from) in replies.iter().zip(remote) {
            self.unpack(self.take_events(reply)?, input.width, &mut |row| keep(row, from)).await?;
        }
        Ok(rows)
    }
}
