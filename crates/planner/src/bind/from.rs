//! The items of `FROM`, and the joins between them.

use std::mem::take;

use pg_raw_parse::Node;
use pg_raw_parse::list::NodeList;
use pg_raw_parse::nodes::{Alias, JoinExpr, RangeFunction, RangeTableSample, RangeVar};
use pg_raw_parse::raw::JoinType;
use shardline_store::Mode;
use shardline_value::{Coercion, Result, Type, resolve_aggregate};

use super::scope::{Name, table_names};
use super::{Binder, Rows, Typed};
use crate::access::{ColumnUse, Need, Privilege};
use crate::catalog::{Binding, Oid, PolicyCommand, Schema, Table, View, no_such_relation};
use crate::parse::tree;
use crate::plan::{AggregateCall, Expr, Join, JoinKind, Op, Operator, Plan, Slot, Window};
use crate::{Column, bail, error, refuse, system};

/// The alias under which `shardline backup` also sees the hidden columns that it saves.
const STORED: &str = "shardline_stored";

/// A plan, and the names by which its columns are known.
pub struct Source {
    pub plan: Plan,
    pub names: Vec<Name>,
}

impl Source {
    fn new(rows: Rows, table: Option<&str>) -> Source {
        let rows = rows.settled();
        let columns = rows.columns.iter().zip(rows.outputs());
        let names = columns.map(|(column, value)| Name::new(table, &column.name, value)).collect();
        Source { plan: rows.plan, names }
    }

    fn of_relation(mut self, id: Oid) -> Source {
        self.names.iter_mut().for_each(|name| name.relation = Some(id));
        self
    }

    /// For the rows of a view or a sequence.
    fn granted(rows: Rows, id: Oid, name: &str) -> Source {
        let Source { plan, names } = Source::new(rows, Some(name));
        let names = names.into_iter().enumerate().map(|(at, it)| it.in_relation(id, at));
        Source { plan, names: names.collect() }
    }

    /// For a side of an outer join. A row that is left out must be told from one of NULLs.
    fn optional(mut self, schema: &Schema) -> Source {
        let marker = never_null_column(schema, &self.plan).unwrap_or(self.plan.width);
        if marker == self.plan.width {
            match &mut self.plan.operator {
                Operator::Project(exprs) => exprs.push(Expr::constant(true)),
                Operator::Aggregate(aggregation) => aggregation.calls.push(AggregateCall {
                    aggregate: resolve_aggregate("count", &[]).expect("it is built in").routine,
                    arguments: 0..0,
                    filter: None,
                    is_distinct: false,
                    order: Vec::new(),
                }),
                _ => {
                    let row = (0..marker).map(Expr::Column).chain([Expr::constant(true)]);
                    self.plan = self.plan.project(row.collect());
                }
            }
            self.plan.width = marker + 1;
        }
        self.names.iter_mut().for_each(|it| _ = it.marker.get_or_insert(Expr::Column(marker)));
        self
    }

    fn aliased(mut self, alias: Option<&Alias>) -> Result<Source> {
        let Some(alias) = alias else { return Ok(self) };
        let (table, columns) =
            (alias.aliasname().unwrap_or_default(), tree::names(alias.colnames()));
        self.names.retain(|name| !name.is_merged);
        if columns.len() > self.names.len() {
            let (has, given) = (self.names.len(), columns.len());
            bail!(
                INVALID_COLUMN_REFERENCE,
                "table \"{table}\" has {has} columns available but {given} columns specified"
            );
        }
        for name in &mut self.names {
            (name.table, name.relation, name.marker) = (Some(table.into()), None, None);
        }
        self.names.iter_mut().zip(columns).for_each(|(name, column)| name.name = column.into());
        Ok(self)
    }
}

