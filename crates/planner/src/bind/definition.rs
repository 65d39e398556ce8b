//! Making a [`Definition`], and planning from one.
//!
//! The binder runs in both cases. The first time it records what each name resolves to. Ever after
//! it is given those answers, and looks nothing up by name.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use pg_raw_parse::Node;
use pg_raw_parse::nodes::Alias as WrittenAlias;
use shardline_value::{Cast, Coercion, Context, Result, Type, Value, quote_identifier};

use super::scope::{self, Name};
use super::{Binder, Typed};
use crate::access::Privilege;
use crate::cache::Database;
use crate::catalog::{
    Alias, Attribute, Binding, Definition, EXPRESSION_PREFIX, Layout, Object, Oid, Presence, Table,
};
use crate::parse::QualifiedName;
use crate::parse::lexer::{Kind, Lexer};
use crate::parse::tree::{self, Tree};
use crate::plan::{Expr, Op};
use crate::system::NameOf;
use crate::{bail, error, refuse, system};

const MISREAD: &str = "in a stored definition was taken for another relation";

/// Where the meanings of names come from.
pub enum Naming<'a> {
    /// The schema, by its search path.
    Current,
    /// The same, and they are kept.
    Recording(Box<Recorder<'a>>),
    Replaying(&'a Definition),
}

pub struct Recorder<'a> {
    definition: Definition,
    /// The author's time and time zone, by which literals are read.
    context: &'a Context,
    /// The table whose row an expression is over.
    row: Option<Oid>,
}

impl<'a> Binder<'a> {
    /// Binds a statement with `bind`, and keeps it.
    pub fn define_statement<T>(
        mut self,
        source: &str,
        context: &'a Context,
        bind: impl FnOnce(&mut Self, Node) -> Result<T>,
    ) -> Result<(Definition, T)> {
        let definition = Definition { source: source.into(), ..Definition::default() };
        self.naming = Naming::Recording(Box::new(Recorder { definition, context, row: None }));
        let bound = bind(&mut self, Tree::parse(source)?.root())?;
        let recorder = self.recorder().expect("it is still recording");
        Ok((std::mem::take(&mut recorder.definition), bound))
    }

