//! SQL types, with PostgreSQL's names, OIDs and modifiers.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU32;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, SqlState};

/// A scalar type, or an array of one, with a modifier such as `varchar`'s length.
///
/// A user's type is only its OID here. Its name and definition are in the schema.
#[derive(Clone, Copy, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct Type {
    scalar: Kind,
    is_array: bool,
    /// Packed as PostgreSQL packs it, because clients read it. An enum or a composite type has no
    /// modifier, and keeps its OID here.
    modifier: i32,
    /// The domain that a column or a variable of this type was declared with. In an array's type,
    /// with [`Type::USER_ARRAY`], it is that of the elements. No stored type has such a one.
    domain: Option<NonZeroU32>,
}

/// Overload resolution prefers to keep a value within its category.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Category {
    Array,
    BitString,
    Boolean,
    DateTime,
    Enum,
    Network,
    Range,
    Row,
    Number,
    String,
    Timespan,
    Other,
}

struct Facts {
    name: &'static str,
    sql_name: &'static str,
    oid: u32,
    array_oid: u32,
    size: i16,
    category: Category,
}

macro_rules! scalars {
    ($($kind:ident $constant:ident $name:literal $sql_name:literal
        $oid:literal $array_oid:literal ($size:expr) $category:ident)*) => {
        /// A type without its modifier. Schemas store these by position: add new ones at the end.
        #[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
        pub enum Kind {
            Array,
            $($kind),*
        }

        impl Type {
            $(pub const $constant: Self =
                Self { scalar: Kind::$kind, is_array: false, modifier: NO_MODIFIER, domain: None };)*

            /// Every built-in type that a value can have, but the arrays.
            pub fn scalars() -> impl Iterator<Item = Self> {
                [$(Self::$constant),*].into_iter().filter(|it| it.user_oid().is_none() && !it.is_polymorphic() && it.extension().is_none())
            }

            fn facts(self) -> &'static Facts {
                match self.scalar {
                    $(Kind::$kind => &Facts {
                        name: $name,
                        sql_name: $sql_name,
                        oid: $oid,
                        array_oid: $array_oid,
                        size: $size,
                        category: Category::$category,
                    },)*
                    Kind::Array => Self::UNKNOWN.facts(),
                }
            }
        }
    };
}

