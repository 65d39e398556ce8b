//! Expressions that cannot fail, so that it does not matter when, or whether, they are evaluated.
//!
//! Numbers stay far from overflow, divisors are never zero, and floats are multiples of a quarter,
//! whose sums are exact in any order.

use super::Generator;

/// Types that can be compared with, and assigned to, one another.
#[derive(Clone, Copy, Eq, PartialEq)]
pub enum Class {
    Int,
    Numeric,
    Float,
    Text,
    Bool,
    Date,
    Timestamp,
    Interval,
    Uuid,
    Bytes,
    Json,
    Enum,
    Time,
    Inet,
    Composite,
}

/// A column that is in scope.
#[derive(Clone)]
pub struct Operand {
    pub sql: String,
    pub class: Class,
    /// `char(n)`, whose padding would make equal values look different.
    pub padded: bool,
    pub keyed: bool,
    pub in_primary_key: bool,
}

impl Operand {
    pub fn computed(sql: String, class: Class) -> Self {
        Self { sql, class, padded: false, keyed: false, in_primary_key: false }
    }
}

impl Class {
    fn sql_type(self) -> &'static str {
        match self {
            Self::Int => "int",
            Self::Numeric => "numeric",
            Self::Float => "float8",
            Self::Text => "text",
            Self::Bool => "boolean",
            Self::Date => "date",
            Self::Timestamp => "timestamp",
            Self::Interval => "interval",
            Self::Uuid => "uuid",
            Self::Bytes => "bytea",
            Self::Json => "jsonb",
            Self::Enum => "mood",
            Self::Time => "time",
            Self::Inet => "inet",
            Self::Composite => "pair",
        }
    }

    /// Makes equal values identical, wherever it is undefined which of them would be shown.
    pub fn settled(self, sql: &str) -> String {
        match self {
            Self::Numeric => format!("round({sql}, 3)"),
            Self::Interval => format!("justify_interval({sql})"),
            _ => sql.into(),
        }
    }

    /// Brings a value back into the range in which columns are kept.
    pub fn bounded(self, sql: &str) -> String {
        match self {
            Self::Int => format!("({sql}) % 40"),
            Self::Numeric => format!("round(({sql}) % 40, 3)"),
            Self::Text => format!("left({sql}, 8)"),
            Self::Bytes => format!("substr({sql}, 1, 8)"),
            Self::Json => format!("(({sql}) #> '{{a}}')"),
            Self::Composite => format!("ROW(({sql}).n, 'sad')::pair"),
            _ => sql.into(),
        }
    }

    /// Ways to compute this class. A capital letter in braces is an expression of some class.
    fn templates(self) -> &'static [&'static str] {
        match self {
            Self::Int => &[
                "({I} + {I})",
                "({I} - {I})",
                "({I} * 3)",
                "({I} / 2)",
                "({I} % 3)",
                "(- {I})",
                "abs({I})",
                "({I} / nullif({I}, 0))",
                "length({T})",
                "(({N}) % 100)::int",
                "({B})::int",
                "extract(day FROM {D})::int",
                "position('a' IN {T})",
                "(({D} - {D}) % 100)",
                "({I})::bigint",
                "({P}).n",
                "masklen({A})",
                "(ARRAY[[{I}, 1], [2, {I}]])[2][({I} % 3)::int]",
                "cardinality((ARRAY[{I}, {I}, 3])[({I} % 3)::int:])",
            ],
            Self::Numeric => &[
                "({N} + {N})",
                "({N} - {I})",
                "({N} * 1.5)",
                "({N} / 3)",
                "round({N}, 1)",
                "abs({N})",
                "({I})::numeric",
                "floor({N})",
                "({N})::numeric(20,2)",
                "({N} % 2.5)",
                "extract(hour FROM {S})",
            ],
            Self::Float => &["({F} + {F})", "({F} - {I})", "abs({F})", "({I})::float8"],
            Self::Text => &[
                "({T} || {T})",
                "upper({T})",
                "lower({T})",
                "substr({T}, 2, 3)",
                "({I})::text",
                "replace({T}, 'a', 'zz')",
                "concat({T}, {I})",
                "trim({T})",
                "left({T}, 2)",
                "({T} || {I})",
                "to_char({S}, 'YYYY-MM')",
                "({D})::text",
                "trim(BOTH 'a' FROM {T})",
                "({J} ->> 'a')",
                "jsonb_typeof({J})",
                "({E})::text",
                "({P})::text",
                "host({A})",
            ],
            Self::Bool => &[
                "({T} LIKE 'a%')",
                "({T} NOT ILIKE '%B_')",
                "({T} ~ '^[a-c]+$')",
                "({B} IS TRUE)",
                "({B} IS NOT FALSE)",
                "({I} < {N})",
                "({D} <= {S})",
                "({I} = {F})",
                "(({I}, {T}) < ({I}, {T}))",
                "({I} = ANY (ARRAY[{I}, {I}]))",
                "({I} <> ALL ('{1,2}'))",
                "({J} @> {J})",
                "({J} ? {T})",
                "({A} <<= {A})",
            ],
            Self::Date => &["({D} + ({I} % 30)::int)", "({S})::date"],
            Self::Timestamp => &["({S} + {V})", "date_trunc('month', {S})", "({D} - {V})"],
            Self::Interval => &["({V} + {V})", "({S} - {S})", "(- {V})"],
            Self::Uuid => &["md5({T})::uuid"],
            Self::Bytes => &["({Y} || {Y})", "convert_to({T}, 'UTF8')"],
            Self::Json => &[
                "({J} -> 'a')",
                "({J} -> ({I} % 2)::int)",
                "({J} || {J})",
                "jsonb_build_object('a', {J}, 'bb', {T})",
                "jsonb_build_array({I}, {E}, {B})",
                "to_jsonb({P})",
                "jsonb_strip_nulls({J})",
            ],
            Self::Enum => &["({P}).mood", "({E})::text::mood", "(enum_range({E}, NULL))[2]"],
            Self::Time => &["({H} + {V})", "({S})::time"],
            Self::Inet => &["set_masklen({A}, 16)", "broadcast({A})"],
            Self::Composite => &["ROW(({I} % 5)::int, {E})::pair", "({P})::text::pair"],
        }
    }
}

