//! The definition of a table.
//!
//! A column keeps its position for ever, even once dropped, so rows need no rewriting when columns
//! come and go. The key that rows are stored under always includes the distribution column.

use serde::{Deserialize, Serialize};
use shardline_store::Space;
use shardline_value::{Result, Type, Value};

use super::{BucketWidth, Definition, Oid, PartitionOf, Partitioning, Placement, Unit, View};
use crate::{Column, error};

/// The name of a dropped column that no user ever saw. Any other dropped column has none.
const ONCE_HIDDEN: &str = "\0hidden";

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Table {
    pub id: Oid,
    pub name: String,
    pub namespace: Oid,
    pub columns: Vec<Attribute>,
    pub space: Space,
    /// The columns that rows are stored under: the primary key if it can serve, else a made-up one.
    pub key: Vec<usize>,
    pub distribution: Distribution,
    pub indexes: Vec<Index>,
    /// Those of kinds that this engine lacks. They have no entries, and are kept only to be shown.
    pub unused_indexes: Vec<Index>,
    pub checks: Vec<Check>,
    pub foreign_keys: Vec<ForeignKey>,
    pub on_commit: OnCommit,
    pub partitioning: Option<Partitioning>,
    pub partition_of: Option<PartitionOf>,
    /// A materialized view is a table that only `REFRESH` writes.
    pub materialized: Option<Materialized>,
    /// After `DISABLE TRIGGER ALL`, its writes neither check foreign keys nor set off their actions.
    /// See [`Schema::enforces`](super::Schema::enforces) for the exceptions.
    pub ignores_foreign_keys: bool,
    pub expiry: Option<Expiry>,
}

/// Its `ttl_expiration_expression`: the time after which a row is deleted in the background.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Expiry {
    pub id: Oid,
    pub expression: Definition,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Materialized {
    pub query: Definition,
    /// What the query itself calls the columns.
    pub query_names: Vec<String>,
    pub is_populated: bool,
}

/// What becomes of a temporary table at the end of each transaction.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub enum OnCommit {
    #[default]
    PreserveRows,
    DeleteRows,
    Drop,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Distribution {
    /// By the first column of the key, whichever that is.
    Default,
    By(usize, BucketWidth),
    /// A whole copy on every node, in the catalog.
    Reference,
}