scalars! {
    Bool         BOOL         "bool"         "boolean"                     16   1000 (1)  Boolean
    Int2         INT2         "int2"         "smallint"                    21   1005 (2)  Number
    Int4         INT4         "int4"         "integer"                     23   1007 (4)  Number
    Int8         INT8         "int8"         "bigint"                      20   1016 (8)  Number
    Numeric      NUMERIC      "numeric"      "numeric"                     1700 1231 (-1) Number
    Float4       FLOAT4       "float4"       "real"                        700  1021 (4)  Number
    Float8       FLOAT8       "float8"       "double precision"            701  1022 (8)  Number
    Text         TEXT         "text"         "text"                        25   1009 (-1) String
    Varchar      VARCHAR      "varchar"      "character varying"           1043 1015 (-1) String
    Bpchar       BPCHAR       "bpchar"       "character"                   1042 1014 (-1) String
    Bytea        BYTEA        "bytea"        "bytea"                       17   1001 (-1) Other
    Uuid         UUID         "uuid"         "uuid"                        2950 2951 (16) Other
    Date         DATE         "date"         "date"                        1082 1182 (4)  DateTime
    Timestamp    TIMESTAMP    "timestamp"    "timestamp without time zone" 1114 1115 (8)  DateTime
    TimestampTz  TIMESTAMPTZ  "timestamptz"  "timestamp with time zone"    1184 1185 (8)  DateTime
    Interval     INTERVAL     "interval"     "interval"                    1186 1187 (16) Timespan
    Oid          OID          "oid"          "oid"                         26   1028 (4)  Number
    Name         NAME         "name"         "name"                        19   1003 (64) String
    Char         CHAR         "char"         "\"char\""                    18   1002 (1)  Other
    RegClass     REGCLASS     "regclass"     "regclass"                    2205 2210 (4)  Number
    RegType      REGTYPE      "regtype"      "regtype"                     2206 2211 (4)  Number
    RegProc      REGPROC      "regproc"      "regproc"                     24   1008 (4)  Number
    RegNamespace REGNAMESPACE "regnamespace" "regnamespace"                4089 4090 (4)  Number
    Void         VOID         "void"         "void"                        2278 0    (4)  Other
    Unknown      UNKNOWN      "unknown"      "unknown"                     705  0    (-2) Other
    Json         JSON         "json"         "json"                        114  199  (-1) Other
    Jsonb        JSONB        "jsonb"        "jsonb"                       3802 3807 (-1) Other
    Time         TIME         "time"         "time without time zone"      1083 1183 (8)  DateTime
    TimeTz       TIMETZ       "timetz"       "time with time zone"         1266 1270 (12) DateTime
    Inet         INET         "inet"         "inet"                        869  1041 (-1) Network
    Cidr         CIDR         "cidr"         "cidr"                        650  651  (-1) Network
    Bit          BIT          "bit"          "bit"                         1560 1561 (-1) BitString
    VarBit       VARBIT       "varbit"       "bit varying"                 1562 1563 (-1) BitString
    Record       RECORD       "record"       "record"                      2249 2287 (-1) Row
    Composite    COMPOSITE    "record"       "record"                      0    0    (-1) Row
    Enum         ENUM         "anyenum"      "anyenum"                     0    0    (4)  Enum
    RegProcedure REGPROCEDURE "regprocedure" "regprocedure"                2202 2207 (4)  Number
    RegOperator  REGOPERATOR  "regoperator"  "regoperator"                 2204 2209 (4)  Number
    RegRole      REGROLE      "regrole"      "regrole"                     4096 4097 (4)  Number
    RefCursor    REFCURSOR    "refcursor"    "refcursor"                   1790 2201 (-1) Other
    AnyElement   ANYELEMENT   "anyelement"   "anyelement"                  2283 2277 (4)  Other
    AnyCompatible ANYCOMPATIBLE "anycompatible" "anycompatible"            5077 5078 (4)  Other
    Int4Range    INT4RANGE    "int4range"    "int4range"                   3904 3905 (-1) Range
    Int8Range    INT8RANGE    "int8range"    "int8range"                   3926 3927 (-1) Range
    NumRange     NUMRANGE     "numrange"     "numrange"                    3906 3907 (-1) Range
    DateRange    DATERANGE    "daterange"    "daterange"                   3912 3913 (-1) Range
    TsRange      TSRANGE      "tsrange"      "tsrange"                     3908 3909 (-1) Range
    TstzRange    TSTZRANGE    "tstzrange"    "tstzrange"                   3910 3911 (-1) Range
    Citext       CITEXT       "citext"       "citext"                      13100 13101 (-1) String
    JsonPath     JSONPATH     "jsonpath"     "jsonpath"                    4072 4073 (-1) Other
    PgLsn        PG_LSN       "pg_lsn"       "pg_lsn"                      3220 3221 (8)  Other
    Xid8         XID8         "xid8"         "xid8"                        5069 271  (8)  Other
}

const NO_MODIFIER: i32 = -1;

/// PostgreSQL adds the size of its length header to the modifiers of strings and numerics.
const HEADER: i32 = 4;

/// In an interval's modifier, the precision that keeps every digit.
const FULL_PRECISION: i32 = 0xFFFF;

/// The catalog's `int2vector` and `oidvector` are arrays with this modifier. They count from 0, and
/// are written without braces.
const VECTOR: i32 = -2;
/// A vector that has been cast to a plain array still counts from 0.
const FROM_ZERO: i32 = -3;

impl Type {
    pub const INT2VECTOR: Self = Self::INT2.array().with_modifier(VECTOR);
    pub const OIDVECTOR: Self = Self::OID.array().with_modifier(VECTOR);

