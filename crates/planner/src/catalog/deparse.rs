//! Prints a definition as SQL that means the same in the schema as it is now.
//!
//! The author's text is kept wherever it still does. A query sees renamed and added columns through
//! an alias, as in `FROM t t(old_name)`, so that nothing else in it need change.

mod own_table;

use std::ops::Range;

use pg_raw_parse::Node;
use shardline_fiber::ITEM_STEPS;
use shardline_value::{
    Context, Extension, PostgresRoutine, Result, Type, Value, quote_identifier, quote_literal,
};

use self::own_table::OwnTable;
use super::definition::{Alias, EXPRESSION_PREFIX};
use super::{Binding, Definition, Oid, PG_CATALOG, Routine, Schema, SearchPath, View};
use crate::cache::Database;
use crate::parse::lexer::{Kind, Lexer, Token};
use crate::parse::tree::Tree;
use crate::system;

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Query,
    QueryWithoutStars,
    Expression,
}

impl Definition {
    pub fn sql(&self, schema: &Schema) -> String {
        self.print(schema, Form::Query, None)
    }

    fn print(&self, schema: &Schema, form: Form, own: Option<OwnTable>) -> String {
        let mut printer = Printer::new(self, schema, form, own);
        printer.is_frozen = printer.needs_old_shapes();
        self.bindings.range(..Self::WHOLE).for_each(|(&at, binding)| printer.print(at, binding));
        printer.print_rows();
        printer.follow_renames();
        // These repeat text that the others may have edited, so the innermost come first.
        for (&offset, binding) in self.bindings.iter().rev() {
            if let Binding::Fields(names) = binding {
                printer.spell_out(offset, names);
            }
        }
        printer.edited(0..self.source.len())
    }

    /// For one that is an expression.
    pub fn expression(&self, schema: &Schema) -> String {
        self.checked_expression(schema).unwrap_or_else(|| self.expression_for(schema, None))
    }

    fn expression_for(&self, schema: &Schema, own: Option<OwnTable>) -> String {
        in_usual_case(&self.print(schema, Form::Expression, own)[EXPRESSION_PREFIX.len()..])
    }
}

/// Puts each word in the case that PostgreSQL prints it in. Rails, for one, knows `false` as a
/// default, but not `FALSE`.
fn in_usual_case(expression: &str) -> String {
    const CAPITALS: &str = "ALL AND ANY ARRAY AS BETWEEN CASE CAST COALESCE COLLATE CURRENT_DATE \
        CURRENT_ROLE CURRENT_TIME CURRENT_TIMESTAMP CURRENT_USER DISTINCT ELSE END FROM GREATEST \
        ILIKE IN IS LEAST LIKE LOCALTIME LOCALTIMESTAMP NOT NULL NULLIF OR SELECT SESSION_USER THEN \
        WHEN WHERE";
    let (mut sql, mut follows_is) = (expression.to_owned(), false);
    for token in Lexer::new(expression) {
        let is_capital = follows_is || CAPITALS.split(' ').any(|word| token.is(word));
        match (token.kind, &mut sql[token.start..token.end()]) {
            // A column of this name is printed in lower case already, and a domain's is in capitals.
            _ if token.is("value") => {}
            (Kind::Word, word) if is_capital => word.make_ascii_uppercase(),
            (Kind::Word, word) => word.make_ascii_lowercase(),
            _ => {}
        }
        follows_is = token.is("is") || follows_is && token.is("not");
    }
    sql
}

impl View {
    /// A query whose columns have the view's names.
    pub fn sql(&self, schema: &Schema) -> String {
        let query = self.query.sql(schema);
        // A call's column is named after its routine, which may have been renamed.
        let is_renamed = |(&offset, binding): (&usize, &Binding)| match binding {
            Binding::Routine(id) => {
                let tokens = Lexer::from_location(&self.query.source, offset as i32);
                let written = tokens.take_while(|token| !token.is("(")).last();
                written.and_then(|token| token.name()).as_ref() != Some(&schema.routines[id].name)
            }
            // A string that is printed with a cast is named after its type.
            Binding::Literal(..) | Binding::Constant(..) | Binding::RegClass(_) => {
                self.query_names.iter().any(|it| it == "?column?") && is_set_operation(&query)
            }
            _ => false,
        };
        let names = || self.columns.iter().map(|column| &column.name);
        if names().eq(&self.query_names) && !self.query.bindings.iter().any(is_renamed) {
            return query;
        }
        let listed = self.query.print(schema, Form::QueryWithoutStars, None);
        let own = Vec::from_iter(names().map(String::as_str));
        super::view_names::with_names(&listed, &self.query_names, &own).unwrap_or_else(|| {
            format!("SELECT * FROM ({query}) {}({})", quote_identifier(&self.name), list(names()))
        })
    }
}

