//! An ordered map from bytes to bytes: a copy-on-write B+tree.
//!
//! Nodes are shared by reference count. A write changes in place the nodes that only this tree
//! holds and copies the others first, so a clone never sees it.
//!
//! Invariants: all leaves are at one depth, and no node is empty. Sparse neighbours are merged but
//! never evened out: a leaf stays sparse only beside fuller ones.

mod append;
mod branch;
mod difference;
mod leaf;
mod range;
mod search;

use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};
use std::{fmt, thread};

use arrayvec::ArrayVec;
use branch::Branch;
use leaf::Leaf;
pub use range::Range;
// With no weak references, a write sees that a node is not shared by a plain load.
use triomphe::Arc;

use crate::prefetch;

/// A small row's share of slots, free room and branches, as measured after random inserts.
pub const ROW_OVERHEAD: usize = 16;
const MAX_PREFIX: usize = 64;
pub(crate) const MOST_PREFETCHED: usize = 16;
const LARGE_BYTES: usize = 4 << 20;

#[derive(Clone, Default)]
pub struct Tree {
    root: Option<Node>,
    len: usize,
    /// The total length of all keys and values.
    payload: usize,
}

#[derive(Clone)]
enum Node {
    Leaf(Leaf),
    Branch(Arc<Branch>),
}

/// Whether a [`Prefetcher`] has loaded all that a descent will read.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Warmth {
    Cold,
    Prefetched,
}

/// A node that a split made, to go on the right of the one that was split.
struct Sibling {
    /// Above every key on the left, and not above any key of `node`.
    separator: Vec<u8>,
    node: Node,
}

impl Tree {
    pub const fn new() -> Tree {
        Tree { root: None, len: 0, payload: 0 }
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let leaf = self.leaf_for(key)?;
        leaf.prefetch_slots();
        leaf.locate(key).ok().map(|(.., value)| value)
    }

    #[inline(always)]
    fn leaf_for(&self, key: &[u8]) -> Option<&Leaf> {
        let mut node = self.root.as_ref()?;
        loop {
            match node {
                Node::Branch(branch) => node = branch.child(branch.route(key)),
                Node::Leaf(leaf) => return Some(leaf),
            }
        }
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.put_seeing(key, value, Warmth::Cold, |_| ());
    }

    pub fn remove(&mut self, key: &[u8]) {
        self.remove_seeing(key, |_| ());
    }

    /// The rows from `from`, inclusive, to `to`, exclusive, in order of key.
    pub fn range<'a>(&'a self, from: &[u8], to: Option<&[u8]>) -> Range<'a> {
        Range::new(self.root.as_ref(), from, to)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Roughly how much memory the rows take.
    pub fn bytes(&self) -> usize {
        self.payload + self.len * ROW_OVERHEAD
    }

    /// Estimates how much of that is not shared with another tree, from a sample of its leaves.
    pub(crate) fn bytes_apart_from(&self, other: &Tree) -> usize {
        const SAMPLES: usize = 32;
        let Some(root) = &self.root else { return 0 };
        let is_apart = |sample: &usize| {
            let (mut node, mut place) = (root, (*sample as f64 + 0.5) / SAMPLES as f64);
            loop {
                match node {
                    Node::Branch(branch) => {
                        place *= branch.len() as f64;
                        (node, place) = (branch.child(place as usize), place.fract());
                    }
                    Node::Leaf(leaf) => {
                        let (key, _) = leaf.row(0);
                        let theirs = other.leaf_for(key).map(|it| it.row(0).0);
                        return theirs.is_none_or(|it| !std::ptr::eq(it, key));
                    }
                }
            }
        };
        self.bytes() * (0..SAMPLES).filter(is_apart).count() / SAMPLES
    }

    /// Like `put`, and shows `see` the value that is replaced.
    pub(crate) fn put_seeing(
        &mut self,
        key: &[u8],
        value: &[u8],
        warmth: Warmth,
        see: impl FnOnce(Option<&[u8]>),
    ) {
        self.payload += key.len() + value.len();
        let count = |old: Option<&[u8]>| {
            match old {
                Some(old) => self.payload -= key.len() + old.len(),
                None => self.len += 1,
            }
            see(old);
        };
        let Some(root) = &mut self.root else {
            count(None);
            self.root = Some(Node::Leaf(Leaf::of_one(key, value)));
            return;
        };
        let (mut node, mut is_last) = (&mut *root, true);
        let leaf = loop {
            match node {
                Node::Leaf(leaf) => break leaf,
                Node::Branch(branch) => {
                    if warmth == Warmth::Cold {
                        branch.prefetch();
                    }
                    let branch = unshared(branch);
                    let index = branch.route_prefetched(key);
                    is_last &= index == branch.len() - 1;
                    node = branch.child_mut(index);
                }
            }
        };
        if warmth == Warmth::Cold {
            leaf.prefetch_slots();
        }
        if !leaf.put((key, value), is_last, count) {
            self.put_repacking(key, value);
        }
    }

    /// Rare enough to descend again, which spares the other writes from remembering their path.
    #[cold]
    fn put_repacking(&mut self, key: &[u8], value: &[u8]) {
        let root = self.root.as_mut().expect("a leaf has refused the row");
        let siblings = root.put_repacking((key, value), true);
        if !siblings.is_empty() {
            let first = self.root.take().expect("the root was just split");
            self.root = Some(Node::Branch(Arc::new(Branch::above(first, siblings))));
        }
    }

    /// Like `remove`, and shows `see` the value that is removed, if there is one.
    pub(crate) fn remove_seeing(&mut self, key: &[u8], see: impl FnOnce(&[u8])) {
        let Some(root) = &mut self.root else { return };
        root.remove(key, |old| {
            self.len -= 1;
            self.payload -= key.len() + old.len();
            see(old);
        });
        self.shrink_root();
    }

    /// It drops whole leaves, and so costs a small part of what removing each row would.
    pub fn remove_below(&mut self, key: &[u8]) {
        let sizes = self.range(&[], Some(key)).map(|(key, value)| key.len() + value.len());
        let (count, bytes) = sizes.fold((0, 0), |(count, bytes), size| (count + 1, bytes + size));
        (self.len, self.payload) = (self.len - count, self.payload - bytes);
        let first = self.range(key, None).next().map(|(key, _)| key.to_vec());
        if let Some((root, first)) = self.root.as_mut().zip(first) {
            root.keep_from(&first);
        }
        self.shrink_root();
    }

    fn shrink_root(&mut self) {
        if self.len == 0 {
            self.root = None;
        }
        while let Some(Node::Branch(root)) = &self.root
            && root.len() == 1
        {
            self.root = Some(root.child(0).clone());
        }
    }
}

