//! Adding rows that are in order and above all the others, as a snapshot's are. They go straight into
//! full leaves, with no search and no leaf that grows.

use triomphe::Arc;

use super::{Branch, Leaf, Node, Sibling, Tree};

impl Tree {
    /// The same as putting each.
    pub(crate) fn append(&mut self, rows: &[(&[u8], &[u8])]) {
        let Some(&(first, _)) = rows.first() else { return };
        let last = self.root.as_mut().map(Node::last_leaf);
        let is_above = last.as_ref().is_none_or(|it| it.row(it.len() - 1).0 < first);
        if !is_above || !rows.is_sorted_by(|one, next| one.0 < next.0) {
            return rows.iter().for_each(|(key, value)| self.put(key, value));
        }
        self.len += rows.len();
        self.payload += rows.iter().map(|(key, value)| key.len() + value.len()).sum::<usize>();

        let (filled, siblings) = Leaf::fill(last.as_deref(), rows);
        match last {
            Some(last) => *last = filled,
            None => self.root = Some(Node::Leaf(filled)),
        }
        for sibling in siblings {
            if let Some(upper) = self.root.as_mut().and_then(|root| root.append(sibling)) {
                let first = self.root.take().expect("the root was just split");
                self.root = Some(Node::Branch(Arc::new(Branch::above(first, vec![upper]))));
            }
        }
    }
}

impl Node {
    fn last_leaf(&mut self) -> &mut Leaf {
        match self {
            Node::Leaf(leaf) => leaf,
            Node::Branch(branch) => {
                let last = branch.len() - 1;
                Arc::make_mut(branch).child_mut(last).last_leaf()
            }
        }
    }

    /// Takes a leaf that follows all of its own. Returns what is to go on its right.
    fn append(&mut self, leaf: Sibling) -> Option<Sibling> {
        let Node::Branch(branch) = self else { return Some(leaf) };
        let (last, branch) = (branch.len() - 1, Arc::make_mut(branch));
        let sibling = branch.child_mut(last).append(leaf)?;
        branch.adopt(last, vec![sibling]);
        branch.split_if_overfull(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appending_gives_the_tree_that_puts_would_and_leaves_a_clone_alone() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let (mut appended, mut put, mut next) = (Tree::new(), Tree::new(), 0_u32);
        for round in 0..400 {
            // Some batches go back, some repeat a key, and some rows take a page each.
            next = next.saturating_sub(if round % 50 == 7 { 100 } else { 0 });
            let row = |_| {
                next += u32::from(rng.u16(..5000) > 0);
                let length = if rng.u8(..100) == 0 { rng.usize(..9000) } else { rng.usize(..200) };
                (next.to_be_bytes(), vec![rng.u8(..); length])
            };
            let rows = Vec::from_iter((0..round % 7 * 120).map(row));
            let (clone, before) = (appended.clone(), put.clone());
            appended.append(&Vec::from_iter(rows.iter().map(|(key, row)| (&key[..], &row[..]))));
            rows.iter().for_each(|(key, row)| put.put(key, row));
            assert!(round % 20 > 0 || appended == put && clone == before);
        }
        assert!(put.range(&[], None).all(|(key, row)| appended.get(key) == Some(row)));
        put.range(&[], None).for_each(|(key, _)| appended.remove(key));
        assert!(appended.is_empty());
    }
}
