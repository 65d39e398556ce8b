//! `CREATE` and `ALTER PUBLICATION`, and `REPLICA IDENTITY`.
//!
//! `publish_expiry` is not PostgreSQL's, so `pg_dump` gets it as a note in the publication's comment.

use std::time::Duration;

use pg_raw_parse::Node;
use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::{
    AlterPublicationStmt, CreatePublicationStmt, DefElem, PublicationObjSpec, PublicationTable,
    ReplicaIdentityStmt,
};
use pg_raw_parse::raw::{AlterPublicationAction as Action, PublicationObjSpecType as Spec};
use shardline_value::{Lsn, Result};

use super::Editor;
use crate::access::Privilege;
use crate::catalog::hint::NO_EXPIRY;
use crate::catalog::{
    Member, Object, Oid, Operation, Publication, ReplicaIdentity, Table, names_in,
};
use crate::execute::Flow;
use crate::feed::position_after;
use crate::parse::lexer::Lexer;
use crate::parse::tree;
use crate::{bail, bind, error, refuse};

const OPERATIONS: [Operation; 4] =
    [Operation::Insert, Operation::Update, Operation::Delete, Operation::Truncate];
/// How long a transaction may stay open after it has taken a table out of a publication.
const TIME_TO_COMMIT: Duration = Duration::from_secs(3600);