fn is_set_operation(query: &str) -> bool {
    Tree::parse(query)
        .is_ok_and(|it| matches!(it.root(), Node::SelectStmt(it) if it.larg().is_some()))
}

impl Routine {
    /// A body may qualify a parameter with the name that its routine had when it was written.
    pub fn with_own_label(&self, mut body: String, schema: &Schema) -> String {
        let tokens = Vec::from_iter(Lexer::new(&body));
        let is = |at: usize, text| tokens.get(at).is_some_and(|token| token.is(text));
        let is_label = |at: usize| {
            let (label, field) = (tokens[at].name()?, tokens.get(at + 2)?.name()?);
            shardline_fiber::step(ITEM_STEPS);
            // Any other qualifier is a namespace, or is somewhere named by itself, as in `FROM`.
            let is_declared =
                |other: usize| tokens[other].name().as_ref() == Some(&label) && !is(other + 1, ".");
            (is(at + 1, ".")
                && (at == 0 || !is(at - 1, "."))
                && ![&self.name, "excluded"].contains(&label.as_str())
                && self.arguments().any(|parameter| parameter.name == field)
                && self.arguments().all(|parameter| parameter.name != label)
                && schema.find_namespace(&label).is_none()
                && !(0..tokens.len()).any(is_declared))
            .then(|| tokens[at].start..tokens[at].end())
        };
        for span in Vec::from_iter((0..tokens.len()).rev().filter_map(is_label)) {
            shardline_fiber::step(body.len() - span.end);
            body.replace_range(span, &quote_identifier(&self.name));
        }
        body
    }
}

impl Schema {
    /// A constant of a user's type as that is now. A row has NULL for the columns that have been added.
    pub fn read_constant(&self, value: &Value, ty: Type, context: &Context) -> Result<Value> {
        let layout = self.layout(ty)?;
        layout.read(&layout.padded(value)?, context)
    }
}

struct Printer<'a> {
    definition: &'a Definition,
    schema: &'a Schema,
    tokens: Vec<Token<'a>>,
    edits: Vec<(Range<usize>, String)>,
    form: Form,
    /// Whether a relation that has gained or lost columns is read through a subquery with its old ones.
    is_frozen: bool,
    /// For an expression whose usual text could be misread.
    own: Option<OwnTable<'a>>,
}