    /// The same for an expression, over the columns of `table` if there is one. Literals get their
    /// types from `coerce`.
    pub fn define_expression<T>(
        self,
        text: &str,
        context: &'a Context,
        (table, clause): (Option<&Table>, &'static str),
        coerce: impl FnOnce(&mut Self, Typed) -> Result<T>,
    ) -> Result<(Definition, T)> {
        self.define_statement(&format!("{EXPRESSION_PREFIX}{text}"), context, |binder, root| {
            binder.recorder().into_iter().for_each(|it| it.row = table.map(|table| table.id));
            let value = binder.lone_expression(root, table, clause)?;
            coerce(binder, value)
        })
    }

    /// For the statement that a definition's source is.
    pub fn replaying(self, definition: &'a Definition) -> Self {
        Binder { naming: Naming::Replaying(definition), ..self }
    }

    /// Binds a definition, which sees nothing of the statement that uses it.
    pub(super) fn apart<T>(
        &mut self,
        definition: &Definition,
        bind: impl FnOnce(&mut Binder, Node) -> Result<T>,
    ) -> Result<T> {
        let tree = Tree::parse(&definition.source)?;
        let mut binder = Binder::new(self.database, Vec::new()).replaying(definition);
        (binder.slots.0, binder.depth) = (self.slots.0, self.depth);
        binder.policing = self.policing.inherited();
        binder.is_rehearsal = self.is_defining() || self.is_rehearsal;
        let bound = binder.nested(|binder| bind(binder, tree.root()))?;
        self.slots = binder.slots;
        self.need_extensions(definition);
        Ok(bound)
    }

    /// As with any function, the right to an extension's is needed by whoever runs the statement.
    pub(super) fn need_extension(&mut self, id: Oid) {
        let schema = &self.database.schema;
        if schema.extensions.get(&id).is_some_and(|it| it.has_functions()) {
            let is_closed = schema.access.is_closed(id);
            let need = (id, if is_closed { Privilege::Execute } else { Privilege::Nothing });
            self.needs.push(need);
            self.invoker_needs.push(need);
        }
    }

    pub(super) fn need_extensions(&mut self, definition: &Definition) {
        let schema = &self.database.schema;
        definition.dependencies.iter().for_each(|it| self.need_extension(it.oid()));
        for (id, body) in &definition.inlined {
            if schema.routines.get(id).is_some_and(|it| !it.is_definer) {
                self.need_extensions(body);
            }
        }
    }

    /// Binds an expression from the schema, over the columns of `table` if there is one.
    pub fn stored(
        &mut self,
        definition: &Definition,
        table: Option<&Table>,
        clause: &'static str,
    ) -> Result<Typed> {
        let mut value =
            self.apart(definition, |binder, root| binder.lone_expression(root, table, clause))?;
        value.location = None;
        Ok(value)
    }

    /// The type that some text names.
    pub fn type_in(&mut self, text: &str) -> Result<Type> {
        let tree = Tree::parse(&format!("{EXPRESSION_PREFIX}CAST(NULL AS {text})"))?;
        if let Node::SelectStmt(select) = tree.root()
            && let Some(Node::TypeCast(cast)) = select.target_list().first().map(|it| it.val())
        {
            return self.resolve_type(cast.type_name());
        }
        bail!(SYNTAX_ERROR, "invalid type name \"{text}\"")
    }

    pub(super) fn lone_expression(
        &mut self,
        root: Node,
        table: Option<&Table>,
        clause: &'static str,
    ) -> Result<Typed> {
        let Node::SelectStmt(select) = root else { bail!(SYNTAX_ERROR, "invalid expression") };
        self.is_stored = true;
        let node = select.target_list().first().map_or(Node::None, |target| target.val());
        let names = table.map(|table| self.names_in_definition(table, clause));
        let (typed, _) = self.in_level(|binder| {
            binder.level().names = names.unwrap_or_default();
            binder.in_clause(clause, node)
        })?;
        if clause != super::POLICY
            && typed.expr.contains(&|expr| matches!(expr, Expr::Apply(Op::Subquery(_), _)))
        {
            bail!(FEATURE_NOT_SUPPORTED, "cannot use subquery in {clause}");
        } else if [INDEX_EXPRESSION, GENERATION, super::PARTITION_KEY].contains(&clause) {
            return Ok(Typed { expr: self.inline(typed.expr)?, ..typed });
        }
        Ok(typed)
    }

    /// The columns of the table that an expression is over.
    pub(super) fn names_in_definition(&mut self, table: &Table, clause: &str) -> Vec<Name> {
        let name = self.layout(table.id).map_or(&table.name, |layout| &layout.name);
        let names =
            scope::table_names(table, name).into_iter().map(Name::needing_nothing).collect();
        // What has been stored or placed by a whole row's old columns must go on by those.
        let names = match [INDEX_EXPRESSION, GENERATION, super::PARTITION_KEY].contains(&clause) {
            true => self.as_defined(table.id, names),
            false => self.as_defined_in_from(table.id, names),
        };
        if clause == super::TRIGGER_CONDITION { Binder::old_and_new(table, names) } else { names }
    }

    fn recorder(&mut self) -> Option<&mut Recorder<'a>> {
        match &mut self.naming {
            Naming::Recording(recorder) => Some(recorder),
            Naming::Current | Naming::Replaying(_) => None,
        }
    }

    pub(super) fn is_defining(&self) -> bool {
        matches!(self.naming, Naming::Recording(_))
    }

    /// Where the next `(` is in what is being defined, or else negative.
    pub(super) fn bracket_after(&self, location: i32) -> i32 {
        let Naming::Recording(recorder) = &self.naming else { return -1 };
        let mut tokens = Lexer::from_location(&recorder.definition.source, location);
        tokens.find(|token| token.is("(")).map_or(-1, |token| token.start as i32)
    }

    pub(super) fn is_replaying(&self) -> bool {
        matches!(self.naming, Naming::Replaying(_))
    }

