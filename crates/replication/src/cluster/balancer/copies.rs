//! Chooses the two nodes that hold each partition.
//!
//! Copies that must move are placed first. Then two aims take turns until neither gains: every node
//! within its band, and no node with too many partners. That ends, because evening out always
//! lessens the total distance from the bands, and parting two nodes never adds to it.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Shard;
use super::nodes::{Band, Node, Nodes, PerNode};
use super::pairs::{Move, Pairs};

const TOLERANCE: f64 = 0.10;
const MAX_PARTNERS: usize = 6;
/// A copy can be passed on from node to node without making new partners, but each step is a copy.
const MAX_CHAIN: usize = 3;

struct Planner<'a> {
    nodes: &'a Nodes,
    bands: PerNode<Band>,
    /// The most that a node should hold with one partner, who inherits all that if it dies.
    max_shared: PerNode<usize>,
    pairs: Pairs,
}

/// What a node outside its band has to do. Its counterpart in a move does the opposite.
#[derive(Clone, Copy, Eq, PartialEq)]
enum Need {
    Give,
    Take,
}

/// Who will do as a counterpart.
#[derive(Clone, Copy)]
enum Counterpart {
    /// One with the opposite need, so that one move serves both.
    Needy,
    /// Any that stays within its band.
    Able,
}

pub fn place(nodes: &Nodes, shards: &[Shard]) -> Pairs {
    let mut planner = Planner::new(nodes, shards.len());
    planner.seat(shards);
    loop {
        planner.even_out();
        if !planner.part_surplus_partners() {
            return planner.pairs;
        }
    }
}

/// On one machine there are no backups, and only the primaries to even out.
pub fn place_singly(nodes: &Nodes, shards: &[Shard]) -> Vec<Node> {
    let band = Band::around(shards.len() as f64 / nodes.count() as f64, TOLERANCE);
    let mut held = nodes.each(|_| Vec::new());
    let mut homeless = Vec::new();
    for (partition, shard) in shards.iter().enumerate() {
        match nodes.holders(shard.placement).find(|&node| held[node].len() < band.high) {
            Some(node) => held[node].push(partition),
            None => homeless.push(partition),
        }
    }
    loop {
        let emptiest = nodes.all().min_by_key(|&node| held[node].len()).expect("a host");
        if homeless.is_empty() && held[emptiest].len() < band.low {
            let fullest = nodes.all().max_by_key(|&node| held[node].len()).expect("a host");
            homeless.extend(held[fullest].pop());
        }
        let Some(partition) = homeless.pop() else { break };
        held[emptiest].push(partition);
    }
    let homes = nodes.all().flat_map(|node| held[node].iter().map(move |&held| (held, node)));
    homes.collect::<BTreeMap<_, _>>().into_values().collect()
}

impl<'a> Planner<'a> {
    fn new(nodes: &'a Nodes, partitions: usize) -> Planner<'a> {
        let shares = nodes.shares_of_copies(partitions);
        let bands = nodes.each(|node| Band::around(shares[node], TOLERANCE));
        let max_shared = nodes.each(|node| match nodes.count_apart(node) {
            1 => partitions,
            2..8 => (bands[node].high * 2).div_ceil(3),
            _ => bands[node].high.div_ceil(3),
        });
        Planner { nodes, bands, max_shared, pairs: Pairs::new(nodes) }
    }

    /// Keeps every copy that may stay, and finds a node for each that is missing.
    fn seat(&mut self, shards: &[Shard]) {
        // The busiest go in first, and so are the last to be moved.
        let mut order: Vec<usize> = (0..shards.len()).collect();
        order.sort_by_key(|&partition| Reverse(shards[partition].load));
        let mut lacking = Vec::new();
        let mut awaited = self.nodes.each(|_| 0);
        for partition in order {
            let mut holders = self.nodes.holders(shards[partition].placement);
            match (holders.next(), holders.next()) {
                (Some(one), Some(other)) if self.nodes.are_apart(one, other) => {
                    self.pairs.add(partition, one, other);
                }
                (keeper, _) => {
                    keeper.into_iter().for_each(|keeper| awaited[keeper] += 1);
                    lacking.push((keeper, partition));
                }
            }
        }
        lacking.sort_by_key(|&(keeper, _)| Reverse(keeper));
        for (keeper, partition) in lacking {
            let room = |node| {
                self.bands[node].high as isize - self.pairs.copies(node) as isize - awaited[node]
            };
            let roomiest = || self.nodes.all().max_by_key(|&node| room(node)).expect("a host");
            let first = keeper.unwrap_or_else(roomiest);
            let second = self.second_holder(first, room);
            self.pairs.add(partition, first, second);
            keeper.into_iter().for_each(|keeper| awaited[keeper] -= 1);
        }
    }

    /// A partner with room; or else a new one, with the fewest partners and the most room.
    fn second_holder(&self, first: Node, room: impl Fn(Node) -> isize) -> Node {
        let fits = |node: Node| room(node) > 0 && self.may_share_more(first, node);
        let partner = self.pairs.partners(first).filter(|&node| fits(node));
        partner.max_by_key(|&node| room(node)).unwrap_or_else(|| {
            let apart = self.nodes.all().filter(|&node| self.nodes.are_apart(first, node));
            let best = apart.max_by_key(|&node| (fits(node), self.is_open(node), room(node)));
            best.expect("there are two machines")
        })
    }

    fn even_out(&mut self) {
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for counterpart in [Counterpart::Needy, Counterpart::Able] {
                for node in self.nodes.all() {
                    while self.relieve(node, counterpart) {
                        has_moved = true;
                    }
                }
            }
        }
    }

