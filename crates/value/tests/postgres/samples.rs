//! Values to try: the ordinary, the extreme and the malformed. Lists are separated by semicolons.

use fastrand::Rng;
use shardline_value::{Context, Kind, Result, Type, Value};

#[rustfmt::skip]
pub const TYPES: [Type; 34] = [
    Type::BOOL, Type::INT2, Type::INT4, Type::INT8, Type::NUMERIC, Type::FLOAT4, Type::FLOAT8,
    Type::TEXT, Type::VARCHAR, Type::BPCHAR, Type::NAME, Type::BYTEA, Type::UUID, Type::DATE,
    Type::TIMESTAMP, Type::TIMESTAMPTZ, Type::INTERVAL, Type::OID, Type::INT4.array(),
    Type::TEXT.array(), Type::JSON, Type::JSONB, Type::TIME, Type::TIMETZ, Type::INET, Type::CIDR,
    Type::BIT, Type::VARBIT, Type::UNKNOWN, Type::INT4RANGE, Type::NUMRANGE, Type::DATERANGE,
    Type::TSTZRANGE, Type::JSONPATH,
];

pub fn limited_types() -> impl Iterator<Item = Type> {
    let types: [(&str, &[i32]); 14] = [
        ("bit", &[4]),
        ("varbit", &[3]),
        ("time", &[1]),
        ("numeric", &[18, 2]),
        ("numeric", &[3, 3]),
        ("numeric", &[5, -2]),
        ("numeric", &[60, 20]),
        ("varchar", &[3]),
        ("bpchar", &[5]),
        ("timestamp", &[0]),
        ("timestamptz", &[3]),
        ("interval", &[8]),
        ("interval", &[0x1800, 2]),
        ("interval", &[6]),
    ];
    types.into_iter().map(|(name, modifiers)| Type::from_name(name, modifiers).unwrap())
}

/// A literal, and the type to which it is cast.
pub struct Sample {
    pub text: Option<&'static str>,
    pub of: Type,
}

impl Sample {
    pub fn value(&self, context: &Context) -> Result<Value> {
        self.text.map_or(Ok(Value::Null), |text| Value::from_text(text, self.of, context))
    }
}

