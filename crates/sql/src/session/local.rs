//! What a connection and its script exchange besides the job and its [`Reply`](crate::Reply).
//!
//! None of it can be encoded, so a script that needs it runs on the connection's own node.

use std::collections::BTreeMap;
use std::rc::Rc;

use super::Cursors;
use crate::settings::Settings;
use crate::{Suspended, Unfetched};

#[derive(Default)]
pub struct LocalRequest {
    /// The statements whose rows are not all asked for yet, by their positions, and how many are.
    pub rows_asked: Vec<(usize, usize)>,
    /// When its only statement began, if that is a `COPY` that may read its tables in pages.
    pub paged_since: Option<i64>,
    /// The query that the script goes on with, if that is all it does.
    pub resumed: Option<Box<Suspended>>,
    /// The connection's, lent so that their names can be looked up.
    pub cursors: Cursors,
}

#[derive(Default)]
pub struct LocalReply {
    /// What statements have left for the rows that were not asked for, by their positions.
    pub unfetched: BTreeMap<usize, Unfetched>,
    /// The same for the cursors that functions have left open, in order.
    pub left_of_cursors: Vec<Unfetched>,
    /// The statements whose rows would look different under the last settings, each with its own.
    pub shown_under: BTreeMap<usize, Rc<Settings>>,
}

impl LocalReply {
    #[inline]
    pub fn is_empty(&self) -> bool {
        let LocalReply { unfetched, left_of_cursors, shown_under } = self;
        unfetched.is_empty() && left_of_cursors.is_empty() && shown_under.is_empty()
    }

    pub fn take_unless_empty(&mut self) -> Option<Box<LocalReply>> {
        (!self.is_empty()).then(|| Box::new(std::mem::take(self)))
    }
}
