//! Wording that the commands and the console share.

pub fn count(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Of nodes. Beyond a few, the rest are counted.
pub fn names(all: &[&str]) -> String {
    const MOST: usize = 3;
    match all {
        [] => String::new(),
        [only] => (*only).into(),
        [first @ .., last] if all.len() <= MOST => format!("{} and {last}", first.join(", ")),
        _ => format!("{} and {} more", all[..MOST].join(", "), all.len() - MOST),
    }
}