    fn layout(&self, relation: Oid) -> Option<&'a Layout> {
        let Naming::Replaying(definition) = self.naming else { return None };
        definition.layouts.get(&relation)
    }

    /// What the name at this place was bound to, if a definition is being replayed. The inner
    /// `None` says that it is nothing of a user's.
    pub(super) fn recall(&self, location: i32) -> Option<Option<&'a Binding>> {
        let Naming::Replaying(definition) = self.naming else { return None };
        Some(usize::try_from(location).ok().and_then(|offset| definition.bindings.get(&offset)))
    }

    /// The table that an expression is over, if a column at `location` has it and its namespace for a
    /// qualifier. A backup of release 0.6 has that even where an item of a policy's subquery hides it.
    pub(super) fn own_table_named(&self, parts: &[&str], location: i32) -> Option<Oid> {
        let schema = &self.database.schema;
        (parts.len() == 2 && self.levels.len() > 1).then_some(())?;
        match (&self.naming, self.recall(location).flatten()) {
            (_, Some(&Binding::Column(table, _))) => Some(table),
            // No new text is printed so.
            (Naming::Recording(recorder), _)
                if schema.is_restoring && self.references.is_none() =>
            {
                schema
                    .find_relation(QualifiedName::new(parts).ok()?)
                    .filter(|&it| recorder.row == Some(it))
            }
            _ => None,
        }
    }

    /// Release 0.2 took `namespace.table.column` for the nearest item of that name, which is `found`.
    /// Namespaces may have been renamed since, so only the definition's own words can show the mistake.
    pub(super) fn check_replayed_qualifier(
        &self,
        [namespace, name]: [&str; 2],
        found: Option<Oid>,
    ) -> Result<()> {
        let Naming::Replaying(definition) = self.naming else { return Ok(()) };
        for (&offset, binding) in &definition.bindings {
            let Binding::Relation(id) = *binding else { continue };
            let mut tokens = Lexer::from_location(&definition.source, offset as i32);
            let mut parts = Vec::from_iter(tokens.next().and_then(|it| it.name()));
            while tokens.next().is_some_and(|it| it.is(".")) {
                parts.extend(tokens.next().and_then(|it| it.name()));
            }
            let is_mistaken = match &parts[..] {
                [.., last] if last != name => false,
                [.., written, _] => (written == namespace) != (found == Some(id)),
                _ => found.is_none(),
            };
            if is_mistaken {
                let error = error!(FEATURE_NOT_SUPPORTED, "\"{namespace}.{name}\" {MISREAD}");
                return Err(error.with_hint("Create it again, and give its relations aliases."));
            }
        }
        Ok(())
    }

    /// What a dump has in place of `sql`, if that is the query of a view with such a mistake. It can be
    /// restored, and then still fails when it is used.
    pub fn if_misread(&mut self, query: &Definition, sql: impl Fn() -> String) -> Option<String> {
        let tokens = Vec::from_iter(Lexer::new(&query.source));
        tokens.windows(3).find(|it| it[0].is(".") && it[2].is("."))?;
        let error = self.apart(query, |binder, root| binder.query(root, &[])).err()?;
        let failure = "(SELECT 'release 0.2 misread this view, so create it again'::text)::bigint";
        let is_misread = error.message.ends_with(MISREAD);
        is_misread.then(|| format!("SELECT * FROM ({}) misread LIMIT {failure}", sql()))
    }

    /// The bodies that the definition which is being replayed was made with.
    pub(super) fn recall_inlined(&self) -> Option<&'a BTreeMap<Oid, Definition>> {
        let Naming::Replaying(definition) = self.naming else { return None };
        Some(&definition.inlined)
    }

    pub(super) fn defining_context(&mut self) -> Option<&'a Context> {
        self.recorder().map(|recorder| recorder.context)
    }

    pub(super) fn record_inlined(&mut self, routine: Oid, body: Definition) {
        if let Some(Recorder { definition, .. }) = self.recorder() {
            definition.dependencies.extend(&body.dependencies);
            definition.inlined.insert(routine, body);
        }
    }

    pub(super) fn record(&mut self, location: i32, binding: Binding) {
        if let Binding::Relation(id) | Binding::Routine(id) | Binding::RegClass(id) = binding {
            self.depend_on(Object::Whole(id));
        }
        if let (Some(recorder), Ok(offset)) = (self.recorder(), usize::try_from(location)) {
            recorder.definition.bindings.insert(offset, binding);
        }
    }

    /// Notes that what is being defined, if anything is, needs this object.
    pub fn depend_on(&mut self, object: Object) {
        if let Some(recorder) = self.recorder() {
            recorder.definition.dependencies.insert(object);
        }
    }

    /// Notes the use of a relation's column, by a reference at `location` if there is one.
    pub(super) fn use_column(&mut self, origin: Option<(Oid, usize)>, location: i32) {
        let Some((relation, column)) = origin else { return };
        self.depend_on(Object::Column(relation, column));
        if self.recorder().is_some_and(|recorder| recorder.row == Some(relation)) {
            self.record(location, Binding::Column(relation, column));
        }
    }

    pub(super) fn record_star(&mut self, location: i32, names: &[Name]) {
        if self.recorder().is_some() && names.iter().any(|name| name.origin.is_some()) {
            let columns = names.iter().map(|name| {
                let parts = name.table.iter().chain([&name.name]);
                parts.map(|part| quote_identifier(part)).collect::<Vec<_>>().join(".")
            });
            self.record(location, Binding::Star(columns.collect()));
        }
    }

    /// Notes an item of `FROM` that starts at `location`, names `item`, and has a relation's rows.
    pub(super) fn record_item(
        &mut self,
        location: i32,
        [item, relation]: [Oid; 2],
        name: &str,
        alias: Option<&WrittenAlias>,
    ) {
        let Some(recorder) = self.recorder() else { return };
        let (mut depth, mut follows_dot) = (0, true);
        let tokens = Lexer::from_location(&recorder.definition.source, location);
        let own = tokens.take_while(|token| {
            let is_own = depth > 0
                || follows_dot
                || token.is(".")
                || item != relation && token.is_any(&["(", "with", "ordinality"]);
            (depth, follows_dot) = (depth + token.nesting(), token.is("."));
            is_own
        });
        let end = own.last().map_or(-1, |token| token.end() as i32);
        let columns = alias.into_iter().flat_map(|alias| tree::names(alias.colnames()));
        let alias = Alias {
            relation,
            item,
            name: alias.and_then(WrittenAlias::aliasname).unwrap_or(name).into(),
            columns: columns.map(String::from).collect(),
            is_written: alias.is_some(),
        };
        self.record(end, Binding::Alias(alias));
    }

    /// A relation's columns, as they were when what is being bound was defined.
    pub(super) fn as_defined(&mut self, relation: Oid, mut names: Vec<Name>) -> Vec<Name> {
        let schema = &self.database.schema;
        match schema.tables.get(&relation) {
            Some(table) => (names.iter_mut().zip(table.visible_columns()))
                .for_each(|(name, (position, _))| name.origin = Some((relation, position))),
            None => (names.iter_mut().zip(0..))
                .for_each(|(name, position)| name.origin = Some((relation, position))),
        }
        if let Some(recorder) = self.recorder() {
            let columns = names.iter().filter_map(|it| Some((it.origin?.1, it.name.clone())));
            let name = schema.relation_name(relation).unwrap_or_default().into();
            recorder
                .definition
                .layouts
                .insert(relation, Layout { name, columns: columns.collect() });
        }
        let Some(layout) = self.layout(relation) else { return names };
        // A column that has been dropped is unused, but a list of aliases still counts it.
        let table = names.first().and_then(|name| name.table.as_deref());
        let dropped = Name::new(table, "", Typed::new(Expr::NULL, Type::TEXT));
        let then = layout.columns.iter().map(|(position, name)| {
            let now = names.iter().find(|now| now.origin == Some((relation, *position)));
            Name {
                name: name.clone(),
                origin: Some((relation, *position)),
                ..now.unwrap_or(&dropped).clone()
            }
        });
        then.collect()
    }

    /// The same for an item of `FROM`, whose whole row follows the relation, as in PostgreSQL.
    pub(super) fn as_defined_in_from(&mut self, relation: Oid, names: Vec<Name>) -> Vec<Name> {
        let fields = self
            .layout(relation)
            .map(|_| names.iter().map(|it| (it.name.clone(), it.value.clone())).collect());
        let mut names = self.as_defined(relation, names);
        if let (Some(first), Some(fields)) = (names.first_mut(), fields) {
            first.current_row = Some(super::row::record(fields).into());
        }
        names
    }

    /// Whether these are one relation's columns.
    pub(super) fn are_as_defined(&self, names: &[Name]) -> bool {
        let layout = names.first().and_then(|it| self.layout(it.origin?.0));
        layout.is_some_and(|it| it.columns.len() == names.len())
    }

    /// A string in a definition keeps the type and the value that it was first given.
    pub(super) fn recall_literal(&mut self, location: i32) -> Result<Option<Typed>> {
        Ok(match self.recall(location).flatten() {
            Some(Binding::RegClass(id)) => Some(Typed::new(regclass(*id), Type::REGCLASS)),
            Some(Binding::Constant(value, ty)) => {
                let value = self.database.schema.layout(*ty)?.padded(value)?;
                Some(self.read_input(Expr::Constant(value), *ty)?)
            }
            Some(Binding::Literal(text, ty)) => {
                // Release 0.3 kept a date such as `03/04/2026` as it was written, and read the month first.
                let context = &Context::default();
                let is_dated =
                    ty.depends_on_settings() && ty.element().unwrap_or(*ty) != Type::INTERVAL;
                let read = is_dated.then(|| Value::from_text(text, *ty, context).ok()).flatten();
                let text = read.map_or_else(|| text.clone(), |it| it.to_text(context).to_string());
                let string = Typed::new(Expr::constant(text.as_str()), Type::UNKNOWN);
                Some(Typed::new(self.cast(string, *ty, Coercion::Explicit)?, *ty))
            }
            _ => None,
        })
    }

    /// Settles the meaning of a string that is about to become a `to`, if that can be done now.
    pub(super) fn settle_literal(&mut self, value: &mut Typed, to: Type) -> Result<()> {
        let (Expr::Constant(literal), Some(location)) = (&value.expr, value.location) else {
            return Ok(());
        };
        let Some(text) = literal.as_str().filter(|_| to != Type::UNKNOWN) else { return Ok(()) };
        if let (Naming::Current, Ok(at)) = (&self.naming, usize::try_from(location))
            && to.depends_on_settings()
        {
            self.times.push((at, text.into(), to.base()));
        }
        if to == Type::REGCLASS {
            let schema = &self.database.schema;
            let found = match text.parse() {
                Ok(number) => Some(Oid(number)).filter(|&id| schema.relation_name(id).is_some()),
                Err(_) => QualifiedName::within(text, |name| {
                    let is_system = system::find_table(name.namespace, name.name).is_some();
                    (!is_system).then(|| schema.relation_named(name)).transpose()
                })?,
            };
            if let Some(id) = found {
                self.record(location, Binding::RegClass(id));
                self.needs.push((id, Privilege::Nothing));
                *value = Typed::new(regclass(id), to);
            }
            return Ok(());
        }
        if let Some(names) = NameOf::for_type(to)
            && value.ty == Type::UNKNOWN
            && let Some(ids) = self.settle_names(names, literal, to, location)
        {
            *value = Typed::new(Expr::Constant(ids), to);
            return Ok(());
        }
        let cast = Cast::find(Type::UNKNOWN, to, Coercion::Explicit).filter(|_| !to.is_oid());
        let schema = &self.database.schema;
        let (Some(cast), Some(recorder)) = (cast, self.recorder()) else { return Ok(()) };
        let is_one_token = recorder.is_one_string(location);
        if let Some(id) = to.user_oid() {
            let read = cast.apply(literal.clone(), recorder.context)?;
            let read = schema.layout(to)?.read(&read, recorder.context)?;
            self.depend_on(Object::Whole(Oid(id)));
            if is_one_token {
                self.record(location, Binding::Constant(read, to.base()));
            }
            return Ok(());
        }
        let fixed = match cast.apply_anywhere(literal)? {
            // Its type's modifier says how to read it, so it must stay as it is.
            Some(_) if to.base() == Type::INTERVAL && to != to.base() => return Ok(()),
            Some(_) if !is_one_token => return Ok(()),
            Some(_) => text.to_owned(),
            None if !is_one_token => refuse!("a time that is written in parts, in a definition,"),
            None => {
                let cast = Cast::find(Type::UNKNOWN, to.base(), Coercion::Explicit).unwrap_or(cast);
                let read = cast.apply(literal.clone(), recorder.context)?;
                read.to_text(&Context::default()).to_string()
            }
        };
        value.expr = Expr::Constant(Value::from(fixed.as_str()));
        let binding = Binding::Literal(fixed, to.base());
        match recorder.definition.bindings.entry(location as usize) {
            Entry::Vacant(entry) => _ = entry.insert(binding),
            // One string is compared with values of several types, as in `'1' BETWEEN a AND b`.
            Entry::Occupied(mut entry) if *entry.get() != binding => {
                if let Binding::Literal(_, ty) = entry.get_mut() {
                    *ty = Type::UNKNOWN;
                }
            }
            Entry::Occupied(_) => {}
        }
        Ok(())
    }

    /// Binds a definition's `regtype` or the like, or an array of them, to the objects that it names.
    ///
    /// A name that means nothing yet stays a name: an earlier release's dump may have one.
    fn settle_names(&mut self, names: NameOf, text: &Value, to: Type, at: i32) -> Option<Value> {
        let database = self.database;
        let recorder = self.recorder()?;
        let written = Value::from_text(text.as_str()?, super::names_for(to)?, recorder.context);
        let ids = names.find(database, &written.ok()?).ok()?;
        let objects = names.objects(&database.schema, &ids);
        if objects.is_empty() || !recorder.is_one_string(at) {
            return None;
        }
        objects.into_iter().for_each(|id| self.depend_on(Object::Whole(id)));
        self.record(at, Binding::Constant(ids.clone(), to));
        Some(ids)
    }
}

