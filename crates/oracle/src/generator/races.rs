//! Two or three transactions that change the schema and rights, and an order in which to send their
//! statements. `races.txt` has the statements.

use fastrand::Rng;

const TEXT: &str = include_str!("races.txt");
/// Most transactions take a number from one row, which fixes their order.
pub const TURN: &str = "UPDATE s.ticket SET n = n + 1 WHERE id = 1 RETURNING n";
pub const UNDO: &str = "ROLLBACK TO x";

#[derive(Debug)]
pub struct Race {
    /// What is done to the schema first.
    pub variant: &'static str,
    /// The messages of each: just one, or those of a block after its `BEGIN`.
    pub transactions: Vec<Vec<String>>,
    /// The transaction that sends each message.
    pub turns: Vec<usize>,
}

pub fn section(name: &str) -> Vec<&'static str> {
    let own = TEXT.lines().skip_while(|line| line.strip_suffix(':') != Some(name));
    own.skip(1).map_while(|line| line.strip_prefix("    ")).collect()
}

fn pick<'a>(choices: &[&'a str], rng: &mut Rng) -> &'a str {
    choices[rng.usize(..choices.len())]
}

fn statement(lines: &[&str], number: usize, rng: &mut Rng) -> String {
    let mut text = pick(lines, rng).replace('#', &number.to_string());
    while let Some(end) = text.find('}') {
        let start = text[..end].rfind('{').expect("a choice is opened");
        let chosen = pick(&Vec::from_iter(text[start + 1..end].split('|')), rng).to_owned();
        text.replace_range(start..=end, &chosen);
    }
    text
}

fn transaction(lines: &[&str], number: usize, rng: &mut Rng) -> Vec<String> {
    let count = 1 + usize::from(rng.u8(..3) == 0);
    let mut own = Vec::from_iter((0..count).map(|_| statement(lines, number, rng)));
    // A second look must show the same.
    if rng.u8(..4) == 0 && own[0].starts_with("SE") {
        own.push(own[0].clone());
    }
    let has_savepoint = rng.u8(..7) == 0;
    if has_savepoint {
        let at = rng.usize(..=own.len());
        own.splice(
            at..at,
            [format!("SAVEPOINT x; {}", statement(lines, number, rng)), UNDO.into()],
        );
    }
    if rng.u8(..7) > 0 {
        own.push(TURN.into());
    }
    match !has_savepoint && rng.u8(..10) < 3 {
        true => vec![own.join("; ")],
        false => own.into_iter().chain(["COMMIT".into()]).collect(),
    }
}

impl Race {
    pub fn new(seed: u64) -> Race {
        let rng = &mut Rng::with_seed(seed);
        let themes =
            TEXT.lines().filter(|it| it.starts_with("theme ")).flat_map(|it| it.strip_suffix(':'));
        let themes = Vec::from_iter(themes);
        let count = 1 + usize::from(rng.u8(..4) == 0);
        let lines = Vec::from_iter((0..count).flat_map(|_| section(pick(&themes, rng))));
        let count = 2 + usize::from(rng.u8(..4) == 0);
        let transactions = Vec::from_iter((1..=count).map(|it| transaction(&lines, it, rng)));
        // Mostly, every block does its work before any takes its number, so that they overlap.
        let overlaps = rng.u8(..10) < 7;
        let (mut turns, mut endings) = (Vec::new(), Vec::new());
        for (at, own) in transactions.iter().enumerate() {
            let ending = if overlaps && own.len() > 1 { 2 } else { 0 };
            turns.extend(vec![at; own.len() - ending]);
            endings.push(vec![at; ending]);
        }
        rng.shuffle(&mut turns);
        rng.shuffle(&mut endings);
        turns.extend(endings.concat());
        Race { variant: pick(&section("variants"), rng), transactions, turns }
    }
}
