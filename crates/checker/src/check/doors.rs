//! A door counts exactly its passages, and has the id of one that may have been the last to commit.

use std::collections::HashMap;

use super::transfers::rows;
use super::{Promise, Verdict};
use crate::history::{Act, Aside};

pub fn check(asides: &[Aside], verdict: &mut Verdict) {
    let passages: HashMap<i64, &Aside> =
        HashMap::from_iter(asides.iter().filter_map(|it| match it.act {
            Act::Pass(id) => Some((id, it)),
            _ => None,
        }));
    for look in asides.iter().filter(|it| matches!(it.act, Act::LookAtDoor) && it.acknowledged()) {
        verdict.count("looks at a door checked");
        let Some(&[[count, latest, stored, found]]) = rows::<4>(&look.answer).as_deref() else {
            verdict.report(Promise::NothingLost, "the door is gone".into(), &[look]);
            continue;
        };
        let certain = || passages.values().filter(|it| it.acknowledged() && it.end < look.start);
        let possible =
            passages.values().filter(|it| it.refusal().is_none() && it.start <= look.end);
        let ended = passages.get(&latest).filter(|it| it.acknowledged()).map(|it| it.end);
        let breaches = [
            (
                count != stored || found != count.min(1),
                Promise::AllOrNothing,
                "its rows do not fit",
            ),
            (count < certain().count() as i64, Promise::NothingLost, "passages are gone"),
            (count > possible.count() as i64, Promise::ExactlyOnce, "it has counted too many"),
            (
                ended.is_some_and(|ended| certain().any(|it| ended < it.start)),
                Promise::StrictlySerializable,
                "a later passage has not replaced its id",
            ),
        ];
        for (_, promise, what) in breaches.into_iter().filter(|breach| breach.0) {
            verdict.report(promise, format!("a door is wrong: {what}"), &[look]);
        }
    }
}
