//! Prints a definition as SQL that means the same in the schema as it is now.
//!
//! The author's text is kept wherever it still does. A query sees renamed and added columns through
//! an alias, as in `FROM t t(old_name)`, so that nothing else in it need change.

use std::ops::Range;

use shardline_value::{
    Context, Extension, PostgresRoutine, Type, Value, quote_identifier, quote_literal,
};

use super::definition::{Alias, EXPRESSION_PREFIX};
use super::{Binding, Definition, Oid, PG_CATALOG, Routine, Schema, View};
use crate::parse::lexer::{Kind, Lexer, Token};
use crate::system;

impl Definition {
    pub fn sql(&self, schema: &Schema) -> String {
        let tokens = Lexer::new(&self.source).collect();
        let mut printer = Printer { definition: self, schema, tokens, edits: Vec::new() };
        self.bindings.iter().for_each(|(&offset, binding)| printer.print(offset, binding));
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
        in_usual_case(&self.sql(schema)[EXPRESSION_PREFIX.len()..])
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
            _ => false,
        };
        let names = || self.columns.iter().map(|column| &column.name);
        if names().eq(&self.query_names) && !self.query.bindings.iter().any(is_renamed) {
            return query;
        }
        format!("SELECT * FROM ({query}) {}({})", quote_identifier(&self.name), list(names()))
    }
}

struct Printer<'a> {
    definition: &'a Definition,
    schema: &'a Schema,
    tokens: Vec<Token<'a>>,
    edits: Vec<(Range<usize>, String)>,
}

impl Printer<'_> {
    fn print(&mut self, offset: usize, binding: &Binding) {
        let schema = self.schema;
        let first = self.tokens.partition_point(|token| token.start < offset);
        let mut last = first;
        while self.is(last + 1, ".") {
            last += 2;
        }
        let text = match binding {
            Binding::Alias(alias) => return self.alias(offset, first, alias),
            Binding::Relation(id) => self.relation(first, last, *id),
            Binding::Routine(id) => self.call(last + 1, &schema.routines[id]),
            Binding::BuiltIn if let Some(name) = self.extension_function(first) => name,
            Binding::BuiltIn if self.is_overloaded(self.tokens[first].name(), None) => {
                format!("{PG_CATALOG}.{}", self.tokens[first].text)
            }
            Binding::Literal(text, ty) => self.literal(first, text, *ty),
            Binding::Constant(value, ty) => {
                let context = Context::default();
                let now = schema.layout(*ty).and_then(|layout| layout.read(value, &context));
                self.literal(first, &now.as_ref().unwrap_or(value).to_text(&context), *ty)
            }
            Binding::Type(id) => {
                schema.type_with_oid(id.0).map(|ty| schema.type_name(ty)).unwrap_or_default()
            }
            Binding::RegClass(id) => self.literal(first, &schema.show(*id), Type::REGCLASS),
            Binding::Column(table, column) => {
                let name = quote_identifier(&schema.tables[table].columns[*column].name);
                let qualifier = self.tokens[first..last].iter().rev().find_map(Token::name);
                match qualifier.filter(|it| *it != self.definition.layouts[table].name) {
                    Some(qualifier) => format!("{}.{name}", quote_identifier(&qualifier)),
                    None => name.into_owned(),
                }
            }
            Binding::Star(columns) if self.sees_new_columns() => columns.join(", "),
            Binding::Qualified | Binding::Star(_) if last > first + 2 => {
                format!("{}.{}", self.tokens[last - 2].text, self.tokens[last].text)
            }
            Binding::BuiltIn | Binding::Qualified | Binding::Star(_) | Binding::Fields(_) => return,
        };
        self.edits.push((offset..self.tokens[last].end(), text));
    }

    /// A part of the source, with the edits so far.
    fn edited(&mut self, part: Range<usize>) -> String {
        self.edits.sort_by_key(|(span, _)| (span.start, span.end));
        let (source, mut sql, mut copied) = (&self.definition.source, String::new(), part.start);
        let is_within = |span: &Range<usize>| part.start <= span.start && span.end <= part.end;
        for (span, text) in self.edits.iter().filter(|(span, _)| is_within(span)) {
            sql.extend([source.get(copied..span.start).unwrap_or_default(), text]);
            copied = span.end;
        }
        sql + &source[copied..part.end]
    }

    /// Turns `(row).*` into `(row).a, (row).b`, if the row's relation has been given more columns.
    fn spell_out(&mut self, offset: usize, names: &[String]) {
        let first = self.tokens.partition_point(|token| token.start < offset);
        let dot = self.closing(first) + 1;
        if self.sees_new_columns() && self.is(dot, ".") && self.is(dot + 1, "*") {
            let (row, star) = (self.edited(offset..self.tokens[dot].end()), self.tokens[dot + 1]);
            let names = Vec::from_iter(names.iter().map(|name| quote_identifier(name)));
            self.edits.push((star.start..star.end(), names.join(&format!(", {row}"))));
        }
    }

    fn is(&self, position: usize, text: &str) -> bool {
        self.tokens.get(position).is_some_and(|token| token.is(text))
    }

    fn mentions(&self, name: &str) -> bool {
        self.tokens.iter().any(|token| token.name().as_deref() == Some(name))
    }

    fn columns_now(&self, relation: Oid) -> Vec<(usize, &str)> {
        match (self.schema.tables.get(&relation), self.schema.views.get(&relation)) {
            (Some(table), _) => table.visible_columns().map(|(at, it)| (at, &*it.name)).collect(),
            (_, Some(view)) => view.columns.iter().map(|it| &*it.name).enumerate().collect(),
            (None, None) => Vec::new(),
        }
    }

    fn sees_new_columns(&self) -> bool {
        self.definition.layouts.iter().any(|(&id, layout)| {
            let last = layout.columns.last().map(|(position, _)| *position);
            self.columns_now(id).last().map(|(position, _)| *position) > last
        })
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
        if names.is_empty()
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

/// The words that a plain string may follow. After any other it is a literal like `date '…'`.
const BEFORE_A_VALUE: &[&str] =
    &["select", "where", "and", "or", "not", "when", "then", "else", "like", "ilike", "between"];

fn list<'n>(names: impl IntoIterator<Item = &'n String>) -> String {
    names.into_iter().map(|name| quote_identifier(name)).collect::<Vec<_>>().join(", ")
}
