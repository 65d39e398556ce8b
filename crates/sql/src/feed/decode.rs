//! What some publications make of events, under one version of the schema.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use shardline_value::{Context, Lsn, Result, SqlError, Type};

use super::page::{Selection, Share};
use super::switch::StandIn;
use crate::cache::{Database, Relation};
use crate::catalog::{Oid, Operation, Publication, Published, Table};
use crate::execute::{Frame, Row};
use crate::plan::{Comparison, Expr, Op};
use crate::system::{NameOf, layout_as_names, show_names};
use crate::{bind, error};

/// What a subscriber is told, as in `pgoutput`.
pub enum FeedMessage {
    /// With the LSN of the commit.
    Begin(Lsn),
    Commit(Lsn),
    /// An insert has no `old`, and a delete no `new`.
    Row {
        relation: Rc<FeedRelation>,
        old: Option<Row>,
        new: Option<Row>,
    },
    Truncate {
        relations: Vec<Rc<FeedRelation>>,
        restarts_sequences: bool,
        cascades: bool,
    },
    Message {
        prefix: String,
        content: Vec<u8>,
    },
}

/// A subscriber is to be told of each new one, even if it equals the last.
#[derive(PartialEq)]
pub struct FeedRelation {
    pub id: u32,
    pub namespace: String,
    pub name: String,
    /// As in `pg_class.relreplident`.
    pub identity: u8,
    pub columns: Vec<FeedColumn>,
    /// Those of it and the tables above it that had row security when its rows were changed.
    pub secured: Vec<u32>,
}

#[derive(PartialEq)]
pub struct FeedColumn {
    pub name: String,
    pub ty: Type,
    pub is_identity: bool,
    /// Whether its values are names in place of OIDs, and so can be sent only as text.
    pub has_names: bool,
    /// For a type that is not built in, the namespace and the name of that or of a domain's base.
    pub type_name: Option<(String, String)>,
}

pub struct Decoder {
    database: Rc<Database>,
    /// By the table that holds the rows.
    tables: BTreeMap<Oid, Sent>,
}

/// How the rows of one table are sent.
struct Sent {
    stored: Rc<Relation>,
    shown: Rc<FeedRelation>,
    /// The stored column for each shown one.
    columns: Vec<usize>,
    /// The shown columns of types such as `regclass`, whose OIDs would mean nothing to a subscriber.
    /// `None` is for rows that have such fields.
    named: Vec<(usize, Option<NameOf>)>,
    /// A row is sent if any of them takes it.
    rules: Vec<Rule>,
}

/// One publication's.
struct Rule {
    operations: Vec<Operation>,
    has_expiry: bool,
    /// Over the stored row, which must pass them all.
    filters: Vec<Expr>,
    /// The error for a row that passes them, if it cannot be sent.
    doubt: Option<SqlError>,
}

/// How a publication has a table, with the stand-in that it comes from, if any.
type Source<'a> = (Published<'a>, Option<&'a StandIn>);

fn root_of<'a>((_, stand_in): &Source<'a>) -> Option<&'a (Oid, String, String)> {
    (*stand_in)?.root.as_ref()
}

/// The table that it sends the rows as.
fn sent_as(source: &Source) -> Oid {
    root_of(source).map_or(source.0.shown_as.id, |root| root.0)
}

