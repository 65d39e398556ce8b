//! Queries: joins, groups, subqueries, set operations, and orders that leave no ties.

use super::Generator;
use super::expression::{Class, Operand};

impl Generator {
    /// A query, and whether the order of its rows is defined.
    pub fn top_query(&mut self) -> (String, bool) {
        match self.rng.u8(..10) {
            0 if self.chance(70) => (self.page_query(), true),
            0..3 => self.table_query(),
            3 => {
                let (name, classes) = (self.name("w"), self.classes());
                let definition = self.select(&classes, 1, true);
                let (first, second) = (outputs("x", &classes), outputs("y", &classes));
                let on = self.join_condition(&first, &second);
                let filter = self.filter(&[first, second].concat(), 1);
                (
                    format!(
                        "WITH {name} AS ({definition}) SELECT * FROM {name} x LEFT JOIN {name} y ON {on}{filter}"
                    ),
                    false,
                )
            }
            4 if self.chance(50) => (self.window_query(), false),
            4..7 => {
                let classes = self.classes();
                (self.ordered_query(&classes, 2), true)
            }
            7 => {
                let table = self.any_table();
                let condition = self.subquery_condition(&table.operands(&table.name));
                (format!("SELECT * FROM {} WHERE {condition}", table.name), false)
            }
            _ => {
                let classes = self.classes();
                (self.query(&classes, 2, false), false)
            }
        }
    }

    /// The everyday kind: whole rows of one table, perhaps the first few in the order of its key.
    fn table_query(&mut self) -> (String, bool) {
        let table = self.any_table();
        let scope = table.operands(&table.name);
        let mut sql = format!("SELECT * FROM {}{}", table.name, self.filter(&scope, 2));
        let ordered = table.key_length > 0 && self.chance(50);
        if ordered {
            let first = self.maybe(30, |g| format!("{}{}, ", g.pick(&scope).sql, g.direction()));
            let (shared, mixed) = (self.direction(), self.chance(20));
            let key = scope[..table.key_length].iter();
            let key: Vec<_> = key
                .map(|c| c.sql.clone() + if mixed { self.direction() } else { shared })
                .collect();
            sql += &format!(" ORDER BY {first}{}{}", key.join(", "), self.limit());
        }
        (sql + self.pick(&["", "", "", "", " FOR UPDATE"]), ordered)
    }

    /// The rows that follow some value of a key, perhaps with those of another table.
    fn page_query(&mut self) -> String {
        let table = self.any_table();
        let scope = table.operands("x");
        let keyed = scope.iter().filter(|it| it.keyed).chain(&scope[..1]);
        let keyed: Vec<_> = keyed.cloned().collect();
        let (Operand { sql: first, class, .. }, is_descending) =
            (self.pick(&keyed), self.rng.bool());
        let [start, end] = if is_descending { ["<", ">"] } else { [">", "<"] };
        let bound = |g: &mut Self, operator| {
            format!("{first} {operator}{} {}", g.pick(&["", "="]), g.literal(class))
        };
        let start = bound(self, start);
        let end = self.maybe(30, |g| format!(" AND {}", bound(g, end)));
        let other = self.any_table();
        let join = match &other.operands("y")[0] {
            key if key.class == class && self.chance(40) => {
                format!(
                    " {} JOIN {} y ON {} = {first}",
                    self.pick(&["", "LEFT"]),
                    other.name,
                    key.sql
                )
            }
            _ => String::new(),
        };
        let (count, offset) = (self.pick(&[0, 1, 2, 3, 5, 10]), self.pick(&[0, 0, 1, 3]));
        let direction = if is_descending { " DESC" } else { "" };
        let page = format!(
            "SELECT {first} AS o0 FROM {} x{join} WHERE {start}{end} ORDER BY 1{direction} LIMIT {count} OFFSET {offset}",
            table.name
        );
        format!("SELECT {} FROM ({page}) s ORDER BY o0", class.settled("o0"))
    }

