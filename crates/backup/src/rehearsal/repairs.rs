//! What takes the place of a definition that cannot be made, so that its fault costs no row.

use anyhow::{Result, ensure};
use shardline_planner::access::SUPERUSER;
use shardline_planner::catalog::scratch_namespace;
use shardline_sql::Settings;

use super::Stage;
use crate::archive::Table;
use crate::statement::{items, leading_name, split_at};

/// A column or the primary key, in the forms that it may have. An empty one leaves it out.
struct Part {
    written: String,
    /// Without its expression, its identity or its name.
    plain: String,
    /// What takes any value.
    least: String,
}

impl Part {
    fn new(written: &str, table: &Table) -> Part {
        let (name, mut plain) = (leading_name(written), written);
        let is_saved = match &*table.columns {
            "" => split_at(written, "STORED").is_none(),
            saved => items(saved).contains(&name),
        };
        for word in ["GENERATED", "NOT"] {
            plain = split_at(plain, word).map_or(plain, |it| it.0);
        }
        let (plain, least) = match split_at(written, "PRIMARY") {
            Some((_, key)) => (format!("PRIMARY {key}"), String::new()),
            None if is_saved => (plain.into(), format!("{name} text")),
            None => Default::default(),
        };
        Part { written: written.into(), plain, least }
    }
}

/// A dump makes a stub for some routines and views, and replaces it later. If that has failed, the
/// stub would give wrong answers, to a policy too. This replaces it by one that raises an error.
pub(super) fn in_place_of_stub(failed: &str, kept: &[String]) -> Option<String> {
    let replaced = failed.strip_prefix("CREATE OR REPLACE ")?;
    if let Some(view) = replaced.strip_prefix("VIEW ").map(leading_name) {
        let head = format!("CREATE VIEW {view} AS ");
        let nulls = kept.iter().find_map(|it| it.strip_prefix(&head))?;
        let error = "(SELECT 'the view was not restored'::text)::boolean";
        return Some(format!("CREATE OR REPLACE VIEW {view} AS {nulls} WHERE {error}"));
    }
    let mut heads = kept.iter().filter_map(|it| it.strip_suffix("LANGUAGE plpgsql AS 'BEGIN END'"));
    let head = heads.find(|head| failed.starts_with(head))?;
    Some(format!("{head}LANGUAGE plpgsql AS 'BEGIN RAISE ''the routine was not restored''; END'"))
}

impl Stage {
    /// For a `CREATE TABLE` that has failed: one that takes the saved rows, and keeps all that it can.
    pub(super) fn substitute(
        &self,
        settings: &Settings,
        sql: &str,
        tables: &[Table],
    ) -> Option<String> {
        let (name, rest) = split_at(sql.strip_prefix("CREATE TABLE ")?, "(")?;
        let table = tables.iter().find(|it| it.name == name)?;
        let parts = items(split_at(rest, ")")?.0).into_iter().map(|it| Part::new(it, table));
        let parts = Vec::from_iter(parts);
        let create = |forms: &[&str]| {
            let forms = Vec::from_iter(forms.iter().copied().filter(|it| !it.is_empty()));
            format!("CREATE TABLE {name} ({})", forms.join(", "))
        };
        let mut forms = Vec::from_iter(parts.iter().map(|it| &*it.least));
        // An expression may read a later column, so all get their types first.
        let plain = parts.iter().map(|it| &*it.plain).enumerate();
        for (at, form) in plain.chain(parts.iter().map(|it| &*it.written).enumerate()) {
            let before = std::mem::replace(&mut forms[at], form);
            if before != form && !self.would_run(settings, &create(&forms)) {
                forms[at] = before;
            }
        }
        Some(create(&forms)).filter(|sql| self.run(settings, &[sql]).is_ok())
    }

    /// The positions of the saved columns that the table no longer has, such as the hidden one of an
    /// index that could not be made.
    pub(super) fn missing_fields(&self, settings: &Settings, table: &Table) -> Vec<usize> {
        let is_taken = |columns: &str| {
            let only =
                Table { name: table.name.clone(), columns: columns.into(), ..Table::default() };
            self.prepare_copy(settings, &only).is_ok()
        };
        if is_taken(&table.columns) {
            return Vec::new();
        }
        let columns = items(&table.columns).into_iter().enumerate();
        columns.filter(|it| !is_taken(it.1)).map(|it| it.0).collect()
    }

    /// An object that was made, but not given to its owner, would run its code as the superuser. So
    /// this adds to `kept` what gives it to a role without rights, and returns the objects' names.
    pub(super) fn disown(
        &self,
        settings: &Settings,
        kept: &mut Vec<String>,
    ) -> Result<Vec<String>> {
        let objects = self.ownerless(settings, kept)?;
        if objects.is_empty() {
            return Ok(objects);
        }
        let role =
            format!("owner_in_{}", scratch_namespace(std::time::UNIX_EPOCH.elapsed()?.as_nanos()));
        let mut add = |sql: String| self.run(settings, &[&sql]).map(|_| kept.push(sql)).is_ok();
        add(format!("CREATE ROLE {role}"));
        for object in &objects {
            // A routine holds no rows. It stays only if something needs it.
            if !(object.starts_with("ROUTINE ") && add(format!("DROP {object}"))) {
                add(format!("REVOKE ALL ON {object} FROM PUBLIC"));
                let mut kinds = ["", "VIEW ", "MATERIALIZED VIEW "].into_iter();
                _ = kinds.any(|kind| add(format!("ALTER {kind}{object} OWNER TO {role}")));
            }
        }
        let left = self.ownerless(settings, kept)?;
        ensure!(left.is_empty(), "an object would lose its owner: {}", left.join(", "));
        Ok(objects)
    }

    /// Those that the superuser has here, but did not have.
    fn ownerless(&self, settings: &Settings, kept: &[String]) -> Result<Vec<String>> {
        // Each object has one of these statements, and it names the owner.
        // The stage has databases of its own, and the restore adds partitions for strays.
        let made = "SELECT sql FROM shardline_dump WHERE sql LIKE 'REVOKE ALL ON %'
            AND sql !~ '^REVOKE ALL ON (DATABASE |TABLE .*\\.shardline_strays_[0-9]+ FROM)'";
        let (made, end) = (self.run(settings, &[made])?, format!(" FROM PUBLIC, {SUPERUSER}"));
        let made = made.outcomes.iter().flat_map(|it| &it.rows).filter_map(|row| row[0].as_str());
        let changed = made.filter(|sql| kept.iter().all(|it| it != sql));
        let objects =
            changed.filter_map(|it| it.strip_prefix("REVOKE ALL ON ")?.strip_suffix(&end));
        Ok(objects.map(String::from).collect())
    }
}