impl Recorder<'_> {
    fn is_one_string(&self, location: i32) -> bool {
        let mut tokens = Lexer::from_location(&self.definition.source, location);
        let mut is_string = || tokens.next().is_some_and(|token| token.kind == Kind::String);
        is_string() && !is_string()
    }
}

fn regclass(id: Oid) -> Expr {
    Expr::constant(i64::from(id.0))
}

/// Makes the value of an index's expression, or of its `WHERE`, what its hidden column must equal.
pub fn derive(binder: &mut Binder, value: Typed, presence: Presence) -> Result<Typed> {
    // What waits may serve in an index that is never used, if it says that it is immutable.
    let (routines, mut rest) = (&binder.database.schema.routines, value.expr.clone());
    rest.visit_mut(&mut |part| {
        if let Expr::Apply(op, _) = part
            && matches!(&*op, Op::Routine(id) if routines[&id.id].is_immutable)
        {
            *op = Op::Array;
        }
    });
    if !rest.is_immutable() {
        bail!(INVALID_OBJECT_DEFINITION, "functions in index expression must be marked IMMUTABLE");
    } else if !matches!(presence, Presence::Condition | Presence::Predicate) {
        return Ok(value);
    }
    let condition = binder.require(value, Type::BOOL, "WHERE")?;
    Ok(Typed::boolean(Expr::Apply(Op::NullIf, vec![condition, Expr::constant(false)])))
}

