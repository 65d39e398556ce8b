//! What two trees do not have in common. It passes over the nodes that they share, so it is quick
//! for a tree and a recent clone of it.

use std::collections::HashSet;

use super::{Node, Tree};

impl Node {
    fn address(&self) -> *const u8 {
        match self {
            Node::Leaf(leaf) => leaf.row(0).0.as_ptr(),
            Node::Branch(branch) => branch.as_ptr().cast(),
        }
    }

    fn height(&self) -> usize {
        match self {
            Node::Leaf(_) => 0,
            Node::Branch(branch) => 1 + branch.child(0).height(),
        }
    }
}

/// Some of a tree's nodes, all of one height and in order.
struct Level<'a>(Vec<&'a Node>);

impl<'a> Level<'a> {
    fn height(&self) -> usize {
        self.0.first().map_or(0, |it| it.height())
    }

    fn descend(&mut self) {
        let branches = self.0.iter().filter_map(|node| match node {
            Node::Branch(branch) => Some(branch),
            Node::Leaf(_) => None,
        });
        self.0 = branches.flat_map(|it| (0..it.len()).map(|index| it.child(index))).collect();
    }

    fn addresses(&self) -> HashSet<*const u8> {
        self.0.iter().map(|it| it.address()).collect()
    }

    fn rows(self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> {
        let leaves = self.0.into_iter().filter_map(|node| match node {
            Node::Leaf(leaf) => Some(leaf),
            Node::Branch(_) => None,
        });
        leaves.flat_map(|leaf| (0..leaf.len()).map(|index| leaf.row(index)))
    }
}

impl Tree {
    /// Shows each key whose row differs in `other`, with that row. Every node that the two do not share
    /// takes one from `budget`. It shows nothing and returns None if that runs out.
    pub(crate) fn changes_to(
        &self,
        other: &Tree,
        budget: &mut usize,
        mut see: impl FnMut(&[u8], Option<&[u8]>),
    ) -> Option<()> {
        let mut levels = [self, other].map(|it| Level(it.root.iter().collect()));
        loop {
            let [old, new] = levels.each_ref().map(Level::addresses);
            levels[0].0.retain(|it| !new.contains(&it.address()));
            levels[1].0.retain(|it| !old.contains(&it.address()));
            *budget = budget.checked_sub(levels[0].0.len() + levels[1].0.len())?;

            let height = levels[0].height().max(levels[1].height());
            if height == 0 {
                break;
            }
            levels.iter_mut().filter(|it| it.height() == height).for_each(Level::descend);
        }

        let [mut old, new] = levels.map(|it| it.rows().peekable());
        for (key, row) in new {
            while let Some((gone, _)) = old.next_if(|it| it.0 < key) {
                see(gone, None);
            }
            if old.next_if(|it| it.0 == key).is_none_or(|it| it.1 != row) {
                see(key, Some(row));
            }
        }
        old.for_each(|(gone, _)| see(gone, None));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn change(tree: &mut Tree, count: usize, rng: &mut fastrand::Rng) {
        for _ in 0..count {
            let key = rng.u16(..).to_be_bytes();
            match rng.u8(..3) {
                0 => tree.remove(&key),
                _ => tree.put(&key, &vec![rng.u8(..2); rng.usize(..80)]),
            }
        }
    }

    #[test]
    fn the_changes_turn_one_tree_into_the_other_whatever_their_heights() {
        let rng = &mut fastrand::Rng::with_seed(1);
        let counts = [0, 1, 200, 30_000];
        for (shared, apart) in counts.into_iter().flat_map(|it| counts.map(|apart| (it, apart))) {
            let mut one = Tree::new();
            change(&mut one, shared, rng);
            let mut other = one.clone();
            change(&mut one, apart.min(3), rng);
            change(&mut other, apart, rng);
            for (from, to) in [(&one, &other), (&other, &one)] {
                let mut changed = from.clone();
                from.changes_to(to, &mut { usize::MAX }, |key, row| match row {
                    Some(row) => changed.put(key, row),
                    None => changed.remove(key),
                });
                assert!(changed == *to, "{shared} {apart}");
            }
        }
    }

    #[test]
    fn only_the_nodes_that_are_not_shared_count() {
        let mut tree = Tree::new();
        change(&mut tree, 30_000, &mut fastrand::Rng::with_seed(1));
        let mut other = tree.clone();
        other.put(b"key", b"row");
        assert_eq!(tree.changes_to(&other, &mut 8, |key, _| assert_eq!(key, b"key")), Some(()));
        assert_eq!(tree.changes_to(&Tree::new(), &mut 8, |_, _| panic!()), None);
    }
}