impl Decoder {
    /// A publication that does not exist in this version of the schema has no tables. Any other
    /// may send a table as `stand_in` says. If the column lists for a table differ, `mended` gives the
    /// names on which they have come to agree since, if they have.
    pub fn new(
        database: Rc<Database>,
        publications: &[Oid],
        stand_in: impl Fn(&Database, &Table, &Published) -> Result<Vec<StandIn>>,
        mended: impl Fn(Oid) -> Result<Option<Vec<String>>>,
    ) -> Result<Decoder> {
        let (schema, mut tables) = (&database.schema, BTreeMap::new());
        for table in schema.tables.values() {
            let (mut all, mut others) = (Vec::new(), Vec::new());
            for published in schema.publications_of(table) {
                match publications.contains(&published.publication.id) {
                    true => all.push((published, None)),
                    false => others.extend(stand_in(&database, table, &published)?),
                }
            }
            for stand_in @ StandIn { publication, member, .. } in &others {
                let shown_as = schema.table(member.object)?;
                let other =
                    (Published { publication, shown_as, member: Some(member) }, Some(stand_in));
                let shape = |source @ (it, _): &Source| {
                    (sent_as(source), it.shown_as.published_columns(it.member))
                };
                // One that goes by a higher table stays, whichever of them comes first.
                all.retain(|it| {
                    shape(it) == shape(&other) || it.1.is_some() && shape(it).0 != shape(&other).0
                });
                all.push(other);
            }
            all.retain(|(it, _)| it.publication.is_via_root || table.partitioning.is_none());
            // As in PostgreSQL, the publications that go by the highest table give the name, the
            // columns and the filters. Stand-ins are ranked by today's tree, which may have other levels.
            let targets = Vec::from_iter(all.iter().map(sent_as));
            let depth = |source: &Source| match source.1 {
                Some(it) if it.above.iter().any(|id| targets.contains(id)) => usize::MAX,
                Some(StandIn { root: Some(_), .. }) => 0,
                _ => schema.ancestry(source.0.shown_as).count(),
            };
            let Some(least) = all.iter().map(depth).min() else { continue };
            let lower = Vec::from_iter(all.extract_if(.., |it| depth(it) > least));
            let mut sent = Sent::new(&database, table, &all, &mended)?;
            sent.add_operations_of(lower.iter().map(|it| it.0.publication));
            tables.insert(table.id, sent);
        }
        Ok(Decoder { database, tables })
    }

    /// Keeps the descriptions that still hold. A table that has left the publications and come back
    /// gets a new one, or PostgreSQL would apply its changes without waiting for the new copy.
    pub fn following(mut self, earlier: Option<&Decoder>) -> Decoder {
        let earlier = earlier.into_iter().flat_map(|it| it.tables.values());
        let mut known = BTreeMap::from_iter(earlier.map(|it| (it.shown.id, it.shown.clone())));
        for Sent { shown, .. } in self.tables.values_mut() {
            match known.get(&shown.id) {
                Some(same) if same == shown => *shown = same.clone(),
                _ => _ = known.insert(shown.id, shown.clone()),
            }
        }
        self
    }

    pub fn selection(&self) -> Selection {
        Selection(self.tables.iter().map(|(&id, sent)| (id, sent.share())).collect())
    }

    /// Whether an update of this table may be sent as a delete and an insert.
    pub fn takes_halves(&self, table: Oid) -> bool {
        let takes = |it| self.tables.get(&table).is_some_and(|sent| sent.takes(it));
        takes(Operation::Delete) && takes(Operation::Insert)
    }

    /// Takes the stored key and row from before a change, and from after.
    pub fn row(
        &self,
        table: Oid,
        operation: Operation,
        versions: [Option<(&[u8], &[u8])>; 2],
        is_expiry: bool,
    ) -> Result<Option<FeedMessage>> {
        let Some(sent) = self.tables.get(&table) else { return Ok(None) };
        // An update that takes a row into the filter is an insert, and one that takes it out a delete.
        let is_expired = is_expiry && operation == Operation::Delete;
        let [old, new] = versions.map(|it| {
            it.map_or(Ok(None), |(key, row)| sent.values(operation, is_expired, key, row))
        });
        let (mut old, mut new, relation) = (old?, new?, sent.shown.clone());
        for row in old.iter_mut().chain(&mut new) {
            for &(column, name_of) in &sent.named {
                row[column] = match name_of {
                    Some(name_of) => name_of.of(&self.database, &row[column])?,
                    None => show_names(&self.database, &row[column])?,
                };
            }
        }
        Ok((old.is_some() || new.is_some()).then_some(FeedMessage::Row { relation, old, new }))
    }

    pub fn message(&self, database: Oid, prefix: &str, content: &[u8]) -> Option<FeedMessage> {
        (database == self.database.schema.database)
            .then(|| FeedMessage::Message { prefix: prefix.into(), content: content.into() })
    }

    pub fn truncate(
        &self,
        tables: &[Oid],
        restarts_sequences: bool,
        cascades: bool,
    ) -> Option<FeedMessage> {
        let sent =
            tables.iter().filter_map(|id| self.tables.get(id).filter(|it| it.shown.id == id.0));
        let sent = sent.filter(|it| it.takes(Operation::Truncate));
        let relations = Vec::from_iter(sent.map(|it| it.shown.clone()));
        (!relations.is_empty()).then_some(FeedMessage::Truncate {
            relations,
            restarts_sequences,
            cascades,
        })
    }
}

