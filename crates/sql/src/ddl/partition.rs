//! Partitioned tables: their keys, and attaching and detaching their children.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{PartitionBoundSpec, PartitionCmd, PartitionSpec};
use pg_raw_parse::raw::PartitionStrategy;
use shardline_value::{Result, Type, Value, is_partition_hashable, quote_identifier};

use super::Editor;
use super::constraint::{Consequence, column_named};
use super::index::element_texts;
use crate::bind::{self, Binder, PARTITION_KEY};
use crate::cache::Database;
use crate::catalog::{
    KeyEnd, Oid, PartitionBound, PartitionOf, Partitioning, Presence, RangeEnd, Strategy, Table,
};
use crate::execute::Flow;
use crate::parse::tree;
use crate::system::NameOf;
use crate::{bail, refuse};

impl Editor<'_> {
    pub(super) fn partition_by(&mut self, id: Oid, spec: &PartitionSpec) -> Result<()> {
        let strategy = match spec.strategy {
            PartitionStrategy::PARTITION_STRATEGY_LIST => Strategy::List,
            PartitionStrategy::PARTITION_STRATEGY_RANGE => Strategy::Range,
            _ => Strategy::Hash,
        };
        let (table, mut key) = (&self.schema.tables[&id], Vec::new());
        let texts = element_texts(&self.text[spec.location as usize..]);
        for (element, text) in spec.part_params().iter().zip(texts) {
            if !element.opclass().is_empty() || !element.collation().is_empty() {
                refuse!("an operator class or a collation in a partition key");
            }
            let name = element
                .name()
                .map(|name| column_named(table, name).map(|_| quote_identifier(name)))
                .transpose()?;
            let derive =
                |binder: &mut Binder, value| bind::derive(binder, value, Presence::Derived);
            let (part, value) =
                self.define(name.as_deref().unwrap_or(text), Some(table), PARTITION_KEY, derive)?;
            // An earlier release has let such a table be made.
            if value.expr.waits() && !self.run.is_restoring() {
                refuse!("a partition key that calls a function which is not one expression in SQL");
            } else if bind::names_for(value.ty.base()).is_some() && !self.run.is_restoring() {
                // Its bounds would be OIDs, which mean other objects after a restore.
                refuse!("a partition key of type {}", value.ty);
            } else if part.columns_of(id).any(|column| table.columns[column].is_generated()) {
                bail!(INVALID_OBJECT_DEFINITION, "cannot use generated column in partition key");
            }
            key.push(part);
        }
        if strategy == Strategy::List && key.len() > 1 {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "cannot use \"list\" partition strategy with more than one column"
            );
        }
        self.table(id).partitioning = Some(Partitioning { strategy, key });
        if self.schema.is_routed_by_oids(&self.schema.tables[&id]) && !self.run.is_restoring() {
            refuse!("a partition key that reads a column of a type such as regclass");
        }
        if strategy == Strategy::Hash {
            let key =
                bind::partition_key(&Database::draft(&self.schema), &self.schema.tables[&id])?;
            if let Some(part) = key.iter().find(|part| !is_partition_hashable(part.ty)) {
                refuse!("PARTITION BY HASH of type {}", self.schema.type_name(part.ty));
            }
        }
        Ok(())
    }

    pub(super) fn attach_command(&mut self, parent: Oid, command: &PartitionCmd) -> Result<()> {
        let child =
            self.owned(self.schema.relation_named(tree::relation_name(command.name())?)?)?;
        match command.bound() {
            Some(bound) => self.attach(parent, child, bound),
            None => self.attach_index(parent, child),
        }
    }

    pub(super) fn attach(&mut self, parent: Oid, id: Oid, spec: &PartitionBoundSpec) -> Result<()> {
        let bound = self.bound(parent, spec)?;
        let (schema, child) = (&self.schema, self.schema.table(id)?);
        let mut siblings = schema.partitions_of(parent);
        if child.partition_of.is_some() {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is already a partition", child.name);
        } else if schema.family(id).contains(&parent) {
            bail!(DUPLICATE_TABLE, "circular inheritance not allowed");
        } else if schema.is_temporary(id) != schema.is_temporary(parent) {
            bail!(WRONG_OBJECT_TYPE, "a table and its partitions must all be temporary, or none");
        } else if let Some((sibling, _)) = siblings.find(|(_, other)| other.overlaps(&bound)) {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "partition \"{}\" would overlap partition \"{}\"",
                child.name,
                sibling.name
            );
        }
        drop(siblings);
        self.check_alike(parent, id)?;
        // The default partition may have rows that now belong elsewhere.
        let default =
            self.schema.partitions_of(parent).find(|(_, it)| **it == PartitionBound::Default);
        let narrowed = default.map(|(table, _)| table.id).into_iter().chain([id]);
        let leaves = narrowed.flat_map(|table| self.schema.leaves(table)).map(|leaf| leaf.id);
        for leaf in leaves.collect::<Vec<_>>() {
            self.require(leaf, Consequence::CheckRows);
        }
        self.table(id).partition_of = Some(PartitionOf { parent, bound });
        // With `ONLY`, a backup says that it attaches the indexes itself.
        let is_by_hand = self.is_only && self.run.is_restoring();
        let indexes = self.schema.tables[&parent].all_indexes().filter(|_| is_by_hand);
        let left = Vec::from_iter(indexes.map(|index| index.id));
        self.inherit(parent, id, &|object| !left.contains(&object))
    }

    fn check_alike(&self, parent: Oid, child: Oid) -> Result<()> {
        let (parent, child) = (&self.schema.tables[&parent], &self.schema.tables[&child]);
        if let Some((_, extra)) =
            child.visible_columns().find(|(_, it)| parent.find_column(&it.name).is_none())
        {
            bail!(
                DATATYPE_MISMATCH,
                "table \"{}\" contains column \"{}\" not found in parent",
                child.name,
                extra.name
            );
        }
        for (_, column) in parent.visible_columns() {
            let own = child.find_column(&column.name).map(|position| &child.columns[position]);
            if !own.is_some_and(|own| {
                own.ty == column.ty
                    && own.not_null >= column.not_null
                    && own.is_generated() == column.is_generated()
            }) {
                bail!(
                    DATATYPE_MISMATCH,
                    "column \"{}\" of child table \"{}\" is missing or unlike its parent's",
                    column.name,
                    child.name
                );
            }
        }
        for (its, own) in parent.columns_in(child) {
            let [wanted, has] = [&parent.columns[its], &child.columns[own]].map(|column| {
                let text = column.derivation.as_ref()?.expression(&self.schema);
                let value = self.define(&text, Some(child), bind::GENERATION, |_, it| Ok(it.expr));
                Some(value.map(|(_, expr)| expr))
            });
            if wanted.transpose()? != has.transpose()? {
                bail!(
                    DATATYPE_MISMATCH,
                    "column \"{}\" in child table has a conflicting generation expression",
                    child.columns[own].name
                );
            }
        }
        match parent
            .checks
            .iter()
            .find(|check| child.checks.iter().all(|own| own.name != check.name))
        {
            Some(check) => {
                bail!(DATATYPE_MISMATCH, "child table is missing constraint \"{}\"", check.name)
            }
            None => Ok(()),
        }
    }

    pub(super) fn detach(&mut self, parent: Oid, command: &PartitionCmd) -> Result<()> {
        let child = self.schema.table_named(tree::relation_name(command.name())?)?;
        if child.partition_of.as_ref().is_none_or(|of| of.parent != parent) {
            bail!(
                UNDEFINED_TABLE,
                "relation \"{}\" is not a partition of relation \"{}\"",
                child.name,
                self.schema.tables[&parent].name
            );
        }
        let id = child.id;
        let keys = self.schema.references_to(parent).map(|(table, key)| match key.is_valid {
            true => (table.id, Consequence::CheckParents(key.id)),
            false => (table.id, Consequence::CheckDetached(key.id, id)),
        });
        Vec::from_iter(keys).into_iter().for_each(|(table, check)| self.require(table, check));
        let own = self.schema.tables[&id].foreign_keys.iter();
        let copies = own.filter(|key| self.schema.inherited.contains_key(&key.id));
        self.renew_key_ends(copies.map(|key| KeyEnd::Parent(key.id)).collect());
        self.disinherit(id);
        self.table(id).partition_of = None;
        Ok(())
    }

    /// A key that is not valid may have orphans, but must get no more.
    pub(super) async fn check_detached(&self, key: Oid, detached: Oid) -> Flow<()> {
        let _superuser = self.run.elevate();
        let database = self.run.database();
        let schema = &database.schema;
        let Some((child, key)) = schema.foreign_key(key) else { return Ok(()) };
        let column =
            |table: &Table, at: usize| quote_identifier(&table.columns[at].name).into_owned();
        let pairs = key.columns.iter().zip(&key.parent_columns).map(|(&own, &its)| {
            format!("c.{} = p.{}", column(child, own), column(&schema.tables[&key.parent], its))
        });
        let [from, to] =
            [child, &schema.tables[&detached]].map(|it| schema.qualify(it.namespace, &it.name));
        let on = Vec::from_iter(pairs).join(" AND ");
        let planned = database
            .plan_text(&format!("SELECT FROM ONLY {from} c JOIN {to} p ON {on} LIMIT 1"), &[])?;
        if !self.run.execute(&planned, Vec::new()).await?.rows.is_empty() {
            let (partition, name) = (&schema.tables[&detached].name, &key.name);
            bail!(
                FOREIGN_KEY_VIOLATION,
                "removing partition \"{partition}\" violates foreign key constraint \"{name}\""
            );
        }
        Ok(())
    }

    /// Bounds hold the labels of enums, as rows do.
    pub(super) fn relabel_bounds(&mut self) -> Result<()> {
        let database = Database::draft(&self.schema);
        let partitions = self.schema.tables.edit_where(|it| it.partition_of.is_some());
        for of in partitions.filter_map(|it| it.partition_of.as_mut()) {
            let key = bind::partition_key(&database, database.schema.table(of.parent)?)?;
            for (part, value) in of.bound.values_mut() {
                *value = database.schema.layout(key[part].ty)?.read(value, &Default::default())?;
            }
        }
        Ok(())
    }

    fn hash_bound(&self, parent: Oid, modulus: i32, remainder: i32) -> Result<PartitionBound> {
        let Ok(modulus @ 1..) = u32::try_from(modulus) else {
            bail!(
                INVALID_TABLE_DEFINITION,
                "modulus for hash partition must be an integer value greater than zero"
            )
        };
        let Some(remainder) = u32::try_from(remainder).ok().filter(|&it| it < modulus) else {
            bail!(
                INVALID_TABLE_DEFINITION,
                "remainder for hash partition must be less than modulus"
            )
        };
        for (_, sibling) in self.schema.partitions_of(parent) {
            if let &PartitionBound::Hash { modulus: other, .. } = sibling
                && !modulus.max(other).is_multiple_of(modulus.min(other))
            {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "every hash partition modulus must be a factor of the next larger modulus"
                );
            }
        }
        Ok(PartitionBound::Hash { modulus, remainder })
    }

    fn bound(&self, parent: Oid, spec: &PartitionBoundSpec) -> Result<PartitionBound> {
        let table = self.schema.table(parent)?;
        let Some(partitioning) = &table.partitioning else {
            bail!(INVALID_OBJECT_DEFINITION, "table \"{}\" is not partitioned", table.name)
        };
        let database = Database::draft(&self.schema);
        let types: Vec<Type> =
            bind::partition_key(&database, table)?.iter().map(|part| part.ty).collect();
        let value = |node: Node, ty: Type| -> Result<Value> {
            if let Some(names) = NameOf::for_type(ty.base())
                && matches!(node, Node::A_Const(_))
                && self.run.is_restoring()
            {
                return tree::scalar_text(node)
                    .map_or(Ok(Value::Null), |it| names.find(&database, &it.into()));
            }
            let expr = Binder::new(&database, Vec::new()).partition_bound(node, ty)?;
            self.run.frame(Vec::new()).eval(&expr, &[])
        };
        let ends = |nodes: Vec<Node>| -> Result<Vec<RangeEnd>> {
            if nodes.len() != types.len() {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "FROM and TO must specify exactly one value per partitioning column"
                );
            }
            let ends = nodes.into_iter().zip(&types).map(|(node, &ty)| match node {
                Node::ColumnRef(word) if tree::names(word.fields()) == ["minvalue"] => {
                    Ok(RangeEnd::Least)
                }
                Node::ColumnRef(word) if tree::names(word.fields()) == ["maxvalue"] => {
                    Ok(RangeEnd::Greatest)
                }
                _ => match value(node, ty)? {
                    Value::Null => {
                        bail!(INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound")
                    }
                    value => Ok(RangeEnd::At(value)),
                },
            });
            let ends = ends.collect::<Result<Vec<_>>>()?;
            if ends.windows(2).any(|pair| !matches!(pair[0], RangeEnd::At(_)) && pair[0] != pair[1])
            {
                bail!(
                    DATATYPE_MISMATCH,
                    "every bound following MINVALUE or MAXVALUE must be the same"
                );
            }
            Ok(ends)
        };
        Ok(match (spec.strategy as u8, partitioning.strategy) {
            (_, Strategy::Hash) if spec.is_default => bail!(
                INVALID_TABLE_DEFINITION,
                "a hash-partitioned table may not have a default partition"
            ),
            _ if spec.is_default => PartitionBound::Default,
            (b'h', Strategy::Hash) => self.hash_bound(parent, spec.modulus, spec.remainder)?,
            (b'l', Strategy::List) => PartitionBound::List(
                spec.listdatums().iter().map(|it| value(it, types[0])).collect::<Result<_>>()?,
            ),
            (b'r', Strategy::Range) => {
                let (from, to) = (
                    ends(spec.lowerdatums().iter().collect())?,
                    ends(spec.upperdatums().iter().collect())?,
                );
                if from >= to {
                    bail!(INVALID_OBJECT_DEFINITION, "empty range bound specified for a partition");
                }
                PartitionBound::Range(from, to)
            }
            _ => bail!(
                INVALID_TABLE_DEFINITION,
                "invalid bound specification for a partition of \"{}\"",
                table.name
            ),
        })
    }
}
