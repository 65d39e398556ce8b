//! `CREATE CAST` and `DROP CAST`, between an enum and a string. Drivers that send every string as
//! `varchar` need them, so Hibernate makes a pair for each enum.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{CreateCastStmt, TypeName};
use pg_raw_parse::raw::CoercionContext;
use shardline_value::{Coercion, Result, Type};

use super::Editor;
use crate::catalog::{Oid, UserCast, named_by};
use crate::parse::tree;
use crate::{bail, refuse};

impl Editor<'_> {
    pub(super) fn create_cast(&mut self, create: &CreateCastStmt) -> Result<()> {
        let [from, to] = self.cast_types([create.sourcetype(), create.targettype()])?;
        let is_enum = |ty: Type| ty.element().is_none() && self.schema.labels(ty).is_some();
        if !create.inout || !(is_enum(from) && to.is_string() || from.is_string() && is_enum(to)) {
            refuse!("a cast other than WITH INOUT between an enum and a string");
        } else if self.schema.find_cast(from, to).is_some() {
            bail!(DUPLICATE_OBJECT, "cast from type {from} to type {to} already exists");
        }
        let coercion = match create.context {
            CoercionContext::COERCION_IMPLICIT => Coercion::Implicit,
            CoercionContext::COERCION_ASSIGNMENT => Coercion::Assignment,
            _ => Coercion::Explicit,
        };
        let (id, cast) = (self.schema.new_oid(), UserCast { from, to, coercion });
        self.owned_cast(&cast)?;
        self.schema.casts.insert(id, cast);
        Ok(())
    }

    /// A cast is changed by the owner of its enum.
    pub(super) fn owned_cast(&self, cast: &UserCast) -> Result<()> {
        [cast.from, cast.to]
            .into_iter()
            .filter_map(named_by)
            .try_for_each(|id| self.owned(id).map(drop))
    }

    pub(super) fn find_cast(&self, types: Node) -> Result<Oid> {
        let [Node::TypeName(from), Node::TypeName(to)] = tree::members(types)[..] else {
            bail!(SYNTAX_ERROR, "a type is missing")
        };
        let [from, to] = self.cast_types([Some(from), Some(to)])?;
        match self.schema.find_cast(from, to) {
            Some((id, _)) => Ok(id),
            None => bail!(UNDEFINED_OBJECT, "cast from type {from} to type {to} does not exist"),
        }
    }

    fn cast_types(&self, names: [Option<&TypeName>; 2]) -> Result<[Type; 2]> {
        let [from, to] = names.map(|name| self.schema.resolve_type(name));
        let types = [from?, to?];
        if types.iter().any(|ty| ty.domain().is_some()) {
            refuse!("a cast of a domain");
        }
        Ok(types.map(Type::base))
    }
}
