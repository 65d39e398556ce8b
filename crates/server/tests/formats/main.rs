//! Keeps what is sent and stored readable by the previous release; see `docs/internals/formats.md`.
//!
//! `released.txt` lists that release's formats. All must still be as they were, and any other must
//! say that it waits for the next cluster version.

mod answers;
mod samples;
mod source;

use std::collections::BTreeSet;

use shardline_replication::ClusterVersion;
use source::Layout;

const RELEASED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/formats/released.txt");
const HEADING: &str = "# The formats of the previous release, whose cluster version is ";

fn breaches(released: &str, layouts: &[Layout], latest: u16) -> Vec<String> {
    let (heading, released) = released.split_once('\n').unwrap();
    let version: u16 = heading.strip_prefix(HEADING).unwrap().parse().unwrap();
    let (released, mut breaches) = (BTreeSet::from_iter(released.lines()), Vec::new());
    if !(version..=version + 1).contains(&latest) {
        breaches.push(format!("cluster version {latest} is not adjacent to {version}"));
    }
    let current = BTreeSet::from_iter(layouts.iter().map(|layout| &layout.line[..]));
    breaches.extend(released.difference(&current).map(|line| format!("changed or gone: {line}")));
    let is_gated = |layout: &&Layout| latest > version && layout.since == Some(latest);
    let new = layouts.iter().filter(|it| !released.contains(&it.line[..]) && !is_gated(it));
    breaches.extend(new.map(|layout| format!("new, and not gated: {}", layout.line)));
    breaches
}

fn listing(layouts: &[Layout], version: u16) -> String {
    let lines = BTreeSet::from_iter(layouts.iter().map(|layout| format!("{}\n", layout.line)));
    format!("{HEADING}{version}\n{}", String::from_iter(lines))
}

fn current() -> Vec<Layout> {
    source::of_workspace().into_iter().chain(samples::all()).collect()
}

#[test]
fn no_format_has_changed_without_a_new_cluster_version() {
    let released = std::fs::read_to_string(RELEASED).unwrap();
    let breaches = breaches(&released, &current(), ClusterVersion::LATEST.0);
    assert!(
        breaches.is_empty(),
        "{}\n\nThe previous release could not share a cluster with this one. Leave its types as they \
         are, and add a last variant or a new type, whose doc comment says \"Since cluster version \
         N\" and which is used only from that version on. See docs/internals/formats.md.",
        breaches.join("\n")
    );
}

#[test]
#[ignore = "run by scripts/previous-release"]
fn record_the_formats_of_a_release() {
    std::fs::write(RELEASED, listing(&current(), ClusterVersion::LATEST.0)).unwrap();
    std::fs::write(answers::RECORDED, answers::current()).unwrap();
}

#[test]
fn only_a_gated_addition_passes() {
    let layouts = |source: &str| {
        let source = source
            .replace('@', "#[derive(Serialize)]")
            .replace('+', "#[doc = \"Since cluster version 2.\"]");
        source::of_items("test", &source::parse(&source))
    };
    let before = "type Id = u32; @ struct S { a: Id, b: Id } @ enum E { A, B(S) }";
    let released = listing(&layouts(before), 1);
    let passes = |from, to, latest| {
        assert!(before.contains(from));
        breaches(&released, &layouts(&before.replace(from, to)), latest).is_empty()
    };
    assert!(passes("b: Id", "b: Id, #[serde(skip)] cache: u8", 1));
    assert!(passes("B(S) }", "B(S), + C(T) } + @ struct T(u8);", 2));
    assert!(!passes("B(S)", "B(S), + C", 1));
    assert!(!passes("B(S)", "B(S), C", 2));
    assert!(!passes("A, B(S)", "A, + C, B(S)", 2));
    assert!(!passes("A, B(S)", "A", 2));
    assert!(!passes("b: Id", "b: Id, + c: u8", 2));
    assert!(!passes("a: Id, b: Id", "b: Id, a: Id", 2));
    assert!(!passes("u32", "String", 2));
}
