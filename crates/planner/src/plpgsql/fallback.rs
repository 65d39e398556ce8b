//! Finds what a function runs only when a write has found no row, such as the read of a saved reply
//! after `ON CONFLICT DO NOTHING`. A deferred write is assumed to find its row, so these statements
//! should not choose the coordinator. A wrong guess costs a round trip and nothing else.

use super::program::{FragmentId, Kind, Program, Statement};

/// The numbers of those fragments.
pub fn fallbacks(program: &Program) -> Vec<usize> {
    let mut found = Vec::new();
    search(program, &program.body, false, &mut found);
    found
}

fn search(program: &Program, body: &[Statement], mut is_fallback: bool, found: &mut Vec<usize>) {
    let mut follows_write = false;
    for Statement { kind, .. } in body {
        match kind {
            // Nothing is deferred under a handler.
            Kind::Block(block) if block.handlers.is_empty() => {
                search(program, &block.body, is_fallback, found)
            }
            Kind::If { branches, otherwise } => {
                let mut is_passed = is_fallback;
                for (position, (condition, body)) in branches.iter().enumerate() {
                    found.extend(is_passed.then_some(condition.0));
                    let holds = value_if_found(program, *condition)
                        .filter(|_| follows_write && position == 0);
                    search(program, body, is_passed || holds == Some(false), found);
                    if holds == Some(true) {
                        is_passed = true;
                        is_fallback |= body.iter().any(|it| matches!(it.kind, Kind::Return(_)));
                    }
                }
                search(program, otherwise, is_passed, found);
            }
            Kind::Select { query: fragment, .. }
            | Kind::Assign(fragment)
            | Kind::Perform(fragment)
            | Kind::Return(Some(fragment))
            | Kind::ReturnQuery(fragment) => found.extend(is_fallback.then_some(fragment.0)),
            _ => {}
        }
        follows_write = matches!(kind, Kind::Run(_));
    }
}

/// For the conditions `FOUND` and `NOT FOUND`.
fn value_if_found(program: &Program, condition: FragmentId) -> Option<bool> {
    let sql = program.fragments[condition.0].sql.to_ascii_lowercase();
    match Vec::from_iter(sql.split_whitespace())[..] {
        ["select", "found"] => Some(true),
        ["select", "not", "found"] => Some(false),
        _ => None,
    }
}
