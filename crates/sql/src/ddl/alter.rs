//! `ALTER TABLE`.
//!
//! As in PostgreSQL, its commands take effect together: they are applied to the definition in a
//! fixed order, `USING` sees each row as it was, and the rows are rewritten at most once.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterTableCmd, AlterTableStmt, ColumnDef};
use pg_raw_parse::raw::{AlterTableType as Command, ConstrType, DropBehavior, ObjectType};
use shardline_value::Result;

use super::Editor;
use super::constraint::Consequence;
use super::deferral::deferral_of;

use crate::bind::Binder;
use crate::cache::Database;
use crate::catalog::{Object, Oid, ReplicaIdentity};
use crate::execute::Flow;
use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::plan::{Expr, Op};
use crate::{bail, error, refuse};

impl Editor<'_> {
    pub(super) async fn alter_table(&mut self, alter: &AlterTableStmt) -> Flow<&'static str> {
        let tag = match alter.objtype {
            ObjectType::OBJECT_TABLE => "ALTER TABLE",
            ObjectType::OBJECT_VIEW => "ALTER VIEW",
            ObjectType::OBJECT_MATVIEW => "ALTER MATERIALIZED VIEW",
            ObjectType::OBJECT_INDEX => "ALTER INDEX",
            ObjectType::OBJECT_SEQUENCE => "ALTER SEQUENCE",
            _ => refuse!("{}", tree::leading_words(self.text)),
        };
        self.run.check_writable(tag)?;
        let id = match self.schema.relation_named(tree::relation_name(alter.relation())?) {
            Ok(id) => self.owned(id)?,
            Err(error) => return Ok(self.object(error, alter.missing_ok).map(|()| tag)?),
        };
        // As in PostgreSQL, `ALTER TABLE` serves for any relation.
        if alter.objtype != ObjectType::OBJECT_TABLE {
            self.of_kind(self.kind(alter.objtype)?, id)?;
        }
        self.run.check_no_cursor_over(id, tag)?;
        self.is_only = alter.relation().is_some_and(|relation| !relation.inh);
        // The tree does not say where each command starts, but the commas between them do.
        let mut depth = 0;
        let commas = Lexer::new(self.text).filter(|token| {
            depth += token.nesting();
            depth == 0 && token.is(",")
        });
        let starts = [0].into_iter().chain(commas.map(|comma| comma.end() as i32));
        let commands = alter.cmds().iter().filter_map(|node| match node {
            Node::AlterTableCmd(command) => Some(command),
            _ => None,
        });
        let mut commands: Vec<_> = commands.zip(starts).collect();
        commands.sort_by_key(|(command, _)| pass(command));
        for (command, start) in commands {
            for reached in self.reach_of(id, command)? {
                super::count_item();
                self.alter(reached, id, command, start).await?;
            }
        }
        Ok(tag)
    }

    /// `top` is the table that the statement names, of which this may be a partition.
    async fn alter(&mut self, id: Oid, top: Oid, command: &AlterTableCmd, start: i32) -> Flow<()> {
        if let (Command::AT_AttachPartition, Node::PartitionCmd(attach)) =
            (command.subtype, command.def())
        {
            return Ok(self.attach_command(id, attach)?);
        } else if self.is_tuning(id, command)? {
            return Ok(());
        } else if let Some(owner) = command.newowner() {
            return Ok(self.change_owner(id, self.role_id(Node::RoleSpec(owner))?)?);
        } else if let Command::AT_SetRelOptions | Command::AT_ResetRelOptions = command.subtype {
            let options = command.def().as_node_list().into_iter().flat_map(tree::options);
            let resets = command.subtype == Command::AT_ResetRelOptions;
            return Ok(match self.schema.views.contains_key(&id) {
                true => self.set_view_options(id, options, resets),
                false => self.set_storage(id, options, resets),
            }?);
        } else if self.schema.views.contains_key(&id) {
            refuse!("this form of ALTER VIEW");
        } else if self.schema.is_materialized(id)
            && !matches!(command.subtype, Command::AT_SetOptions | Command::AT_ResetOptions)
        {
            return Ok(self.schema.is_not("a table", id)?);
        }
        let (table, name) = (self.schema.table(id)?, command.name().unwrap_or_default());
        let column = table.column_named(name);
        let cascades = command.behavior == DropBehavior::DROP_CASCADE;
        match (command.subtype, command.def()) {
            (Command::AT_AddColumn, Node::ColumnDef(definition)) => {
                self.append_column(id, definition, command.missing_ok)?
            }
            (Command::AT_DropColumn, _) => match column {
                Ok(column) => self.drop_all(&[Object::Column(id, column)], cascades)?,
                Err(error) => self.object(error, command.missing_ok)?,
            },
            (Command::AT_AlterColumnType, Node::ColumnDef(definition)) => {
                self.retype(id, column?, definition, start)?
            }
            (Command::AT_AddConstraint, Node::Constraint(constraint)) => {
                let consequence =
                    self.add_constraint(id, (constraint, None, deferral_of(constraint, &[])?))?;
                self.require(id, consequence);
            }
            (Command::AT_AlterConstraint, Node::ATAlterConstraint(change)) => {
                self.alter_constraint(id, change)?
            }
            (
                Command::AT_EnableTrig
                | Command::AT_EnableAlwaysTrig
                | Command::AT_EnableReplicaTrig
                | Command::AT_EnableTrigAll
                | Command::AT_EnableTrigUser
                | Command::AT_DisableTrig
                | Command::AT_DisableTrigAll
                | Command::AT_DisableTrigUser,
                _,
            ) => self.switch_triggers(id, top, command)?,
            (Command::AT_DropExpression, _) => {
                self.drop_expression(id, column?, command.missing_ok)?
            }
            (Command::AT_DropConstraint, _) => match table.constraint_named(name) {
                Ok(constraint) => self.drop_all(&[Object::Whole(constraint)], cascades)?,
                Err(error) => self.object(error, command.missing_ok)?,
            },
            (Command::AT_DetachPartition, Node::PartitionCmd(detach)) => self.detach(id, detach)?,
            (Command::AT_ValidateConstraint, _) => self.validate_constraint(id, name)?,
            (Command::AT_ColumnDefault, default) => {
                let column = column?;
                if table.columns[column].identity.is_some() {
                    bail!(SYNTAX_ERROR, "column \"{name}\" is an identity column");
                }
                let default = tree::present(default)
                    .map(|_| self.expression_after("default", start, usize::MAX));
                self.set_default(id, column, default.as_deref())?
            }
            (Command::AT_SetNotNull, _) => {
                if !std::mem::replace(&mut self.table(id).columns[column?].not_null, true) {
                    self.require(id, Consequence::CheckRows);
                }
            }
            (Command::AT_DropNotNull, _) => {
                let column = column?;
                if table.columns[column].identity.is_some() {
                    bail!(SYNTAX_ERROR, "column \"{name}\" is an identity column");
                } else if table.primary_key().is_some_and(|key| key.columns.contains(&column)) {
                    bail!(INVALID_TABLE_DEFINITION, "column \"{name}\" is in a primary key");
                } else if let Some(ReplicaIdentity::Index(index)) =
                    self.schema.feed.identities.get(&id)
                    && self.schema.index(*index).is_some_and(|(_, it)| it.columns.contains(&column))
                    && table.columns[column].not_null
                {
                    bail!(
                        INVALID_TABLE_DEFINITION,
                        "column \"{name}\" is in index used as replica identity"
                    );
                }
                self.table(id).columns[column].not_null = false;
            }
            (Command::AT_AddIdentity, Node::Constraint(constraint)) => {
                let column = column?;
                if !table.columns[column].not_null || table.columns[column].default.is_some() {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "column \"{name}\" must be NOT NULL and have no default"
                    );
                }
                self.make_identity(id, column, constraint)?
            }
            (Command::AT_SetIdentity, options) => self.alter_identity(id, column?, options)?,
            (Command::AT_DropIdentity, _) => match self.identity_sequence(id, column.clone()?) {
                Ok(sequence) => {
                    self.remove(Object::Default(id, column?));
                    self.drop_all(&[Object::Whole(sequence)], false)?
                }
                Err(error) => self.object(error, command.missing_ok)?,
            },
            (Command::AT_SetOptions | Command::AT_ResetOptions, options) => {
                self.set_column_options(id, column?, options)?;
                self.follow_expiry_hint(id).await?
            }
            (Command::AT_ReplicaIdentity, Node::ReplicaIdentityStmt(set)) => {
                self.set_replica_identity(id, set)?
            }
            (Command::AT_EnableRowSecurity, _) => _ = self.schema.access.secured.insert(id),
            (Command::AT_DisableRowSecurity, _) => _ = self.schema.access.secured.remove(&id),
            (Command::AT_NoForceRowSecurity, _) => _ = self.schema.security.forced.remove(&id),
            (Command::AT_ForceRowSecurity, _) => {
                self.schema.security.forced.insert(id);
            }
            _ => refuse!("this form of ALTER TABLE"),
        }
        Ok(())
    }

    fn append_column(&mut self, id: Oid, definition: &ColumnDef, is_excused: bool) -> Result<()> {
        let (table, name) = (self.table(id), definition.colname().unwrap_or_default());
        if table.find_column(name).is_some() {
            let error = error!(
                DUPLICATE_COLUMN,
                "column \"{name}\" of relation \"{}\" already exists", table.name
            );
            return self.object(error, is_excused);
        }
        let position = table.columns.len();
        let constraints = self.add_column(id, definition)?;
        let (run, database) = (self.run, Database::draft(&self.schema));
        let column = &mut self.table(id).columns[position];
        let default = Binder::new(&database, Vec::new()).default_of(column)?;
        // A domain may refuse the default, which is an error only if there are rows.
        if default.is_movable() && !matches!(default, Expr::Apply(Op::Constrain(_), _)) {
            // Every row gets the same value, so none needs to be touched.
            column.missing = run.frame(Vec::new()).eval(&default, &[])?;
            if column.not_null && column.missing.is_null() {
                self.require(id, Consequence::CheckRows);
            }
        } else {
            self.compute(id, position, default);
        }
        for placed in constraints {
            let consequence = self.add_constraint(id, placed)?;
            self.require(id, consequence);
        }
        self.hand_down_column(id, position)?;
        Ok(())
    }
}

/// PostgreSQL's order: what is dropped, new types, new columns, `NOT NULL`, keys, and all else.
fn pass(command: &AlterTableCmd) -> u8 {
    match (command.subtype, command.def()) {
        (Command::AT_DropColumn | Command::AT_DropConstraint | Command::AT_DropNotNull, _)
        | (Command::AT_DropIdentity | Command::AT_ResetRelOptions, _)
        | (Command::AT_ColumnDefault, Node::None) => 0,
        (Command::AT_AlterColumnType, _) => 1,
        (Command::AT_AddColumn, _) => 2,
        (Command::AT_SetNotNull, _) => 3,
        (_, Node::Constraint(constraint))
            if matches!(
                constraint.contype,
                ConstrType::CONSTR_PRIMARY | ConstrType::CONSTR_UNIQUE
            ) =>
        {
            4
        }
        (Command::AT_AddConstraint | Command::AT_AddIdentity | Command::AT_ColumnDefault, _) => 5,
        _ => 6,
    }
}