    pub fn is_vector(self) -> bool {
        self.modifier == VECTOR
    }

    pub fn counts_from_zero(self) -> bool {
        matches!(self.modifier, VECTOR | FROM_ZERO)
    }

    /// The type of a value that was of type `from` and has been cast to this one.
    pub fn cast_from(self, from: Self) -> Self {
        if self.is_array && self == self.base() && from.counts_from_zero() {
            self.with_modifier(FROM_ZERO)
        } else {
            self
        }
    }

    /// `pg_type.typcategory`.
    pub fn category_letter(self) -> &'static str {
        match (self.category(), self.kind()) {
            (Category::Array, _) => "A",
            (Category::BitString, _) => "V",
            (Category::Boolean, _) => "B",
            (Category::DateTime, _) => "D",
            (Category::Number, _) => "N",
            (Category::String, _) => "S",
            (Category::Timespan, _) => "T",
            (Category::Enum, _) => "E",
            (Category::Network, _) => "I",
            (Category::Range, _) => "R",
            (_, Kind::Composite) => "C",
            (_, Kind::Void | Kind::Record) => "P",
            (_, Kind::Unknown) => "X",
            (_, Kind::Char) => "Z",
            _ => "U",
        }
    }

    /// Finds a type by its name in `pg_type`, to which the parser reduces the other spellings.
    pub fn from_name(name: &str, modifiers: &[i32]) -> Result<Self> {
        let (scalar_name, is_array) = name.strip_prefix('_').map_or((name, false), |n| (n, true));
        match Self::scalars().find(|scalar| scalar.facts().name == scalar_name) {
            Some(scalar) => Ok(Self { is_array, modifier: scalar.pack(modifiers)?, ..scalar }),
            None if crate::postgres::has_type(scalar_name) => {
                Err(SqlError::unsupported(format_args!("type {name}")))
            }
            None => Err(SqlError::new(
                SqlState::UNDEFINED_OBJECT,
                format!("type \"{name}\" does not exist"),
            )),
        }
    }

    fn pack(self, modifiers: &[i32]) -> Result<i32> {
        let invalid = |message: String| Err(SqlError::invalid_parameter(message));
        match (self.scalar, modifiers) {
            (_, []) => Ok(NO_MODIFIER),
            (Kind::Numeric, &[precision]) => self.pack(&[precision, 0]),
            (Kind::Numeric, &[precision, _]) if !(1..=1000).contains(&precision) => {
                invalid(format!("NUMERIC precision {precision} must be between 1 and 1000"))
            }
            (Kind::Numeric, &[_, scale]) if !(-1000..=1000).contains(&scale) => {
                invalid(format!("NUMERIC scale {scale} must be between -1000 and 1000"))
            }
            (Kind::Numeric, &[precision, scale]) => Ok((precision << 16 | scale & 0x7FF) + HEADER),
            (Kind::Varchar | Kind::Bpchar, &[length]) => {
                let name = if self.scalar == Kind::Varchar { "varchar" } else { "char" };
                match length {
                    ..1 => invalid(format!("length for type {name} must be at least 1")),
                    1..=10_485_760 => Ok(length + HEADER),
                    _ => invalid(format!("length for type {name} cannot exceed 10485760")),
                }
            }
            (
                Kind::Timestamp | Kind::TimestampTz | Kind::Time | Kind::TimeTz,
                &[digits @ (0..)],
            ) => Ok(digits.min(6)),
            (Kind::Interval, &[fields @ 0..=0x7FFF]) => Ok(fields << 16 | FULL_PRECISION),
            (Kind::Interval, &[fields @ 0..=0x7FFF, digits @ (0..)]) => {
                Ok(fields << 16 | digits.min(6))
            }
            (Kind::Bit | Kind::VarBit, &[length @ 1..=10_485_760]) => Ok(length),
            (Kind::Bit | Kind::VarBit, _) => invalid("invalid length for a bit string".into()),
            (Kind::Numeric, _) => invalid("invalid NUMERIC type modifier".into()),
            (
                Kind::Varchar
                | Kind::Bpchar
                | Kind::Timestamp
                | Kind::TimestampTz
                | Kind::Time
                | Kind::TimeTz
                | Kind::Interval,
                _,
            ) => invalid("invalid type modifier".into()),
            _ => Err(SqlError::new(
                SqlState::SYNTAX_ERROR,
                format!("type modifier is not allowed for type \"{}\"", self.name()),
            )),
        }
    }

    pub fn from_oid(oid: u32) -> Option<Self> {
        static BY_OID: LazyLock<BTreeMap<u32, Type>> = LazyLock::new(|| {
            let mut by_oid = BTreeMap::new();
            for ty in Type::scalars().chain([Type::CITEXT]).flat_map(|it| [it, it.array()]) {
                by_oid.entry(ty.oid()).or_insert(ty);
            }
            by_oid
        });
        BY_OID.get(&oid).filter(|_| oid != 0).copied()
    }

    /// The OID that clients are told. For a domain, that is its base type's.
    pub fn oid(self) -> u32 {
        match (self.user_oid(), self.is_array) {
            (Some(oid), true) => oid | Self::USER_ARRAY,
            (Some(oid), false) => oid,
            (None, true) => self.facts().array_oid,
            (None, false) => self.facts().oid,
        }
    }

    /// The OID that the catalog shows for a column of this type.
    pub fn declared_oid(self) -> u32 {
        self.domain().unwrap_or(self.oid())
    }

    /// Set in the OID of a user's type, it gives that of its array.
    pub const USER_ARRAY: u32 = 1 << 30;
    /// Set beside that in an array's domain, it says that the elements do not keep the domain.
    const LOST_DOMAIN: u32 = 1 << 31;

    pub fn enumeration(oid: u32) -> Self {
        Self { modifier: oid as i32, ..Self::ENUM }
    }

    pub fn composite(oid: u32) -> Self {
        Self { modifier: oid as i32, ..Self::COMPOSITE }
    }

    /// The OID of an enum or a composite type, or of an array's element that is one.
    pub const fn user_oid(self) -> Option<u32> {
        match self.scalar {
            Kind::Enum | Kind::Composite => Some(self.modifier as u32),
            _ => None,
        }
    }

    pub fn domain(self) -> Option<u32> {
        self.domain.map(NonZeroU32::get).filter(|oid| !self.is_array || oid & Self::USER_ARRAY == 0)
    }

    /// [`Type::array`] for one that is built from values, whose domain its elements keep.
    pub fn array_with_domain(self) -> Self {
        match self.domain() {
            Some(oid) if !self.is_array => self.array().in_domain(oid | Self::USER_ARRAY),
            Some(_) => self.array(),
            None => Self { is_array: true, ..self },
        }
    }

    /// The type of such an array's elements, if they have a domain.
    pub fn element_with_domain(self) -> Option<Self> {
        let oid = self.domain.filter(|_| self.is_domain_array() && !self.has_lost_domain())?.get();
        Some(self.element()?.in_domain(oid & !Self::USER_ARRAY))
    }

    /// Whether it is an array that was built from a domain's values.
    pub fn is_domain_array(self) -> bool {
        self.domain.is_some() && self.domain().is_none()
    }

    /// The type of such an array if its elements do not keep their domain, which is that of `like`: an
    /// element, or another such array.
    pub fn array_with_lost_domain(self, like: Type) -> Self {
        let domain = like.domain.map_or(0, NonZeroU32::get);
        self.array().in_domain(domain | Self::USER_ARRAY | Self::LOST_DOMAIN)
    }

    pub fn has_lost_domain(self) -> bool {
        self.is_domain_array() && self.domain.is_some_and(|it| it.get() & Self::LOST_DOMAIN != 0)
    }

    /// The domain whose values such an array was built from, whether or not its elements keep it.
    pub fn domain_of_elements(self) -> Option<u32> {
        let domain = self.domain.filter(|_| self.is_domain_array())?;
        Some(domain.get() & !(Self::USER_ARRAY | Self::LOST_DOMAIN))
    }

    /// The type of a relation's column that is made from such a value.
    pub fn as_stored(self) -> Self {
        if self.domain().is_some() { self } else { self.without_domain() }
    }

    pub fn in_domain(self, oid: u32) -> Self {
        Self { domain: NonZeroU32::new(oid), ..self }
    }

    /// Stands for a user's type of which only the OID is known, until a schema has been asked.
    pub fn unresolved(oid: u32) -> Self {
        Self::UNKNOWN.in_domain(oid)
    }

    pub fn unresolved_oid(self) -> Option<u32> {
        self.domain().filter(|_| self.scalar == Kind::Unknown)
    }

    /// Whether the time zone or the style of intervals may change how its text is read or written.
    pub fn depends_on_settings(self) -> bool {
        let scalar = self.element().unwrap_or(self);
        let category = scalar.subtype().unwrap_or(scalar).category();
        matches!(category, Category::DateTime | Category::Timespan | Category::Row)
    }

    /// The type that the values of a domain have.
    pub const fn without_domain(self) -> Self {
        Self { domain: None, ..self }
    }

    /// The type of a routine's parameter that is declared so. A domain keeps its modifier.
    pub fn as_parameter(self) -> Self {
        if self.domain.is_some() { self } else { self.base() }
    }

    pub(crate) fn is_bit_string(self) -> bool {
        self.category() == Category::BitString
    }

    /// The extension that must be created for it to exist.
    pub fn extension(self) -> Option<&'static str> {
        (self.scalar == Kind::Citext).then_some("citext")
    }

    /// Whether it stands for another type in the declaration of a routine.
    pub fn is_polymorphic(self) -> bool {
        matches!(self.scalar, Kind::AnyElement | Kind::AnyCompatible)
    }

    pub fn polymorphic() -> [Self; 4] {
        [
            Self::ANYELEMENT,
            Self::ANYELEMENT.array(),
            Self::ANYCOMPATIBLE,
            Self::ANYCOMPATIBLE.array(),
        ]
    }

    pub fn is_row(self) -> bool {
        self.category() == Category::Row
    }

    /// The name in `pg_type`; for an array, its element's.
    pub fn name(self) -> &'static str {
        self.facts().name
    }

    /// `pg_type.typlen`: a size in bytes, or negative when it varies.
    pub fn size(self) -> i16 {
        if self.is_array { -1 } else { self.facts().size }
    }

    #[inline]
    pub const fn kind(self) -> Kind {
        if self.is_array { Kind::Array } else { self.scalar }
    }

    /// The array of this type. An array's is itself.
    pub const fn array(self) -> Self {
        Self { is_array: true, domain: None, ..self }
    }

    pub fn element(self) -> Option<Self> {
        let element = if self.counts_from_zero() { self.base() } else { self };
        self.is_array.then_some(Self { is_array: false, domain: None, ..element })
    }

    /// The same type without its modifier and its domain.
    #[inline]
    pub const fn base(self) -> Self {
        self.with_modifier(NO_MODIFIER).without_domain()
    }

    /// `pg_attribute.atttypmod`: -1 for none.
    pub const fn modifier(self) -> i32 {
        if self.user_oid().is_some() { NO_MODIFIER } else { self.modifier }
    }

    /// The inverse of [`Type::modifier`].
    pub const fn with_modifier(self, modifier: i32) -> Self {
        if self.user_oid().is_some() { self } else { Self { modifier, ..self } }
    }

    #[inline]
    pub fn is_integer(self) -> bool {
        matches!(self.kind(), Kind::Int2 | Kind::Int4 | Kind::Int8)
    }

    /// Whether this is `oid`, or one of the types that give an OID a name.
    pub fn is_oid(self) -> bool {
        use Kind::*;
        matches!(
            self.kind(),
            Oid | RegClass
                | RegType
                | RegProc
                | RegProcedure
                | RegOperator
                | RegNamespace
                | RegRole
        )
    }

    pub fn is_string(self) -> bool {
        self.category() == Category::String
    }

    /// The precision and scale of `numeric(p, s)`.
    #[inline]
    pub fn numeric_limits(self) -> Option<(i32, i32)> {
        (self.scalar == Kind::Numeric && self.modifier >= HEADER).then(|| {
            let packed = self.modifier - HEADER;
            (packed >> 16, ((packed & 0x7FF) ^ 0x400) - 0x400)
        })
    }

    /// The `n` of `varchar(n)` or `char(n)`.
    pub fn length_limit(self) -> Option<usize> {
        let limited =
            matches!(self.scalar, Kind::Varchar | Kind::Bpchar) && self.modifier >= HEADER;
        limited.then(|| (self.modifier - HEADER) as usize)
    }

    /// How many digits of a second a timestamp or interval keeps.
    pub(crate) fn second_digits(self) -> Option<u32> {
        use Kind::*;
        let timed = matches!(self.scalar, Timestamp | TimestampTz | Time | TimeTz | Interval);
        let digits = self.modifier & FULL_PRECISION;
        (timed && digits <= 6).then_some(digits as u32)
    }

    /// The coarsest and finest fields of a type such as `interval day to minute`.
    pub(crate) fn interval_fields(self) -> Option<(&'static str, &'static str)> {
        const BITS: [(i32, &str); 6] =
            [(2, "year"), (1, "month"), (3, "day"), (10, "hour"), (11, "minute"), (12, "second")];
        let mask = self.modifier >> 16;
        if self.scalar != Kind::Interval || !(0..0x7FFF).contains(&mask) {
            return None;
        }
        let mut fields = BITS.iter().filter(|(bit, _)| mask >> bit & 1 == 1).map(|&(_, name)| name);
        let coarsest = fields.next()?;
        Some((coarsest, fields.next_back().unwrap_or(coarsest)))
    }

    /// Whether the modifier changes how text is read, as that of `interval day` does for `'5'`.
    pub fn has_reading_modifier(self) -> bool {
        !self.is_array && self.interval_fields().is_some()
    }

    pub(crate) fn category(self) -> Category {
        if self.is_array { Category::Array } else { self.facts().category }
    }

    /// Whether this type wins ties within its category.
    pub(crate) fn is_preferred(self) -> bool {
        use Kind::*;
        matches!(self.kind(), Bool | Float8 | Oid | Text | TimestampTz | Interval | Inet | VarBit)
    }
}

