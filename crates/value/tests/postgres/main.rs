//! Compares every cast, operator, function and aggregate with a real PostgreSQL.
//!
//! The list of what to try comes from PostgreSQL's catalog, so nothing that we define can be
//! forgotten. Each case is checked for its result's type, its text and binary forms, or its SQLSTATE.
//! We may refuse a case with 0A000, and may lack an overload altogether; we may never differ.

mod samples;

use std::collections::BTreeMap;

use fastrand::Rng;
use postgres::{Client, SimpleQueryMessage};
use shardline_oracle::Reference;
use shardline_value::{
    Cast, Coercion, Context, Result, SqlState, TimeZone, Type, Value, Volatility, is_aggregate,
    is_function, quote_literal, resolve_aggregate, resolve_function, resolve_operator,
};

use self::samples::{Sample, TYPES};

const ZONE: &str = "America/New_York";
const JSON_PATH_OPERATORS: [&str; 4] =
    ["@?", "@@", "jsonb_path_exists_opr", "jsonb_path_match_opr"];

/// A type and a text, or a SQLSTATE.
type Outcome = std::result::Result<(String, Option<String>), String>;

struct Judge {
    client: Client,
    context: Context,
    rng: Rng,
    cases: usize,
    /// Whether `@?` and `@@` take a path's variable for null, as those of 15.18 do.
    has_null_variables: bool,
    /// Grouped by what was being tried.
    differences: BTreeMap<String, Vec<String>>,
    _server: Reference,
}

impl Judge {
    fn new() -> Option<Self> {
        let server = Reference::start().unwrap()?;
        let mut client = server.connect().unwrap();
        client.batch_execute(&format!("SET timezone = '{ZONE}'")).unwrap();
        let mut context = Context::default();
        context.time_zone = TimeZone::parse(ZONE).unwrap();
        let (rng, differences) = (Rng::with_seed(1), BTreeMap::new());
        let has_null_variables = client.batch_execute("SELECT jsonb '1' @? '$x'").is_ok();
        Some(Self {
            client,
            context,
            rng,
            cases: 0,
            has_null_variables,
            differences,
            _server: server,
        })
    }