    /// Sorted by all that it shows, so that rows that tie are identical and may swap their values.
    fn window_query(&mut self) -> String {
        let classes = [self.classes()[0], Class::Int];
        let source = self.select(&classes, 1, true);
        let calls = [
            "row_number()",
            "rank()",
            "dense_rank()",
            "ntile(3)",
            "lag(o0)",
            "lead(o1, 2, 0)",
            "last_value(o0)",
            "sum(o1)",
            "count(*) FILTER (WHERE o1 > 2)",
        ];
        let frames = [
            "",
            "",
            "ROWS 2 PRECEDING",
            "ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
            "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        ];
        let partition = self.pick(&["", "PARTITION BY o0", "PARTITION BY o1 % 2"]);
        let window =
            format!("{partition} ORDER BY o1{}, o0 {}", self.direction(), self.pick(&frames));
        let filter = self.filter(&outputs("x", &classes), 1);
        format!(
            "SELECT * FROM (SELECT *, {} OVER ({window}) FROM ({source}) s) x{filter}",
            self.pick(&calls)
        )
    }

    fn classes(&mut self) -> Vec<Class> {
        let scope = self.any_table().operands("");
        self.several(1..=3, |g| if g.chance(30) { Class::Int } else { g.class(&scope) })
    }

    fn direction(&mut self) -> &'static str {
        self.pick(&["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
    }

    fn limit(&mut self) -> String {
        let limit = self.maybe(60, |g| format!(" LIMIT {}", g.rng.u8(..6)));
        limit + &self.maybe(20, |g| format!(" OFFSET {}", g.rng.u8(..4)))
    }

    /// Sorted by every column, so that rows that tie are identical.
    pub fn ordered_query(&mut self, classes: &[Class], depth: u8) -> String {
        let query = self.query(classes, depth, true);
        let mut positions: Vec<_> = (0..classes.len()).collect();
        self.rng.shuffle(&mut positions);
        let key = |position: usize| {
            let name =
                if self.rng.bool() { format!("o{position}") } else { (position + 1).to_string() };
            name + self.direction()
        };
        let keys: Vec<_> = positions.into_iter().map(key).collect();
        format!("{query} ORDER BY {}{}", keys.join(", "), self.limit())
    }

    fn query(&mut self, classes: &[Class], depth: u8, settled: bool) -> String {
        if self.chance(85) {
            return self.select(classes, depth, settled);
        }
        let operator = self.pick(&[
            "UNION",
            "UNION",
            "UNION ALL",
            "UNION ALL",
            "INTERSECT",
            "EXCEPT",
            "EXCEPT ALL",
        ]);
        self.several(2..=3, |g| g.select(classes, depth.saturating_sub(1), true))
            .join(&format!(" {operator} "))
    }

    /// Its columns are named `o0`, `o1` and so on.
    fn select(&mut self, classes: &[Class], depth: u8, settled: bool) -> String {
        let (from, scope) = self.from(depth);
        let mut rest = self.filter(&scope, depth);
        let distinct = self.chance(12);
        let mut items = Vec::new();
        if self.chance(30) {
            let keys = self.several(0..=2, |g| {
                let class = g.class(&scope);
                let sql = g.without_parameters(|g| g.expression(class, &scope, 1));
                Operand::computed(class.settled(&sql), class)
            });
            for &class in classes {
                let key = self.operand(class, &keys).filter(|_| self.chance(60));
                items.push(key.map_or_else(|| self.aggregate(class, &scope), |key| key.sql));
            }
            if !keys.is_empty() {
                rest += &format!(
                    " GROUP BY {}",
                    keys.iter().map(|key| &*key.sql).collect::<Vec<_>>().join(", ")
                );
            }
            rest += &self.maybe(25, |g| {
                format!(" HAVING {} > {}", g.aggregate(Class::Int, &scope), g.rng.u8(..3))
            });
        } else {
            items.extend(classes.iter().map(|&class| self.expression(class, &scope, depth)));
        }
        for (index, (item, class)) in items.iter_mut().zip(classes).enumerate() {
            let shown = if settled || distinct { class.settled(item) } else { item.clone() };
            *item = format!("{shown} AS o{index}");
        }
        format!(
            "SELECT {}{} FROM {from}{rest}",
            if distinct { "DISTINCT " } else { "" },
            items.join(", ")
        )
    }

    fn aggregate(&mut self, class: Class, scope: &[Operand]) -> String {
        let distinct = self.pick(&["", "", "", "DISTINCT "]);
        let argument = |g: &mut Self, class: Class| {
            let sql = g.expression(class, scope, 1);
            class.settled(&sql)
        };
        let any_class = self.class(scope);
        let (call, suffix) = match (class, self.rng.u8(..6)) {
            (Class::Int, 0 | 1) => ("count(*)".into(), ""),
            (Class::Int, 2) => (format!("count({distinct}{})", argument(self, any_class)), ""),
            (Class::Int, 3 | 4) => {
                (format!("sum({distinct}{})", argument(self, class)), "::bigint")
            }
            (Class::Numeric, 0) => (format!("avg({distinct}{})", argument(self, Class::Int)), ""),
            (Class::Numeric, 1) => {
                (format!("{}({})", self.pick(&["avg", "stddev"]), argument(self, class)), "")
            }
            (Class::Numeric | Class::Float | Class::Interval, 2..5) => {
                (format!("sum({distinct}{})", argument(self, class)), "")
            }
            (Class::Bool, _) => {
                (format!("{}({})", self.pick(&["bool_and", "bool_or"]), argument(self, class)), "")
            }
            (Class::Text, 0 | 1) => {
                let text = self.without_parameters(|g| argument(g, class));
                (
                    format!(
                        "string_agg({distinct}{text}, ',' ORDER BY {text}{})",
                        self.direction()
                    ),
                    "",
                )
            }
            (Class::Text, 2) => {
                let int = self.without_parameters(|g| argument(g, Class::Int));
                (format!("array_agg({int} ORDER BY {int})"), "::text")
            }
            (Class::Uuid, _) => (format!("min(({})::text)", argument(self, class)), "::uuid"),
            (Class::Bytes, _) => (format!("max(({})::text)", argument(self, class)), "::bytea"),
            _ => (format!("{}({})", self.pick(&["min", "max"]), argument(self, class)), ""),
        };
        let filter = self.maybe(15, |g| format!(" FILTER (WHERE {})", g.condition(scope, 0)));
        format!("({call}{filter}){suffix}")
    }

    fn from(&mut self, depth: u8) -> (String, Vec<Operand>) {
        let (mut sql, mut scope) = self.source(depth);
        for _ in 0..self.pick(&[0, 0, 0, 1, 1, 2]).min(depth) {
            let (source, more) = self.source(depth - 1);
            sql += &match self
                .pick(&["", "", "", "LEFT ", "LEFT ", "LEFT ", "RIGHT ", "FULL ", "CROSS "])
            {
                "CROSS " => format!(" CROSS JOIN {source}"),
                kind => format!(
                    " {kind}JOIN {source} ON {}",
                    match kind {
                        // PostgreSQL needs an equality for these.
                        "FULL " => self.equality(&scope, &more).unwrap_or("true".into()),
                        _ => self.join_condition(&scope, &more),
                    }
                ),
            };
            scope.extend(more);
        }
        (sql, scope)
    }

    fn source(&mut self, depth: u8) -> (String, Vec<Operand>) {
        let alias = self.name("a");
        match self.rng.u8(..20) {
            0..3 if depth > 0 => {
                let classes = self.classes();
                let query = match self.chance(40) {
                    true => self.ordered_query(&classes, depth - 1),
                    false => self.query(&classes, depth - 1, false),
                };
                (format!("({query}) {alias}"), outputs(&alias, &classes))
            }
            3 => (
                format!("generate_series(0, {}) {alias} (o0)", self.rng.u8(..5)),
                outputs(&alias, &[Class::Int]),
            ),
            4 => {
                let classes = [Class::Int, Class::Text];
                let rows = self.several(1..=3, |g| {
                    classes.map(|class| g.expression(class, &[], 0)).join(", ")
                });
                (
                    format!("(VALUES ({})) {alias} (o0, o1)", rows.join("), (")),
                    outputs(&alias, &classes),
                )
            }
            _ => {
                let table = self.any_table();
                (format!("{} {alias}", table.name), table.operands(&alias))
            }
        }
    }

    /// Prefers keys, which a planner can look up.
    fn equality(&mut self, left: &[Operand], right: &[Operand]) -> Option<String> {
        let pairs = left.iter().flat_map(|a| right.iter().map(move |b| (a, b)));
        let numbers = [Class::Int, Class::Numeric];
        let (keyed, other): (Vec<_>, Vec<_>) = pairs
            .filter(|(a, b)| {
                a.class == b.class || numbers.contains(&a.class) && numbers.contains(&b.class)
            })
            .partition(|(_, b)| b.keyed);
        let pairs =
            if !keyed.is_empty() && (other.is_empty() || self.chance(70)) { keyed } else { other };
        self.rng.choice(pairs).map(|(a, b)| format!("{} = {}", a.sql, b.sql))
    }

    pub fn join_condition(&mut self, left: &[Operand], right: &[Operand]) -> String {
        let both = [left, right].concat();
        match self.equality(left, right).filter(|_| self.chance(85)) {
            Some(equality) => {
                equality + &self.maybe(25, |g| format!(" AND {}", g.condition(&both, 1)))
            }
            None => self.condition(&both, 1),
        }
    }

    /// The `FROM` and `WHERE` of a subquery, which usually refers to the query around it.
    fn correlated(&mut self, outer: &[Operand]) -> (String, Vec<Operand>) {
        let (from, scope) = self.source(0);
        let filter = match self.chance(60) {
            true => format!(" WHERE {}", self.join_condition(outer, &scope)),
            false => self.filter(&scope, 1),
        };
        (format!("FROM {from}{filter}"), scope)
    }

    pub fn scalar_subquery(&mut self, class: Class, outer: &[Operand]) -> String {
        let (rest, scope) = self.correlated(outer);
        if self.chance(70) {
            return format!("(SELECT {} {rest})", self.aggregate(class, &scope));
        }
        let item = class.settled(&self.expression(class, &scope, 1));
        format!("(SELECT {item} {rest} ORDER BY 1{} LIMIT 1)", self.direction())
    }

    pub fn subquery_condition(&mut self, outer: &[Operand]) -> String {
        let (rest, scope) = self.correlated(outer);
        if self.chance(40) {
            let key = self.filter(&scope, 0).replacen(
                "WHERE",
                if rest.contains(" WHERE ") { "AND" } else { "WHERE" },
                1,
            );
            return format!("({}EXISTS (SELECT 1 {rest}{key}))", self.pick(&["", "NOT "]));
        } else if self.chance(20) {
            let classes = [self.class(&scope), self.class(&scope)];
            let [left, right] = [outer, &scope]
                .map(|scope| classes.map(|class| self.expression(class, scope, 0)).join(", "));
            return format!("(({left}) {}IN (SELECT {right} {rest}))", self.pick(&["", "NOT "]));
        }
        let class = self.class(&scope);
        let operator = self.pick(&["IN", "IN", "IN", "NOT IN", "> ANY", "<= ALL"]);
        let (left, right) = (self.expression(class, outer, 0), self.expression(class, &scope, 1));
        format!("({left} {operator} (SELECT {right} {rest}))")
    }
}

fn outputs(alias: &str, classes: &[Class]) -> Vec<Operand> {
    let output = |(index, &class)| Operand::computed(format!("{alias}.o{index}"), class);
    classes.iter().enumerate().map(output).collect()
}