impl Editor<'_> {
    pub(super) fn create_publication(&mut self, create: &CreatePublicationStmt) -> Result<()> {
        self.require_privilege(self.schema.database, Privilege::Create)?;
        if create.for_all_tables {
            self.run.require_superuser("create a publication FOR ALL TABLES")?;
        }
        let id = self.schema.new_oid();
        let publication = Publication {
            id,
            name: self.free_publication_name(create.pubname().unwrap_or_default())?,
            has_all_tables: create.for_all_tables,
            operations: OPERATIONS.into(),
            is_via_root: false,
            has_expiry: true,
        };
        self.schema.feed.publications.insert(id, publication);
        self.schema.feed.history.insert(());
        self.schema.access.owners.insert(id, self.caller);
        create.options().iter().try_for_each(|it| self.configure_publication(id, it))?;
        specs(create.pubobjects()).try_for_each(|it| self.add_to_publication(id, it))?;
        self.check_members(id)
    }

    pub(super) fn alter_publication(&mut self, alter: &AlterPublicationStmt) -> Result<()> {
        let name = alter.pubname().unwrap_or_default();
        let id = self.owned(self.schema.publication_named(name)?.id)?;
        alter.options().iter().try_for_each(|it| self.configure_publication(id, it))?;
        if self.publication(id).has_all_tables && !alter.pubobjects().is_empty() {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "publication \"{name}\" is defined as FOR ALL TABLES"
            );
        } else if alter.action == Action::AP_SetObjects {
            self.schema.feed.members.retain(|_, it| it.publication != id);
        }
        for spec in specs(alter.pubobjects()) {
            match alter.action {
                Action::AP_DropObjects => self.drop_from_publication(id, spec)?,
                _ => self.add_to_publication(id, spec)?,
            }
        }
        self.check_members(id)
    }

    pub(super) fn rename_publication(&mut self, id: Oid, name: &str) -> Result<()> {
        self.publication(id).name = self.free_publication_name(name)?;
        Ok(())
    }

    /// Others go on publishing a table until this transaction commits. So the position that is
    /// recorded for its departure must be after that commit.
    pub(super) async fn note_departures(&mut self) -> Flow<()> {
        let mut left = self.schema.departures_since(&self.run.database().schema);
        left.extend(self.schema.note_former_names(&self.run.database().schema));
        let end = match left.is_empty() {
            true => Lsn::default(),
            false => position_after(Box::pin(self.run.txn.commit_within(TIME_TO_COMMIT)).await?),
        };
        self.schema.note_departures(left.into_iter().map(|it| (it, end)));
        Ok(())
    }

    /// Takes the note off a comment, and does what it says.
    pub(super) fn follow_publication_note<'t>(&mut self, id: Oid, comment: &'t str) -> &'t str {
        match (self.schema.feed.publications.get_mut(&id), comment.strip_suffix(NO_EXPIRY)) {
            (Some(publication), Some(own)) => {
                publication.has_expiry = false;
                own
            }
            _ => comment,
        }
    }

    fn publication(&mut self, id: Oid) -> &mut Publication {
        self.schema.feed.publications.get_mut(&id).expect("it was found by its name")
    }

    fn free_publication_name(&self, name: &str) -> Result<String> {
        if self.schema.publication_named(name).is_ok() {
            bail!(DUPLICATE_OBJECT, "publication \"{name}\" already exists");
        }
        Ok(name.into())
    }

    fn configure_publication(&mut self, id: Oid, option: &DefElem) -> Result<()> {
        let publication = self.publication(id);
        match &*tree::parameter_name(option) {
            "publish" => {
                let operation = |word: &String| {
                    let known =
                        OPERATIONS.into_iter().find(|it| it.sql().eq_ignore_ascii_case(word));
                    known.ok_or_else(|| {
                        error!(SYNTAX_ERROR, "unrecognized \"publish\" value: \"{word}\"")
                    })
                };
                let words = names_in(&tree::option_text(option)?);
                publication.operations = words.iter().map(operation).collect::<Result<_>>()?;
            }
            "publish_via_partition_root" => publication.is_via_root = tree::option_is_on(option)?,
            "publish_expiry" => publication.has_expiry = tree::option_is_on(option)?,
            "real_time_order" if tree::option_is_on(option)? => {
                self.schema.feed.without_tickets.remove(&id);
            }
            "real_time_order" => _ = self.schema.feed.without_tickets.insert(id),
            "publish_generated_columns" if tree::option_text(option)? == "none" => {}
            "publish_generated_columns" => crate::refuse!("publishing generated columns"),
            other => bail!(SYNTAX_ERROR, "unrecognized publication parameter: \"{other}\""),
        }
        Ok(())
    }

    fn listed_object(&self, spec: &PublicationObjSpec) -> Result<Oid> {
        match (spec.pubobjtype, spec.pubtable()) {
            (_, Some(table)) => self.schema.relation_named(tree::relation_name(table.relation())?),
            (Spec::PUBLICATIONOBJ_TABLES_IN_CUR_SCHEMA, _) => (self.schema.current_namespace())
                .ok_or_else(|| error!(INVALID_SCHEMA_NAME, "no schema has been selected")),
            _ => self.schema.namespace_named(spec.name().unwrap_or_default()),
        }
    }

    fn add_to_publication(&mut self, publication: Oid, spec: &PublicationObjSpec) -> Result<()> {
        let object = self.listed_object(spec)?;
        let mut member = Member { publication, object, columns: None, filter: None };
        let (kind, name) = self.schema.kind_and_name(object);
        match (spec.pubtable(), self.schema.tables.get(&object)) {
            (Some(listed), Some(table)) if self.schema.is_publishable(table) => {
                self.owned(object)?;
                member.columns = listed_columns(table, listed)?;
                if let Some(text) = self.filter_text(listed) {
                    let defined =
                        self.define(text, Some(table), bind::ROW_FILTER, bind::as_row_filter);
                    member.filter = Some(defined?.0);
                }
            }
            (None, _) if !self.schema.is_temporary(object) => {
                self.run.require_superuser("add a schema to a publication")?
            }
            _ => bail!(INVALID_PARAMETER_VALUE, "cannot add {kind} \"{name}\" to publication"),
        }
        if let Some((id, known)) = self.schema.member_of(publication, object) {
            let is_plain = |it: &Member| it.columns.is_none() && it.filter.is_none();
            let is_repeated = self.run.database().schema.is_newer(id);
            if is_repeated && is_plain(known) && is_plain(&member) {
                return Ok(());
            }
            let own = &self.schema.feed.publications[&publication].name;
            bail!(DUPLICATE_OBJECT, "{kind} \"{name}\" is already member of publication \"{own}\"");
        }
        let id = self.schema.new_oid();
        self.schema.feed.members.insert(id, member);
        Ok(())
    }

    fn filter_text(&self, listed: &PublicationTable) -> Option<&str> {
        tree::present(listed.where_clause())?;
        let mut tokens = Lexer::from_location(self.text, listed.relation()?.location.max(0));
        tokens.find(|token| token.is("where"))?;
        tokens.next();
        Some(tree::expression_text(self.text, tokens, usize::MAX))
    }

    fn drop_from_publication(&mut self, publication: Oid, spec: &PublicationObjSpec) -> Result<()> {
        let object = self.listed_object(spec)?;
        let Some((id, _)) = self.schema.member_of(publication, object) else {
            let (kind, name) = self.schema.kind_and_name(object);
            bail!(UNDEFINED_OBJECT, "{kind} \"{name}\" is not part of the publication")
        };
        self.remove(Object::Whole(id));
        Ok(())
    }

    fn check_members(&self, id: Oid) -> Result<()> {
        let feed = &self.schema.feed;
        for member in feed.members.values().filter(|it| it.publication == id) {
            if let Some(table) = self.schema.tables.get(&member.object)
                && table.partitioning.is_some()
                && (member.columns.is_some() || member.filter.is_some())
                && !feed.publications[&id].is_via_root
            {
                let name = &table.name;
                return Err(error!(
                    INVALID_PARAMETER_VALUE,
                    "cannot use a column list or a WHERE clause for partitioned table \"{name}\""
                )
                .with_hint("Set publish_via_partition_root."));
            }
        }
        Ok(())
    }

    pub(super) fn set_replica_identity(
        &mut self,
        id: Oid,
        set: &ReplicaIdentityStmt,
    ) -> Result<()> {
        let identity = match set.identity_type as u8 {
            b'f' => ReplicaIdentity::Full,
            b'n' => ReplicaIdentity::Nothing,
            b'i' => identity_index(
                self.schema.table(id)?,
                set.name().unwrap_or_default(),
                self.run.is_restoring(),
            )?,
            _ => ReplicaIdentity::PrimaryKey,
        };
        self.schema.feed.identities.insert(id, identity);
        self.schema.feed.identities.retain(|_, it| *it != ReplicaIdentity::PrimaryKey);
        Ok(())
    }
}

