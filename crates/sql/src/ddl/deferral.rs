//! `DEFERRABLE` and `SET CONSTRAINTS`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{ATAlterConstraint, Constraint, ConstraintsSetStmt};
use pg_raw_parse::raw::ConstrType::*;
use shardline_value::Result;

use super::Editor;
use crate::catalog::{Deferral, Oid, Schema};
use crate::execute::{Flow, Run};
use crate::parse::{QualifiedName, tree};
use crate::{Tag, bail, refuse};

pub async fn set_constraints(run: &Run, statement: &ConstraintsSetStmt) -> Flow<Tag> {
    let mut listed = Vec::new();
    for node in statement.constraints() {
        let Node::RangeVar(name) = node else { continue };
        let name = tree::relation_name(Some(name))?;
        for (id, deferral) in constraints_named(&run.database().schema, name)? {
            if deferral == Deferral::Never && statement.deferred {
                bail!(WRONG_OBJECT_TYPE, "constraint \"{}\" is not deferrable", name.name);
            }
            let schema = &run.database().schema;
            listed.push(id);
            listed.extend(schema.inherited.keys().filter(|&&copy| schema.is_copy_of(copy, id)));
        }
    }
    run.set_constraints(&listed, statement.deferred).await?;
    Ok("SET CONSTRAINTS".into())
}

/// All that have the name in the first namespace in which any has it.
fn constraints_named(schema: &Schema, name: QualifiedName) -> Result<Vec<(Oid, Deferral)>> {
    let namespaces = match name.namespace {
        Some(namespace) => vec![schema.namespace_named(namespace)?],
        None => schema.path.0.iter().filter_map(|it| schema.find_namespace(it)).collect(),
    };
    for namespace in namespaces {
        let tables = schema.tables.values().filter(|table| table.namespace == namespace);
        let found = tables.filter_map(|table| table.constraint_named(name.name).ok());
        let triggers = schema.triggers.values().filter(|it| {
            it.deferral.is_some()
                && it.name == name.name
                && schema.namespace_of(it.relation) == Some(namespace)
        });
        let found = Vec::from_iter(
            found.chain(triggers.map(|it| it.id)).map(|id| (id, schema.deferral_of(id))),
        );
        if !found.is_empty() {
            return Ok(found);
        }
    }
    bail!(UNDEFINED_OBJECT, "constraint \"{}\" does not exist", name.name)
}

/// Beside a column, the words that make a constraint deferrable are parsed as further constraints.
pub fn deferral_of(constraint: &Constraint, following: &[&Constraint]) -> Result<Deferral> {
    // Every constraint's clauses pass through here.
    if matches!(constraint.contype, CONSTR_CHECK | CONSTR_FOREIGN) && !constraint.is_enforced {
        refuse!("NOT ENFORCED");
    }
    let words: Vec<_> =
        following.iter().take_while(|it| is_attribute(it)).map(|it| it.contype).collect();
    let is_deferred = constraint.initdeferred || words.contains(&CONSTR_ATTR_DEFERRED);
    if !words.is_empty()
        && !matches!(constraint.contype, CONSTR_PRIMARY | CONSTR_UNIQUE | CONSTR_FOREIGN)
    {
        bail!(SYNTAX_ERROR, "misplaced DEFERRABLE clause");
    } else if is_deferred && words.contains(&CONSTR_ATTR_NOT_DEFERRABLE) {
        bail!(SYNTAX_ERROR, "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
    }
    Ok(Deferral::new(constraint.deferrable || words.contains(&CONSTR_ATTR_DEFERRABLE), is_deferred))
}

pub fn is_attribute(constraint: &Constraint) -> bool {
    matches!(
        constraint.contype,
        CONSTR_ATTR_DEFERRABLE
            | CONSTR_ATTR_NOT_DEFERRABLE
            | CONSTR_ATTR_DEFERRED
            | CONSTR_ATTR_IMMEDIATE
    )
}

impl Editor<'_> {
    pub(super) fn alter_constraint(
        &mut self,
        table: Oid,
        change: &ATAlterConstraint,
    ) -> Result<()> {
        if change.alter_enforceability || change.alter_inheritability {
            refuse!("this form of ALTER CONSTRAINT");
        }
        let name = change.conname().unwrap_or_default();
        let id = self.schema.tables[&table].constraint_named(name)?;
        if self.schema.inherited.contains_key(&id)
            && self.schema.foreign_key(id).is_some()
            && !self.run.is_restoring()
        {
            bail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot alter inherited constraint \"{name}\"");
        }
        for (table, id) in self.with_copies(table, id) {
            let Some(key) = self.table(table).foreign_keys.iter_mut().find(|key| key.id == id)
            else {
                bail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not a foreign key constraint")
            };
            key.deferral = Deferral::new(change.deferrable, change.initdeferred);
        }
        Ok(())
    }
}