impl Sent {
    fn new(
        database: &Database,
        table: &Table,
        all: &[Source],
        mended: impl Fn(Oid) -> Result<Option<Vec<String>>>,
    ) -> Result<Sent> {
        let (schema, shown) = (&database.schema, all[0].0.shown_as);
        let lists = Vec::from_iter(all.iter().map(|(it, _)| shown.published_columns(it.member)));
        let (mut listed, mut clash) = (lists[0].clone(), None);
        // The stream has to pass this state, so only a row can fail, and only until the lists agree.
        if lists.iter().any(|it| *it != listed) {
            let agreed = mended(shown.id)?;
            listed = Vec::from_iter(BTreeSet::from_iter(lists.concat()));
            listed.retain(|at| {
                lists.iter().all(|it| it.contains(at))
                    || agreed.as_ref().is_some_and(|it| it.contains(&shown.columns[*at].name))
            });
            clash = agreed.is_none().then(|| {
                let what = format!("using different column lists for table \"{}\"", shown.name);
                SqlError::unsupported(what).with_hint("Give the publications the same list.")
            });
        }
        let stored_as = |column: usize| table.find_column(&shown.columns[column].name);
        let rule = |(it, stand_in): &Source| {
            let others = stand_in.iter().flat_map(|it| &it.filters);
            Ok(Rule {
                operations: it.publication.operations.clone(),
                has_expiry: it.publication.has_expiry,
                filters: filter_over(database, table, it)?.iter().chain(others).cloned().collect(),
                doubt: stand_in.and_then(|it| it.doubt.clone()).or(clash.clone()),
            })
        };
        // A partitioned table without an identity of its own goes by that of each partition.
        let keyed = if schema.identity_columns(shown).is_empty() { table } else { shown };
        let identity = schema.identity_columns(keyed);
        let columns = listed.iter().map(|&column| {
            let (name, ty) = (shown.columns[column].name.clone(), shown.columns[column].ty);
            let is_identity = keyed.column_names(&identity).contains(&&*name);
            let has_names = NameOf::for_type(ty).is_some()
                || schema.layout(ty).is_ok_and(|it| layout_as_names(&it) != it);
            FeedColumn { name, ty, is_identity, has_names, type_name: type_name(database, ty) }
        });
        let own = || (shown.id, schema.namespace_name(shown.namespace).into(), shown.name.clone());
        let (Oid(id), namespace, name) = root_of(&all[0]).cloned().unwrap_or_else(own);
        let relation = FeedRelation {
            id,
            namespace,
            name,
            identity: schema.replica_identity(keyed.id).letter().as_bytes()[0],
            columns: columns.collect(),
            secured: (schema.ancestry(table).filter(|it| schema.access.secured.contains(&it.id)))
                .map(|it| it.id.0)
                .collect(),
        };
        let columns = listed.into_iter().map(stored_as).collect::<Option<_>>();
        let named = relation.columns.iter().enumerate().filter(|(_, it)| it.has_names);
        Ok(Sent {
            named: named.map(|(at, it)| (at, NameOf::for_type(it.ty))).collect(),
            stored: database.relation(table.id)?,
            shown: Rc::new(relation),
            columns: columns.ok_or_else(|| SqlError::internal("a partition lacks a column"))?,
            rules: all.iter().map(rule).collect::<Result<_>>()?,
        })
    }