impl<'a> Printer<'a> {
    fn new(
        definition: &'a Definition,
        schema: &'a Schema,
        form: Form,
        own: Option<OwnTable<'a>>,
    ) -> Printer<'a> {
        let (tokens, edits) = (Lexer::new(&definition.source).collect(), Vec::new());
        Printer { definition, schema, tokens, edits, form, is_frozen: false, own }
    }

    /// The first and the last token of the name that starts there.
    fn name_at(&self, offset: usize) -> (usize, usize) {
        let first = self.tokens.partition_point(|token| token.start < offset);
        let mut last = first;
        while self.is(last + 1, ".") {
            last += 2;
        }
        (first, last)
    }

    fn print(&mut self, offset: usize, binding: &Binding) {
        shardline_fiber::step(ITEM_STEPS);
        let (schema, (first, last)) = (self.schema, self.name_at(offset));
        let text = match binding {
            Binding::Alias(alias) => return self.alias(offset, first, alias),
            Binding::Relation(id) => self.relation(first, last, *id),
            Binding::Routine(id) => {
                self.keep_name(first, last, &schema.routines[id]);
                self.call(last + 1, &schema.routines[id])
            }
            Binding::BuiltIn if self.is_operator(first) => return self.citext_operator(first),
            Binding::BuiltIn if let Some(name) = self.extension_function(first) => name,
            Binding::BuiltIn if self.is_overloaded(self.tokens[first].name(), None) => {
                format!("{PG_CATALOG}.{}", self.tokens[first].text)
            }
            Binding::Literal(text, ty) => self.literal(first, text, *ty),
            Binding::Constant(value, ty) => {
                let context = Context::default();
                let now = match system::NameOf::for_type(*ty) {
                    Some(names) => names.of(&Database::draft(schema), value),
                    None => schema.read_constant(value, *ty, &context),
                };
                self.literal(first, &now.as_ref().unwrap_or(value).to_text(&context), *ty)
            }
            Binding::Type(id) => {
                schema.type_with_oid(id.0).map(|ty| schema.type_name(ty)).unwrap_or_default()
            }
            Binding::RegClass(id) => self.literal(first, &schema.show(*id), Type::REGCLASS),
            Binding::Column(table, at) => self.own_column(first, last, &schema.tables[table], *at),
            Binding::Star(columns) if self.spells_stars() && !self.is_frozen => columns.join(", "),
            Binding::Qualified | Binding::Star(_) if last > first + 2 => {
                format!("{}.{}", self.tokens[last - 2].text, self.tokens[last].text)
            }
            Binding::BuiltIn | Binding::Qualified | Binding::Star(_) | Binding::Fields(_) => return,
            Binding::Corrected => return,
        };
        self.edits.push((offset..self.tokens[last].end(), text));
    }

    /// A part of the source, with the edits so far.
    fn edited(&mut self, part: Range<usize>) -> String {
        shardline_fiber::step(self.edits.len());
        self.edits.sort_by_key(|(span, _)| (span.start, span.end));
        let (source, mut sql, mut copied) = (&self.definition.source, String::new(), part.start);
        let is_within = |span: &Range<usize>| part.start <= span.start && span.end <= part.end;
        for (span, text) in self.edits.iter().filter(|(span, _)| is_within(span)) {
            sql.extend([source.get(copied..span.start).unwrap_or_default(), text]);
            copied = span.end;
        }
        sql + &source[copied..part.end]
    }

    /// Turns `(row).*` into `(row).a, (row).b`, if the row's relation has more columns or other names.
    fn spell_out(&mut self, offset: usize, names: &[String]) {
        let first = self.tokens.partition_point(|token| token.start < offset);
        let dot = self.closing(first) + 1;
        if !self.is(dot, ".") || !self.is(dot + 1, "*") {
            return;
        }
        let star = self.tokens[dot + 1];
        let relation = names.iter().any(|name| self.was_renamed(name));
        let relation =
            relation.then(|| self.definition.relation_of_field(self.schema, star)).flatten();
        if self.spells_stars() || relation.is_some() {
            let fields =
                names.iter().map(|old| match relation.and_then(|it| self.renamed(it, old)) {
                    Some(new) => format!("{} AS {}", quote_identifier(new), quote_identifier(old)),
                    None => quote_identifier(old).into_owned(),
                });
            let (fields, row) =
                (Vec::from_iter(fields), self.edited(offset..self.tokens[dot].end()));
            self.edits.push((star.start..star.end(), fields.join(&format!(", {row}"))));
        }
    }

    /// What the relation's column is called now, if that is something else.
    fn renamed(&self, relation: Oid, old: &str) -> Option<&str> {
        let (position, _) =
            self.definition.layouts[&relation].columns.iter().find(|it| it.1 == old)?;
        let (_, new) = self.columns_now(relation).into_iter().find(|it| it.0 == *position)?;
        (new != old).then_some(new)
    }

    fn was_renamed(&self, column: &str) -> bool {
        self.definition.layouts.keys().any(|&relation| self.renamed(relation, column).is_some())
    }

    /// No binding marks the name of a row's field.
    fn follow_renames(&mut self) {
        for at in 1..self.tokens.len() {
            let token = self.tokens[at];
            let is_field = self.is(at - 1, ".") || self.is(at + 1, "(");
            let Some(old) = token.name().filter(|_| is_field) else { continue };
            shardline_fiber::step(ITEM_STEPS);
            if let Some(new) = self.field_now(token, &old) {
                self.edits.push((token.start..token.end(), quote_identifier(new).into_owned()));
                self.keep_output_name(at);
            }
        }
    }

    /// If a column of a query is named after this token, which is being replaced, gives it that name.
    fn keep_output_name(&mut self, at: usize) {
        let token = self.tokens[at];
        if let (Some(item), Some(old)) = (self.item_of_subquery(at), token.name())
            && !self.definition.source[item.clone()].ends_with('*')
            && self.definition.is_named_after(item.clone(), token)
        {
            self.edits.push((item.end..item.end, format!(" AS {}", quote_identifier(&old))));
        }
    }

    /// The same as `item_around`, but an expression as a whole is no item.
    fn item_of_subquery(&self, at: usize) -> Option<Range<usize>> {
        let is_whole = |item: &Range<usize>| {
            self.form == Form::Expression && item.start == self.tokens[1].start
        };
        self.item_around(at).filter(|item| !is_whole(item))
    }

    /// The text of the innermost item of a select list that has this token.
    fn item_around(&self, at: usize) -> Option<Range<usize>> {
        (1..=at).rev().find_map(|first| {
            let follows_distinct_on = self.is(first - 1, ")")
                && (2..first).any(|it| {
                    self.is(it - 2, "distinct")
                        && self.is(it - 1, "on")
                        && self.closing(it) == first - 1
                });
            let starts = ["select", "distinct", "all", "returning", ","];
            (follows_distinct_on || self.tokens[first - 1].is_any(&starts)).then_some(())?;
            // A list after `ON` is that of a `SELECT DISTINCT`.
            self.clause_before(first).filter(|it| it.is_any(&["select", "returning", "on"]))?;
            let mut end = first;
            while let Some(next) = self.tokens.get(end)
                && !next.is_any(&[",", ")"])
                && (end <= at
                    || next.kind != Kind::Word
                    || self.is_alias(end)
                    || self.is(end - 1, "."))
            {
                end = self.closing(end) + 1;
            }
            (end > at).then(|| self.tokens[first].start..self.tokens[end - 1].end())
        })
    }

    fn field_now(&self, token: Token, old: &str) -> Option<&str> {
        let relation = || self.definition.relation_of_field(self.schema, token);
        self.renamed(self.was_renamed(old).then(relation)??, old)
    }

    fn is(&self, position: usize, text: &str) -> bool {
        self.tokens.get(position).is_some_and(|token| token.is(text))
    }

    /// Of the expressions that are kept, only a policy's can.
    fn has_subquery(&self) -> bool {
        self.tokens[1..].iter().any(|it| it.is_any(&["select", "table", "values"]))
    }

    fn mentions(&self, name: &str) -> bool {
        shardline_fiber::step(self.tokens.len());
        self.tokens.iter().any(|token| token.name().as_deref() == Some(name))
    }

    fn columns_now(&self, relation: Oid) -> Vec<(usize, &str)> {
        match (self.schema.tables.get(&relation), self.schema.views.get(&relation)) {
            (Some(table), _) => table.visible_columns().map(|(at, it)| (at, &*it.name)).collect(),
            (_, Some(view)) => view.columns.iter().map(|it| &*it.name).enumerate().collect(),
            (None, None) => Vec::new(),
        }
    }

    fn spells_stars(&self) -> bool {
        self.form == Form::QueryWithoutStars || self.sees_new_columns()
    }

    fn sees_new_columns(&self) -> bool {
        self.definition.layouts.iter().any(|(&id, layout)| {
            let last = layout.columns.last().map(|(position, _)| *position);
            self.columns_now(id).last().map(|(position, _)| *position) > last
        })
    }

    /// Aliases and spelled-out stars are not enough if a join has an alias, which counts the columns of
    /// both sides, or if a star has a column that `USING` has merged and that no name can reach.
    fn needs_old_shapes(&self) -> bool {
        let is_unreachable = |columns: &[String]| {
            let own = |column: &String| Lexer::new(column).last().and_then(|token| token.name());
            let mut merged = columns.iter().filter(|it| Lexer::new(it).count() == 1);
            merged.any(|one| columns.iter().filter(|other| own(other) == own(one)).count() > 1)
        };
        let has_unreachable = (self.definition.bindings.values())
            .any(|it| matches!(it, Binding::Star(columns) if is_unreachable(columns)));
        // A star of nothing but merged columns has not been noted.
        let is_unnoted_star = |at: usize| {
            self.is(at, "*")
                && self.tokens[at - 1].is_any(&["select", "distinct", "all", ","])
                && !self.definition.bindings.contains_key(&self.tokens[at].start)
                && (self.mentions("natural") || self.mentions("using"))
        };
        let is_aliased_join = |opening: usize| {
            self.is(opening, "(")
                && self
                    .clause_before(opening)
                    .is_some_and(|it| it.is_any(&["from", "join", "using"]))
                && self
                    .clause_before(self.closing(opening))
                    .is_some_and(|it| it.is_any(&["join", "on", "using"]))
                && !self.tokens[opening + 1].is_any(QUERY_STARTS)
                && self.is_alias(self.closing(opening) + 1)
        };
        self.definition.layouts.keys().any(|&id| self.has_new_shape(id))
            && self.mentions("join")
            && (has_unreachable
                || (1..self.tokens.len()).any(|at| is_aliased_join(at) || is_unnoted_star(at)))
    }

    fn has_new_shape(&self, relation: Oid) -> bool {
        let then = self.definition.layouts[&relation].columns.iter().map(|(position, _)| *position);
        !then.eq(self.columns_now(relation).into_iter().map(|(position, _)| position))
    }

    /// The key word that starts the clause which a token is in, unless a bracket opens before one does.
    fn clause_before(&self, position: usize) -> Option<&Token<'_>> {
        const CLAUSES: &[&str] = &[
            "select",
            "from",
            "join",
            "on",
            "using",
            "where",
            "by",
            "having",
            "returning",
            "set",
            "values",
            "limit",
            "offset",
        ];
        shardline_fiber::step(position);
        let mut depth = 0;
        let before = self.tokens[..position].iter().rev().find(|token| {
            depth -= token.nesting();
            depth < 0 || depth == 0 && token.is_any(CLAUSES)
        });
        before.filter(|token| token.kind == Kind::Word)
    }

    /// Whether an alias starts here, after an item of `FROM` or of a select list.
    fn is_alias(&self, position: usize) -> bool {
        const AFTER_AN_ITEM: &[&str] = &[
            "cross",
            "except",
            "fetch",
            "for",
            "from",
            "full",
            "group",
            "having",
            "inner",
            "intersect",
            "join",
            "left",
            "limit",
            "natural",
            "offset",
            "on",
            "order",
            "returning",
            "right",
            "union",
            "using",
            "where",
            "window",
        ];
        self.tokens.get(position).is_some_and(|it| it.name().is_some() && !it.is_any(AFTER_AN_ITEM))
    }

    /// A call lends its routine's name to its column, or to its item of `FROM`. If the routine has been
    /// renamed and the query uses that name, this gives it as an alias.
    fn keep_name(&mut self, first: usize, last: usize, routine: &Routine) {
        let Some(old) = self.tokens[last].name().filter(|old| *old != routine.name) else { return };
        let is_used = (0..self.tokens.len())
            .any(|at| self.tokens[at].name().as_ref() == Some(&old) && !self.is(at + 1, "("));
        let mut end = self.closing(last + 1);
        loop {
            end = match self.tokens.get(end + 1) {
                Some(next) if next.is("with") && self.is(end + 2, "ordinality") => end + 2,
                Some(next) if next.is_any(&["filter", "over"]) => self.closing(end + 2),
                Some(next) if next.is("::") => end + 2,
                _ => break,
            }
        }
        let starts_item = self.tokens[first - 1].is_any(&[
            "select",
            "distinct",
            "returning",
            "from",
            "join",
            "lateral",
            ",",
        ]);
        let is_in_list = (self.clause_before(first))
            .is_some_and(|it| it.is_any(&["select", "returning", "from", "join"]));
        let ends_item = self.tokens.get(end + 1).is_none_or(|next| {
            next.is_any(&[",", ")"]) || next.kind == Kind::Word && !self.is_alias(end + 1)
        });
        let at = self.tokens[end.min(self.tokens.len() - 1)].end();
        let has_own_alias = matches!(self.definition.bindings.get(&at), Some(Binding::Alias(_)));
        if is_used
            && starts_item
            && is_in_list
            && ends_item
            && !has_own_alias
            && (self.form != Form::Expression || first > 1 && self.has_subquery())
        {
            self.edits.push((at..at, format!(" AS {}", quote_identifier(&old))));
        }
    }

    /// Puts a relation or a call in a subquery that has the columns which it once had.
    fn freeze(&mut self, span: Range<usize>, alias: &Alias) {
        let is_item = |binding: &Binding| matches!(binding, Binding::Relation(id) | Binding::Routine(id) if *id == alias.item);
        let mut earlier = self.definition.bindings.range(..span.start).rev();
        let Some((&offset, _)) = earlier.find(|(_, binding)| is_item(binding)) else { return };
        let mut first = self.tokens.partition_point(|token| token.start < offset);
        first -= usize::from(self.is(first - 1, "only"));
        let (layout, now) =
            (&self.definition.layouts[&alias.relation], self.columns_now(alias.relation));
        let columns = layout.columns.iter().enumerate().map(|(at, (position, then))| {
            let own = now.iter().find(|(own, _)| own == position);
            let value = own.map_or("NULL".into(), |(_, name)| quote_identifier(name));
            format!("{value} AS {}", quote_identifier(alias.columns.get(at).unwrap_or(then)))
        });
        let is_call = alias.item != alias.relation;
        let lateral = if is_call && !self.is(first - 1, "lateral") { "LATERAL " } else { "" };
        let opening = format!("{lateral}(SELECT {} FROM ", Vec::from_iter(columns).join(", "));
        let start = self.tokens[first].start;
        self.edits.push((start..start, opening));
        self.edits.push((span, format!(") {}", quote_identifier(&alias.name))));
    }

    fn relation(&mut self, first: usize, last: usize, id: Oid) -> String {
        let (schema, written) = (self.schema, self.tokens[last].name());
        // `TABLE t` has no place for an alias, nor a `*` to spell out.
        if first > 0
            && self.is(first - 1, "table")
            && let Some(layout) = self.definition.layouts.get(&id)
        {
            let (word, names) = (self.tokens[first - 1], layout.columns.iter().map(|(_, it)| it));
            self.edits.push((word.start..word.end(), format!("SELECT {} FROM", list(names))));
        }
        let name = schema.relation_name(id).unwrap_or_default();
        // A query in `WITH` may have the same name.
        let may_be_hidden = (first < last || written.as_deref() != Some(name))
            && self.mentions("with")
            && self.mentions(name);
        match schema.namespace_of(id) {
            Some(namespace) if may_be_hidden || system::find_table(None, name).is_some() => {
                schema.qualify(namespace, name)
            }
            _ => schema.show(id),
        }
    }

    fn alias(&mut self, offset: usize, next: usize, alias: &Alias) {
        let (layout, now) =
            (&self.definition.layouts[&alias.relation], self.columns_now(alias.relation));
        let is_natural = self.mentions("natural");
        let is_taken =
            |name: &str| self.mentions(name) || layout.columns.iter().any(|(_, then)| then == name);
        let names = now.iter().map(|&(position, name)| {
            match layout.columns.iter().position(|(then, _)| *then == position) {
                Some(at) => alias.columns.get(at).unwrap_or(&layout.columns[at].1).clone(),
                None if is_natural || is_taken(name) => format!("added_{offset}_{position}"),
                None => name.to_owned(),
            }
        });
        let mut names: Vec<String> = names.collect();
        while names.last().is_some_and(|last| last == now[names.len() - 1].1) {
            names.pop();
        }
        names.extend(alias.columns.iter().skip(layout.columns.len()).cloned());
        let routine = self.schema.routines.get(&alias.item).map(|routine| &*routine.name);
        let item = routine.or_else(|| self.schema.relation_name(alias.item));
        let is_frozen = self.is_frozen && self.has_new_shape(alias.relation);
        if names.is_empty()
            && !is_frozen
            && alias.columns.is_empty()
            && (alias.is_written || item == Some(&alias.name))
        {
            return;
        }
        let mut end = offset;
        if alias.is_written {
            let name = next + usize::from(self.is(next, "as"));
            let last = if alias.columns.is_empty() { name } else { self.closing(name + 1) };
            end = self.tokens[last].end();
        }
        if is_frozen {
            return self.freeze(offset..end, alias);
        }
        let columns = if names.is_empty() { String::new() } else { format!("({})", list(&names)) };
        self.edits.push((offset..end, format!(" {}{columns}", quote_identifier(&alias.name))));
    }

    fn closing(&self, opening: usize) -> usize {
        let mut depth = 0;
        let closes = |token: &Token| {
            depth += token.nesting();
            depth == 0
        };
        opening + self.tokens[opening..].iter().position(closes).unwrap_or_default()
    }

    fn is_operator(&self, position: usize) -> bool {
        let token = self.tokens[position];
        token.kind == Kind::Symbol
            || token.is_any(&["not", "in", "operator", "like", "between", "is", "case"])
    }

    /// If `citext`'s namespace is off the path, as in a dump, PostgreSQL would compare as `text`.
    fn citext_operator(&mut self, first: usize) {
        let schema = self.schema;
        let namespace = schema.extension_of(Type::CITEXT).and_then(|it| schema.namespace_of(it));
        let Some(namespace) = namespace.filter(|it| !schema.searched("".into()).contains(it))
        else {
            return;
        };
        if schema.path == SearchPath::of_backup() {
            return;
        } else if self.is(first, "(") {
            let name = self.tokens[first - 1];
            let start =
                self.tokens[if self.is(first - 2, ".") { first - 3 } else { first - 1 }].start;
            let own = schema.qualify(namespace, &name.name().unwrap_or_default());
            self.edits.retain(|(span, _)| *span != (start..name.end()));
            return self.edits.push((start..name.end(), own));
        } else if let Some(operands) = self.operands_without_operator(first) {
            for operand in operands {
                let (start, end) =
                    (self.tokens[operand.start].start, self.tokens[operand.end - 1].end());
                self.edits.push((start..start, "lower(".into()));
                self.edits.insert(0, (end..end, ")".into()));
            }
            return;
        }
        let qualified = |symbol: &str| {
            format!(" OPERATOR({}.{symbol}) ", quote_identifier(schema.namespace_name(namespace)))
        };
        let is_negated = self.is(first, "not");
        let mut last = first + usize::from(is_negated);
        let mut symbol = self.tokens[last].text.to_ascii_lowercase();
        if symbol == "operator" {
            last = self.closing(first + 1);
            symbol = self.tokens[last - 1].text.into();
        }
        let text = match &*symbol {
            // These mean the same for `text`, and keep their precedence.
            "like" if is_negated => "NOT ILIKE".into(),
            "like" => "ILIKE".into(),
            "~" | "!~" | "~~" | "!~~" => format!(" {symbol}* "),
            "in" => {
                let (opening, closing) =
                    (self.tokens[last + 1], self.tokens[self.closing(last + 1)]);
                let mut inside = self.tokens[last + 2..].iter();
                if !inside.find(|it| !it.is("(")).is_some_and(|it| it.is_any(QUERY_STARTS)) {
                    self.edits.push((opening.end()..opening.end(), "ARRAY[".into()));
                    self.edits.push((closing.start..closing.end(), "])".into()));
                }
                if is_negated { qualified("<>") + "ALL" } else { qualified("=") + "ANY" }
            }
            "=" | "<>" | "!=" | "<" | "<=" | ">" | ">=" => qualified(&symbol.replace("!=", "<>")),
            _ => return,
        };
        let (start, end) = (self.tokens[first].start, self.tokens[last].end());
        let (before, after) = (&self.definition.source[..start], &self.definition.source[end..]);
        let text = if before.ends_with(' ') { text.trim_start() } else { &text };
        let text = if after.starts_with(' ') { text.trim_end() } else { text };
        self.edits.push((start..end, text.into()));
    }

    /// The tokens of what `BETWEEN`, `IS DISTINCT FROM` or `CASE` compares. They have no place for a namespace.
    fn operands_without_operator(&self, first: usize) -> Option<Vec<Range<usize>>> {
        let after =
            |word| (first..self.tokens.len()).find(|&at| self.is(at, word)).map(|at| at + 1);
        let left = || {
            (0..first).map(|at| self.operand_at(at)).find(|it| !it.is_empty() && it.end == first)
        };
        if self.is(first, "is") {
            Some(vec![left()?, self.operand_at(after("from")?)])
        } else if self.is(first, "between")
            || self.is(first, "not") && self.is(first + 1, "between")
        {
            let start = after("between")?;
            let low = self.operand_at(
                start + usize::from(self.tokens[start].is_any(&["symmetric", "asymmetric"])),
            );
            Some(vec![left()?, self.operand_at(low.end + 1), low])
        } else if self.is(first, "case") {
            let inside = first + 1..self.end_of_case(first);
            let is_own = |&when: &usize| {
                !(first + 1..when).any(|at| self.is(at, "case") && self.end_of_case(at) > when)
            };
            let starts = inside.filter(|&at| self.is(at, "when")).filter(is_own).chain([first]);
            Some(starts.map(|at| self.operand_at(at + 1)).collect())
        } else {
            None
        }
        .filter(|operands| operands.iter().all(|it| !it.is_empty()))
    }

    fn end_of_case(&self, case: usize) -> usize {
        let mut depth = 0;
        let closes = |token: &Token| {
            depth += i32::from(token.is("case")) - i32::from(token.is("end"));
            depth == 0
        };
        case + self.tokens[case..].iter().position(closes).unwrap_or_default()
    }

    /// The value that starts here and has no operator but casts. No operator gives a `citext`.
    fn operand_at(&self, start: usize) -> Range<usize> {
        const NO_VALUES: &[&str] = &["distinct", "all", "on", "by", "having", "from", "return"];
        let Some(token) = self.tokens.get(start) else { return start..start };
        let mut end = match token.kind {
            _ if token.is("(") => self.closing(start) + 1,
            _ if token.is("case") => self.end_of_case(start) + 1,
            _ if token.kind == Kind::Symbol
                || token.is_any(BEFORE_A_VALUE)
                || token.is_any(NO_VALUES) =>
            {
                return start..start;
            }
            _ => start + 1,
        };
        loop {
            end = match self.tokens.get(end) {
                Some(next) if next.is_any(&[".", "::", "collate"]) => end + 2,
                Some(next)
                    if next.is_any(&["(", "["]) && !(self.is(end - 1, ")") && next.is("(")) =>
                {
                    self.closing(end) + 1
                }
                Some(next) if next.is_any(&["filter", "over"]) && self.is(end + 1, "(") => {
                    self.closing(end + 1) + 1
                }
                Some(next) if next.kind == Kind::String || next.is("over") => {
                    end + 1 + usize::from(next.is("over"))
                }
                _ => return start..end,
            }
        }
    }

    /// In PostgreSQL an extension's functions are in its namespace, which may be off the path.
    fn extension_function(&self, position: usize) -> Option<String> {
        let name =
            self.tokens[position].name().filter(|it| PostgresRoutine::named(it).is_none())?;
        let extension = self.schema.find_extension(Extension::with_function(&name)?.name)?;
        let namespace = self.schema.namespace_of(extension)?;
        let is_visible = self.schema.searched("".into()).contains(&namespace);
        (!is_visible).then(|| self.schema.qualify(namespace, &name))
    }

    fn is_overloaded(&self, name: Option<String>, except: Option<Oid>) -> bool {
        let mut routines = self.schema.routines.values();
        routines.any(|other| Some(&other.name) == name.as_ref() && Some(other.id) != except)
    }

    /// Gives the routine's name. If it has rivals, casts its arguments so that it is chosen again.
    fn call(&mut self, opening: usize, routine: &Routine) -> String {
        let is_built_in = system::is_built_in(&routine.name);
        if is_built_in || self.is_overloaded(Some(routine.name.clone()), Some(routine.id)) {
            let (closing, mut start, mut depth) = (self.closing(opening), opening + 1, 0);
            let mut parameters = routine.arguments();
            for end in opening + 1..=closing {
                depth += self.tokens[end].nesting();
                if start == end || !(end == closing || depth == 0 && self.is(end, ",")) {
                    continue;
                }
                let mut parameter = parameters.next();
                if self.is(start + 1, "=>") || self.is(start + 1, ":=") {
                    let name = self.tokens[start].name();
                    parameter = routine.arguments().find(|it| Some(&it.name) == name.as_ref());
                    start += 2;
                }
                let (from, to) = (self.tokens[start].start, self.tokens[end].start);
                if let Some(rest) = parameter.filter(|it| it.is_variadic && !it.ty.is_polymorphic())
                    && !self.is(start, "variadic")
                    && routine.aggregate.is_none()
                {
                    let (to, ty) = (self.tokens[closing].start, self.schema.type_name(rest.ty));
                    self.edits.push((from..from, "VARIADIC CAST(ARRAY[".into()));
                    self.edits.push((to..to, format!("] AS {ty})")));
                    break;
                }
                let cast = parameter
                    .filter(|it| !it.is_variadic && !it.ty.is_polymorphic())
                    .map(|it| format!(" AS {})", self.schema.type_name(it.ty)));
                let is_cast = |cast: &String| {
                    self.is(start, "cast")
                        && self.closing(start + 1) + 1 == end
                        && self.definition.source[from..to].ends_with(cast)
                };
                if let Some(cast) = cast.filter(|it| !is_cast(it)) {
                    self.edits.push((from..from, "CAST(".into()));
                    self.edits.push((to..to, cast));
                }
                start = end + 1;
            }
        }
        match is_built_in {
            true => self.schema.qualify(routine.namespace, &routine.name),
            false => self.schema.show(routine.id),
        }
    }

    /// With its type, as PostgreSQL prints it, unless the text around it gives one.
    fn literal(&self, position: usize, text: &str, ty: Type) -> String {
        let (before, literal) = (self.tokens[position - 1], quote_literal(text));
        let follows_type = matches!(before.kind, Kind::Word | Kind::QuotedWord)
            && !before.is_any(BEFORE_A_VALUE)
            || before.is(")")
            || self.is(position.saturating_sub(2), "extract");
        if follows_type || ty == Type::UNKNOWN || self.is(position + 1, "::") {
            return literal;
        }
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit());
        match ty {
            // Only a lone constant goes without quotes, since in `GROUP BY` a number is a position.
            _ if self.tokens.len() > 2 => {}
            Type::BOOL if let Ok(truth) = Value::from_text(text, ty, &Context::default()) => {
                return (truth == Value::Bool(true)).to_string();
            }
            Type::INT4 if is_digits(text) => return text.into(),
            Type::NUMERIC if text.split('.').map(is_digits).eq([true, true]) => return text.into(),
            _ => {}
        }
        format!("{literal}::{}", self.schema.type_name(ty))
    }
}

const QUERY_STARTS: &[&str] = &["select", "with", "values", "table"];

/// The words that a plain string may follow. After any other it is a literal like `date '…'`.
const BEFORE_A_VALUE: &[&str] =
    &["select", "where", "and", "or", "not", "when", "then", "else", "like", "ilike", "between"];

fn list<'n>(names: impl IntoIterator<Item = &'n String>) -> String {
    names.into_iter().map(|name| quote_identifier(name)).collect::<Vec<_>>().join(", ")
}