fn valid(of: Type) -> &'static str {
    match of.kind() {
        Kind::Bool => "t;f",
        Kind::Int2 => "0;1;-1;2;3;7;-12;100;32767;-32768",
        Kind::Int4 => "0;1;-1;2;3;5;-3;12;30;65;2024;100000;2147483647;-2147483648",
        Kind::Int8 => "0;1;-1;2;10;-37;4294967296;9223372036854775807;-9223372036854775808",
        Kind::Oid => "0;1;2200;4294967295",
        Kind::Numeric => {
            "0;0.00;1;-1;2;10;0.5;-0.5;1.50;2.5;-2.345;0.99;1.0001;3.14159;0.000012;9999;10000;\
             12345.678;-99999999.995;1e27;0.01;170141183460469231731687303715884105727;NaN;\
             -170141183460469231731687303715884105728;1.23456789012345678901234567890123456789012;\
             123456789012345678901234567890123456789012345.5;1e-45;Infinity;-Infinity"
        }
        Kind::Float4 => {
            "0;-0;1;-1.5;2.5;0.1;123456;1234567;16777218;3e38;1e-38;0.0001;33554448;NaN;Infinity"
        }
        Kind::Float8 => {
            "0;-0;1;-1;2;0.5;-1.5;2.5;0.1;3.7;1234.5678;1e15;123456789012345;1e23;1e-5;1e308;\
             5e-324;9223372036854775808;1700000000.123456;NaN;Infinity;-Infinity"
        }
        Kind::Bytea => r"\x;\x00;\x0001ff;abc;\x5c27;b;\xc3a9",
        Kind::Uuid => "00000000-0000-0000-0000-000000000000;a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
        Kind::Date => {
            "2024-02-29;2000-01-01;1999-12-31;2023-01-31;2021-01-03;2024-03-10;0001-01-01;\
             0044-03-15 BC;12345-06-07;infinity;-infinity"
        }
        Kind::Timestamp | Kind::TimestampTz => {
            "2024-02-29 12:34:56.789;2000-01-01;1999-12-31 23:59:59.999999;2023-01-31 00:00:00.5;\
             2024-03-10 02:30;2024-11-03 01:30;2024-11-03 01:30-04;2024-03-09 12:00;1850-06-01 6:00;\
             0044-03-15 12:00 BC;12345-06-07 08:09:10;2020-12-31 22:00+05:30;infinity;-infinity"
        }
        Kind::Interval => {
            "0;1 day;24 hours;1 mon;30 days;-1 mon;1 year 2 mons 3 days 04:05:06.789;-90 min;\
             1 mon -1 day;-1 day +25 hours;0.000001 s;100 years;-13 mons -40 days -00:00:01.5;3 hours"
        }
        Kind::Array if of == Type::INT4.array() => {
            "{};{1};{1,2,3};{2,NULL};{NULL};{3,1,1};{{1,2},{3,1}}"
        }
        Kind::Json | Kind::Jsonb => {
            r#"null;true;1;1.00;-2.5e1;"a";"q\"\u00e9\n";[];{};[1, 2 ,[3]];["a","b",null];[1.0];
            {"a": 1};{"b":{"a":[1,{"a":null}]}, "a" : "x","abc":null};{"a":1,"a":[0,1]}; [{"a":1,"b":2},"a"] "#
        }
        Kind::Bit | Kind::VarBit => ";0;1;10;0110;1011;100000001;xFFFFFFFF;x123456789abcdef01",
        Kind::Time => "00:00;24:00;12:34:56.789;23:59:59.999999;01:30",
        Kind::TimeTz => "00:00+00;24:00-15:59;12:34:56.789+05:30;07:04:56.789Z;01:30-04",
        Kind::Inet => {
            "10.0.0.1;10.0.0.1/8;10.1.2.0/24;255.255.255.255;0.0.0.0/0;::1;::ffff:1.2.3.4;2001:db8::5/64"
        }
        Kind::JsonPath => {
            r#"$;$.a;strict $.a;$.*;$[*];strict $[0];$[last];$[1 to 5, 0];$.**;strict $.**.a;$.a.b[0];-$;$ + 1;$.type();$.size();strict $.size();$[*].floor();$.double();$.* ? (@ > 1 && @ != null);$x;1 / 0;$ ? (@ like_regex "^A" flag "i");$[*] ? (!(@ starts with "a") || (@ < 2) is unknown);$.a == 1;exists($.a);strict $[*] > 0;(1 + 2) * -3 % 4"#
        }
        Kind::Int4Range => "empty;[1,5);(1,5];[5,7);(,3];[3,);(,);[2,2];(2,3);[1,2147483647)",
        Kind::NumRange => "empty;[1,5);(1.0,5];[5,7.50);(5,6);(,3];[3,);(,);[2,2];[0,NaN]",
        Kind::DateRange => {
            "empty;[2024-01-01,2024-02-29];(2024-02-29,infinity];(-infinity,2024-01-01)"
        }
        Kind::TstzRange => {
            "empty;[2024-01-01,2024-07-01 12:00Z];(,2024-01-01);[2024-03-01,infinity)"
        }
        Kind::Cidr => "10.0.0.0/8;10.1.2.0/24;10.0.0.1/32;0.0.0.0/0;2001:db8::/32;::/0",
        Kind::Array => {
            r#"{};{a};{0};{-1};{b,a,1};{b,a,-9};{a,5};{{a,b},{b,a}};{a,b};{"a b","",NULL,"null"};{"\"\\",é}"#
        }
        _ => ";a;b;abc;a ; abc ;Hello, World;héllo wörld;a,b,,c;,;it's;a\\b;ABC;aXbXc;12;l;select",
    }
}

