//! An inner node: children, and the separators between them.
//!
//! Child `i` holds the keys from separator `i - 1`, inclusive, to separator `i`, exclusive.

use arrayvec::ArrayVec;
use triomphe::Arc;

use super::{MAX_PREFIX, Node, Sibling, search};
use crate::prefetch;

const MAX_CHILDREN: usize = 62;
/// A leaf can split in three, and the branch is split only after it has taken them in.
const CAPACITY: usize = MAX_CHILDREN + 2;

/// In this order, so that the counts of references and of children are next to the separators.
#[derive(Clone, Default)]
#[repr(C)]
pub struct Branch {
    separators: Separators,
    children: ArrayVec<Node, CAPACITY>,
}

/// Sorted keys, packed for searching rather than for changing, which is far rarer.
#[derive(Clone, Default)]
struct Separators {
    prefix: ArrayVec<u8, MAX_PREFIX>,
    heads: ArrayVec<u64, CAPACITY>,
    /// The keys, end to end.
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Branch {
    pub fn above(first: Node, siblings: Vec<Sibling>) -> Branch {
        let mut branch = Branch::default();
        branch.children.push(first);
        branch.adopt(0, siblings);
        branch
    }

    pub fn len(&self) -> usize {
        self.children.len()
    }

    pub fn child(&self, index: usize) -> &Node {
        &self.children[index]
    }

    pub fn child_mut(&mut self, index: usize) -> &mut Node {
        &mut self.children[index]
    }

    /// The key at which child `index` ends and the next begins.
    pub fn separator(&self, index: usize) -> Option<&[u8]> {
        (index + 1 < self.len()).then(|| self.separators.get(index))
    }

    /// The child in which `key` belongs.
    #[inline(always)]
    pub fn route(&self, key: &[u8]) -> usize {
        self.prefetch();
        self.route_prefetched(key)
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch(self);
    }

    #[inline(always)]
    pub fn prefetch_separators(&self) {
        prefetch(&self.separators);
    }

    #[inline(always)]
    pub fn route_prefetched(&self, key: &[u8]) -> usize {
        self.separators.find(key).map_or_else(|index| index, |index| index + 1)
    }

    /// The child in which the keys just below `key` belong.
    pub fn route_below(&self, key: &[u8]) -> usize {
        self.separators.find(key).unwrap_or_else(|index| index)
    }

    /// Takes in what child `index` has split off.
    pub fn adopt(&mut self, index: usize, siblings: Vec<Sibling>) {
        for (index, Sibling { separator, node }) in (index..).zip(siblings) {
            self.separators.insert(index, &separator);
            self.children.insert(index + 1, node);
        }
    }

    pub fn split_if_overfull(&mut self, is_appending: bool) -> Option<Sibling> {
        if self.len() <= MAX_CHILDREN {
            return None;
        }
        let kept = if is_appending { MAX_CHILDREN } else { self.len() / 2 };
        let separator = self.separators.get(kept - 1).to_vec();
        let right = Branch {
            separators: self.separators.iter().skip(kept).collect(),
            children: self.children.drain(kept..).collect(),
        };
        self.separators = self.separators.iter().take(kept - 1).collect();
        Some(Sibling { separator, node: Node::Branch(Arc::new(right)) })
    }

    /// After a removal from child `index`: drops it if it is empty, or joins it to a neighbour if
    /// it is sparse and there is room.
    pub fn tidy(&mut self, index: usize) {
        let (len, is_sparse) = match &self.children[index] {
            Node::Leaf(leaf) => (leaf.len(), leaf.is_sparse()),
            Node::Branch(branch) => (branch.len(), branch.len() < MAX_CHILDREN / 4),
        };
        if len == 0 {
            self.drop_child(index);
        } else if is_sparse
            && let Some((left, joined)) = (index.saturating_sub(1)..=index)
                .find_map(|left| Some((left, self.join_with_next(left)?)))
        {
            self.children[left] = joined;
            self.drop_child(left + 1);
        }
    }

    /// Returns the one in which the key belongs.
    pub fn drop_children_before(&mut self, key: &[u8]) -> &mut Node {
        let index = self.route(key);
        self.children.drain(..index);
        self.separators = self.separators.iter().skip(index).collect();
        &mut self.children[0]
    }

    fn join_with_next(&self, index: usize) -> Option<Node> {
        let between = self.separator(index)?;
        match (&self.children[index], &self.children[index + 1]) {
            (Node::Leaf(left), Node::Leaf(right)) => left.join(right).map(Node::Leaf),
            (Node::Branch(left), Node::Branch(right)) => {
                left.join(between, right).map(|joined| Node::Branch(Arc::new(joined)))
            }
            _ => unreachable!("all leaves are at one depth"),
        }
    }

    /// Only if the result has room to spare, or the next insert could split it again.
    fn join(&self, between: &[u8], right: &Branch) -> Option<Branch> {
        (self.len() + right.len() <= MAX_CHILDREN * 3 / 4).then(|| Branch {
            separators: (self.separators.iter().chain([between]))
                .chain(right.separators.iter())
                .collect(),
            children: self.children.iter().chain(&right.children).cloned().collect(),
        })
    }

    fn drop_child(&mut self, index: usize) {
        self.children.remove(index);
        self.separators.remove(index.saturating_sub(1));
    }
}

impl Separators {
    fn get(&self, index: usize) -> &[u8] {
        &self.bytes[self.start(index)..self.ends[index]]
    }

    fn start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.ends.len()).map(|index| self.get(index))
    }

    #[inline(always)]
    fn find(&self, key: &[u8]) -> Result<usize, usize> {
        let suffix = search::strip_prefix(key, &self.prefix, self.heads.len())?;
        search::find(&self.heads, |&head| head, search::head(suffix), |at| self.get(at).cmp(key))
    }

    fn insert(&mut self, index: usize, key: &[u8]) {
        let start = self.start(index);
        self.bytes.splice(start..start, key.iter().copied());
        self.ends.insert(index, start);
        self.ends[index..].iter_mut().for_each(|end| *end += key.len());
        self.find_heads();
    }

    fn remove(&mut self, index: usize) {
        *self = self.iter().take(index).chain(self.iter().skip(index + 1)).collect();
    }

    fn find_heads(&mut self) {
        let last = self.ends.len().checked_sub(1);
        let shared = last.map_or(0, |last| search::common_prefix(self.get(0), self.get(last)));
        self.prefix = self.bytes.iter().take(shared.min(MAX_PREFIX)).copied().collect();
        self.heads = self.iter().map(|key| search::head(&key[self.prefix.len()..])).collect();
    }
}

impl<'a> FromIterator<&'a [u8]> for Separators {
    fn from_iter<Keys: IntoIterator<Item = &'a [u8]>>(keys: Keys) -> Separators {
        let mut separators = Separators::default();
        for key in keys {
            separators.bytes.extend_from_slice(key);
            separators.ends.push(separators.bytes.len());
        }
        separators.find_heads();
        separators
    }
}
