//! Reads from the source how every type that is sent or stored is laid out.
//!
//! Postcard writes a struct as its fields in order, and an enum as a variant's position and then its
//! fields. So the declarations are the format, and no type can be left out by being forgotten.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Field, Fields, Item};
use xxhash_rust::xxh3::xxh3_64;

/// The name that a format is listed under, and the crates among which its type may move.
const LAYERS: [(&str, &[&str]); 7] = [
    ("archive", &["archive"]),
    ("wal", &["wal"]),
    ("store", &["store"]),
    ("replication", &["replication"]),
    ("transaction", &["locks", "transaction"]),
    ("value", &["value"]),
    ("sql", &["parse", "planner", "sql"]),
];

/// One thing that other releases rely on.
pub struct Layout {
    pub line: String,
    /// From a doc comment that says "Since cluster version N".
    pub since: Option<u16>,
}

pub fn of_workspace() -> Vec<Layout> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("..");
    let of_layer = |(layer, crates): (&str, &[&str])| {
        let mut items = Vec::new();
        crates.iter().for_each(|name| read(&root.join(name).join("src"), &mut items));
        of_items(layer, &items)
    };
    LAYERS.into_iter().flat_map(of_layer).collect()
}

fn read(path: &Path, items: &mut Vec<Item>) {
    if path.is_dir() {
        fs::read_dir(path).unwrap().for_each(|entry| read(&entry.unwrap().path(), items));
    } else if path.extension().is_some_and(|it| it == "rs") && !path.ends_with("tests.rs") {
        items.extend(parse(&fs::read_to_string(path).unwrap()));
    }
}

/// One item at a time, since a function may use syntax that only the compiler knows yet.
pub fn parse(source: &str) -> Vec<Item> {
    let tokens = Vec::from_iter(source.parse::<TokenStream>().unwrap());
    let ends_item = |token: &TokenTree| match token {
        TokenTree::Group(group) => group.delimiter() == Delimiter::Brace,
        token => token.to_string() == ";",
    };
    let item = |tokens: &[TokenTree]| {
        // The file's own comment comes before its first item.
        let file = syn::parse2::<syn::File>(tokens.iter().cloned().collect());
        let (_, heading) = tokens.split_last()?;
        let heading = String::from_iter(heading.iter().map(TokenTree::to_string));
        let matters = heading.contains("Serialize") && heading.contains("derive");
        if matters { file.unwrap() } else { file.ok()? }.items.pop()
    };
    tokens.split_inclusive(ends_item).filter_map(item).collect()
}

/// A line names the layer and not the module, so that a type can move.
pub fn of_items(layer: &str, items: &[Item]) -> Vec<Layout> {
    let mut layouts = Vec::new();
    let mut add = |line: String, attributes: &[&[Attribute]]| {
        let since = attributes.iter().find_map(|attributes| since(attributes));
        // The whole layer came with that version.
        let since = since.or((layer == "archive").then_some(4));
        layouts.push(Layout { line: format!("{layer} {line}"), since });
    };
    let mut words = BTreeSet::new();
    for item in items {
        match item {
            Item::Struct(it) if is_serialized(&it.attrs) => {
                let line = format!("{}{}{}", it.ident, options(&it.attrs), fields(&it.fields));
                words.extend(types_in(&it.fields));
                add(line, &[&it.attrs]);
            }
            Item::Enum(it) if is_serialized(&it.attrs) => {
                for (position, variant) in it.variants.iter().enumerate() {
                    let options = options(&it.attrs) + &options(&variant.attrs);
                    let (name, fields) = (&variant.ident, fields(&variant.fields));
                    let line = format!("{} {position:02} {name}{options}{fields}", it.ident);
                    words.extend(types_in(&variant.fields));
                    add(line, &[&variant.attrs, &it.attrs]);
                }
            }
            Item::Impl(it)
                if it
                    .trait_
                    .as_ref()
                    .is_some_and(|(_, name, _)| text(name).ends_with("Serialize")) =>
            {
                let digest = xxh3_64(it.items.iter().map(text).collect::<String>().as_bytes());
                add(
                    format!("{} is written by hand: {digest:016x}", text(&it.self_ty)),
                    &[&it.attrs],
                );
            }
            Item::Const(it) if text(&it.ty) == "Space" => {
                add(format!("{} = {}", it.ident, text(&it.expr)), &[&it.attrs]);
            }
            _ => {}
        }
    }
    for item in items {
        if let Item::Type(it) = item
            && words.contains(&it.ident.to_string())
        {
            add(format!("{} = {}", it.ident, text(&it.ty)), &[&it.attrs]);
        }
    }
    layouts
}

fn is_serialized(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|it| it.path().is_ident("derive") && text(it).contains("Serialize"))
}

fn options(attributes: &[Attribute]) -> String {
    let serde = attributes.iter().filter(|it| it.path().is_ident("serde"));
    // Borrowing changes nothing on the wire.
    serde.map(text).filter(|it| it != "#[serde(borrow)]").map(|it| format!(" {it}")).collect()
}

/// With their names, or two of one type could change places unseen.
fn fields(fields: &Fields) -> String {
    let describe = |Field { attrs, ident, ty, .. }: &Field| {
        let name = ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
        format!("{name}{}{}", text(ty), options(attrs))
    };
    let written = fields.iter().filter(|field| !options(&field.attrs).contains("(skip)"));
    let written: Vec<_> = written.map(describe).collect();
    if written.is_empty() { String::new() } else { format!(" ({})", written.join(", ")) }
}

fn since(attributes: &[Attribute]) -> Option<u16> {
    let docs: String = attributes.iter().filter(|it| it.path().is_ident("doc")).map(text).collect();
    let (_, rest) = docs.split_once("Sinceclusterversion")?;
    rest.split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()
}

fn types_in(fields: &Fields) -> Vec<String> {
    let types: Vec<_> = fields.iter().map(|field| text(&field.ty)).collect();
    types.join(" ").split(|c: char| !c.is_alphanumeric()).map(String::from).collect()
}

fn text(tokens: &impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}