/// Other ways to write a value, right and wrong.
fn spellings(of: Type) -> &'static str {
    match of.kind() {
        Kind::Bool => "TRUE; yes ;n;on;of;o;1;0;10;tru;;maybe",
        Kind::Int2 | Kind::Int4 | Kind::Int8 | Kind::Oid => {
            " 12 ;+5;-0;1.0;1e3;;-;1 2;32768;2147483648;9223372036854775808;0x10;1_000"
        }
        Kind::Numeric | Kind::Float4 | Kind::Float8 => {
            " 1.5 ;.5;5.;.;+1e3;1E-3;1.50e1;1e;e1;;nan;+inf;-INF;1e400;1e-400;1e200000;0e9;1.2.3;--1"
        }
        Kind::Bit | Kind::VarBit => "b101;B;2;xg; 1",
        Kind::Bytea => r"\xA;\xzz;\x41 42;a\\b;\101;\9;\",
        Kind::Uuid => {
            "A0EEBC999C0B4EF8BB6D6BB9BD380A11;{a0eebc99-9c0b4ef8-bb6d6bb9-bd380a11};a0eebc99;\
             a0-eebc999c0b4ef8bb6d6bb9bd380a11;g0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
        }
        Kind::Date | Kind::Timestamp | Kind::TimestampTz => {
            "2024-1-2;20240102;240102;1/2/2024;01/02/03;13/01/2024;2024/01/02;2024.01.02;epoch;\
             Jan 2 2024;January 2, 2024 3:04 PM;2 Jan 2024;02-Jan-2024;2024-Jan-02;2023-02-29;\
             2024-13-01;2024-01-02T03:04:05Z;2024-01-02T03:04:05.1234567+0530;20240102T030405;\
             2024-01-02 24:00:00;2024-01-02 24:00:01;2024-01-02 23:59:60;2024-01-02 03:60;\
             2024-01-02 03:04:05 PST;2024-07-02 03:04 Europe/London;2024-01-02 03:04 Mars/Base;\
             2024-01-02 03:04+16;2024-01-02 03:04:05 -8;2024-01-02 12:00 am;2024-01-02 13:00 pm;\
             Tue Jan 02 03:04:05 2024 UTC;2012-06-01 12:00 MSK;2005-06-01 12:00 MSK;\
             Feb 16 17:32:01 -0097;0000-01-01;4714-11-24 BC;4714-11-22 BC;294277-01-02;\
             5874897-12-31;5874898-01-01;2024-01;;junk;12:00;2024-01-02 junk;2024-01-02 +02;\
             2024-01-02 03:04:05+00:00:30;2024-01-02 03:04:05 UTC+3;2024-01-02 3"
        }
        Kind::Interval => {
            "1;1.5;1.5 years;1.5 mons;1.5 weeks;1.5 days;1d2h3m4s;@ 1 hour ago;1-2;-1-2 3 4:05:06;\
             1-13;3 4:05;1:02.5;-1:02:03;100:00;1:60;P1Y2M3DT4H5M6.5S;P1W;PT-1.5H;P;1 day 1 day;\
             1 fortnight;;2 decades 1 century;5 ms 7 us;3000000000 days;- 1 day;1 2;1 day, 2 hours"
        }
        Kind::Array => {
            r#"{ 1 , 2 };{"1"};{1,};{,};{1;1,2;{1}x;{a"b};{nULL};{\1};{ };{{1},{2,3}};{{1},2};{1,{2}};{{}};{ {1} , {2} };[1:2]={1,2};[1:3]={1};"#
        }
        Kind::Json | Kind::Jsonb => {
            r#";01;1.;.5;+1;1e400;-0;tru;TRUE;nul;[1,];{"a"};{a:1};[1]x;"\x";"\u12";"\u0000";"\ud83d\ude00";"\ud83d";'a';[[];1 2"#
        }
        Kind::Time | Kind::TimeTz => {
            "4:5;040506;04:05 PM;12:00 am;13:00 pm;24:00:01;23:59:60;04:05:06-8;04:05 PST;allballs;\
             2024-07-02 03:04 Europe/London;2024-01-02;04:05:06+16;T04:05;infinity;junk;;4"
        }
        Kind::Inet | Kind::Cidr => {
            "10;10/8;10.1;10.1/16;10.1/24;128;192.168;192.168.1;224;1.2.3.4/33;1.2.3.256;1.2.3.4.5;\
             1.2.3.4/;010.1.1.1;::/129;1::2::3;::1.2.3.4;FE80:0:0:1::A;; 1.2.3.4"
        }
        _ => "",
    }
}

pub fn for_cast(from: Type, to: Type) -> Vec<Sample> {
    let lists = match from {
        Type::TEXT | Type::UNKNOWN => vec![valid(to.base()), spellings(to)],
        _ => vec![valid(from)],
    };
    let texts = lists.into_iter().flat_map(|list| list.split(';')).map(Some).chain([None]);
    texts.map(|text| Sample { text, of: from }).collect()
}

pub fn any(of: Type, rng: &mut Rng) -> Sample {
    pick(valid(of), of, rng)
}

fn pick(list: &'static str, of: Type, rng: &mut Rng) -> Sample {
    let texts: Vec<_> = list.split(';').collect();
    Sample { text: rng.choice(texts).filter(|_| rng.u8(..20) > 0), of }
}

