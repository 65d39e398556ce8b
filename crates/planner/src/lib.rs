//! From a statement's text to its plan. Nothing here waits, or reads a user's rows.
//!
//! - `catalog` is the schema, and `access` its roles and rights;
//! - `bind` resolves names and types, as a session's `settings` make them look;
//! - `plan` decides which keys to read, under which locks, and which parts to send to which partitions;
//! - `plpgsql` does both for the body of a function;
//! - `code` compiles functions, and statements on one row, to flat programs;
//! - `system` declares the built-in tables and functions;
//! - `cache` keeps the plans that a node has made for the current schema.

pub mod access;
pub mod bind;
pub mod cache;
pub mod catalog;
pub mod code;
pub mod plan;
pub mod plpgsql;
pub mod settings;
pub mod system;

use shardline_parse as parse;
use shardline_value::{Column, bail, codec, error, refuse};
