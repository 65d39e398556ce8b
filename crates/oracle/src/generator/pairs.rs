//! Each feature of a table (`features.txt`) through each write (`writes.txt`), sent in each form.
//!
//! The first scenarios have one feature each. The rest have several, so that any two features that can
//! be combined meet in one table. Nothing is random, and errors must have the same SQLSTATE.

use std::collections::BTreeSet;

use super::Statement;

/// More would hide each other's errors.
const MOST_FEATURES: usize = 10;

const TABLES: &str = "
    CREATE TABLE t (id int, k int, n <n>, s text, a int[], p int, g <g>, <key>) <layout>;
    CREATE TABLE children (id int PRIMARY KEY, parent int <children>)";
const USUAL_PARTS: [(&str, &str); 6] = [
    ("<role>", ""),
    ("<n>", "int"),
    ("<g>", "int"),
    ("<key>", "PRIMARY KEY (id)"),
    ("<layout>", ""),
    ("<children>", ""),
];

const SURROUNDINGS: &str = "
    CREATE TYPE mood AS ENUM ('calm', 'cross');
    CREATE DOMAIN modest AS int CHECK (VALUE < 50);
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE);
    CREATE TABLE kinds (id int PRIMARY KEY);
    SELECT create_reference_table('kinds');
    CREATE TABLE zones (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE near_zones PARTITION OF zones FOR VALUES FROM (0) TO (1000);
    CREATE TABLE far_zones PARTITION OF zones DEFAULT;
    CREATE TABLE anchors (id int PRIMARY KEY, uses int);
    CREATE TABLE notes (event text, id int, n numeric);
    CREATE FUNCTION is_small(n numeric) RETURNS bool LANGUAGE plpgsql AS
        'BEGIN PERFORM FROM anchors WHERE id = -1; RETURN n < 50; END';
    CREATE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN NEW.s := coalesce(NEW.s, ''x''); NEW.n := abs(NEW.n); RETURN NEW; END';
    CREATE FUNCTION skip() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN IF NEW.n = 0 THEN RETURN NULL; END IF; RETURN NEW; END';
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO notes VALUES (TG_OP, coalesce(NEW.id, OLD.id), NEW.n); RETURN NULL; END';
    CREATE FUNCTION tally() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO notes VALUES (TG_OP); RETURN NULL; END'";

const ROLE: &str = "CREATE ROLE writer; GRANT USAGE ON SCHEMA writes TO PUBLIC;
    GRANT ALL ON ALL TABLES IN SCHEMA public TO PUBLIC";

const CLEAN_UP: &str = "DROP PUBLICATION IF EXISTS changes;
    DROP TABLE IF EXISTS whole, t, children, parents, kinds, zones, anchors, notes;
    DROP FUNCTION is_small, stamp, skip, note, tally; DROP TYPE mood, modest;
    DROP SCHEMA writes CASCADE";

/// How a write is sent. That decides whether it is compiled, and whether it is deferred.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Statement,
    Block,
    Prepared,
    Returning,
    Function,
    /// A function that first needs a row of another table, and so runs in that row's partition.
    DistantFunction,
}

const FORMS: [Form; 6] = [
    Form::Statement,
    Form::Block,
    Form::Prepared,
    Form::Returning,
    Form::Function,
    Form::DistantFunction,
];

struct Feature {
    name: &'static str,
    lines: Vec<&'static str>,
}

impl Feature {
    fn part(&self, name: &str) -> Option<&'static str> {
        self.lines.iter().find_map(|line| line.strip_prefix(name))
    }

    fn goes_with(&self, other: &Feature) -> bool {
        USUAL_PARTS.iter().all(|(name, _)| self.part(name).and(other.part(name)).is_none())
    }
}

fn lines_of(text: &str) -> impl Iterator<Item = &str> {
    text.lines().filter(|line| !line.is_empty() && !line.starts_with('#'))
}