    fn ask(&mut self, sql: &str) -> std::result::Result<Vec<Vec<Option<String>>>, String> {
        let messages =
            self.client.simple_query(sql).map_err(|e| e.code().unwrap().code().to_owned())?;
        let rows = messages.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|i| row.get(i).map(str::to_owned)).collect())
            }
            _ => None,
        });
        Ok(rows.collect())
    }

    fn check(&mut self, topic: &str, query: &str, ours: Result<(Type, Value)>) {
        let ours: Outcome = match ours {
            Ok((of, value)) => Ok((
                of.base().to_string(),
                (!value.is_null()).then(|| value.to_text(&self.context)),
            )),
            Err(error) if error.code == SqlState::FEATURE_NOT_SUPPORTED => return,
            Err(error)
                if self.has_null_variables
                    && JSON_PATH_OPERATORS.contains(&topic)
                    && error.code == SqlState::UNDEFINED_OBJECT =>
            {
                return;
            }
            Err(error) => Err(error.code.to_string()),
        };
        let theirs = self.ask(&format!("SELECT pg_typeof(x), x FROM ({query}) result (x)"));
        let theirs: Outcome = theirs.map(|rows| (rows[0][0].clone().unwrap(), rows[0][1].clone()));
        self.cases += 1;
        if ours != theirs && !is_known_difference(query, &theirs) {
            let difference = format!("{query}\n      ours {ours:.200?}\n    theirs {theirs:.200?}");
            self.differences.entry(topic.to_owned()).or_default().push(difference);
        }
    }

    fn cast(&self, sample: &Sample, to: Type, coercion: Coercion) -> Result<Value> {
        let value = sample.value(&self.context)?;
        Cast::find(sample.of, to, coercion)
            .expect("resolution found a cast")
            .apply(value, &self.context)
    }

    /// Tries a function, or an operator, on random values of some types.
    fn call(&mut self, name: &str, types: &[Type], tries: usize) {
        let is_operator = !name.starts_with(char::is_alphabetic);
        let resolved = match *types {
            [left, right] if is_operator => resolve_operator(name, Some(left), right),
            [right] if is_operator => resolve_operator(name, None, right),
            _ => resolve_function(name, types),
        };
        let resolved = match resolved {
            Ok(resolved) => resolved,
            // A call that PostgreSQL understands is never said not to exist.
            Err(error) if error.code == SqlState::UNDEFINED_FUNCTION => {
                let nulls = types.iter().map(|&of| Sample { text: None, of }.to_string());
                let query = call_query(name, &nulls.collect::<Vec<_>>());
                if self.ask(&query).is_ok() && Type::from_name(name, &[]).is_err() {
                    self.check(name, &query, Err(error));
                }
                return;
            }
            Err(_) => return,
        };
        if resolved.routine.volatility() == Volatility::Volatile
            || samples::reads_clock(name, types)
        {
            return;
        }
        for _ in 0..tries {
            let samples: Vec<Sample> = (0..types.len())
                .map(|i| samples::argument(name, i, types[i], resolved.arguments[i], &mut self.rng))
                .collect();
            let sql: Vec<String> = samples.iter().map(Sample::to_string).collect();
            let query = call_query(name, &sql);
            let ours = (samples.iter().zip(&resolved.arguments))
                .map(|(sample, &to)| self.cast(sample, to, Coercion::Implicit))
                .collect::<Result<Vec<_>>>()
                .and_then(|values| resolved.routine.call(&values, &self.context));
            match resolved.routine.set_columns() {
                None => self.check(name, &query, ours.map(|value| (resolved.result, value))),
                Some([_]) => {
                    let all = |set: Value| set.as_array().unwrap_or_default().to_vec().into();
                    let ours = ours.map(|set| (resolved.result.array(), all(set)));
                    self.check(name, &format!("SELECT ARRAY({query})"), ours)
                }
                Some(_) => {}
            }
        }
    }

    /// The names and parameters of what a catalog query lists, if we have those types.
    fn signatures(&mut self, query: &str) -> Vec<(String, Vec<Type>)> {
        let parameter = |oid: &str| match oid {
            "2277" | "5078" => Some(Type::INT4.array()),
            "3831" => Some(Type::INT4RANGE),
            "2276" | "2283" | "2776" | "5077" => Some(Type::INT4),
            _ => Type::from_oid(oid.parse().unwrap()).filter(|of| TYPES.contains(of)),
        };
        let signature = |row: Vec<Option<String>>| {
            let oids = row[1].as_ref()?.split_whitespace().filter(|&oid| oid != "0");
            Some((row[0].clone()?, oids.map(parameter).collect::<Option<_>>()?))
        };
        self.ask(query).unwrap().into_iter().filter_map(signature).collect()
    }

    /// Tries each overload with its own types, then with one argument of each other type.
    fn overloads(&mut self, query: &str) {
        for (name, types) in
            self.signatures(query).into_iter().filter(|(name, _)| is_function(name))
        {
            self.call(&name, &types, if types.len() > 1 { 120 } else { 40 });
            for (position, other) in (0..types.len()).flat_map(|i| TYPES.map(|other| (i, other))) {
                let mut types = types.clone();
                types[position] = other;
                self.call(&name, &types, 1);
            }
        }
    }

    fn verdict(self, least_cases: usize) {
        for (topic, differences) in &self.differences {
            let shown = differences[..differences.len().min(4)].join("\n  ");
            println!("{topic}: {} differences\n  {shown}", differences.len());
        }
        println!("{} cases", self.cases);
        assert!(self.differences.is_empty());
        assert!(self.cases >= least_cases, "too many cases were refused");
    }
}

fn call_query(name: &str, arguments: &[String]) -> String {
    let is_operator = !name.starts_with(char::is_alphabetic);
    match arguments {
        [left, right] if is_operator => format!("SELECT {left} {name} {right}"),
        [right] if is_operator => format!("SELECT {name} {right}"),
        _ => format!("SELECT pg_catalog.{name}({})", arguments.join(", ")),
    }
}