/// Such a call has no one right answer.
pub fn reads_clock(name: &str, types: &[Type]) -> bool {
    matches!(
        (name, types),
        ("age", [_]) | ("now" | "transaction_timestamp" | "statement_timestamp", _)
    )
}

/// An argument of type `of`, which will be cast to `wanted`, that means something to the function.
pub fn argument(name: &str, position: usize, of: Type, wanted: Type, rng: &mut Rng) -> Sample {
    let is_text = wanted.is_string() && (of.is_string() || of == Type::UNKNOWN);
    let list = match (name, position) {
        ("repeat" | "lpad" | "rpad" | "factorial", _) if wanted.is_integer() => "0;1;-1;3;8;25",
        ("round" | "trunc", 1) => "0;1;2;5;-1;-3;50",
        (_, 1..) if name.starts_with("make_") && wanted.is_integer() => "1;2;11;12;0;29",
        _ if !is_text => valid(if of == Type::UNKNOWN { wanted } else { of }),
        ("extract" | "date_part" | "date_trunc", 0) => {
            "microseconds;milliseconds;second;minute;HOUR;day;week;month;quarter;year;decade;\
             century;millennium;dow;doy;isodow;isoyear;julian;epoch;timezone;timezone_hour;junk"
        }
        ("timezone", 0) | ("date_trunc", 2) | ("make_timestamptz", _) => {
            "UTC;Asia/Kolkata;europe/london;PST;UTC+3;Australia/Sydney;Nowhere;+05:30;-3;MSK;NPT"
        }
        ("~~" | "!~~" | "~~*" | "!~~*" | "like", 1) | ("like_escape" | "similar_to_escape", 0) => {
            r"%;a%;%c;_;a_c;%b%;h_llo%;%l%o%d;a\\b;a\%;;%_;A%;_%_;a,%;(a|b)+"
        }
        ("like_escape" | "similar_to_escape", 1) | ("substring", 2) => r";\;a;,;ab",
        (_, 1) if name.contains('~') || name.starts_with("regexp") || name == "substring" => {
            r"a;^a.c$;[a-c]+;(a)(b)?;a|ab|abc;\s*;\w+;l+?;[[:upper:]];x*;;,;\d{2};[^,]*;(;a**;\yw;[]a];a{"
        }
        ("regexp_replace", 2) => r";X;<\1>;[\&];\\;\q",
        (_, 2..) if name.starts_with("regexp") => ";g;i;gi;z",
        ("encode" | "decode", 1) => "hex;base64;escape;HEX;junk",
        ("decode", 0) => r";6162;YWJj;YQ==;a\000;6 1",
        ("convert_to" | "convert_from", 1) => "UTF8",
        ("format", 0) => "%s;%I;%L;a%%b;%5s|;%-5s|;%1$s %1$L;%s %s;%;%d;plain;%0$s",
        ("to_char", _) | ("to_number", 1) if rng.bool() || name == "to_number" => {
            "999;0000;9.99;0.00;FM999.99;FM990.00;999,999.99;FM9G999G990D00;S999;999S;999.9MI;\
             999PR;$9,990.00;FM000000;.999;FM9.90;99.;FM99.;\"a\\b\"9;L999;"
        }
        ("to_char", _) => {
            "YYYY-MM-DD HH24:MI:SS;Day, DD Mon YY;FMMonth FMDDth;HH12:MI am;MS US FF2;IYYY-IW-ID;\
             Q WW W D DDD CC J RM;TZ OF TZH:TZM;YYYY\"T\"dy BC;HH24:MI"
        }
        ("to_number", 0) => "12;-12;1,234.56;12.5;$1,234.50;12-;<12>;abc; 7;0.126",
        ("to_date" | "to_timestamp", 0) => {
            "2024-01-02;2024-02-30;20240102;02 Jan 2024;2024-01-02 15:04:05;1/2/24;2020 11 25;junk"
        }
        ("to_date" | "to_timestamp", 1) => {
            "YYYY-MM-DD;DD Mon YYYY;YYYY-MM-DD HH24:MI:SS;MM/DD/YY;YYYYMMDD;YYYY-MM-DD HH:MI;\
             YYYYxMMxDD"
        }
        _ => valid(Type::TEXT),
    };
    pick(list, of, rng)
}