/// As `format_type` spells it. A user's type is `type#OID`, for the schema to put its name in.
impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let name = self.facts().sql_name;
        if let Some(domain) = self.domain() {
            return write!(f, "type#{domain}");
        } else if self.is_array && self.is_polymorphic() {
            return write!(f, "{}array", name.trim_end_matches("element"));
        } else if let Some(oid) = self.user_oid() {
            write!(f, "type#{oid}")?;
        } else if let Some((precision, scale)) = self.numeric_limits() {
            write!(f, "{name}({precision},{scale})")?;
        } else if let Some(length) = self.length_limit() {
            write!(f, "{name}({length})")?;
        } else if matches!(self.scalar, Kind::Bit | Kind::VarBit) && self.modifier > 0 {
            write!(f, "{name}({})", self.modifier)?;
        } else {
            let (first_word, rest) = name.split_at(name.find(' ').unwrap_or(name.len()));
            f.write_str(first_word)?;
            match self.interval_fields() {
                Some((coarsest, finest)) if coarsest == finest => write!(f, " {finest}")?,
                Some((coarsest, finest)) => write!(f, " {coarsest} to {finest}")?,
                None => {}
            }
            if let Some(digits) = self.second_digits() {
                write!(f, "({digits})")?;
            }
            f.write_str(rest)?;
        }
        f.write_str(if self.is_array { "[]" } else { "" })
    }
}

impl fmt::Debug for Type {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