fn specs(list: &NodeList) -> impl Iterator<Item = &PublicationObjSpec> {
    list.iter().filter_map(|node| match node {
        Node::PublicationObjSpec(spec) => Some(spec),
        _ => None,
    })
}

fn listed_columns(table: &Table, listed: &PublicationTable) -> Result<Option<Vec<usize>>> {
    let mut columns = Vec::new();
    for name in listed.columns().iter().filter_map(Node::as_str) {
        let column = table.column_named(name)?;
        if table.columns[column].is_generated() {
            refuse!("a generated column in a publication's column list");
        } else if columns.contains(&column) {
            bail!(DUPLICATE_OBJECT, "duplicate column \"{name}\" in publication column list");
        }
        columns.push(column);
    }
    columns.sort_unstable();
    Ok(Some(columns).filter(|it| !it.is_empty()))
}

/// An earlier release has let its columns lose `NOT NULL` afterwards.
fn identity_index(table: &Table, name: &str, is_restoring: bool) -> Result<ReplicaIdentity> {
    let Some(index) = table.all_indexes().find(|it| it.name == name) else {
        bail!(UNDEFINED_OBJECT, "index \"{name}\" for table \"{}\" does not exist", table.name)
    };
    let mut columns = index.columns.iter().map(|&column| &table.columns[column]);
    if columns.clone().any(|it| it.is_derived()) || index.is_deferrable() {
        refuse!("a partial, deferrable or expression index as replica identity");
    } else if !index.is_unique() || !columns.all(|it| it.not_null || is_restoring) {
        bail!(WRONG_OBJECT_TYPE, "replica identity \"{name}\" must be unique and NOT NULL");
    }
    Ok(ReplicaIdentity::Index(index.id))
}
