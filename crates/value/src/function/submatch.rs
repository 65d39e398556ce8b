//! Decides what a regular expression's groups take, by PostgreSQL's rules.
//!
//! The engine follows Perl, where each quantifier and each `|` takes its first choice that leads to a
//! match. In PostgreSQL the whole match, and then each part from the left, is as long as it can be, or as
//! short if its first quantifier is lazy. The two agree unless a pattern has alternatives, a group with
//! a quantifier, or both kinds of quantifier. Only such a pattern's match is taken apart again here.

use std::ops::Range;

use regex_automata::nfa::thompson::{self, NFA, State, WhichCaptures};
use regex_automata::util::captures::Captures;
use regex_automata::util::primitives::NonMaxUsize;
use regex_syntax::ast::{self, Ast, RepetitionKind, RepetitionRange};

use super::matcher::{too_complex, whole};
use crate::work::{MOST_STEPS, foresee};
use crate::{Result, SqlError};

/// Bounds the automata of all of one pattern's parts, with their sources.
const MOST_BYTES: usize = 4 << 20;
const STEPS_PER_STATE: usize = 2;

#[derive(Clone, Copy, Default)]
struct Traits {
    /// By its first quantifier, if it has one.
    is_lazy: Option<bool>,
    is_mixed: bool,
    has_groups: bool,
    /// Whether it has alternatives, or repeats more than a character.
    has_choices: bool,
    /// The engine does not count a group that is repeated zero times.
    drops_groups: bool,
}

impl Traits {
    fn of(ast: &Ast) -> Traits {
        let all = |first, asts: &[Ast]| asts.iter().map(Traits::of).fold(first, Traits::then);
        let none = Traits::default();
        match ast {
            Ast::Concat(concat) => all(none, &concat.asts),
            Ast::Alternation(branches) => {
                all(Traits { is_lazy: Some(false), has_choices: true, ..none }, &branches.asts)
            }
            Ast::Group(group) => {
                Traits { has_groups: group.is_capturing(), ..none }.then(Traits::of(&group.ast))
            }
            Ast::Repetition(repetition) if counts(repetition).1 == Some(0) => {
                let inner = Traits::of(&repetition.ast);
                Traits { drops_groups: inner.has_groups || inner.drops_groups, ..none }
            }
            Ast::Repetition(repetition) => {
                let is_exact = matches!(
                    repetition.op.kind,
                    RepetitionKind::Range(RepetitionRange::Exactly(_))
                );
                let is_lazy = (!is_exact).then_some(!repetition.greedy);
                let has_choices = matches!(*repetition.ast, Ast::Group(_));
                Traits { is_lazy, has_choices, ..none }.then(Traits::of(&repetition.ast))
            }
            _ => none,
        }
    }

    fn then(self, next: Traits) -> Traits {
        let disagree = self.is_lazy.zip(next.is_lazy).is_some_and(|(one, other)| one != other);
        Traits {
            is_lazy: self.is_lazy.or(next.is_lazy),
            is_mixed: self.is_mixed || next.is_mixed || disagree,
            has_groups: self.has_groups || next.has_groups,
            has_choices: self.has_choices || next.has_choices,
            drops_groups: self.drops_groups || next.drops_groups,
        }
    }

    fn is_plain(self) -> bool {
        !self.is_mixed && !self.has_groups
    }
}

fn counts(repetition: &ast::Repetition) -> (u32, Option<u32>) {
    match repetition.op.kind {
        RepetitionKind::ZeroOrOne => (0, Some(1)),
        RepetitionKind::ZeroOrMore => (0, None),
        RepetitionKind::OneOrMore => (1, None),
        RepetitionKind::Range(RepetitionRange::Exactly(count)) => (count, Some(count)),
        RepetitionKind::Range(RepetitionRange::AtLeast(least)) => (least, None),
        RepetitionKind::Range(RepetitionRange::Bounded(least, most)) => (least, Some(most)),
    }
}

enum Node {
    WithoutGroups,
    Group(usize, Box<Node>),
    /// Up to the last part that has groups.
    Sequence(Vec<Part>),
    Alternatives(Vec<(NFA, Node)>),
    /// What follows the part is any number of the same, or nothing. Only the last one's groups count.
    Repetition(Box<Part>, Option<u32>),
}

struct Part {
    own: NFA,
    /// What follows it, backwards.
    rest: NFA,
    is_lazy: bool,
    node: Node,
}

/// How the matches of one pattern are corrected.
pub(super) struct Submatches {
    pub prefers_longest: bool,
    /// The whole pattern, if the engine may find a longer match than it prefers.
    shortest: Option<NFA>,
    root: Node,
}