fn features() -> Vec<Feature> {
    let mut all = Vec::<Feature>::new();
    for line in lines_of(include_str!("features.txt")) {
        match line.strip_prefix("    ") {
            Some(line) => all.last_mut().expect("a name comes first").lines.push(line),
            None => all.push(Feature { name: line.trim_end_matches(':'), lines: Vec::new() }),
        }
    }
    all
}

/// Each feature alone, and then a greedy cover of the pairs.
fn combinations(features: &[Feature]) -> Vec<BTreeSet<usize>> {
    let all = 0..features.len();
    let mut tables = Vec::from_iter(all.clone().map(|it| BTreeSet::from([it])));
    let pairs = all.clone().flat_map(|one| (0..one).map(move |other| (other, one)));
    let mut unmet =
        BTreeSet::from_iter(pairs.filter(|it| features[it.0].goes_with(&features[it.1])));
    while let Some((one, other)) = unmet.pop_first() {
        let mut table = BTreeSet::from([one, other]);
        while table.len() < MOST_FEATURES {
            let fits = |new: &usize| {
                table.iter().all(|old| old != new && features[*old].goes_with(&features[*new]))
            };
            let pairs_with = |new: usize| table.iter().map(move |&it| (it.min(new), it.max(new)));
            let gain = |new: &usize| pairs_with(*new).filter(|it| unmet.contains(it)).count();
            let Some(best) = all.clone().filter(fits).max_by_key(gain) else { break };
            pairs_with(best).for_each(|pair| _ = unmet.remove(&pair));
            table.insert(best);
        }
        tables.push(table);
    }
    tables
}

/// How many scenarios [`pairs`] has.
pub fn count_pairs() -> u64 {
    combinations(&features()).len() as u64
}

pub fn pairs(scenario: u64) -> Vec<Statement> {
    let features = features();
    let chosen = combinations(&features).swap_remove(scenario as usize);
    let chosen = Vec::from_iter(chosen.into_iter().map(|at| &features[at]));
    let lines = || chosen.iter().flat_map(|it| it.lines.iter().copied());
    let writes = Vec::from_iter(lines_of(include_str!("writes.txt")));
    let last = 10 * writes.len() * FORMS.len();
    let numbers = |test: &str| format!("generate_series(1, {last}) i WHERE i % 10 {test}");

    let tables = USUAL_PARTS.iter().fold(TABLES.to_owned(), |sql, (name, usual)| {
        sql.replace(name, chosen.iter().find_map(|it| it.part(name)).unwrap_or(usual))
    });
    let functions = writes.iter().enumerate().filter_map(|(number, it)| functions_for(number, it));
    let functions = String::from_iter(functions);
    let mut sql = vec![format!("{SURROUNDINGS}; {tables}; CREATE SCHEMA writes; {functions}")];
    // One that a server refuses beside the others is just left out.
    sql.extend(lines().filter(|it| !it.starts_with(['<', '?'])).map(String::from));
    let fill = format!(
        "INSERT INTO t (id, k, n, s, a, p) SELECT i, i, 10, 'old', '{{1,2}}', i FROM {}",
        numbers("IN (1, 2, 3)")
    );
    sql.push(format!(
        "INSERT INTO parents SELECT i, i FROM {}; INSERT INTO parents SELECT 100000 + i FROM {};
        INSERT INTO kinds SELECT code FROM parents WHERE code > 0;
        INSERT INTO zones TABLE kinds; INSERT INTO anchors SELECT i, 0 FROM generate_series(0, 9) i",
        numbers("BETWEEN 1 AND 7"),
        numbers("= 3"),
    ));
    sql.push(format!("{fill}; INSERT INTO children SELECT i, i FROM {}", numbers("= 2")));
    let mut all = Vec::from_iter(sql.into_iter().map(plain));

    // Statements go to each of up to three nodes in turn.
    let in_every_session = |sql: &str| [sql; 3].map(|it| plain(it.into()));
    let has_role = chosen.iter().any(|it| it.part("<role>").is_some());
    if has_role {
        all.push(plain(ROLE.into()));
        all.extend(in_every_session("SET ROLE writer; SET app.hidden = 3"));
    }
    let cases = writes.iter().enumerate().flat_map(|it| FORMS.map(|form| (it, form)));
    for (((number, write), form), base) in cases.zip((0..).step_by(10)) {
        // Both servers refuse `COPY FROM` under a policy, and the client library then loses its place.
        if !(has_role && write.contains("COPY")) {
            all.extend(statements_for((number, write), form, base));
        }
    }

    if has_role {
        all.extend(in_every_session("RESET ROLE"));
        all.push(plain("DROP ROLE writer".into()));
    }
    let contents = ["SELECT id, k, n, s, a, p FROM t", "TABLE children", "TABLE notes"];
    let every_number =
        format!("'{{{}}}'::int[]", Vec::from_iter((0..last).map(|it| it.to_string())).join(","));
    let probes = lines().filter_map(|it| it.strip_prefix("? "));
    all.extend(
        contents.into_iter().chain(probes).map(|it| plain(it.replace("<all>", &every_number))),
    );
    // An entry that a write has left behind in an index would be in the way of these rows.
    all.push(plain(format!("DELETE FROM children; DELETE FROM t; {fill}")));
    all.push(plain(CLEAN_UP.into()));

    let names = Vec::from_iter(chosen.iter().map(|it| it.name)).join(", ");
    all.iter_mut().for_each(|it| it.sql += &format!(" /* {names} */"));
    all
}

