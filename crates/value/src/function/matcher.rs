//! Runs a regular expression, within a bound on the work of one call.
//!
//! The engine never backtracks, but may take a step for every state of the pattern at every byte of
//! the text, and again for every match. A search is charged that worst case before it starts. Most
//! patterns do far better, so a call that runs short asks a DFA instead, at one step a byte. The
//! DFA is built as it goes, and gives up rather than grow large. Nothing is carried from call to
//! call, so the same arguments are always refused or always answered.

use std::ops::Range;

use regex_automata::hybrid::dfa::{self, DFA};
use regex_automata::hybrid::regex as lazy;
use regex_automata::meta::{Config, Regex};
use regex_automata::nfa::thompson::{self, NFA};
use regex_automata::util::captures::Captures;
use regex_automata::util::primitives::NonMaxUsize;
use regex_automata::{Anchored, Input, MatchKind, PatternID};

use super::submatch::Submatches;
use crate::work::{MOST_STEPS, foresee};
use crate::{Result, SqlError, SqlState};

const LARGEST_NFA_BYTES: usize = 1 << 20;
/// The engine keeps a position for every group in every state.
const MOST_POSITIONS: usize = 1 << 18;
/// A state that is tried at one byte costs about as much as this many simple steps.
const STEPS_PER_STATE: usize = 2;
const STEPS_PER_MATCH: usize = 16;
/// The worst case is rare, so a search must risk this many times a heavy call's work to count as one.
const TYPICAL_SAVING: usize = 4;

pub(super) struct Matcher {
    pattern: String,
    nfa: NFA,
    /// Prefers the first alternative that matches, as Perl does.
    first: Regex,
    /// POSIX prefers the longest. These find where that ends, and then its groups.
    longest: Option<(Regex, Regex)>,
    /// A pattern that is too complex for this can still say whether it matches.
    submatches: Result<Submatches>,
}

impl Matcher {
    pub fn new(options: &str, body: &str) -> Result<Self> {
        let pattern = format!("{options}(?:{body})");
        let build = |pattern: &str, kind| {
            let config = Config::new().match_kind(kind).nfa_size_limit(Some(LARGEST_NFA_BYTES));
            Regex::builder().configure(config).build(pattern).map_err(|error| {
                let text = error.syntax_error().map(ToString::to_string).unwrap_or_default();
                text.rsplit_once("error: ").map_or_else(too_complex, |(_, reason)| invalid(reason))
            })
        };
        let first = build(&pattern, MatchKind::LeftmostFirst)?;
        let limit = thompson::Config::new().nfa_size_limit(Some(LARGEST_NFA_BYTES));
        let nfa = NFA::compiler().configure(limit).build(&pattern).map_err(|_| too_complex())?;
        if nfa.states().len() * first.captures_len() > MOST_POSITIONS {
            return Err(too_complex());
        }
        let (mut longest, submatches) = (None, Submatches::new(options, body));
        if submatches.as_ref().is_ok_and(|it| it.prefers_longest) {
            let to_end = build(&format!("{pattern}\\z"), MatchKind::LeftmostFirst)?;
            longest = Some((build(&pattern, MatchKind::All)?, to_end));
        }
        Ok(Self { pattern, nfa, first, longest, submatches })
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        let steps = text.len() * self.steps_per_byte(1);
        foresee(steps / TYPICAL_SAVING)?;
        if steps <= MOST_STEPS {
            return Ok(self.first.is_match(text));
        }
        let dfa = self.dfa(MatchKind::LeftmostFirst)?;
        let found = dfa.try_search_fwd(&mut dfa.create_cache(), &Input::new(text).earliest(true));
        Ok(found.map_err(|_| too_complex())?.is_some())
    }

    /// The matches in turn. An error is the last item.
    pub fn matches<'a>(&'a self, text: &'a str) -> impl Iterator<Item = Result<Captures>> {
        self.matches_from(text, 0)
    }

    pub fn matches_from<'a>(
        &'a self,
        text: &'a str,
        from: usize,
    ) -> impl Iterator<Item = Result<Captures>> {
        let mut search = Search { matcher: self, text, steps: 0, scout: None };
        let mut next = Some(from);
        std::iter::from_fn(move || {
            let found = search.find(next.take().filter(|&from| from <= text.len())?).transpose()?;
            next = found.as_ref().ok().map(whole).map(|at| match at.is_empty() {
                true => at.end + text[at.end..].chars().next().map_or(1, char::len_utf8),
                false => at.end,
            });
            Some(found)
        })
    }

    fn steps_per_byte(&self, groups: usize) -> usize {
        self.nfa.states().len() * (STEPS_PER_STATE + groups / 8)
    }

    /// Each new transition takes four bytes and may try every state, so its room bounds its work.
    fn dfa_config(&self) -> dfa::Config {
        let room = 4 * MOST_STEPS / self.steps_per_byte(1);
        DFA::config().cache_capacity(room).minimum_cache_clear_count(Some(0))
    }

    fn dfa(&self, kind: MatchKind) -> Result<DFA> {
        let config = self.dfa_config().match_kind(kind);
        DFA::builder().configure(config).build_from_nfa(self.nfa.clone()).map_err(|_| too_complex())
    }

    fn without_groups(&self, span: Range<usize>) -> Captures {
        let mut found = self.first.create_captures();
        found.set_pattern(Some(PatternID::ZERO));
        found.slots_mut().copy_from_slice(&[span.start, span.end].map(NonMaxUsize::new));
        found
    }

    /// The first match that lies within `window`.
    fn find_within(&self, text: &str, window: Range<usize>) -> Option<Captures> {
        let mut found = self.first.create_captures();
        self.first.search_captures(&Input::new(text).range(window.clone()), &mut found);
        let span = found.get_match()?;
        let anchored =
            |text, end| Input::new(text).range(span.start()..end).anchored(Anchored::Yes);
        if let Some((longest, to_end)) = &self.longest
            && let Some(end) = longest.search_half(&anchored(text, window.end))
            && end.offset() > span.end()
        {
            found = to_end.create_captures();
            to_end.search_captures(&anchored(&text[..end.offset()], end.offset()), &mut found);
            // A boundary at its end is lost with the text after it. `Submatches` then finds the groups.
            found.set_pattern(Some(PatternID::ZERO));
            found.slots_mut()[..2]
                .copy_from_slice(&[span.start(), end.offset()].map(NonMaxUsize::new));
        }
        found.is_match().then_some(found)
    }
}