    /// For the publications that go by a lower table. What only they have is sent with no filter.
    fn add_operations_of<'a>(&mut self, lower: impl Iterator<Item = &'a Publication>) {
        let rules = lower.map(|publication| Rule {
            operations: publication
                .operations
                .iter()
                .copied()
                .filter(|&it| !self.takes(it))
                .collect(),
            has_expiry: publication.has_expiry && self.rules.iter().any(|it| it.has_expiry),
            filters: Vec::new(),
            doubt: None,
        });
        let rules = Vec::from_iter(rules.filter(|it| !it.operations.is_empty()));
        self.rules.extend(rules);
    }

    fn takes(&self, operation: Operation) -> bool {
        self.rules.iter().any(|it| it.operations.contains(&operation))
    }

    /// `None` if no publication takes the row.
    fn values(
        &self,
        operation: Operation,
        is_expired: bool,
        key: &[u8],
        row: &[u8],
    ) -> Result<Option<Row>> {
        let (mut values, mut doubt) = (self.stored.decode_whole(key, row), None);
        for rule in &self.rules {
            let passes = || {
                let context = RefCell::new(Context::default());
                Frame::new(&context, Vec::new()).holds(&rule.filters, &values)
            };
            if rule.operations.contains(&operation)
                && (rule.has_expiry || !is_expired)
                && (rule.filters.is_empty() || passes()?)
            {
                if rule.doubt.is_some() {
                    doubt = rule.doubt.as_ref();
                    continue;
                } else if self.columns.iter().copied().eq(0..values.len()) {
                    return Ok(Some(values));
                }
                let shown = self.columns.iter().map(|&column| std::mem::take(&mut values[column]));
                return Ok(Some(shown.collect()));
            }
        }
        doubt.cloned().map_or(Ok(None), Err)
    }

    /// The share that its filter confines it to.
    fn share(&self) -> Option<Share> {
        let [Rule { filters, .. }] = &self.rules[..] else { return None };
        let (share, Comparison::Equal, number) = filters.first()?.readings().next()? else {
            return None;
        };
        let [column, count] = arguments(share, "shardline_share")? else { return None };
        let constant = |it: &Expr| match it {
            Expr::Constant(value) => u32::try_from(value.as_int()?).ok(),
            _ => None,
        };
        let is_placed_by = column.as_column()? == self.stored.table.distribution_column()?;
        is_placed_by.then_some(Share { number: constant(number)?, count: constant(count)? })
    }
}

/// A publication's row filter, over the rows of the table that stores them.
pub(super) fn filter_over(
    database: &Database,
    table: &Table,
    by: &Published,
) -> Result<Option<Expr>> {
    let Some(filter) = by.member.and_then(|it| it.filter.as_ref()) else { return Ok(None) };
    let stored_as = |column: usize| table.find_column(&by.shown_as.columns[column].name);
    let filter = bind::row_filter(database, by.shown_as, filter)?;
    Ok(Some(filter.with_columns(|column| stored_as(column).map_or(Expr::NULL, Expr::Column))))
}

/// Each share would be sent the whole table's `TRUNCATE`, and one that is behind would wipe the later rows of the others.
pub(crate) fn check_truncate(database: &Database, tables: &[Oid]) -> Result<()> {
    let is_share = |it: &Expr| arguments(it, "shardline_share").is_some();
    for table in tables.iter().filter_map(|id| database.schema.tables.get(id)) {
        for by in database.schema.publications_of(table) {
            if by.shown_as.id == table.id
                && by.publication.operations.contains(&Operation::Truncate)
                && filter_over(database, table, &by)?.is_some_and(|it| it.contains(&is_share))
            {
                return Err(error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot truncate table \"{}\" because publication \"{}\" has a share of it",
                    table.name,
                    by.publication.name
                )
                .with_detail("Its subscriber would also delete the later rows of the other shares.")
                .with_hint("Use DELETE, or leave truncate out of the option publish."));
            }
        }
    }
    Ok(())
}

fn arguments<'a>(call: &'a Expr, name: &str) -> Option<&'a [Expr]> {
    match call {
        Expr::Apply(Op::Function(function), arguments) if function.name() == name => {
            Some(arguments)
        }
        _ => None,
    }
}

fn type_name(database: &Database, ty: Type) -> Option<(String, String)> {
    /// PostgreSQL's subscribers know the types below this OID.
    const FIRST_UNKNOWN: u32 = 10_000;
    let (schema, element) = (&database.schema, ty.element().unwrap_or(ty));
    let (namespace, name) = match schema.types.get(&Oid(element.oid())) {
        _ if ty.declared_oid() < FIRST_UNKNOWN => return None,
        Some(it) => (schema.namespace_name(it.namespace), &*it.name),
        None if let Some(table) = schema.tables.get(&Oid(element.oid())) => {
            (schema.namespace_name(table.namespace), &*table.name)
        }
        None => ("", element.name()),
    };
    Some((namespace.into(), if ty == element { name.into() } else { format!("_{name}") }))
}