/// A column of a table.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Attribute {
    pub name: String,
    pub ty: Type,
    pub not_null: bool,
    pub default: Option<Definition>,
    /// For a generated column, or the hidden one of an index, what it is worked out from.
    pub derivation: Option<Definition>,
    pub identity: Option<Identity>,
    /// Its value in rows that were written before it was added.
    pub missing: Value,
    pub presence: Presence,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Identity {
    Always,
    ByDefault,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Presence {
    Visible,
    /// The random id that tells apart the rows of a table without a primary key.
    RowId,
    Dropped,
    /// Kept equal to an index's expression.
    Derived,
    /// The same for an index's `WHERE`, but NULL where that is false.
    /// Those rows have entries too.
    Condition,
    /// As `Condition`, for an index that holds only the rows in which it is true. Since cluster version 4.
    Predicate,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Index {
    pub id: Oid,
    pub name: String,
    pub kind: IndexKind,
    pub deferral: Deferral,
    /// Until it is, it may lack entries. Writers maintain it, but nothing may rely on it.
    pub is_valid: bool,
    /// For `NULLS NOT DISTINCT`, how many of the first columns have NULLs that count as equal.
    pub clashing_nulls: usize,
    pub columns: Vec<usize>,
    /// Where its entries are. `None` if it is the table's own key.
    pub space: Option<Space>,
    /// How each element was declared. None of it changes an answer, so it is only shown.
    pub options: Vec<ElementOptions>,
    /// The columns of `INCLUDE`. They too are only shown: every entry leads to its whole row.
    pub included: Vec<usize>,
    /// The access method, as in `USING btree`.
    pub method: String,
    /// For an exclusion constraint, the operator of each element: no two rows may satisfy them all.
    pub exclusion: Vec<String>,
}

#[derive(Clone, Debug, Default, Deserialize, PartialEq, Serialize)]
pub struct ElementOptions {
    pub is_descending: bool,
    pub nulls_first: bool,
    pub operator_class: Option<String>,
    pub collation: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum IndexKind {
    PrimaryKey,
    UniqueConstraint,
    Unique,
    /// Not unique, and global because nothing has spoken against that. See [`super::Placement`].
    Plain,
    /// Not unique. Since cluster version 4.
    Placed(Placement),
    /// GIN. It is local, and has an entry for each of a row's [terms](shardline_value::terms).
    /// Since cluster version 4.
    Inverted,
}

impl IndexKind {
    pub fn allows_duplicates(self) -> bool {
        matches!(self, IndexKind::Plain | IndexKind::Placed(_) | IndexKind::Inverted)
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Check {
    pub id: Oid,
    pub name: String,
    pub condition: Definition,
    /// It is not if it was added `NOT VALID`, so that older rows may break it.
    pub is_valid: bool,
    pub columns: Vec<usize>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ForeignKey {
    pub id: Oid,
    pub name: String,
    pub columns: Vec<usize>,
    pub parent: Oid,
    pub parent_columns: Vec<usize>,
    /// The unique index of the parent that has those columns.
    pub parent_index: Oid,
    pub on_delete: Reaction,
    pub on_update: Reaction,
    /// As for a [`Check`].
    pub is_valid: bool,
    pub deferral: Deferral,
    /// `MATCH FULL`: its columns must be all NULL, or none.
    pub matches_full: bool,
    /// Which of `columns` a delete sets to NULL or their defaults, if not all.
    pub set_on_delete: Vec<usize>,
}

/// A table's part in a foreign key: to check its new rows, or to act on those that it loses.
///
/// Since cluster version 3.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
pub enum KeyEnd {
    Child(Oid),
    Parent(Oid),
}

/// Whether a constraint may be checked at the end of the transaction, and whether it is at first.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
pub enum Deferral {
    #[default]
    Never,
    InitiallyImmediate,
    InitiallyDeferred,
}

impl Deferral {
    pub fn new(is_deferrable: bool, is_deferred: bool) -> Deferral {
        match (is_deferrable, is_deferred) {
            (_, true) => Deferral::InitiallyDeferred,
            (true, false) => Deferral::InitiallyImmediate,
            (false, false) => Deferral::Never,
        }
    }

    /// As it follows a constraint's definition.
    pub fn sql(self) -> &'static str {
        match self {
            Deferral::Never => "",
            Deferral::InitiallyImmediate => " DEFERRABLE",
            Deferral::InitiallyDeferred => " DEFERRABLE INITIALLY DEFERRED",
        }
    }
}

/// What becomes of rows when the key that they refer to goes away.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Reaction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

impl Attribute {
    pub fn new(name: &str, ty: Type) -> Attribute {
        Attribute {
            name: name.into(),
            ty,
            not_null: false,
            default: None,
            derivation: None,
            identity: None,
            missing: Value::Null,
            presence: Presence::Visible,
        }
    }

    pub fn is_derived(&self) -> bool {
        self.presence == Presence::Derived || self.is_condition()
    }

    /// Whether it stands for the `WHERE` of an index.
    pub fn is_condition(&self) -> bool {
        matches!(self.presence, Presence::Condition | Presence::Predicate)
    }

    pub fn index_expression(&self) -> Option<&Definition> {
        self.derivation.as_ref().filter(|_| self.is_derived())
    }

    /// Whether an inverted index can hold it.
    pub fn has_terms(&self) -> bool {
        self.ty.base() == Type::JSONB || self.ty.element().is_some()
    }

    pub fn is_generated(&self) -> bool {
        self.presence == Presence::Visible && self.derivation.is_some()
    }

    /// Whether it is or was a user's. Only those have a number, and count towards a table's limit.
    pub fn is_numbered(&self) -> bool {
        self.presence == Presence::Visible
            || self.presence == Presence::Dropped && self.name != ONCE_HIDDEN
    }

    pub fn retire(&mut self) {
        let name = if self.is_numbered() { "" } else { ONCE_HIDDEN };
        *self = Attribute { presence: Presence::Dropped, ..Attribute::new(name, self.ty) };
    }
}

impl ForeignKey {
    /// Whether it changes rows when their parent goes.
    pub fn acts(&self) -> bool {
        [self.on_delete, self.on_update]
            .iter()
            .any(|it| !matches!(it, Reaction::NoAction | Reaction::Restrict))
    }

    pub fn reaction(&self, is_deleted: bool) -> Reaction {
        if is_deleted { self.on_delete } else { self.on_update }
    }
}

impl Index {
    /// Whether it is unique at every moment. The entries of a deferrable one may repeat.
    pub fn is_unique(&self) -> bool {
        !self.kind.allows_duplicates() && !self.is_deferrable()
    }

    /// Whether each entry is present just when its row is, and ends with the row's key. An insert of
    /// one then fails only if that of its row does.
    pub fn mirrors_rows(&self) -> bool {
        self.is_valid && self.kind.allows_duplicates() && !self.excludes()
    }

    pub fn is_local(&self) -> bool {
        matches!(self.kind, IndexKind::Placed(Placement::Local) | IndexKind::Inverted)
    }

    pub fn is_inverted(&self) -> bool {
        self.kind == IndexKind::Inverted
    }

    pub fn is_deferrable(&self) -> bool {
        self.deferral != Deferral::Never
    }

    pub fn is_constraint(&self) -> bool {
        matches!(self.kind, IndexKind::PrimaryKey | IndexKind::UniqueConstraint) || self.excludes()
    }

    pub fn excludes(&self) -> bool {
        !self.exclusion.is_empty()
    }

    /// Whether it has just these columns, in any order.
    pub fn is_on(&self, columns: &[usize]) -> bool {
        self.columns.iter().all(|column| columns.contains(column))
            && columns.iter().all(|column| self.columns.contains(column))
    }
}

impl Table {
    /// What is worked out from each row: generated columns, indexes' expressions and the partition key.
    pub fn derivations(&self) -> impl Iterator<Item = &Definition> {
        let key = self.partitioning.iter().flat_map(|it| &it.key);
        self.columns.iter().flat_map(|it| &it.derivation).chain(key)
    }

    /// The generated and hidden columns that a backup saves, each with a name that a restore knows it
    /// by. A function may be called immutable and still give another value, as in another time zone.
    pub fn saved_derivations(&self) -> Vec<(usize, String)> {
        let generated = self.visible_columns().map(|(position, it)| (position, it.name.clone()));
        let hidden = self.indexes.iter().filter(|index| index.is_valid).flat_map(|index| {
            let hash = shardline_value::key::distribution_hash(&Value::from(&*index.name));
            let columns = index.columns.iter().enumerate();
            columns.filter(|it| self.columns[*it.1].is_derived()).map(move |(number, &position)| {
                let mut names = (0..).map(|it| format!("index_{hash:x}_{number}_{it}"));
                (position, names.find(|it| self.column_named(it).is_err()).unwrap_or_default())
            })
        });
        let calls_function = |position: usize| {
            self.columns[position].derivation.as_ref().is_some_and(|it| !it.inlined.is_empty())
        };
        generated.chain(hidden).filter(|it| calls_function(it.0)).collect()
    }

    /// It has no key until it is laid out.
    pub fn new(id: Oid, namespace: Oid, name: &str, space: Space) -> Table {
        Table {
            id,
            name: name.into(),
            namespace,
            columns: Vec::new(),
            space,
            key: Vec::new(),
            distribution: Distribution::Default,
            indexes: Vec::new(),
            unused_indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            on_commit: OnCommit::default(),
            partitioning: None,
            partition_of: None,
            materialized: None,
            ignores_foreign_keys: false,
            expiry: None,
        }
    }

    /// A view's columns, for binding a write that its triggers carry out. Nothing is stored in it.
    pub fn standing_for(view: &View) -> Table {
        let columns = view.columns.iter().map(|it| Attribute::new(&it.name, it.ty)).collect();
        Table { columns, ..Table::new(view.id, view.namespace, &view.name, Space(0)) }
    }

    /// For a materialized view, the view whose rows it keeps.
    pub fn as_view(&self) -> Option<View> {
        let Materialized { query, query_names, .. } = self.materialized.clone()?;
        let (id, name, namespace, columns) =
            (self.id, self.name.clone(), self.namespace, self.row_type());
        Some(View {
            id,
            name,
            namespace,
            columns,
            query,
            query_names,
            check_option: None,
            is_invoker: false,
        })
    }

    pub fn all_indexes(&self) -> impl Iterator<Item = &Index> {
        self.indexes.iter().chain(&self.unused_indexes)
    }

    /// `None` for a reference table.
    pub fn distribution_column(&self) -> Option<usize> {
        match self.distribution {
            Distribution::Default => self.key.first().copied(),
            Distribution::By(column, _) => Some(column),
            Distribution::Reference => None,
        }
    }

    /// How the values of a column are grouped for hashing, in the rows and in any index that starts with it.
    pub fn bucket_width(&self, column: usize) -> BucketWidth {
        match self.distribution {
            Distribution::By(own, width) if own == column => width,
            Distribution::By(..) | Distribution::Default | Distribution::Reference => {
                BucketWidth::ONE
            }
        }
    }

    /// Whether a range of a column may well cover few values, or few buckets.
    pub fn is_countable(&self, column: usize) -> bool {
        matches!(Unit::of(self.columns[column].ty), Some(Unit::One | Unit::Day))
            || self.bucket_width(column) != BucketWidth::ONE
    }

    /// Whether an escrow claim could change a column, as far as its definition tells.
    pub fn is_counter(&self, column: usize) -> bool {
        let ty = self.columns[column].ty;
        (ty.is_integer() || ty.base() == Type::NUMERIC) && !self.key.contains(&column)
    }

    pub fn is_reference(&self) -> bool {
        self.distribution == Distribution::Reference
    }

    /// The columns that users see, with their positions.
    pub fn visible_columns(&self) -> impl Iterator<Item = (usize, &Attribute)> {
        self.columns.iter().enumerate().filter(|(_, column)| column.presence == Presence::Visible)
    }

    pub fn row_type(&self) -> Vec<Column> {
        self.visible_columns().map(|(_, c)| Column { name: c.name.clone(), ty: c.ty }).collect()
    }

    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.visible_columns().find(|(_, column)| column.name == name).map(|(position, _)| position)
    }

    pub fn column_named(&self, name: &str) -> Result<usize> {
        self.find_column(name).ok_or_else(|| {
            error!(
                UNDEFINED_COLUMN,
                "column \"{name}\" of relation \"{}\" does not exist", self.name
            )
        })
    }

    pub fn column_names(&self, columns: &[usize]) -> Vec<&str> {
        columns.iter().map(|&column| self.columns[column].name.as_str()).collect()
    }

    /// The columns that an index was defined with, and the one that stands for its `WHERE`.
    pub fn index_parts<'i>(&self, index: &'i Index) -> (&'i [usize], Option<usize>) {
        match &index.columns[..] {
            [rest @ .., last] if self.columns[*last].is_condition() => (rest, Some(*last)),
            all => (all, None),
        }
    }

    /// The column that is true in the rows that an index holds, unless it holds them all.
    pub fn predicate_column(&self, index: &Index) -> Option<usize> {
        index.columns.last().copied().filter(|&it| self.columns[it].presence == Presence::Predicate)
    }

    pub fn has_entry(&self, index: &Index, row: &[Value]) -> bool {
        self.predicate_column(index).is_none_or(|column| !row[column].is_null())
    }

    pub fn row_id(&self) -> Option<usize> {
        self.columns.iter().position(|column| column.presence == Presence::RowId)
    }

    pub fn primary_key(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.kind == IndexKind::PrimaryKey)
    }

    /// Whether an index keeps each entry on the same partition as its row.
    pub fn is_beside_rows(&self, index: &Index) -> bool {
        self.routing_column(index) == self.distribution_column()
    }

    /// The column whose value tells which partition to ask about a key of this index.
    pub fn routing_column(&self, index: &Index) -> Option<usize> {
        let column = self.distribution_column()?;
        Some(if index.space.is_some() && !index.is_local() { index.columns[0] } else { column })
    }

    pub fn spaces(&self) -> impl Iterator<Item = Space> {
        self.indexes.iter().filter_map(|index| index.space).chain([self.space])
    }

    pub fn constraints(&self) -> impl Iterator<Item = (Oid, &str)> {
        let keys = self.indexes.iter().filter(|index| index.is_constraint());
        (keys.map(|index| (index.id, &*index.name)))
            .chain(self.checks.iter().map(|check| (check.id, &*check.name)))
            .chain(self.foreign_keys.iter().map(|key| (key.id, &*key.name)))
    }

    pub fn is_valid(&self, constraint: Oid) -> bool {
        self.checks.iter().all(|check| check.id != constraint || check.is_valid)
            && self.foreign_keys.iter().all(|key| key.id != constraint || key.is_valid)
    }

    pub fn has_constraint(&self, name: &str) -> bool {
        self.constraints().any(|(_, own)| own == name)
    }

    pub fn constraint_named(&self, name: &str) -> Result<Oid> {
        self.constraints().find(|&(_, own)| own == name).map(|(id, _)| id).ok_or_else(|| {
            error!(
                UNDEFINED_OBJECT,
                "constraint \"{name}\" of relation \"{}\" does not exist", self.name
            )
        })
    }
}
