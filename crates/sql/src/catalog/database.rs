//! One version of the schema, with all that a node has worked out from it.
//!
//! Nothing in it is ever invalidated. A change of schema makes a new `Database`, which starts empty.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use shardline_fiber::{self as fiber, FiberId};
use shardline_value::{Result, SqlError, Type};

use super::{Oid, Relation, Schema, Stamp};
use crate::access::Rights;
use crate::bind::{self, Planned};
use crate::cache::Cache;
use crate::plan::Piece;
use crate::plpgsql::Function;
use crate::{bail, job, parse};

/// How long a chain of functions may be while each waits for the next to be compiled. The rest
/// are compiled when they are called.
const DEEPEST_COMPILATION: usize = 100;

pub struct Database {
    pub stamp: Stamp,
    pub schema: Schema,
    relations: RefCell<FxHashMap<Oid, Rc<Relation>>>,
    functions: RefCell<FxHashMap<Oid, Rc<Function>>>,
    /// Who is compiling what. One that has been set aside is nothing to the others.
    compiling: RefCell<Vec<(Option<FiberId>, Oid)>>,
    statements: Cache<Rc<Planned>>,
    pieces: Cache<Rc<Piece>>,
    rights: RefCell<FxHashMap<Oid, Rc<Rights>>>,
}

impl Database {
    pub fn new(stamp: Stamp, schema: Schema) -> Database {
        let (relations, functions, compiling, statements, pieces, rights) = Default::default();
        Database { stamp, schema, relations, functions, compiling, statements, pieces, rights }
    }

    /// For trying definitions against a schema that has not been saved.
    pub fn draft(schema: &Schema) -> Database {
        Database::new(Stamp::default(), schema.clone())
    }

    /// Plans the statement that a job names.
    pub fn plan(&self, key: &[u8]) -> Result<Rc<Planned>> {
        self.statements.get_or_make(key, || {
            let (text, types): (&str, Vec<Type>) = job::decode(key)?;
            Ok(Rc::new(bind::plan_statement(self, text, types)?))
        })
    }

    pub fn plan_text(&self, text: &str, types: &[Type]) -> Result<Rc<Planned>> {
        self.plan(&parse::statement_key(text, types))
    }

    /// Plans a statement that may have more parameters than are declared.
    pub fn plan_with_inference(&self, text: &str, declared: &[Type]) -> Result<Rc<Planned>> {
        let mut types = declared.to_vec();
        types.resize(bind::count_parameters(text).max(declared.len()), Type::UNKNOWN);
        self.plan_text(text, &types)
    }

    pub fn piece(&self, bytes: &[u8]) -> Result<Rc<Piece>> {
        self.pieces.get_or_make(bytes, || job::decode(bytes).map(Rc::new))
    }

    pub fn rights(&self, role: Oid) -> Rc<Rights> {
        let mut known = self.rights.borrow_mut();
        known.entry(role).or_insert_with(|| Rc::new(self.schema.access.rights_of(role))).clone()
    }

    pub fn relation(&self, table: Oid) -> Result<Rc<Relation>> {
        if let Some(relation) = self.relations.borrow().get(&table) {
            return Ok(relation.clone());
        }
        let definition = self.schema.tables.get(&table).ok_or_else(|| unknown(table))?;
        let relation = Rc::new(Relation::new(self, definition)?);
        Ok(self.relations.borrow_mut().entry(table).or_insert(relation).clone())
    }

    /// Fails if it is asked for while it is being compiled, which is how recursion shows.
    pub fn function(&self, routine: Oid) -> Result<Rc<Function>> {
        if let Some(function) = self.functions.borrow().get(&routine) {
            return Ok(function.clone());
        }
        let definition = self.schema.routines.get(&routine).ok_or_else(|| unknown(routine))?;
        let mine = (fiber::current(), routine);
        let chain = self.compiling.borrow().iter().filter(|(whose, _)| *whose == mine.0).count();
        if chain >= DEEPEST_COMPILATION || self.compiling.borrow().contains(&mine) {
            bail!(STATEMENT_TOO_COMPLEX, "functions are nested too deeply");
        }
        self.compiling.borrow_mut().push(mine);
        scopeguard::defer!(self.compiling.borrow_mut().retain(|entry| *entry != mine));
        let function = Rc::new(Function::compile(self, definition)?);
        Ok(self.functions.borrow_mut().entry(routine).or_insert(function).clone())
    }
}

fn unknown(object: Oid) -> SqlError {
    crate::error!(UNDEFINED_OBJECT, "object {} has been dropped", object.0)
}
