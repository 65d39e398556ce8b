//! Temporary objects. They are ordinary ones, sharded and replicated, in a namespace that only one
//! session can look into. Its node drops that when the session ends. If the node dies instead, the
//! next session to need such a namespace does.

use pg_raw_parse::Node;
use pg_raw_parse::raw::OnCommitAction;
use shardline_value::Result;

use super::Editor;
use crate::access::{Grant, PUBLIC, Privilege};
use crate::catalog::{Object, Oid, OnCommit, PG_TEMP, Schema, Table, Temporary};
use crate::execute::{Flow, Run};
use crate::parse::tree;
use crate::{Assignment, Settings, bail};

/// Whether a statement makes something temporary.
pub fn is_wanted(statement: Node) -> Result<bool> {
    let relation = match statement {
        Node::CreateStmt(create) => create.relation(),
        Node::CreateTableAsStmt(create) => create.into().and_then(|into| into.rel()),
        Node::SelectStmt(select) => tree::into_clause(select).and_then(|into| into.rel()),
        Node::ViewStmt(create) => create.view(),
        Node::CreateSeqStmt(create) => create.sequence(),
        Node::CreateFunctionStmt(create) => {
            return Ok(tree::qualified(create.funcname())?.namespace == Some(PG_TEMP));
        }
        _ => None,
    };
    Ok(relation.is_some() && tree::relation_name(relation)?.namespace == Some(PG_TEMP))
}

/// The schema as a backup sees it.
pub fn without_temporaries(run: &Run) -> Schema {
    let mut editor = Editor::new(run, "");
    editor.drop_quietly(editor.schema.temporaries.keys().copied().collect());
    let unfinished = editor.schema.builders.keys().copied();
    editor.drop_quietly(unfinished.filter(|&id| editor.schema.foreign_key(id).is_some()).collect());
    editor.schema
}

/// Carries out the `ON COMMIT` clauses of the session's tables.
pub async fn before_commit(run: &Run) -> Flow<()> {
    let mut editor = Editor::new(run, "");
    check_no_orphans(&editor.schema)?;
    let mut doomed = Vec::new();
    for table in run.database().schema.tables_with_commit_actions() {
        match table.on_commit {
            OnCommit::Drop => doomed.push(table.id),
            OnCommit::DeleteRows | OnCommit::PreserveRows => {
                let sql = format!("SELECT FROM {} LIMIT 1", editor.schema.show(table.id));
                let _owner = run.act_as(editor.schema.owner_of(table.id));
                let planned = run.database().plan_text(&sql, &[])?;
                if !run.execute(&planned, Vec::new()).await?.rows.is_empty() {
                    editor.lock_ids().await?;
                    editor.empty(table.id);
                }
            }
        }
    }
    editor.drop_quietly(doomed);
    editor.finish().await
}

/// A table that `ON COMMIT` empties may be referred to only by others that it empties.
fn check_no_orphans(schema: &Schema) -> Result<()> {
    let is_emptied = |table: &Table| table.on_commit == OnCommit::DeleteRows;
    let own = schema.tables.values().filter(|it| Some(it.namespace) == schema.temporary);
    for table in own.filter(|it| !is_emptied(it)) {
        let parents = table.foreign_keys.iter().filter_map(|it| schema.tables.get(&it.parent));
        let mut parents = parents.flat_map(|it| [it].into_iter().chain(schema.leaves(it.id)));
        if let Some(parent) = parents.find(|it| is_emptied(it)) {
            let (child, parent) = (&table.name, &parent.name);
            bail!(
                FEATURE_NOT_SUPPORTED,
                "table \"{child}\" refers to \"{parent}\", and so needs ON COMMIT DELETE ROWS too"
            );
        }
    }
    Ok(())
}

impl Editor<'_> {
    /// Gives the session its namespace, unless it has one.
    pub(super) async fn open_temporary(&mut self) -> Flow<()> {
        self.run.check_unrestricted("create temporary table")?;
        if self.schema.temporary.is_some() {
            return Ok(());
        }
        self.require_temporary()?;
        let pid = self.run.backend()?.pid;
        if !self.schema.temporaries.is_empty()
            && let (sessions, 0) = self.run.sessions()?.list(None).await
        {
            // Sessions on two nodes may have one pid, so a namespace with ours may be another's.
            let is_over = |owner: u32| {
                let alike = sessions.iter().filter(|(_, it)| it.pid == owner);
                alike.count() <= usize::from(owner == pid)
            };
            // In transactions of their own, or this one would hold up others that find them too.
            for (&namespace, &pid) in self.schema.temporaries.iter().filter(|it| is_over(*it.1)) {
                let mut settings = Settings::default();
                settings.enter(self.schema.database);
                settings.temporary = Some(Temporary { namespace, pid });
                self.run.sessions()?.discard_temporary_later(&settings);
            }
        }
        let namespace = self.schema.new_oid();
        self.schema.namespaces.0.insert(format!("{PG_TEMP}_{}", namespace.0), namespace);
        self.schema.temporaries.insert(namespace, pid);
        // Its session may use it under any role, and no other may under any.
        let usage = Grant { object: namespace, privilege: Privilege::Usage, role: PUBLIC.into() };
        self.schema.access.grants.insert(usage);
        self.schema.temporary = Some(namespace);
        self.run
            .assign_setting(Assignment::Temporary(Some(Temporary { namespace, pid })), false)?;
        self.finish().await
    }

    pub(super) fn require_temporary(&self) -> Result<()> {
        let hint = "The database's owner can GRANT TEMPORARY on it.";
        let allowed = self.require_privilege(self.schema.database, Privilege::Temporary);
        allowed.map_err(|error| error.with_hint(hint))
    }

    /// `DISCARD TEMP`.
    pub(super) fn close_temporary(&mut self) -> Result<()> {
        self.drop_quietly(self.schema.temporary.into_iter().collect());
        self.run.assign_setting(Assignment::Temporary(None), false)
    }

    fn drop_quietly(&mut self, objects: Vec<Oid>) {
        let objects: Vec<_> = objects.into_iter().map(Object::Whole).collect();
        self.schema.doomed_by(&objects).into_iter().for_each(|(object, _)| self.remove(object));
    }

    pub(super) fn set_on_commit(&mut self, id: Oid, action: OnCommitAction::Type) -> Result<()> {
        if action != OnCommitAction::ONCOMMIT_NOOP && !self.schema.is_temporary(id) {
            bail!(INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
        }
        self.table(id).on_commit = match action {
            OnCommitAction::ONCOMMIT_DROP => OnCommit::Drop,
            OnCommitAction::ONCOMMIT_DELETE_ROWS => OnCommit::DeleteRows,
            _ => OnCommit::PreserveRows,
        };
        Ok(())
    }

    /// Nothing that lasts may need what does not, and no foreign key may link the two.
    pub(super) fn check_lifetimes(&self) -> Result<()> {
        let schema = &self.schema;
        if schema.temporaries.is_empty() {
            return Ok(());
        }
        for edge in schema.dependencies() {
            let [dependent, on] = [edge.dependent, edge.on].map(|it| schema.is_temporary(it.oid()));
            let is_key = || schema.foreign_key(edge.dependent.oid()).is_some();
            if dependent != on && (on || is_key()) {
                let [dependent, on] =
                    [edge.dependent, edge.on].map(|it| schema.describe(it).unwrap_or_default());
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "{dependent} cannot depend on {on}, since only one is temporary"
                );
            }
        }
        Ok(())
    }
}