impl Binder<'_> {
    /// Joins each item of a list to `first`, or to the first of them.
    pub(super) fn sources(
        &mut self,
        mut first: Option<Source>,
        items: &NodeList,
    ) -> Result<Source> {
        self.check_depth(items.len())?;
        let clause = self.level().clause.replace("FROM clause of their own query level");
        for item in items {
            first = Some(match first {
                None => self.source(item)?,
                Some(left) => self.cross_join(left, item)?,
            });
        }
        self.level().clause = clause;
        Ok(first.unwrap_or(Source { plan: Plan::row(Vec::new()), names: Vec::new() }))
    }

    fn cross_join(&mut self, left: Source, item: Node) -> Result<Source> {
        // `a, b JOIN c` is the same as `(a, b) JOIN c`, in which `b` and `c` can take values from `a`.
        if let Node::JoinExpr(join) = item
            && can_begin_with_earlier_items(join)
        {
            return self.nested(|binder| binder.join(join, Some(left)));
        }
        let (right, lateral) = self.source_beside(&left.names, item)?;
        let names = self.both_names(&left, &right)?;
        let join = Join { lateral, ..Join::new(JoinKind::Inner, Vec::new()) };
        Ok(Source { plan: left.plan.join(join, right.plan), names })
    }

    /// Binds an item that may be `LATERAL`, and says what it takes from the row on its left.
    fn source_beside(&mut self, left: &[Name], item: Node) -> Result<(Source, Vec<(Slot, Expr)>)> {
        let beyond = &mut self.level().beyond_join;
        let count = beyond.len();
        let visible = if is_lateral(item) { [left, beyond].concat() } else { Vec::new() };
        if let Node::JoinExpr(_) = item {
            beyond.extend(left.iter().map(|it| Name { is_out_of_reach: true, ..it.clone() }));
        }
        let bound = self.seeing(&visible, |binder| binder.capturing(|binder| binder.source(item)));
        self.level().beyond_join.truncate(count);
        bound
    }

    pub(super) fn source(&mut self, item: Node) -> Result<Source> {
        let first_lockable = self.lockables.len();
        let mut source = self.item(item)?;
        if !matches!(item, Node::JoinExpr(_)) {
            self.lock_item(first_lockable, &mut source)?;
        }
        Ok(source)
    }

    fn item(&mut self, item: Node) -> Result<Source> {
        self.nested(|binder| match item {
            Node::RangeVar(relation) => {
                let source = binder.relation(relation);
                binder.at(relation.location, source)?.aliased(relation.alias())
            }
            Node::RangeSubselect(subselect) => {
                let rows = binder.query(subselect.subquery(), &[])?;
                Source::new(binder.with_domains(rows), None).aliased(subselect.alias())
            }
            Node::RangeFunction(function) => binder.function_source(function),
            Node::RangeTableSample(sample) => binder.one_partition(sample),
            Node::JoinExpr(join) => binder.join(join, None)?.aliased(join.alias()),
            _ => refuse!("this kind of FROM item"),
        })
    }

    fn relation(&mut self, relation: &RangeVar) -> Result<Source> {
        let written = tree::relation_name(Some(relation))?;
        let (schema, name) = (&self.database.schema, written.name);
        if written.namespace.is_none()
            && let Some(rows) = self.common_table(name)?
        {
            return Ok(Source::new(rows, Some(name)));
        }
        let found = match self.recall(relation.location) {
            Some(Some(Binding::Relation(id))) => Some(*id),
            Some(_) => None,
            None => schema
                .check_usage(written)
                .and_then(|()| schema.relation_to_use(written))?
                .filter(|&id| {
                    system::find_table(written.namespace, name).is_none()
                        || schema.namespace_of(id).is_some_and(|it| schema.precedes_built_ins(it))
                }),
        };
        let Some(id) = found else {
            let on_path = || {
                let mut namespaces = written.namespace.is_none().then_some(&schema.path.0)?.iter();
                namespaces.find_map(|namespace| system::find_table(Some(namespace), name))
            };
            let position = system::find_table(written.namespace, name).or_else(on_path);
            let Some(position) = position else {
                return system::check_not_lacking(written).and(Err(no_such_relation(written)));
            };
            let mut source = Source::new(self.system_rows(position)?, Some(name));
            source.names[0].origin = Some((system::TABLES[position].id, 0));
            return Ok(source.of_relation(system::TABLES[position].id));
        };
        self.record(relation.location, Binding::Relation(id));
        self.record_item(relation.location, [id, id], name, relation.alias());
        self.reads.push(id);
        self.needs.push(schema.access.at_least(id, Privilege::Select));
        let source = if let Some(view) = schema.views.get(&id) {
            Source::granted(self.view_rows(view)?, id, name)
        } else if schema.sequences.contains_key(&id) {
            Source::granted(self.sequence_rows(id), id, name)
        } else {
            let table = schema.table_to_use(id)?;
            if table.materialized.as_ref().is_some_and(|it| !it.is_populated)
                && !self.is_defining()
                && !self.is_rehearsal
            {
                return Err(error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "materialized view \"{}\" has not been populated", table.name
                )
                .with_hint("Use the REFRESH MATERIALIZED VIEW command."));
            }
            self.add_lockable(id);
            let plan = self.readable_rows(table, !relation.inh)?;
            let mut names = table_names(table, name);
            if schema.is_restoring
                && relation.alias().and_then(|it| it.aliasname()) == Some(STORED)
                && !self.is_defining()
                && !self.is_replaying()
            {
                let saved = table.saved_derivations().into_iter();
                let hidden = saved.filter(|it| table.columns[it.0].is_derived());
                names.extend(hidden.map(|(at, own)| Name::of_column(table, at, name, &own)));
            }
            Source { plan, names }
        };
        let names = self.as_defined_in_from(id, source.names);
        Ok(Source { names, ..source }.of_relation(id))
    }

    pub(super) fn view_rows(&mut self, view: &View) -> Result<Rows> {
        let (rows, lockables) = self.in_view(view, |binder, root| {
            Ok((binder.query(root, &[])?, take(&mut binder.lockables)))
        })?;
        self.add_lockable_view(view, lockables);
        let plan = match self.is_barrier(view) {
            true => rows.plan.then(Operator::Barrier(None)),
            false => rows.plan,
        };
        Ok(Rows { columns: view.columns.clone(), plan })
    }

    pub(super) fn is_barrier(&self, view: &View) -> bool {
        let schema = &self.database.schema;
        let was_barrier = schema.security.barriers.contains(&view.id);
        // A snapshot's view is a barrier if it has become one since.
        was_barrier || self.database.obsolete.guarded_otherwise.contains(&view.id)
    }

    /// The rows of a table that the text which is being bound may read.
    pub(super) fn readable_rows(&mut self, table: &Table, is_only: bool) -> Result<Plan> {
        let policed = self.policed(table.id, self.policing.reader)?;
        self.visible_rows((table, is_only), policed, PolicyCommand::Select, Mode::Shared)
    }

    /// Binds a view's query, and sees to the rights that this needs.
    pub(super) fn in_view<T>(
        &mut self,
        view: &View,
        bind: impl FnOnce(&mut Binder, Node) -> Result<T>,
    ) -> Result<T> {
        let owner = self.database.schema.access.owner_of(view.id);
        let reader = (!view.is_invoker).then_some(owner);
        let (bound, needs, invokers) = self.apart(&view.query, |binder, root| {
            binder.policing.reader = reader;
            Ok((bind(binder, root)?, take(&mut binder.needs), take(&mut binder.invoker_needs)))
        })?;
        // The statement relies on the roles that own the view and those beneath it.
        self.needs.push((owner, Privilege::Nothing));
        self.need_as(reader, needs, invokers).map(|()| bound)
    }

    /// Takes the needs of a definition that is read with an owner's rights, or else with those of the
    /// role that runs the statement. That role needs the `invokers` among them in any case.
    pub(super) fn need_as(
        &mut self,
        owner: Option<Oid>,
        mut needs: Vec<Need>,
        mut invokers: Vec<Need>,
    ) -> Result<()> {
        self.needs.extend(needs.iter().copied().filter(|it| it.1 == Privilege::Nothing));
        self.needs.dedup();
        if owner.is_none() {
            invokers = needs;
        } else if let Some(owner) = owner.filter(|_| !self.is_defining()) {
            // A plan lasts only as long as the grants do, so the owner's can be checked now.
            needs.retain(|it| it.1 != Privilege::Identity);
            self.database.require(owner, &needs)?;
            self.needs.extend(self.database.audited_among(&needs));
            let redefined = &self.database.obsolete.redefined;
            let beneath = needs.iter().filter(|it| redefined.contains(&it.0));
            self.needs.extend(beneath.map(|it| (it.0, Privilege::Nothing)));
        }
        self.needs.extend(&invokers);
        self.invoker_needs.extend(invokers);
        Ok(())
    }

    /// `TABLESAMPLE partition(n)`, by which a client reads a huge table a piece at a time. For smaller
    /// pieces, `keyed_partition` also has `shardline_key.first`: the first column that rows are stored under.
    fn one_partition(&mut self, sample: &RangeTableSample) -> Result<Source> {
        let (&[method @ ("partition" | "keyed_partition")], Some(number), 1) =
            (&tree::names(sample.method())[..], sample.args().first(), sample.args().len())
        else {
            refuse!("TABLESAMPLE by any method but partition(n)")
        };
        if !tree::is_absent(sample.repeatable()) {
            refuse!("REPEATABLE");
        } else if method == "keyed_partition" && !self.database.schema.is_restoring {
            refuse!("keyed_partition, except in a backup,");
        } else if method == "keyed_partition" && self.is_defining() {
            // A restore makes up other keys, and an earlier release could not bind it.
            refuse!("keyed_partition in a definition");
        }
        let number = self.seeing(&[], |binder| binder.expression(number))?;
        let number = self.cast(number, Type::INT8, Coercion::Implicit)?;
        let mut source = self.source(sample.relation())?;
        let tables = &self.database.schema.tables;
        match &mut source.plan.operator {
            Operator::Scan(scan) if number.is_steady() && !tables[&scan.table].is_reference() => {
                scan.partition = Some(number);
                let table = &tables[&scan.table];
                let name = Name::of_column(table, table.key[0], "shardline_key", "first");
                // A row's partition tells of that column.
                self.needs.extend(name.need(&self.database.schema.access, ColumnUse::Select));
                if method == "keyed_partition" {
                    source.names.push(Name { is_merged: true, relation: None, ..name });
                }
            }
            _ => refuse!("TABLESAMPLE, except of a distributed table and with a plain number,"),
        }
        Ok(source)
    }

    fn function_source(&mut self, item: &RangeFunction) -> Result<Source> {
        if item.functions().len() != 1 {
            refuse!("ROWS FROM");
        }
        let call =
            item.functions().first().and_then(|entry| tree::members(entry).into_iter().next());
        let call = call.unwrap_or(Node::None);
        let ((mut rows, is_nameless, returned), _) = self.in_level(|binder| match call {
            Node::FuncCall(call) if !item.coldeflist().is_empty() => {
                Ok((binder.defined_rows(call, item.coldeflist())?, false, None))
            }
            _ => binder.call_in_from(call),
        })?;
        if matches!(&rows.columns[..], [only] if only.ty == Type::RECORD) {
            bail!(
                SYNTAX_ERROR,
                "a column definition list is required for functions returning \"record\""
            );
        }
        if let (true, Some(alias)) = (is_nameless, item.alias().and_then(Alias::aliasname)) {
            rows.columns[0].name = alias.into();
        }
        let (name, width) = (super::expression::column_name(call), rows.columns.len());
        if item.ordinality {
            rows.plan = rows.plan.window(Window::ORDINAL);
            rows.columns.push(Column { name: "ordinality".into(), ty: Type::INT8 });
        }
        let mut source = Source::new(rows, name);
        let is_value = item.coldeflist().is_empty() && returned.is_none();
        source.names.iter_mut().for_each(|name| name.is_whole = is_value);
        if let (Node::FuncCall(call), Some(ids)) = (call, returned) {
            self.record_item(call.location, ids, name.unwrap_or_default(), item.alias());
            let ordinality = source.names.split_off(width);
            source.names = [self.as_defined(ids[1], source.names), ordinality].concat();
        }
        source.aliased(item.alias())
    }

    /// The `earlier` items are joined to its left side, but its condition cannot see them.
    fn join(&mut self, join: &JoinExpr, earlier: Option<Source>) -> Result<Source> {
        let hidden = earlier.as_ref().map_or(0, |it| it.names.len());
        let nullable = |unless| {
            (![JoinType::JOIN_INNER, unless].contains(&join.jointype)).then_some("an outer join")
        };
        let left =
            self.barring_recursion(nullable(JoinType::JOIN_LEFT), |binder| match earlier {
                Some(earlier) => binder.cross_join(earlier, join.larg()),
                None => Ok(binder.source_beside(&[], join.larg())?.0),
            })?;
        let (right, lateral) = self
            .barring_recursion(nullable(JoinType::JOIN_RIGHT), |binder| {
                binder.source_beside(&left.names, join.rarg())
            })?;
        let kind = match join.jointype {
            JoinType::JOIN_INNER => JoinKind::Inner,
            JoinType::JOIN_LEFT | JoinType::JOIN_RIGHT => JoinKind::Left,
            _ => JoinKind::Full,
        };
        let is_right = join.jointype == JoinType::JOIN_RIGHT;
        if !lateral.is_empty() && (is_right || kind == JoinKind::Full) {
            bail!(INVALID_COLUMN_REFERENCE, "a LATERAL reference needs an INNER or LEFT join");
        }
        if join.join_using_alias().is_some() {
            refuse!("an alias for USING");
        }
        let schema = &self.database.schema;
        let (left, right) = match kind {
            JoinKind::Full => (left.optional(schema), right.optional(schema)),
            JoinKind::Left if is_right => (left.optional(schema), right),
            JoinKind::Left => (left, right.optional(schema)),
            _ => (left, right),
        };
        let mut names = self.both_names(&left, &right)?;
        let mut conditions =
            self.seeing(&names[hidden..], |binder| binder.conditions("JOIN/ON", join.quals()))?;
        let mut merged = Vec::new();
        for column in shared_columns(join, &left, &right) {
            let (on_left, on_right) = names.split_at_mut(left.names.len());
            let sides = [merge(on_left, &column, "left")?, merge(on_right, &column, "right")?];
            self.needs.extend(
                sides.iter().filter_map(|side| side.need(&schema.access, ColumnUse::Select)),
            );
            sides.iter().for_each(|side| self.use_column(side.origin, -1));
            let sides = Vec::from(sides.map(|side| side.value));
            conditions.push(self.binary("=", sides[0].clone(), sides[1].clone())?.expr);
            let types = [sides[0].ty, sides[1].ty];
            let (mut sides, ty) = self.unify("JOIN/USING", sides)?;
            // Equal values may look different, and PostgreSQL shows the one that needs no cast.
            let plain = ty.without_domain();
            let may_differ = !plain.is_integer() && plain != Type::TEXT;
            let fits_better = kind == JoinKind::Inner && types[0] != plain && types[1] == plain;
            let value = match kind {
                JoinKind::Full => Expr::Apply(Op::Coalesce, sides),
                _ => sides.remove(usize::from(is_right || fits_better && may_differ)),
            };
            merged.push(Name::new(None, &column, Typed::new(value, ty)));
        }
        names.splice(0..0, merged);
        let plan = match is_right {
            true => right_join(left.plan, conditions, right.plan),
            false => left.plan.join(Join { lateral, ..Join::new(kind, conditions) }, right.plan),
        };
        Ok(Source { plan, names })
    }
}

