//! Window functions, which give each row a value from the rows around it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use shardline_value::Aggregate;

/// Adds one column to rows that are sorted by `partition`, then `order`. Positions are columns of
/// those rows.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Window {
    pub function: WindowFunction,
    pub arguments: Range<usize>,
    pub filter: Option<usize>,
    pub partition: Range<usize>,
    /// Rows that are equal in these are peers.
    pub order: Range<usize>,
    /// The first and the last row that the function sees.
    pub frame: [Edge; 2],
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeDistribution,
    Tile,
    Lag,
    Lead,
    First,
    Last,
    Nth,
    Aggregate(Aggregate),
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub enum Edge {
    /// The partition's own.
    Unbounded,
    /// That of the current row's peers.
    Peers,
    /// So many rows after the current one.
    Rows(i32),
    /// Where the sort key in `column` reaches the value that the current row has in the next column.
    Value { column: usize, is_descending: bool, is_preceding: bool },
}

impl Edge {
    pub fn shifted(mut self, count: usize) -> Edge {
        if let Edge::Value { column, .. } = &mut self {
            *column += count;
        }
        self
    }
}

impl Window {
    /// Numbers all the rows, in the order in which they come.
    pub const ORDINAL: Window = Window {
        function: WindowFunction::RowNumber,
        arguments: 0..0,
        filter: None,
        partition: 0..0,
        order: 0..0,
        frame: [Edge::Unbounded; 2],
    };

    /// The same window over rows that have `count` more columns in front.
    pub fn shifted(self, count: usize) -> Window {
        let [arguments, partition, order] = [self.arguments, self.partition, self.order]
            .map(|columns| columns.start + count..columns.end + count);
        let filter = self.filter.map(|column| column + count);
        let frame = self.frame.map(|edge| edge.shifted(count));
        Window { arguments, filter, partition, order, frame, ..self }
    }
}