    /// Brings a node one copy nearer to its band, if it is outside and there is a way.
    fn relieve(&mut self, node: Node, counterpart: Counterpart) -> bool {
        let Some(need) = self.need(node) else { return false };
        let moves = (self.chain(node, need, counterpart, 1))
            .or_else(|| self.move_to_new_partner(node, need, counterpart).map(|step| vec![step]))
            .or_else(|| match counterpart {
                Counterpart::Needy => None,
                Counterpart::Able => self.chain(node, need, counterpart, MAX_CHAIN),
            });
        moves.map(|moves| moves.into_iter().for_each(|step| self.pairs.apply(step))).is_some()
    }

    /// The fewest moves between existing partners that pass one copy from `start` to a counterpart,
    /// or the other way.
    fn chain(
        &self,
        start: Node,
        need: Need,
        counterpart: Counterpart,
        max_moves: usize,
    ) -> Option<Vec<Move>> {
        let mut reached = BTreeMap::from([(start, Vec::<Move>::new())]);
        let mut frontier = vec![start];
        for _ in 0..max_moves {
            for near in std::mem::take(&mut frontier) {
                for keeper in self.pairs.partners(near) {
                    for far in self.pairs.partners(keeper) {
                        let step = need.move_between(near, keeper, far);
                        // Two moves from one pair could ask for more than it has.
                        let clashes =
                            |other: &Move| other.keeper == step.from && other.from == keeper;
                        if !reached.contains_key(&far)
                            && self.may_share_more(keeper, step.to)
                            && !reached[&near].iter().any(clashes)
                        {
                            reached.insert(far, [&reached[&near][..], &[step]].concat());
                            frontier.push(far);
                        }
                    }
                }
            }
            let offer = |node: &Node| self.offer(*node, need, counterpart);
            if let Some(end) =
                frontier.iter().copied().filter(|node| offer(node) > 0).max_by_key(offer)
            {
                return reached.remove(&end);
            }
        }
        None
    }

    /// The move that makes the most useful new pair: one that many more moves can follow.
    fn move_to_new_partner(
        &self,
        node: Node,
        need: Need,
        counterpart: Counterpart,
    ) -> Option<Move> {
        let offer = |other| self.offer(other, need, counterpart);
        let may_join =
            |one, other| self.nodes.are_apart(one, other) && self.may_share_more(one, other);
        let fewest_partners = |node| Reverse(self.pairs.partners(node).len());
        match need {
            Need::Take => {
                let givers = |keeper| self.pairs.partners(keeper).filter(|&giver| offer(giver) > 0);
                let flow = |keeper| -> usize {
                    givers(keeper)
                        .map(|giver| offer(giver).min(self.pairs.shared(keeper, giver)))
                        .sum()
                };
                let keepers = self.nodes.all().filter(|&keeper| may_join(keeper, node));
                let (_, keeper) = (keepers.map(|keeper| (flow(keeper), keeper)))
                    .filter(|&(flow, _)| flow > 0)
                    .max_by_key(|&(flow, keeper)| {
                        (
                            self.is_open(keeper),
                            flow.min(self.max_shared[node]),
                            fewest_partners(keeper),
                        )
                    })?;
                Some(Move {
                    keeper,
                    from: givers(keeper).max_by_key(|&giver| offer(giver))?,
                    to: node,
                })
            }
            Need::Give => {
                let mut keepers: Vec<Node> = self.pairs.partners(node).collect();
                keepers.sort_by_key(|&keeper| {
                    (!self.is_open(keeper), Reverse(self.pairs.shared(node, keeper)))
                });
                let takers: Vec<Node> =
                    self.nodes.all().filter(|&taker| offer(taker) > 0).collect();
                keepers.into_iter().find_map(|keeper| {
                    let takers = takers.iter().copied().filter(|&taker| may_join(keeper, taker));
                    let to = takers
                        .max_by_key(|&to| (self.is_open(to), offer(to), fewest_partners(to)))?;
                    Some(Move { keeper, from: node, to })
                })
            }
        }
    }

