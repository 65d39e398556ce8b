//! Reads `grammar.txt`, adds every built-in type and function to it, and derives sentences.

use std::collections::BTreeMap;

use rand::prelude::*;
use shardline_value::{Type, function_signatures};

/// One reference in this many is to an expression of any type, whatever was asked for.
const MISTYPED_ONE_IN: u32 = 60;

pub struct Grammar {
    rules: BTreeMap<String, Vec<String>>,
    types: Vec<String>,
}

/// The name of the rule for expressions of a type, which is also how SQL can spell the type.
fn rule_of(ty: Type) -> String {
    ty.element().map_or(ty.name().into(), |element| format!("_{}", element.name()))
}

fn spelling(ty: Type) -> String {
    ty.element().map_or(format!("\"{}\"", ty.name()), |element| spelling(element) + "[]")
}

impl Grammar {
    pub fn load() -> Grammar {
        let scalars = || Type::scalars().filter(|ty| ty.array().oid() != 0);
        let types = scalars().flat_map(|ty| [ty, ty.array()]).map(rule_of).collect();
        let mut grammar = Grammar { rules: BTreeMap::new(), types };
        let mut name = "";
        for line in include_str!("grammar.txt").lines().filter(|line| !line.starts_with('#')) {
            match line.strip_prefix("    ") {
                None => name = line.trim_end_matches(':'),
                Some(line) => line.split(" | ").for_each(|choice| grammar.add(name, choice)),
            }
        }
        for ty in scalars() {
            for (generic, own) in [("$T", ty), ("$T", ty.array()), ("_$T", ty), ("$T_call", ty)] {
                let fill =
                    |text: &str| text.replace("$T", &rule_of(own)).replace("$N", &spelling(own));
                for choice in grammar.rules[generic].clone() {
                    grammar.add(&fill(generic), &fill(&choice));
                }
            }
            grammar.add("type", &spelling(ty));
            grammar.add("scalar", &format!("<{}>", rule_of(ty)));
            grammar.add("array", &format!("<{}>", rule_of(ty.array())));
            for generic in grammar.rules["comparison_of_$T"].clone() {
                grammar.add("comparison", &generic.replace("$T", &rule_of(ty)));
            }
        }
        function_signatures().for_each(|(function, types, result)| {
            grammar.add_call(function.name(), &types, result)
        });
        grammar
    }

    fn add(&mut self, rule: &str, choice: &str) {
        self.rules.entry(rule.into()).or_default().push(choice.into());
    }

    fn add_call(&mut self, name: &str, parameters: &[Option<Type>], result: Option<Type>) {
        let argument =
            |ty: &Option<Type>| match ty.map(rule_of).filter(|it| self.types.contains(it)) {
                Some(rule) => format!("<{rule}>"),
                None => "<polymorphic>".into(),
            };
        let arguments: Vec<_> = parameters.iter().map(argument).collect();
        let call = match &arguments[..] {
            _ if name == "shardline_panic_if" => return,
            _ if name.contains(char::is_alphabetic) => {
                format!("\"{name}\"({})", arguments.join(", "))
            }
            [only] => format!("({name} {only})"),
            both => format!("({})", both.join(&format!(" {name} "))),
        };
        self.add("call", &call);
        result.into_iter().for_each(|ty| self.add(&format!("{}_call", rule_of(ty)), &call));
    }

    pub fn derive(&self, rule: &str, rng: &mut StdRng) -> Derivation {
        let mut fuel = 1 << rng.random_range(0..6);
        self.derive_with(rule, rng, &mut fuel)
    }

    /// Derives one part afresh. A statement that worked then gets past the binder with one odd part.
    pub fn mutate(&self, derivation: &mut Derivation, rng: &mut StdRng) {
        let mut skipped = rng.random_range(0..derivation.size());
        let part = derivation.nth(&mut skipped).expect("it has that many parts");
        *part = self.derive(&part.rule, rng);
    }

    /// Once `fuel` references have been expanded, every rule takes its first choice.
    fn derive_with(&self, rule: &str, rng: &mut StdRng, fuel: &mut u32) -> Derivation {
        let is_mistyped =
            self.types.iter().any(|ty| ty == rule) && rng.random_ratio(1, MISTYPED_ONE_IN);
        let choices = match rule.strip_suffix("_literal").or(rule.strip_suffix("_call")) {
            Some(_) if !self.rules.contains_key(rule) => &self.rules["literal"],
            _ => self.rules.get(if is_mistyped { "expr" } else { rule }).expect(rule),
        };
        let must_end = *fuel == 0 && choices.iter().any(|choice| reference(choice).is_some());
        let mut text = if must_end { &choices[0] } else { choices.choose(rng).unwrap() }.as_str();
        *fuel = fuel.saturating_sub(1);
        let mut parts = Vec::new();
        while let Some((before, inner, after)) = reference(text) {
            let (inner, count) = match inner.split_at(inner.len() - 1) {
                (inner, "?") => (inner, rng.random_ratio(1, 3).into()),
                (inner, "*") => (inner, rng.random_range(0..4)),
                (inner, "+") => (inner, rng.random_range(1..4)),
                _ => (inner, 1),
            };
            // Those on the left must not use up all the fuel.
            let kept = if reference(after).is_some() { rng.random_range(0..=*fuel) } else { 0 };
            *fuel -= kept;
            let items = (0..count).map(|_| self.derive_with(inner, rng, fuel)).collect();
            *fuel += kept;
            parts.push((before.into(), items));
            text = after;
        }
        parts.push((text.into(), Vec::new()));
        Derivation { rule: rule.into(), parts }
    }
}

#[derive(Clone)]
pub struct Derivation {
    rule: String,
    /// Some text, then a list.
    parts: Vec<(String, Vec<Derivation>)>,
}

impl Derivation {
    pub fn text(&self) -> String {
        let list = |items: &[Derivation]| Vec::from_iter(items.iter().map(Self::text)).join(", ");
        self.parts.iter().map(|(text, items)| format!("{text}{}", list(items))).collect()
    }

    fn size(&self) -> usize {
        1 + self.parts.iter().flat_map(|(_, items)| items).map(Self::size).sum::<usize>()
    }

    fn nth(&mut self, skipped: &mut usize) -> Option<&mut Derivation> {
        if *skipped == 0 {
            return Some(self);
        }
        *skipped -= 1;
        self.parts.iter_mut().flat_map(|(_, items)| items).find_map(|item| item.nth(skipped))
    }
}

/// Splits text around its first `<rule>`.
fn reference(text: &str) -> Option<(&str, &str, &str)> {
    text.match_indices('<').find_map(|(at, _)| {
        let (rule, after) = text[at + 1..].split_once('>')?;
        let name = rule.trim_end_matches(['?', '*', '+']);
        let is_name = !name.is_empty() && name.chars().all(|c| c.is_alphanumeric() || c == '_');
        is_name.then_some((&text[..at], rule, after))
    })
}