impl Submatches {
    /// `options` is what sets the flags of `pattern`.
    pub fn new(options: &str, pattern: &str) -> Result<Submatches> {
        let ast = ast::parse::Parser::new().parse(pattern).map_err(|_| too_complex())?;
        let (mut builder, traits) = (Builder { options, pattern, bytes: 0 }, Traits::of(&ast));
        if traits.drops_groups {
            return Err(SqlError::unsupported("{0} after a group of a regular expression"));
        }
        let (is_lazy, may_differ) =
            (traits.is_lazy == Some(true), traits.is_mixed || traits.has_choices);
        Ok(Submatches {
            prefers_longest: !is_lazy,
            shortest: (is_lazy && may_differ).then(|| builder.nfa(pattern, false)).transpose()?,
            root: if may_differ { builder.node(&ast)? } else { Node::WithoutGroups },
        })
    }

    pub fn correct(&self, text: &str, found: &mut Captures, steps: &mut usize) -> Result<()> {
        if let (None, Node::WithoutGroups) = (&self.shortest, &self.root) {
            return Ok(());
        }
        let mut span = whole(found);
        let mut dissection = Dissection { text: text.as_bytes(), slots: found.slots_mut(), steps };
        if let Some(nfa) = &self.shortest {
            span.end = dissection.reach(nfa, &span)?.first().copied().unwrap_or(span.end);
        }
        dissection.slots.fill(None);
        dissection.set(0, &span);
        dissection.split(&self.root, span)
    }
}

struct Builder<'a> {
    options: &'a str,
    pattern: &'a str,
    bytes: usize,
}

impl<'a> Builder<'a> {
    fn source(&self, ast: &Ast) -> &'a str {
        &self.pattern[ast.span().start.offset..ast.span().end.offset]
    }

    fn nfa(&mut self, source: &str, is_reversed: bool) -> Result<NFA> {
        let room = MOST_BYTES.checked_sub(self.bytes).ok_or_else(too_complex)?;
        let config = thompson::Config::new().which_captures(WhichCaptures::None);
        let config = config.reverse(is_reversed).nfa_size_limit(Some(room));
        let nfa = NFA::compiler().configure(config).build(&[self.options, source].concat());
        let nfa = nfa.map_err(|_| too_complex())?;
        self.bytes += nfa.memory_usage() + source.len();
        Ok(nfa)
    }

    fn part(&mut self, [own, rest]: [&str; 2], traits: Traits, node: Node) -> Result<Part> {
        let is_lazy = traits.is_lazy == Some(true);
        Ok(Part { own: self.nfa(own, false)?, rest: self.nfa(rest, true)?, is_lazy, node })
    }

    fn node(&mut self, ast: &Ast) -> Result<Node> {
        let traits = Traits::of(ast);
        Ok(match ast {
            _ if !traits.has_groups => Node::WithoutGroups,
            Ast::Group(group) => match (group.capture_index(), self.node(&group.ast)?) {
                (Some(number), inner) => Node::Group(number as usize, Box::new(inner)),
                (None, inner) => inner,
            },
            Ast::Alternation(alternation) => {
                let branch = |it| Ok((self.nfa(self.source(it), false)?, self.node(it)?));
                Node::Alternatives(alternation.asts.iter().map(branch).collect::<Result<_>>()?)
            }
            Ast::Concat(concat) => self.sequence(&concat.asts, concat.span.end.offset)?,
            Ast::Repetition(repetition) => {
                let (once, inner) = (self.source(&repetition.ast), self.node(&repetition.ast)?);
                let (own, (least, most)) = (Traits::of(&repetition.ast), counts(repetition));
                if least == 0 {
                    let rest = if most == Some(1) { String::new() } else { format!("{once}*") };
                    Node::Repetition(Box::new(self.part([once, &rest], own, inner)?), most)
                } else {
                    let most = most.map_or(String::new(), |most| (most - 1).to_string());
                    let others = format!("{once}{{{},{most}}}", least - 1);
                    let others = self.part([&others, once], traits, Node::WithoutGroups)?;
                    Node::Sequence(vec![others, self.part([once, ""], own, inner)?])
                }
            }
            _ => Node::WithoutGroups,
        })
    }

    /// Neighbours that have no groups and agree on greed count as one part.
    fn sequence(&mut self, mut items: &[Ast], end: usize) -> Result<Node> {
        let (mut parts, pattern) = (Vec::new(), self.pattern);
        let last = items.iter().rposition(|it| Traits::of(it).has_groups);
        items = &items[..last.map_or(0, |last| last + 1)];
        while !items.is_empty() {
            let (mut run, mut length) = (Traits::default(), 0);
            while let Some(next) = items.get(length).map(|it| run.then(Traits::of(it)))
                && next.is_plain()
            {
                (run, length) = (next, length + 1);
            }
            let Some(item) = items.get(length) else { break };
            let (start, stop) = (item.span().start.offset, item.span().end.offset);
            if length > 0 {
                let sources = [&pattern[items[0].span().start.offset..start], &pattern[start..end]];
                parts.push(self.part(sources, run, Node::WithoutGroups)?);
            }
            let (sources, node) = ([&pattern[start..stop], &pattern[stop..end]], self.node(item)?);
            parts.push(self.part(sources, Traits::of(item), node)?);
            items = &items[length + 1..];
        }
        Ok(Node::Sequence(parts))
    }
}

