//! `key > x ORDER BY key LIMIT n` on a distribution column: the partitions of the next values are
//! asked first, and all the others only if the keys turn out to be sparse.

use shardline_value::Value;

use super::{Flow, Frame, Run, Sink};
use crate::plan::{Gather, Plan, Span, Walk};

/// Each window is this many times as long as should hold the missing rows. The rest comes after them.
const MARGINS: [i128; 3] = [1, 2, 16];

impl Run {
    /// Yields, in no order, rows among which are the first that the walk's limit asks for.
    pub(super) async fn walk(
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
        let wanted = self.window(frame, &walk.limit).await?.1 as i128;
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
}
