//! What `shardline_outcome` must know to answer for a whole procedure or message, one of whose transactions is
//! in doubt. It comes before that transaction's id.

use std::fmt;

pub struct RequestPart {
    /// From 1.
    pub number: u64,
    pub is_last: bool,
}

impl fmt::Display for RequestPart {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}_", if self.is_last { "last" } else { "part" }, self.number)
    }
}

impl RequestPart {
    /// Also gives the transaction's id. One that stands alone is a whole statement's.
    pub(crate) fn split(text: &str) -> Option<(RequestPart, &str)> {
        let (part, id) = text.trim().split_once('_').unwrap_or(("last1", text));
        let (kind @ ("last" | "part"), number) = part.split_at_checked(4)? else { return None };
        let number = number.parse().ok().filter(|&it| it > 0)?;
        Some((RequestPart { number, is_last: kind == "last" }, id))
    }

    pub(crate) fn outcome(&self, has_committed: bool) -> String {
        match self.number - u64::from(!has_committed) {
            0 => "aborted".into(),
            _ if has_committed && self.is_last => "committed".into(),
            count => format!("incomplete after {count}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_all_of_a_procedure_is_committed_and_only_none_of_it_aborted() {
        let told =
            |id| [true, false].map(|it| RequestPart::split(id).unwrap().0.outcome(it)).join(", ");
        assert_eq!(told("ab"), "committed, aborted");
        assert_eq!(told("part1_ab"), "incomplete after 1, aborted");
        assert_eq!(told("last3_ab"), "committed, incomplete after 2");
        assert!(["part0_ab", "_ab", "next1_ab"].iter().all(|it| RequestPart::split(it).is_none()));
    }
}