struct Dissection<'a> {
    text: &'a [u8],
    slots: &'a mut [Option<NonMaxUsize>],
    steps: &'a mut usize,
}

impl Dissection<'_> {
    fn set(&mut self, group: usize, span: &Range<usize>) {
        if let Some(slots) = self.slots.get_mut(2 * group..2 * group + 2) {
            slots.copy_from_slice(&[span.start, span.end].map(NonMaxUsize::new));
        }
    }

    /// Sets the groups of a node that is known to match all of `span`.
    fn split(&mut self, node: &Node, mut span: Range<usize>) -> Result<()> {
        match node {
            Node::WithoutGroups => {}
            Node::Group(number, inner) => {
                self.set(*number, &span);
                self.split(inner, span)?;
            }
            Node::Alternatives(branches) => {
                for (nfa, branch) in branches {
                    if self.reach(nfa, &span)?.last() == Some(&span.end) {
                        return self.split(branch, span);
                    }
                }
            }
            Node::Sequence(parts) => {
                for part in parts {
                    let rests = self.reach(&part.rest, &span)?;
                    let end = self.end_of(part, &span, &rests)?.ok_or_else(too_complex)?;
                    self.split(&part.node, span.start..end)?;
                    span.start = end;
                }
            }
            Node::Repetition(part, _) if span.is_empty() => {
                if !part.is_lazy && !self.reach(&part.own, &span)?.is_empty() {
                    self.split(&part.node, span)?;
                }
            }
            Node::Repetition(part, most) => {
                let mut rests = self.reach(&part.rest, &span)?;
                for _ in 0..most.unwrap_or(u32::MAX) {
                    // No round may be empty.
                    rests.truncate(rests.partition_point(|&start| start > span.start));
                    let end = self.end_of(part, &span, &rests)?.ok_or_else(too_complex)?;
                    if end == span.end {
                        return self.split(&part.node, span);
                    }
                    span.start = end;
                }
                return Err(too_complex());
            }
        }
        Ok(())
    }

    /// Where a part that begins `span` ends, of the places at which the rest can start.
    fn end_of(
        &mut self,
        part: &Part,
        span: &Range<usize>,
        rests: &[usize],
    ) -> Result<Option<usize>> {
        let ends = self.reach(&part.own, span)?.into_iter();
        let mut ends = ends.filter(|end| rests.binary_search_by(|start| end.cmp(start)).is_ok());
        Ok(if part.is_lazy { ends.next() } else { ends.next_back() })
    }

    /// The far ends of all the matches that begin at one end of `span`, the nearest first.
    fn reach(&mut self, nfa: &NFA, span: &Range<usize>) -> Result<Vec<usize>> {
        let is_reversed = nfa.is_reverse();
        let (mut at, stop) =
            if is_reversed { (span.end, span.start) } else { (span.start, span.end) };
        let (mut ends, mut seen_at) = (Vec::new(), vec![usize::MAX; nfa.states().len()]);
        let (mut states, mut following) = (vec![nfa.start_anchored()], Vec::new());
        *self.steps += seen_at.len();
        while !states.is_empty() {
            let byte = (at != stop).then(|| self.text[at - usize::from(is_reversed)]);
            while let Some(id) = states.pop() {
                if std::mem::replace(&mut seen_at[id.as_usize()], at) == at {
                    continue;
                }
                *self.steps += STEPS_PER_STATE;
                match nfa.state(id) {
                    State::ByteRange { trans } => following
                        .extend(byte.filter(|&it| trans.matches_byte(it)).map(|_| trans.next)),
                    State::Sparse(all) => {
                        following.extend(byte.and_then(|it| all.matches_byte(it)))
                    }
                    State::Dense(all) => following.extend(byte.and_then(|it| all.matches_byte(it))),
                    State::Look { look, next } => {
                        let look = if is_reversed { look.reversed() } else { *look };
                        states.extend(
                            nfa.look_matcher().matches(look, self.text, at).then_some(*next),
                        );
                    }
                    State::Union { alternates } => states.extend(alternates.iter()),
                    State::BinaryUnion { alt1, alt2 } => states.extend([alt1, alt2]),
                    State::Capture { next, .. } => states.push(*next),
                    State::Match { .. } => ends.push(at),
                    State::Fail => {}
                }
            }
            if *self.steps > MOST_STEPS {
                return Err(too_complex());
            }
            std::mem::swap(&mut states, &mut following);
            at = if is_reversed { at.wrapping_sub(1) } else { at + 1 };
        }
        foresee(*self.steps)?;
        Ok(ends)
    }
}
