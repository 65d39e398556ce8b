//! Walking a range of keys, from either end.
//!
//! Leaves have no links to their neighbours, since a link would drag them into every copy. A cursor
//! remembers the separator at the edge of its leaf, and descends again from the root to cross it.

use std::ops::ControlFlow;

use super::{Leaf, Node};

#[derive(Clone)]
pub struct Range<'a>(Option<Ends<'a>>);

/// The rows between the two cursors are still to come. `front` is never past `back`.
#[derive(Clone)]
struct Ends<'a> {
    root: &'a Node,
    front: Cursor<'a>,
    back: Cursor<'a>,
}

/// The gap before row `index` of a leaf.
#[derive(Clone)]
struct Cursor<'a> {
    leaf: &'a Leaf,
    index: usize,
    /// The separator at the end of the leaf that the cursor moves towards.
    edge: Option<&'a [u8]>,
}

impl<'a> Range<'a> {
    pub(super) fn new(root: Option<&'a Node>, from: &[u8], to: Option<&[u8]>) -> Range<'a> {
        let root = root.filter(|_| to.is_none_or(|to| from < to));
        Range(root.map(|root| Ends {
            root,
            front: Cursor::forwards(root, from),
            back: Cursor::backwards(root, to),
        }))
    }

    /// Shows a visitor its first rows, a whole leaf at a time, until the leaves have `bytes` between
    /// them. That costs far less than iterating. Gives the key from which to go on, if rows may be left.
    #[inline(always)]
    pub fn visit<Stop>(
        self,
        mut bytes: usize,
        mut visitor: impl FnMut(&'a [u8], &'a [u8]) -> ControlFlow<Stop>,
    ) -> ControlFlow<Stop, Option<&'a [u8]>> {
        let Some(Ends { root, mut front, back }) = self.0 else {
            return ControlFlow::Continue(None);
        };
        loop {
            let is_last = std::ptr::eq(front.leaf, back.leaf);
            let rest = front.edge.filter(|_| !is_last);
            let next = rest.map(|edge| Cursor::at_start_of(root, edge));
            let end = if is_last { back.index } else { front.leaf.len() };
            front.leaf.visit(front.index..end, next.as_ref().map(|it| it.leaf), &mut visitor)?;
            bytes = bytes.saturating_sub(front.leaf.bytes());
            match next {
                Some(next) if bytes > 0 => front = next,
                _ => return ControlFlow::Continue(rest),
            }
        }
    }
}

impl Ends<'_> {
    fn have_met(&self) -> bool {
        std::ptr::eq(self.front.leaf, self.back.leaf) && self.front.index == self.back.index
    }
}

impl<'a> Iterator for Range<'a> {
    type Item = (&'a [u8], &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        let ends = self.0.as_mut()?;
        while !ends.have_met() {
            let front = &mut ends.front;
            if front.index < front.leaf.len() {
                front.index += 1;
                return Some(front.leaf.row(front.index - 1));
            }
            *front = Cursor::at_start_of(ends.root, front.edge?);
            front.leaf.warm();
        }
        None
    }
}

impl DoubleEndedIterator for Range<'_> {
    #[inline]
    fn next_back(&mut self) -> Option<Self::Item> {
        let ends = self.0.as_mut()?;
        while !ends.have_met() {
            let back = &mut ends.back;
            if back.index > 0 {
                back.index -= 1;
                return Some(back.leaf.row(back.index));
            }
            *back = Cursor::backwards(ends.root, Some(back.edge?));
            back.leaf.warm();
        }
        None
    }
}

impl<'a> Cursor<'a> {
    fn forwards(node: &'a Node, from: &[u8]) -> Cursor<'a> {
        let start = Cursor::at_start_of(node, from);
        Cursor { index: gap_before(start.leaf, from), ..start }
    }

    /// In the leaf where a key belongs, which it does not touch.
    fn at_start_of(mut node: &'a Node, from: &[u8]) -> Cursor<'a> {
        let mut edge = None;
        loop {
            match node {
                Node::Branch(branch) => {
                    let index = branch.route(from);
                    edge = branch.separator(index).or(edge);
                    node = branch.child(index);
                }
                Node::Leaf(leaf) => return Cursor { leaf, index: 0, edge },
            }
        }
    }

    fn backwards(mut node: &'a Node, to: Option<&[u8]>) -> Cursor<'a> {
        let mut edge = None;
        loop {
            match node {
                Node::Branch(branch) => {
                    let index = to.map_or(branch.len() - 1, |to| branch.route_below(to));
                    edge = index.checked_sub(1).and_then(|left| branch.separator(left)).or(edge);
                    node = branch.child(index);
                }
                Node::Leaf(leaf) => {
                    let index = to.map_or_else(|| leaf.len(), |to| gap_before(leaf, to));
                    return Cursor { leaf, index, edge };
                }
            }
        }
    }
}

fn gap_before(leaf: &Leaf, key: &[u8]) -> usize {
    leaf.find(key).unwrap_or_else(|index| index)
}
