//! A workload is a directory of SQL and one manifest; `examples/README.md` describes the files.
//! Those under `examples/` are built in. No code here knows any of them.

use anyhow::{Context, Result, ensure};
use indexmap::IndexMap;
use rand::{SeedableRng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use crate::expression::{Constants, Expression, Scope};
use crate::files::Files;
use crate::load::Table;
use crate::script::{self, Step};
use crate::variant::{BESIDE, Variant};

const MANIFEST: &str = "workload.toml";

/// The group that holds every transaction of the mix.
pub const ALL: &str = "all";

/// Which workload, and at what size.
#[derive(Clone, Debug, Default, Deserialize, Eq, PartialEq, Serialize, clap::Args)]
pub struct Choice {
    /// A built-in workload (see `bench list`), or the path of a directory that holds one
    #[arg(long, short, default_value = "kestrel")]
    pub workload: String,
    /// One ordinary change to the application (see `bench list`)
    #[arg(long, value_name = "NAME")]
    pub variant: Option<String>,
    /// Short for -D riders=N
    #[arg(long, value_name = "N")]
    pub riders: Option<i64>,
    /// Override one of the workload's variables
    #[arg(long, short = 'D', value_name = "NAME=VALUE")]
    pub define: Vec<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    about: String,
    /// A built-in workload that supplies the tables, and any file that is missing here.
    base: Option<String>,
    #[serde(default)]
    stored: String,
    #[serde(default)]
    variables: IndexMap<String, String>,
    #[serde(default)]
    load: IndexMap<String, TableEntry>,
    scripts: IndexMap<String, Traits>,
    #[serde(default)]
    keys: IndexMap<String, Vec<String>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TableEntry {
    rows: String,
    columns: IndexMap<String, String>,
}

/// What the manifest says about one script.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Traits {
    /// Its weight in the mix.
    pub share: u32,
    /// Or how often a second it runs beside the mix, on connections of its own.
    pub rate: Option<f64>,
    /// How many connections those are.
    pub clients: Option<usize>,
    /// The line of the `stored` query that each commit raises by one.
    pub stores: Option<String>,
    /// A variable whose values add up to the line of the `stored` query with the same name.
    pub sums: Option<String>,
    pub expect: Option<String>,
    pub groups: Vec<String>,
}

pub struct Script {
    pub name: String,
    pub traits: Traits,
    pub steps: Vec<Step>,
    pub slot_count: usize,
    /// The distribution keys of the rows that it touches, its coordinator's first. They are optional.
    pub keys: Vec<Expression>,
    /// What must be true of the answers that a committed run has read.
    pub expect: Expression,
    /// What a committed run adds to the sum that `traits.sums` names.
    pub summand: Expression,
    /// Positions in `Workload::groups`.
    pub groups: Vec<usize>,
}

pub struct Workload {
    pub choice: Choice,
    pub about: String,
    pub constants: Constants,
    pub schema: Vec<String>,
    pub distribute: Vec<String>,
    pub functions: Vec<String>,
    pub tables: Vec<Table>,
    /// `seed.sql` and the variant's changes, which run once the tables are filled.
    pub setup: Vec<String>,
    /// The variant's publication, if a slot is to follow it.
    pub publication: Option<String>,
    /// Run once that slot has been made.
    pub followed: Vec<String>,
    pub scripts: Vec<Script>,
    /// Sets of scripts whose latencies are reported together. The first is `ALL`.
    pub groups: Vec<String>,
    /// Queries that return no rows when the books are right.
    pub checks: Vec<String>,
    /// A query for names and numbers, to compare with what was acknowledged.
    pub stored: String,
}

impl Workload {
    pub fn built_in() -> impl Iterator<Item = Result<Self>> {
        Files::built_in_with(MANIFEST)
            .map(|workload| Self::open(&Choice { workload, ..Choice::default() }))
    }

    pub fn open(choice: &Choice) -> Result<Self> {
        let mut files = Files::at(&choice.workload);
        let mut manifest = manifest(&files)?;
        if let Some(base) = &manifest.base {
            let mut inherited = self::manifest(&Files::at(base))?;
            inherited.variables.extend(manifest.variables);
            files.fall_back_on(base);
            let Manifest { about, scripts, keys, stored, .. } = manifest;
            let stored = if stored.is_empty() { inherited.stored } else { stored };
            manifest = Manifest { about, scripts, keys, stored, ..inherited };
        }
        let constants = constants(manifest.variables, choice)?;

        let mut groups = vec![ALL.to_owned()];
        let mut scripts = Vec::new();
        for (name, traits) in manifest.scripts {
            let text = files.read(&format!("scripts/{name}.sql"))?;
            let keys = manifest.keys.shift_remove(&name).unwrap_or_default();
            let script = Script::new(&name, traits, &text, &keys, &constants, &mut groups);
            scripts.push(script.with_context(|| format!("in the script {name}"))?);
        }
        let variant = choice.variant.as_ref().map(|name| Variant::open(&choice.workload, name));
        let variant = variant.transpose()?.unwrap_or_default();
        if let Some((traits, text)) = variant.beside {
            let script = Script::new(BESIDE, traits, &text, &[], &constants, &mut groups);
            scripts.push(script.context("in the variant's script")?);
        }
        ensure!(manifest.keys.is_empty(), "[keys] names a script that [scripts] does not");
        ensure!(scripts.iter().any(|script| script.traits.share > 0), "no script has a share");

        let statements = |name| files.read(name).map(|text| script::split_statements(&text));
        let distribute = statements("distribute.sql").unwrap_or_default();
        let tables = manifest.load.into_iter().map(|(name, TableEntry { rows, columns })| {
            Table::new(&name, constant(&rows, &constants)?, &columns, &constants, &distribute)
        });
        let fill = |sql: &String| {
            script::substitute(sql, |name| {
                Ok(constant(&format!(":{name}"), &constants)?.to_string())
            })
        };
        Ok(Self {
            choice: choice.clone(),
            about: manifest.about,
            schema: statements("schema.sql")?.iter().map(fill).collect::<Result<_>>()?,
            functions: statements("functions.sql").unwrap_or_default(),
            tables: tables.collect::<Result<_>>()?,
            setup: [statements("seed.sql").unwrap_or_default(), variant.setup].concat(),
            publication: variant.publication,
            followed: variant.followed,
            distribute,
            scripts,
            groups,
            checks: statements("check.sql")?
                .iter()
                .chain(&variant.checks)
                .map(fill)
                .collect::<Result<_>>()?,
            stored: fill(&manifest.stored)?,
            constants,
        })
    }
}

impl Script {
    fn new(
        name: &str,
        traits: Traits,
        text: &str,
        keys: &[String],
        constants: &Constants,
        known_groups: &mut Vec<String>,
    ) -> Result<Self> {
        ensure!(
            (traits.share > 0) != traits.rate.is_some_and(|rate| rate > 0.0),
            "give it either a share or a rate"
        );
        let mut scope = Scope::new(constants, &script::GIVEN);
        let steps = script::parse(text, &mut scope)?;
        let mut groups = if traits.share > 0 { vec![0] } else { Vec::new() };
        for group in &traits.groups {
            if !known_groups.contains(group) {
                known_groups.push(group.clone());
            }
            groups.extend(known_groups.iter().position(|known| known == group));
        }
        Ok(Self {
            name: name.to_owned(),
            steps,
            slot_count: scope.slot_count(),
            keys: keys.iter().map(|key| Expression::parse(key, &scope)).collect::<Result<_>>()?,
            expect: Expression::parse(traits.expect.as_deref().unwrap_or("1"), &scope)?,
            summand: match &traits.sums {
                Some(name) => scope.resolve(name)?,
                None => Expression::Constant(0),
            },
            groups,
            traits,
        })
    }
}

/// Evaluates the variables in order, so that later ones follow an overridden earlier one.
fn constants(mut variables: IndexMap<String, String>, choice: &Choice) -> Result<Constants> {
    let riders = choice.riders.map(|riders| format!("riders={riders}"));
    for definition in riders.iter().chain(&choice.define) {
        let (name, value) = definition.split_once('=').context("-D takes NAME=VALUE")?;
        let variable = variables.get_mut(name);
        *variable.with_context(|| format!("{} has no variable {name}", choice.workload))? =
            value.to_owned();
    }
    let mut constants = Constants::new();
    for (name, text) in variables {
        constants.insert(name, constant(&text, &constants)?);
    }
    Ok(constants)
}

fn constant(text: &str, constants: &Constants) -> Result<i64> {
    let expression = Expression::parse(text, &Scope::new(constants, &[]))?;
    expression.evaluate(&[], &mut SmallRng::seed_from_u64(0))
}

fn manifest(files: &Files) -> Result<Manifest> {
    let text = files.read(MANIFEST).context("no such workload; try `shardline bench list`")?;
    Ok(toml::from_str(&text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_workload_parses_and_checks_itself() {
        let workloads: Vec<_> = Workload::built_in().map(Result::unwrap).collect();
        assert!(workloads.len() > 1);
        for workload in workloads {
            assert!(!workload.checks.is_empty() && !workload.stored.is_empty());
        }
    }

    #[test]
    fn every_variant_changes_something_and_an_unknown_one_is_refused() {
        let open = |variant: Option<&str>| {
            let (workload, variant) = ("kestrel".into(), variant.map(String::from));
            Workload::open(&Choice { workload, variant, ..Choice::default() })
        };
        let (plain, names) = (open(None).unwrap(), Variant::names("kestrel"));
        assert!(!names.is_empty() && open(Some("nothing")).is_err());
        for name in names {
            let varied = open(Some(&name)).unwrap();
            assert!(
                !varied.setup.is_empty() || varied.scripts.len() > plain.scripts.len(),
                "{name}"
            );
        }
    }

    #[test]
    fn later_variables_follow_an_override() {
        let choice = Choice { workload: "kestrel".into(), riders: Some(5000), ..Choice::default() };
        assert_eq!(Workload::open(&choice).unwrap().constants["payments"], 500);
        assert!(Workload::open(&Choice { define: vec!["nothing=1".into()], ..choice }).is_err());
    }
}