pub const INDEX_EXPRESSION: &str = "index expressions";
pub const GENERATION: &str = "column generation expressions";

/// Makes a value what a generated column must equal.
pub fn generate(binder: &mut Binder, value: Typed, column: &Attribute) -> Result<Typed> {
    let expr = binder.assigned(value, column)?;
    if expr.contains(&|part| matches!(part, Expr::Apply(Op::Routine(_), _))) {
        refuse!(
            "a generated column that calls a function which is not one immutable expression in SQL"
        );
    } else if !expr.is_immutable() {
        bail!(INVALID_OBJECT_DEFINITION, "generation expression is not immutable");
    }
    Ok(Typed::new(expr, column.ty))
}

/// Binds what the generated or hidden column at `position` must equal, if it is one.
pub fn derived(database: &Database, table: &Table, position: usize) -> Result<Option<Typed>> {
    let (column, mut binder) = (&table.columns[position], Binder::new(database, Vec::new()));
    let Some(definition) = &column.derivation else { return Ok(None) };
    if column.is_generated() {
        let value = binder.stored(definition, Some(table), GENERATION)?;
        return generate(&mut binder, value, column).map(Some);
    }
    let value = binder.stored(definition, Some(table), INDEX_EXPRESSION)?;
    derive(&mut binder, value, column.presence).map(Some)
}

/// Makes a value the condition of a domain's `CHECK`.
pub fn as_check(binder: &mut Binder, value: Typed) -> Result<Expr> {
    let condition = binder.require(value, Type::BOOL, "CHECK")?;
    if condition.waits() {
        refuse!("a domain's check that calls a user's function or a sequence");
    }
    Ok(condition)
}

pub fn check(database: &Database, table: &Table, condition: &Definition) -> Result<Expr> {
    let mut binder = Binder::new(database, Vec::new());
    let value = binder.stored(condition, Some(table), "check constraints")?;
    as_table_check(&mut binder, value)
}

pub fn as_table_check(binder: &mut Binder, value: Typed) -> Result<Expr> {
    binder.require(value, Type::BOOL, "CHECK")
}
