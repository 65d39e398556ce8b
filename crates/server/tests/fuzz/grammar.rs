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
        function_signatures()
            .for_each(|(name, types, result)| grammar.add_call(name, &types, result));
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

    /// Once `fuel` references have been expanded, every rule takes its first choice.
    pub fn derive(&self, rule: &str, rng: &mut StdRng, fuel: &mut u32) -> String {
        let is_mistyped =
            self.types.iter().any(|ty| ty == rule) && rng.random_ratio(1, MISTYPED_ONE_IN);
        let choices = match rule.strip_suffix("_literal").or(rule.strip_suffix("_call")) {
            Some(_) if !self.rules.contains_key(rule) => &self.rules["literal"],
            _ => self.rules.get(if is_mistyped { "expr" } else { rule }).expect(rule),
        };
        let is_leaf = !choices.iter().any(|choice| reference(choice).is_some());
        let choice =
            if *fuel == 0 && !is_leaf { &choices[0] } else { choices.choose(rng).unwrap() };
        *fuel = fuel.saturating_sub(1);
        self.expand(choice, rng, fuel)
    }

    fn expand(&self, text: &str, rng: &mut StdRng, fuel: &mut u32) -> String {
        let Some((before, rule, after)) = reference(text) else { return text.into() };
        let (rule, count) = match rule.split_at(rule.len() - 1) {
            (rule, "?") => (rule, rng.random_ratio(1, 3).into()),
            (rule, "*") => (rule, rng.random_range(0..4)),
            (rule, "+") => (rule, rng.random_range(1..4)),
            _ => (rule, 1),
        };
        // Those on the left must not use up all the fuel.
        let kept = if reference(after).is_some() { rng.random_range(0..=*fuel) } else { 0 };
        *fuel -= kept;
        let items: Vec<_> = (0..count).map(|_| self.derive(rule, rng, fuel)).collect();
        *fuel += kept;
        format!("{before}{}{}", items.join(", "), self.expand(after, rng, fuel))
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
