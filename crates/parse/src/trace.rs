//! The id that a tracing library has put in a statement's comment.

/// From a W3C `traceparent`, as sqlcommenter writes it: `/*traceparent='00-ID-SPAN-01'*/`.
///
/// Only a number of exactly that form is taken, so nothing else of the text can reach a log.
pub fn trace_id(text: &str) -> Option<u128> {
    let (_, rest) = text.rsplit_once("traceparent")?;
    let rest = rest.trim_start_matches(['=', ':', ' ', '\'', '"']).strip_prefix("00-")?;
    let (id, _) = rest.split_once('-')?;
    let is_an_id = id.len() == 32 && id.bytes().all(|it| it.is_ascii_hexdigit());
    u128::from_str_radix(id, 16).ok().filter(|_| is_an_id)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_id_is_taken() {
        let of = |id: &str| trace_id(&format!("SELECT 1 /*a='b',traceparent='00-{id}-2e-01'*/"));
        assert_eq!(of(&format!("{:032x}", 0xabc)), Some(0xabc));
        assert_eq!(of("4111111111111111"), None);
        assert_eq!(of(&format!("+{:031x}", 1)), None);
        assert_eq!(trace_id("SELECT traceparent"), None);
    }
}
