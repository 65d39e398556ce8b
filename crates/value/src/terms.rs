//! What an inverted index files a value under. If one value contains another, as `@>` has it, then it
//! has all the other's terms. They are stored, so the way of making them must never change.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::json::{Json, Key, Tree};
use crate::{Result, Value, array, key};

/// Hashes of an array's elements, or of a `jsonb`'s scalars with the keys that lead to them. They are
/// sorted, and none repeats.
pub fn terms(value: &Value) -> Result<Vec<i64>> {
    let mut terms = Vec::new();
    match value {
        Value::Jsonb(text) => add_scalars(&Tree::parse(Json(text))?, 0, &mut terms),
        Value::Array(elements) => {
            let mut bytes = Vec::new();
            for element in array::flatten(elements).iter().filter(|it| !it.is_null()) {
                bytes.clear();
                key::encode(element, &mut bytes);
                terms.push(xxh3_64(&bytes) as i64);
            }
        }
        _ => {}
    }
    shardline_fiber::step(16 * terms.len());
    terms.sort_unstable();
    terms.dedup();
    Ok(terms)
}

fn add_scalars(tree: &Tree, path: u64, terms: &mut Vec<i64>) {
    match tree {
        Tree::Array(elements) => elements.iter().for_each(|it| add_scalars(it, path, terms)),
        Tree::Object(members) => {
            for (Key(name), member) in members {
                add_scalars(member, xxh3_64_with_seed(name.as_bytes(), path), terms);
            }
        }
        scalar => {
            let mut bytes = Vec::new();
            scalar.append_sort_key(&mut bytes);
            terms.push(xxh3_64_with_seed(&bytes, path) as i64);
        }
    }
}