/// `Arc::make_mut`, without a call and its large frame unless the branch is shared.
#[inline(always)]
fn unshared(branch: &mut Arc<Branch>) -> &mut Branch {
    #[cold]
    fn copy(branch: &mut Arc<Branch>) -> &mut Branch {
        Arc::make_mut(branch)
    }
    if branch.is_unique() { Arc::get_mut(branch).expect("it is not shared") } else { copy(branch) }
}

/// Descends to a few rows side by side. Each step reads only what the last has asked for.
#[derive(Default)]
pub(crate) struct Prefetcher<'a>(ArrayVec<(&'a Node, &'a [u8]), MOST_PREFETCHED>);

impl<'a> Prefetcher<'a> {
    #[inline]
    pub fn add(&mut self, tree: &'a Tree, key: &'a [u8]) {
        tree.root.iter().for_each(|root| self.0.push((root, key)));
    }

    #[inline]
    pub fn descend(mut self) {
        loop {
            let mut are_leaves = true;
            for (node, _) in &self.0 {
                match node {
                    Node::Leaf(leaf) => leaf.prefetch_slots(),
                    Node::Branch(branch) => {
                        branch.prefetch_separators();
                        are_leaves = false;
                    }
                }
            }
            for (node, key) in &mut self.0 {
                match node {
                    Node::Leaf(leaf) if are_leaves => leaf.prefetch_cell(key),
                    Node::Leaf(_) => {}
                    Node::Branch(branch) => {
                        *node = branch.child(branch.route_prefetched(key));
                        prefetch(*node);
                    }
                }
            }
            if are_leaves {
                return;
            }
        }
    }
}

impl Node {
    /// `is_last` says that no node at this depth holds higher keys. Appending to such a node leaves
    /// it full instead of halving it, since more appends are likely to follow.
    fn put_repacking(&mut self, row: (&[u8], &[u8]), is_last: bool) -> Vec<Sibling> {
        match self {
            Node::Leaf(leaf) => leaf.put_repacking(row, is_last),
            Node::Branch(branch) => {
                let branch = Arc::make_mut(branch);
                let index = branch.route(row.0);
                let is_last = is_last && index == branch.len() - 1;
                let siblings = branch.child_mut(index).put_repacking(row, is_last);
                if siblings.is_empty() {
                    return siblings;
                }
                branch.adopt(index, siblings);
                branch.split_if_overfull(is_last).into_iter().collect()
            }
        }
    }

    /// The key must be present, so that no node is left empty.
    fn keep_from(&mut self, key: &[u8]) {
        match self {
            Node::Leaf(leaf) => leaf.keep_from(key),
            Node::Branch(branch) => Arc::make_mut(branch).drop_children_before(key).keep_from(key),
        }
    }

    /// May leave this node empty, for its parent to drop.
    fn remove(&mut self, key: &[u8], see: impl FnOnce(&[u8])) {
        match self {
            Node::Leaf(leaf) => leaf.remove(key, see),
            Node::Branch(branch) => {
                let branch = Arc::make_mut(branch);
                let index = branch.route(key);
                branch.child_mut(index).remove(key, see);
                branch.tidy(index);
            }
        }
    }
}

impl Drop for Tree {
    fn drop(&mut self) {
        let is_sole = |root: &mut Node| matches!(root, Node::Branch(b) if b.is_unique());
        if self.bytes() > LARGE_BYTES
            && let Some(root) = self.root.take_if(is_sole)
        {
            free_elsewhere(root);
        }
    }
}

/// Freeing gigabytes takes long enough for a node to be taken for dead, so another thread does it.
fn free_elsewhere(root: Node) {
    static BIN: LazyLock<Sender<Node>> = LazyLock::new(|| {
        let (bin, thrown) = channel();
        // Without the thread, sending fails and so frees the tree on the spot.
        _ = thread::Builder::new()
            .name("freeing".into())
            .spawn(|| thrown.into_iter().for_each(drop));
        bin
    });
    _ = BIN.send(root);
}

/// Quick for two copies of a big tree that neither has changed.
impl PartialEq for Tree {
    fn eq(&self, other: &Tree) -> bool {
        match (&self.root, &other.root) {
            _ if (self.len, self.payload) != (other.len, other.payload) => false,
            (Some(Node::Branch(own)), Some(Node::Branch(its))) if Arc::ptr_eq(own, its) => true,
            _ => self.range(&[], None).eq(other.range(&[], None)),
        }
    }
}

impl Eq for Tree {}

impl fmt::Debug for Tree {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_map().entries(self.range(&[], None)).finish()
    }
}