fn is_lateral(item: Node) -> bool {
    match item {
        Node::RangeSubselect(subselect) => subselect.lateral,
        other => matches!(other, Node::RangeFunction(_)),
    }
}

/// Whether a join has a `LATERAL` item, and would give the same rows and names with others on its left.
fn can_begin_with_earlier_items(mut join: &JoinExpr) -> bool {
    while [JoinType::JOIN_INNER, JoinType::JOIN_LEFT].contains(&join.jointype)
        && join.alias().is_none()
        && join.using_clause().is_empty()
        && !join.is_natural
    {
        match join.larg() {
            left if is_lateral(left) || is_lateral(join.rarg()) => return true,
            Node::JoinExpr(left) => join = left,
            _ => break,
        }
    }
    false
}

pub(super) fn right_join(left: Plan, conditions: Vec<Expr>, right: Plan) -> Plan {
    let (before, after) = (left.width, right.width);
    let moved =
        |column| Expr::Column(if column < before { column + after } else { column - before });
    let conditions =
        conditions.into_iter().map(|condition| condition.with_columns(moved)).collect();
    let joined = right.join(Join::new(JoinKind::Left, conditions), left);
    joined.project((0..before + after).map(moved).collect())
}

impl Binder<'_> {
    fn both_names(&self, left: &Source, right: &Source) -> Result<Vec<Name>> {
        let shifted = right.names.iter().map(|name| name.clone().shifted(left.plan.width));
        let same_item = |a: &Name, b: &Name| (&a.table, a.relation) == (&b.table, b.relation);
        for later in right.names.chunk_by(same_item).map(|item| &item[0]) {
            let Some(table) = &later.table else { continue };
            for earlier in left.names.iter().filter(|name| name.table == later.table) {
                // Relations of one name may be told apart by their namespaces.
                if earlier.relation.zip(later.relation).is_none_or(|(one, other)| one == other) {
                    bail!(DUPLICATE_ALIAS, "table name \"{table}\" specified more than once");
                } else if self.is_defining() {
                    refuse!("a definition that uses two relations of one name without aliases");
                }
            }
        }
        Ok(left.names.iter().cloned().chain(shifted).collect())
    }
}