/// Where we differ on purpose. Each is listed in `docs/using/sql.md`.
fn is_known_difference(query: &str, theirs: &Outcome) -> bool {
    let has = |parts: &[&str]| parts.iter().any(|part| query.contains(part));
    let fails_with = |code: &str| theirs.as_ref().is_err_and(|theirs| theirs == code);
    // PostgreSQL 15 overflows silently, or reads nonsense. We raise an error, or are exact.
    has(&["age("]) && has(&["infinity"])
        || has(&["make_interval(", "right(", "width_bucket("]) && has(&["214748364", "1701411"])
        || has(&["inet - '-9223372036854775808", "cidr - '-9223372036854775808"])
        || has(&["width_bucket("]) && has(&["'1e27'"])
        || has(&["make_interval("]) && has(&["1e", "123456789012345", "92233720", "Inf", "NaN"])
        || has(&["to_date(", "to_timestamp("]) && has(&["YYYYMMDD"]) && has(&["2024-"])
        // We check a time zone even for an infinite time, and keep its offset within a day.
        || has(&["timezone(", "date_trunc("]) && has(&["infinity", "'24 hours'", "'24:00'"])
        // The last digit of an inexact result, and a trailing sign after too long a float.
        || has(&["cbrt(", "||/", "date_part('epoch'"])
        || has(&["to_char("]) && has(&["MI'"]) && has(&["::real", "::double"])
        // We answer where it gives up: on an untyped array, on `trunc('1')`, and on a huge mean.
        || fails_with("42804") && has(&["array", "cardinality", "to_json"])
        // In JSON an OID is a number, not a string.
        || has(&["json"]) && has(&["::oid"])
        || fails_with("42725") && has(&["trunc('"])
        || fails_with("22003") && has(&["avg("]) && has(&["1e308"])
}

#[test]
fn operators() {
    let Some(mut judge) = Judge::new() else { return };
    judge.overloads("SELECT oprname, oprleft || ' ' || oprright FROM pg_operator ORDER BY oid");
    judge.verdict(30_000);
}

#[test]
fn functions() {
    let Some(mut judge) = Judge::new() else { return };
    judge.overloads("SELECT proname, proargtypes FROM pg_proc WHERE prokind = 'f' ORDER BY oid");
    judge.verdict(15_000);
}

#[test]
fn casts() {
    let Some(mut judge) = Judge::new() else { return };
    let targets =
        TYPES.into_iter().filter(|&to| to != Type::UNKNOWN).chain(samples::limited_types());
    for (to, from) in targets.flat_map(|to| TYPES.map(|from| (to, from))) {
        let name = if matches!(to, Type::BPCHAR | Type::BIT) {
            format!("\"{}\"", to.name())
        } else {
            to.to_string()
        };
        let topic = format!("{from} to {to}");
        let Some(cast) = Cast::find(from, to, Coercion::Explicit) else {
            assert_eq!(
                judge.ask(&format!("SELECT NULL::{from}::{name}")),
                Err("42846".into()),
                "{topic}"
            );
            continue;
        };
        for sample in samples::for_cast(from, to) {
            let ours =
                sample.value(&judge.context).and_then(|value| cast.apply(value, &judge.context));
            judge.check(&topic, &format!("SELECT {sample}::{name}"), ours.map(|value| (to, value)));
        }
    }
    judge.verdict(5_000);
}

#[test]
fn binary_format() {
    let Some(mut judge) = Judge::new() else { return };
    for of in TYPES.into_iter().filter(|&of| of != Type::UNKNOWN) {
        let send = format!("SELECT typsend FROM pg_type WHERE oid = {}", of.oid());
        let send = judge.ask(&send).unwrap()[0][0].clone().unwrap();
        for sample in samples::for_cast(of, of).into_iter().filter(|sample| sample.text.is_some()) {
            let (value, mut bytes) = (sample.value(&judge.context).unwrap(), Vec::new());
            value.write_binary(of, &mut bytes);
            let read = Value::from_binary(&bytes, of, &judge.context).unwrap();
            assert_eq!(read.to_text(&judge.context), value.to_text(&judge.context));
            judge.check(
                &send,
                &format!("SELECT {send}({sample})"),
                Ok((Type::BYTEA, bytes.into())),
            );
        }
    }
    judge.verdict(200);
}