/// The letters of the templates.
const CLASSES: [(&str, Class); 15] = [
    ("I}", Class::Int),
    ("N}", Class::Numeric),
    ("F}", Class::Float),
    ("T}", Class::Text),
    ("B}", Class::Bool),
    ("D}", Class::Date),
    ("S}", Class::Timestamp),
    ("V}", Class::Interval),
    ("U}", Class::Uuid),
    ("Y}", Class::Bytes),
    ("J}", Class::Json),
    ("E}", Class::Enum),
    ("H}", Class::Time),
    ("A}", Class::Inet),
    ("P}", Class::Composite),
];

const COMPARISONS: [&str; 8] = ["=", "=", "=", "<>", "<", "<=", ">", ">="];

impl Generator {
    fn value(&mut self, class: Class) -> String {
        match class {
            Class::Int => self.rng.i32(-3..13).to_string(),
            Class::Numeric => self
                .pick(&["0", "1", "1.0", "1.50", "2", "2.345", "-0.25", "3.1", "10", "-2.00"])
                .into(),
            Class::Float => (f64::from(self.rng.i32(-4..12)) / 4.0).to_string(),
            Class::Text => {
                self.pick(&["", "a", "a ", "ab", "abc", "B", "b", "ba", "é", "1", "zebra"]).into()
            }
            Class::Bool => self.rng.bool().to_string(),
            Class::Date => {
                format!("2024-0{}-{}", self.rng.u8(1..4), self.pick(&["01", "15", "29"]))
            }
            Class::Timestamp => self.value(Class::Date) + self.pick(&[" 00:00", " 12:30:00.5"]),
            Class::Interval => self
                .pick(&["0", "1 day", "24 hours", "1 mon", "30 days", "-90 min", "1 year"])
                .into(),
            Class::Uuid => format!("{:x}0000000-0000-4000-8000-000000000000", self.rng.u8(6..16)),
            Class::Json => {
                let scalars = ["null", "1", "2.5", r#""a""#, "true"];
                let others =
                    ["[]", r#"[1, "a"]"#, "{}", r#"{"a": 1}"#, r#"{"bb": null, "a": {"a": [1]}}"#];
                self.pick(&[scalars, others].concat()).into()
            }
            Class::Enum => self.pick(&["sad", "fine", "so so", "happy"]).into(),
            Class::Time => self.pick(&["00:00", "09:30", "12:30:00.5", "24:00"]).into(),
            Class::Inet => self.pick(&["10.0.0.1", "10.0.0.1/8", "10.1.0.0/16", "::1"]).into(),
            Class::Composite => self.pick(&["(1,sad)", "(1,happy)", "(2,)", "(,so so)"]).into(),
            Class::Bytes => {
                self.pick(&["", "\\x00", "\\x0001", "\\x01", "\\xff", "a", "ab"]).into()
            }
        }
    }

    /// A constant or parameter whose type comes from the column that it meets.
    pub fn literal(&mut self, class: Class) -> String {
        let value = self.value(class);
        if let Some(parameters) = &mut self.parameters
            && self.rng.bool()
        {
            parameters.push(value);
            let cast = if class == Class::Composite { "::pair" } else { "" };
            return format!("${}{cast}", parameters.len());
        }
        match class {
            Class::Int | Class::Numeric | Class::Float | Class::Bool => value,
            // Compared with a row, a bare string would be read as one of no particular type.
            Class::Composite => format!("'{value}'::pair"),
            _ => format!("'{value}'"),
        }
    }

    fn typed_literal(&mut self, class: Class) -> String {
        match if self.chance(4) { "NULL".into() } else { self.literal(class) } {
            number if class == Class::Int && number.parse::<u8>().is_ok() => {
                format!("({number} + 0)")
            }
            literal => format!("({literal})::{}", class.sql_type()),
        }
    }

    /// Usually the class of something in scope.
    pub fn class(&mut self, scope: &[Operand]) -> Class {
        if scope.is_empty() || self.chance(15) {
            self.pick(&CLASSES).1
        } else {
            self.pick(scope).class
        }
    }

    pub fn operand(&mut self, class: Class, scope: &[Operand]) -> Option<Operand> {
        let matching: Vec<_> = scope.iter().filter(|operand| operand.class == class).collect();
        self.rng.choice(matching).cloned()
    }

    pub fn expression(&mut self, class: Class, scope: &[Operand], depth: u8) -> String {
        if depth == 0 || self.chance(45) {
            return match self.operand(class, scope).filter(|_| self.chance(85)) {
                Some(operand) if operand.padded => format!("{}::text", operand.sql),
                Some(operand) => operand.sql,
                None => self.typed_literal(class),
            };
        }
        let same = |g: &mut Self| g.expression(class, scope, depth - 1);
        // Where two arguments are equal, it is undefined which of them is the greatest.
        let settled = |g: &mut Self| class.settled(&same(g));
        match self.rng.u8(..16) {
            0 => format!("coalesce({}, {})", same(self), same(self)),
            1 => format!("nullif({}, {})", same(self), same(self)),
            2 => format!(
                "{}({}, {})",
                self.pick(&["greatest", "least"]),
                settled(self),
                settled(self)
            ),
            3 => {
                let (condition, then) = (self.condition(scope, depth - 1), same(self));
                let otherwise = self.maybe(70, |g| format!(" ELSE {}", same(g)));
                format!("CASE WHEN {condition} THEN {then}{otherwise} END")
            }
            4 => {
                let [subject, when] =
                    [(); 2].map(|()| self.expression(Class::Int, scope, depth - 1));
                format!("CASE {subject} WHEN {when} THEN {} ELSE {} END", same(self), same(self))
            }
            5 if depth > 1 => self.scalar_subquery(class, scope),
            6..12 if class == Class::Bool => self.condition(scope, depth - 1),
            _ => {
                let mut pieces = self.pick(class.templates()).split('{');
                let mut sql = pieces.next().unwrap_or_default().to_owned();
                for piece in pieces {
                    sql += &match CLASSES.iter().find(|(letter, _)| piece.starts_with(letter)) {
                        Some(&(_, class)) => self.expression(class, scope, depth - 1) + &piece[2..],
                        None => format!("{{{piece}"),
                    };
                }
                sql
            }
        }
    }

    pub fn condition(&mut self, scope: &[Operand], depth: u8) -> String {
        let (class, operator) = (self.class(scope), self.pick(&COMPARISONS));
        let side = |g: &mut Self| g.expression(class, scope, depth.saturating_sub(1));
        let inner = |g: &mut Self| g.condition(scope, depth - 1);
        let not = self.pick(&["", "", "NOT "]);
        match self.rng.u8(..20) {
            0..3 if depth > 0 => format!("({} AND {})", inner(self), inner(self)),
            3..6 if depth > 0 => format!("({} OR {})", inner(self), inner(self)),
            6 if depth > 0 => format!("(NOT {})", inner(self)),
            7..10 if depth > 1 => self.subquery_condition(scope),
            10 => format!("({} IS {not}NULL)", side(self)),
            11 => format!("({} IS {not}DISTINCT FROM {})", side(self), side(self)),
            12 => format!("({} {not}IN ({}))", side(self), self.several(1..=3, side).join(", ")),
            13 => self.expression(Class::Bool, scope, depth),
            14..17 if !scope.is_empty() => {
                let operand = self.pick(scope);
                self.restriction(&operand)
            }
            _ => format!("({} {operator} {})", side(self), side(self)),
        }
    }

    /// What a planner can turn into a key or a range: a bare column against constants.
    fn restriction(&mut self, operand: &Operand) -> String {
        let Operand { sql, class, .. } = operand;
        let constant = |g: &mut Self| match (class, g.rng.u8(..16)) {
            (_, 0) => "NULL".into(),
            // Of another type, or beyond the column's own.
            (Class::Int, 1) => g.pick(&["2.5", "3.0", "100000", "-5000000000"]).into(),
            (Class::Numeric, 1) => g.pick(&["2.3450", "1.499", "1e20"]).into(),
            (Class::Text, 1) => "'abcdefghijk'".into(),
            (Class::Text, 2 | 3) => g.typed_literal(Class::Text),
            (Class::Int, 2) => g.typed_literal(Class::Numeric),
            (Class::Date, 1) => g.typed_literal(Class::Timestamp),
            (Class::Timestamp, 1) => g.typed_literal(Class::Date),
            _ => g.literal(*class),
        };
        let operator = self.pick(&COMPARISONS);
        match self.rng.u8(..10) {
            0 | 1 => format!("({sql} IN ({}))", self.several(1..=4, constant).join(", ")),
            2 => format!("({sql} BETWEEN {} AND {})", constant(self), constant(self)),
            3 => format!("({} {operator} {sql})", constant(self)),
            4 => {
                let values = self.several(0..=3, |g| {
                    format!("\"{}\"", g.value(*class).replace('\\', "\\\\").replace('"', "\\\""))
                });
                let cast = if *class == Class::Composite { "::pair[]" } else { "" };
                format!("({sql} = ANY ('{{{}}}'{cast}))", values.join(","))
            }
            _ => format!("({sql} {operator} {})", constant(self)),
        }
    }

    /// A `WHERE` clause, or nothing. Most name keys, as most real ones do.
    pub fn filter(&mut self, scope: &[Operand], depth: u8) -> String {
        let mut terms = Vec::new();
        let keyed: Vec<_> = scope.iter().filter(|operand| operand.keyed).collect();
        match self.rng.u8(..10) {
            0..3 => {
                for operand in keyed.iter().take_while(|operand| operand.in_primary_key) {
                    terms.push(match self.chance(70) {
                        true => format!("{} = {}", operand.sql, self.literal(operand.class)),
                        false => self.restriction(operand),
                    });
                }
            }
            3..6 if !keyed.is_empty() => {
                terms = self.several(1..=2, |g| {
                    let operand = g.pick(&keyed);
                    g.restriction(operand)
                });
            }
            6 if !keyed.is_empty() => {
                let choices = self.several(2..=3, |g| {
                    let operand = g.pick(&keyed);
                    g.restriction(operand)
                });
                terms.push(format!("({})", choices.join(" OR ")));
            }
            _ => {}
        }
        if self.chance(if terms.is_empty() { 70 } else { 20 }) {
            terms.push(self.condition(scope, depth));
        }
        if terms.is_empty() { String::new() } else { format!(" WHERE {}", terms.join(" AND ")) }
    }
}
