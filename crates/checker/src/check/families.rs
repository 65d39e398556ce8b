//! Searches for one order of a family's deeds that respects real time and explains every answer and
//! every error. The model keeps the constraints, so no order explains an orphan or a shared badge.

use super::linearize::{has_order, is_in_doubt};
use super::{Promise, Verdict};
use crate::families::Deed;
use crate::history::Aside;
use crate::statements::{DUPLICATE_KEY, FOREIGN_KEY_FAILED};

#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
struct Family {
    parent: bool,
    /// For each child that exists.
    badges: [Option<usize>; 2],
    pets: [bool; 2],
}

impl Family {
    /// A deed that breaks several constraints may report any of them.
    fn breaks(self, deed: Deed, code: &str) -> bool {
        let exists = |child: usize| self.badges[child].is_some();
        let is_taken = |child: usize, badge| self.badges[1 - child] == Some(badge);
        match (deed, code) {
            (Deed::Adopt { child, badge }, _) => self.breaks(Deed::AddChild { child, badge }, code),
            (Deed::AddParent, DUPLICATE_KEY) => self.parent,
            (Deed::RemoveParent, FOREIGN_KEY_FAILED) => exists(0) || exists(1),
            (Deed::AddChild { child, badge }, DUPLICATE_KEY) => {
                exists(child) || is_taken(child, badge)
            }
            (Deed::AddChild { .. }, FOREIGN_KEY_FAILED) => !self.parent,
            (Deed::ChangeBadge { child, badge }, DUPLICATE_KEY) => {
                exists(child) && is_taken(child, badge)
            }
            (Deed::AddPet { child }, DUPLICATE_KEY) => self.pets[child],
            (Deed::AddPet { child }, FOREIGN_KEY_FAILED) => !exists(child),
            _ => false,
        }
    }

    /// Does a deed that breaks no constraint, and returns its answer.
    fn perform(&mut self, deed: Deed) -> String {
        let found = match deed {
            Deed::AddParent => !std::mem::replace(&mut self.parent, true),
            Deed::RemoveParent => std::mem::take(&mut self.parent),
            Deed::VisitParent | Deed::RewriteParent => self.parent,
            // The child's check has kept the parent, so both statements find a row.
            Deed::Adopt { child, badge } => {
                self.badges[child] = Some(badge);
                return "2".into();
            }
            Deed::AddChild { child, badge } => self.badges[child].replace(badge).is_none(),
            Deed::ChangeBadge { child, badge } => {
                self.badges[child].as_mut().map(|worn| *worn = badge).is_some()
            }
            Deed::RemoveChild { child } => {
                self.pets[child] = false;
                self.badges[child].take().is_some()
            }
            Deed::AddPet { child } => !std::mem::replace(&mut self.pets[child], true),
            Deed::FindBadge { badge } => {
                let wearer = self.badges.iter().position(|&worn| worn == Some(badge));
                return wearer.map_or(String::new(), |child| child.to_string());
            }
            Deed::Look => return self.members().join(";"),
        };
        u8::from(found).to_string()
    }

    fn members(self) -> Vec<String> {
        let children = (0..2).filter_map(|i| Some(format!("child {i} wears {}", self.badges[i]?)));
        let pets = (0..2).filter(|&i| self.pets[i]).map(|i| format!("pet {i}"));
        children.chain(self.parent.then(|| "parent".into())).chain(pets).collect()
    }

    /// The family after this deed, if the deed can come next.
    fn after(mut self, deed: Deed, aside: &Aside) -> Option<Family> {
        if let Some(code) = aside.refusal() {
            return self.breaks(deed, code).then_some(self);
        }
        if self.breaks(deed, DUPLICATE_KEY) || self.breaks(deed, FOREIGN_KEY_FAILED) {
            return None;
        }
        (self.perform(deed) == aside.answer || is_in_doubt(aside)).then_some(self)
    }
}

pub fn check(mut deeds: Vec<(Deed, &Aside)>, verdict: &mut Verdict) {
    deeds.retain(|(_, aside)| {
        matches!(aside.refusal(), None | Some(DUPLICATE_KEY | FOREIGN_KEY_FAILED))
    });
    deeds.sort_by_key(|(_, aside)| aside.start);
    for (_, aside) in &deeds {
        verdict.count(match aside.refusal() {
            Some(DUPLICATE_KEY) => "deeds refused by a unique key",
            Some(_) => "deeds refused by a foreign key",
            None => "deeds done, or in doubt",
        });
    }
    if !has_order(&deeds, Family::after) {
        let line = |(deed, aside): &(Deed, &Aside)| {
            (
                aside.start,
                aside.end,
                aside.node,
                *deed,
                aside.refusal().unwrap_or(&aside.answer).to_owned(),
            )
        };
        let lines: Vec<_> = deeds.iter().map(line).collect();
        let what = format!("no order explains the family of {:?}", deeds[0].1.act);
        verdict.report(Promise::ConstraintsHold, what, &lines.iter().collect::<Vec<_>>());
    }
}