#[test]
fn aggregates_merged_from_two_parts() {
    let Some(mut judge) = Judge::new() else { return };
    let all = "SELECT proname, proargtypes FROM pg_proc WHERE prokind = 'a' ORDER BY oid";
    for (name, types) in judge.signatures(all) {
        let Ok(resolved) = resolve_aggregate(&name, &types) else {
            assert!(!is_aggregate(&name), "{name}{types:?} is missing");
            continue;
        };
        for _ in 0..if types.is_empty() { 0 } else { 40 } {
            let mut parts = [resolved.routine.start(), resolved.routine.start()];
            let (mut rows, mut added, count) = (Vec::new(), Ok(()), judge.rng.usize(1..6));
            // Floats are rounded at each step, so only one split of them matches a serial sum.
            let exact = !matches!(types[0], Type::FLOAT4 | Type::FLOAT8);
            let split = if exact { judge.rng.usize(..=count) } else { count - 1 };
            for index in 0..count {
                let row: Vec<_> =
                    types.iter().map(|&of| samples::any(of, &mut judge.rng)).collect();
                let values: Vec<_> = row.iter().map(|s| s.value(&judge.context).unwrap()).collect();
                added = added.and_then(|()| parts[usize::from(index >= split)].add(&values));
                rows.push(row.iter().map(Sample::to_string).collect::<Vec<_>>().join(", "));
            }
            let [mut first, second] = parts;
            let sent = postcard::from_bytes(&postcard::to_stdvec(&second).unwrap()).unwrap();
            let ours =
                added.and_then(|()| first.merge(sent)).and_then(|()| first.finish(&judge.context));
            let columns = ["column1", "column2"][..types.len()].join(", ");
            let query = format!("SELECT {name}({columns}) FROM (VALUES ({})) v", rows.join("), ("));
            judge.check(&name, &query, ours.map(|value| (resolved.result, value)));
        }
    }
    judge.verdict(3_000);
}

#[test]
fn lists_of_names_are_postgresqls() {
    let Some(mut judge) = Judge::new() else { return };
    for list in ["routines", "types"] {
        let read = |kind| std::fs::read_to_string(format!("src/postgres/{list}.{kind}")).unwrap();
        let rows = judge.ask(&read("sql")).unwrap().into_iter().flatten().flatten();
        // Minor releases add functions for `pg_upgrade`, which no client can call.
        let is_public = |line: &str| !line.starts_with("binary_upgrade_");
        let (theirs, ours) = (rows.filter(|it| is_public(it)), read("txt"));
        assert!(theirs.eq(ours.lines().filter(|it| is_public(it))), "{list}.txt is out of date");
    }
}

/// As in PostgreSQL 15.20. Where 15.18 is the judge, only this test holds us to that answer.
#[test]
fn a_json_path_operator_has_no_variables() {
    let context = Context::default();
    for operator in ["@?", "@@"] {
        let resolved = resolve_operator(operator, Some(Type::JSONB), Type::JSONPATH).unwrap();
        let values = [("1", Type::JSONB), ("$x == null", Type::JSONPATH)]
            .map(|(text, of)| Value::from_text(text, of, &context).unwrap());
        let outcome = resolved.routine.call(&values, &context);
        assert_eq!(outcome.map_err(|error| error.code), Err(SqlState::UNDEFINED_OBJECT));
    }
}

impl std::fmt::Display for Sample {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.text.map_or("NULL".into(), quote_literal))?;
        match self.of {
            Type::UNKNOWN => Ok(()),
            Type::BPCHAR => f.write_str("::bpchar"),
            Type::BIT => f.write_str("::\"bit\""),
            of => write!(f, "::{of}"),
        }
    }
}