fn plain(sql: String) -> Statement {
    // Each write has rows of its own.
    Statement { sql, starts_afresh: true, ..Statement::default() }
}

fn with_numbers(write: &str, number: impl Fn(usize) -> String) -> String {
    (1..=9).fold(write.to_owned(), |sql, it| sql.replace(&format!("#{it}"), &number(it)))
}

fn functions_for(number: usize, write: &str) -> Option<String> {
    let body = with_numbers(write, |it| format!("(b + {it})"));
    let function = |name, opening| {
        format!(
            "CREATE FUNCTION writes.{name}_{number}(b int) RETURNS bool LANGUAGE plpgsql AS
            $$ DECLARE seen int; BEGIN {opening} {body}; RETURN FOUND; END $$;"
        )
    };
    let anchor = "UPDATE anchors SET uses = uses + 1 WHERE id = b % 7 RETURNING uses INTO seen;";
    (!write.contains("COPY")).then(|| function("near", "") + &function("distant", anchor))
}

/// The write has the ten numbers from `base` on to itself.
fn statements_for((number, write): (usize, &str), form: Form, base: usize) -> Vec<Statement> {
    let write = match write.strip_prefix("BEGIN ") {
        Some(_) if form != Form::Block => return Vec::new(),
        rest => rest.unwrap_or(write),
    };
    let literal = with_numbers(write, |it| (base + it).to_string());
    let statement = match literal.split_once("; ") {
        Some((copy, rows)) => {
            Statement { input: Some(rows.replace(' ', "\n")), ..plain(copy.into()) }
        }
        None => plain(literal),
    };
    let prepared = |end: &str| Statement {
        parameters: Some(vec![base.to_string()]),
        ..plain(with_numbers(write, |it| format!("($1 + {it})")) + end)
    };
    let call = |name| plain(format!("SELECT writes.{name}_{number}({base}) /* {write} */"));
    match form {
        Form::Statement => vec![statement],
        Form::Block => {
            let rest = [statement, plain("COMMIT".into())];
            let rest = rest.map(|it| Statement { in_block: true, ..it });
            [plain("BEGIN".into())].into_iter().chain(rest).collect()
        }
        _ if write.starts_with("COPY") => Vec::new(),
        Form::Prepared => vec![prepared("")],
        Form::Returning if write.starts_with("MERGE") => Vec::new(),
        Form::Returning => vec![prepared(" RETURNING t.id, k, n, s, a, p")],
        Form::Function => vec![call("near")],
        Form::DistantFunction => vec![call("distant")],
    }
}