fn never_null_column(schema: &Schema, plan: &Plan) -> Option<usize> {
    match &plan.operator {
        // A primary key's column, or else the row's id.
        Operator::Scan(scan) => schema.tables[&scan.table].key.last().copied(),
        Operator::Join(join) if join.kind == JoinKind::Full => None,
        Operator::Barrier(_)
        | Operator::Filter(_)
        | Operator::Order(_)
        | Operator::Let(_)
        | Operator::Join(_) => never_null_column(schema, &plan.inputs[0]),
        Operator::Project(exprs) => {
            let column = never_null_column(schema, &plan.inputs[0])?;
            exprs.iter().position(|expr| *expr == Expr::Column(column))
        }
        _ => None,
    }
}

fn shared_columns(join: &JoinExpr, left: &Source, right: &Source) -> Vec<String> {
    if !join.is_natural {
        return join
            .using_clause()
            .iter()
            .filter_map(|name| name.sval().map(String::from))
            .collect();
    }
    let is_shared = |name: &&Name| {
        !name.is_merged
            && right.names.iter().any(|other| !other.is_merged && other.name == name.name)
    };
    left.names.iter().filter(is_shared).map(|name| name.name.clone()).collect()
}

/// Takes one side's column for `USING`.
fn merge(names: &mut [Name], column: &str, side: &str) -> Result<Name> {
    let mut found = names.iter_mut().filter(|name| !name.is_merged && name.name == column);
    match (found.next(), found.next()) {
        (Some(name), None) => {
            name.is_merged = true;
            Ok(name.clone())
        }
        (Some(_), Some(_)) => bail!(
            AMBIGUOUS_COLUMN,
            "common column name \"{column}\" appears more than once in {side} table"
        ),
        (None, _) => bail!(
            UNDEFINED_COLUMN,
            "column \"{column}\" specified in USING clause does not exist in {side} table"
        ),
    }
}
