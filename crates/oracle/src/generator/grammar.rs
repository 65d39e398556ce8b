//! Random text from a grammar, in the notation that `routes.txt` describes.

use fastrand::Rng;

const DEPTH: usize = 6;

/// A choice of `rule`. Where `overriding` gives a text for a rule, that takes the rule's place.
pub fn derive(
    grammar: &str,
    rule: &str,
    rng: &mut Rng,
    overriding: fn(&str, &mut Rng) -> Option<String>,
) -> String {
    Derivation { grammar, rng, overriding }.choose(rule, DEPTH)
}

struct Derivation<'a> {
    grammar: &'a str,
    rng: &'a mut Rng,
    overriding: fn(&str, &mut Rng) -> Option<String>,
}

impl Derivation<'_> {
    fn choose(&mut self, rule: &str, depth: usize) -> String {
        if let Some(text) = (self.overriding)(rule, self.rng) {
            return text;
        }
        let own = self.grammar.lines().skip_while(|line| line.strip_suffix(':') != Some(rule));
        let choices = Vec::from_iter(own.skip(1).map_while(|line| line.strip_prefix("    ")));
        let mut rest = choices[if depth == 0 { 0 } else { self.rng.usize(..choices.len()) }];
        let mut text = String::new();
        while let Some((before, after)) = rest.split_once('<') {
            let (inner, after) = after.split_once('>').expect("a rule's name is closed");
            text += before;
            text += &self.choose(inner, depth.saturating_sub(1));
            rest = after;
        }
        text + rest
    }
}