/// One call's way through one text.
struct Search<'a> {
    matcher: &'a Matcher,
    text: &'a str,
    steps: usize,
    scout: Option<Scout>,
}

impl Search<'_> {
    fn find(&mut self, from: usize) -> Result<Option<Captures>> {
        let per_byte = self.matcher.steps_per_byte(self.matcher.first.captures_len());
        let cost = |window: &Range<usize>| (window.len() + 1) * per_byte;
        let mut window = from..self.text.len();
        foresee((self.steps + cost(&window)) / TYPICAL_SAVING)?;
        let is_short = self.steps > MOST_STEPS / 2 || self.steps + cost(&window) > MOST_STEPS;
        if self.scout.is_none() && is_short {
            self.scout = Some(Scout::new(self.matcher)?);
        }
        if let Some(scout) = &mut self.scout {
            let Some(span) = scout.find(self.text, from)? else { return Ok(None) };
            window = span;
        }
        let is_found = self.scout.is_some() && self.matcher.first.captures_len() == 1;
        self.steps += if is_found { STEPS_PER_MATCH } else { cost(&window) };
        if self.steps + self.scout.as_ref().map_or(0, Scout::bytes_read) > MOST_STEPS {
            return Err(too_complex());
        }
        let mut found = match is_found {
            true => Some(self.matcher.without_groups(window)),
            false => self.matcher.find_within(self.text, window),
        };
        if let Some(found) = &mut found {
            let submatches = self.matcher.submatches.as_ref().map_err(SqlError::clone)?;
            submatches.correct(self.text, found, &mut self.steps)?;
        }
        Ok(found)
    }
}

/// DFAs, which find where a match lies but not its groups.
struct Scout {
    first: (lazy::Regex, lazy::Cache),
    longest: Option<(DFA, dfa::Cache)>,
}

impl Scout {
    fn new(matcher: &Matcher) -> Result<Self> {
        let first = lazy::Regex::builder().dfa(matcher.dfa_config()).build(&matcher.pattern);
        let first = first.map_err(|_| too_complex())?;
        let cache = first.create_cache();
        let longest = matcher.longest.as_ref().map(|_| matcher.dfa(MatchKind::All)).transpose()?;
        let longest = longest.map(|dfa| {
            let cache = dfa.create_cache();
            (dfa, cache)
        });
        Ok(Self { first: (first, cache), longest })
    }

    fn find(&mut self, text: &str, from: usize) -> Result<Option<Range<usize>>> {
        let (first, cache) = &mut self.first;
        let found = first.try_search(cache, &Input::new(text).range(from..));
        let Some(found) = found.map_err(|_| too_complex())? else { return Ok(None) };
        let mut span = found.range();
        if let Some((longest, cache)) = &mut self.longest {
            let rest = Input::new(text).range(span.start..).anchored(Anchored::Yes);
            let end = longest.try_search_fwd(cache, &rest).map_err(|_| too_complex())?;
            span.end = end.map_or(span.end, |end| end.offset());
        }
        Ok(Some(span))
    }

    fn bytes_read(&self) -> usize {
        let (forward, reverse) = self.first.1.as_parts();
        let longest = self.longest.as_ref().map_or(0, |(_, cache)| cache.search_total_len());
        forward.search_total_len() + reverse.search_total_len() + longest
    }
}

pub(super) fn whole(found: &Captures) -> Range<usize> {
    found.get_match().map_or(0..0, |span| span.range())
}

pub(super) fn invalid(reason: &str) -> SqlError {
    let message = format!("invalid regular expression: {reason}");
    SqlError::new(SqlState::INVALID_REGULAR_EXPRESSION, message)
}

pub(super) fn too_complex() -> SqlError {
    invalid("regular expression is too complex")
}