    /// Says whether any two nodes were parted.
    fn part_surplus_partners(&mut self) -> bool {
        let mut has_parted = false;
        for node in self.nodes.all() {
            let mut partners: Vec<Node> = self.pairs.partners(node).collect();
            partners.sort_by_key(|&partner| self.pairs.shared(node, partner));
            for partner in partners {
                if self.pairs.partners(node).len() > MAX_PARTNERS
                    && self.pairs.shared(node, partner) > 0
                {
                    let mut made = Vec::new();
                    if self.part(node, partner, &mut made).is_some() {
                        has_parted = true;
                    } else {
                        made.into_iter().rev().for_each(|step| self.pairs.apply(step.reversed()));
                    }
                }
            }
        }
        has_parted
    }

    /// Moves all that two nodes hold together to other pairs, and brings whoever that touched back
    /// within the band. It may fail halfway; `made` then says what to take back.
    fn part(&mut self, one: Node, other: Node, made: &mut Vec<Move>) -> Option<()> {
        while self.pairs.shared(one, other) > 0 {
            let moves = [(one, other), (other, one)].into_iter().flat_map(|(keeper, from)| {
                self.pairs.partners(keeper).map(move |to| Move { keeper, from, to })
            });
            let step = moves
                .filter(|step| step.to != step.from && self.may_share_more(step.keeper, step.to))
                .max_by_key(|step| self.excess(step.from) - self.excess(step.to))?;
            self.pairs.apply(step);
            made.push(step);
        }
        let touched: Vec<Node> = made.iter().flat_map(|step| [step.from, step.to]).collect();
        for node in touched {
            while let Some(need) = self.need(node) {
                for step in self.chain(node, need, Counterpart::Able, MAX_CHAIN)? {
                    self.pairs.apply(step);
                    made.push(step);
                }
            }
        }
        Some(())
    }

    fn need(&self, node: Node) -> Option<Need> {
        match self.pairs.copies(node) {
            copies if copies < self.bands[node].low => Some(Need::Take),
            copies if copies > self.bands[node].high => Some(Need::Give),
            _ => None,
        }
    }

    /// How many copies `node` could take or give for the sake of one with `need`.
    fn offer(&self, node: Node, need: Need, counterpart: Counterpart) -> usize {
        let (copies, Band { low, high }) = (self.pairs.copies(node), self.bands[node]);
        match (need, counterpart) {
            (Need::Give, Counterpart::Needy) => low.saturating_sub(copies),
            (Need::Give, Counterpart::Able) => high.saturating_sub(copies),
            (Need::Take, Counterpart::Needy) => copies.saturating_sub(high),
            (Need::Take, Counterpart::Able) => copies.saturating_sub(low),
        }
    }

    fn excess(&self, node: Node) -> isize {
        self.pairs.copies(node) as isize - self.bands[node].high as isize
    }

    fn is_open(&self, node: Node) -> bool {
        self.pairs.partners(node).len() < MAX_PARTNERS
    }

    fn may_share_more(&self, one: Node, other: Node) -> bool {
        self.pairs.shared(one, other) < self.max_shared[one].min(self.max_shared[other])
    }
}

impl Need {
    /// The move by which `near`, which has this need, is served by `far`.
    fn move_between(self, near: Node, keeper: Node, far: Node) -> Move {
        match self {
            Need::Give => Move { keeper, from: near, to: far },
            Need::Take => Move { keeper, from: far, to: near },
        }
    }
}
