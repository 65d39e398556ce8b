//! Validates the constraints that a restore has added as `NOT VALID`.
//!
//! A dump wraps each validation in a `DO`, whose transaction would have to hold all of the table's
//! rows. Sent alone, it goes through them in small transactions. It is safe to repeat.

use std::collections::BTreeSet;

use anyhow::Result;
use shardline_client::{Cluster, Failure, RetryingConnection};

use crate::flaw;
use crate::guards::Families;
use crate::statement::{attempted, leading_name, split_at, unquoted};

/// The errors that say that a row breaks a check, or a foreign key.
const VIOLATIONS: [&str; 2] = ["23514", "23503"];
/// The classes of error that say nothing about a row or a role's code.
const FAULTS_OF_CLUSTER: [&str; 4] = ["53", "54", "58", "XX"];

#[derive(Debug)]
pub struct Validation {
    statement: String,
    /// The table or the domain.
    subject: String,
    constraint: String,
    /// The literal for the search path of the check's functions.
    path: String,
    /// A check may call a role's functions, which need not end.
    is_check: bool,
}

impl Validation {
    pub fn parse(sql: &str) -> Option<Validation> {
        let code = attempted(sql)?;
        let (code, handled) = split_at(code.strip_prefix("BEGIN ")?, "EXCEPTION")?;
        let (mut statement, mut path) = (code.strip_suffix(';')?, "'public'");
        if let Some(rest) = statement.strip_prefix("PERFORM pg_catalog.set_config('search_path', ")
        {
            (path, statement) = (split_at(rest, ",")?.0, split_at(statement, ";")?.1);
        }
        let (altered, constraint) = split_at(statement.strip_prefix("ALTER ")?, "VALIDATE")?;
        Some(Validation {
            statement: statement.into(),
            subject: leading_name(altered.split_once(' ')?.1).into(),
            constraint: unquoted(constraint.strip_prefix("CONSTRAINT ")?),
            path: path.into(),
            is_check: handled.starts_with("WHEN OTHERS "),
        })
    }

    async fn run(
        &self,
        server: &mut RetryingConnection,
        limit_ms: u128,
        zone: &str,
    ) -> Result<Result<(), Failure>> {
        let (path, limit_ms) = (&self.path, if self.is_check { limit_ms } else { 0 });
        let settings = format!(
            "SELECT pg_catalog.set_config('search_path', {path}, false);
            SET statement_timeout = {limit_ms}; SET TimeZone = {zone}"
        );
        match server.run_alone(&settings, &self.statement).await {
            Ok(()) => Ok(Ok(())),
            Err(error) => error.downcast().map(Err),
        }
    }
}

/// Validates all that can be, and names the constraints that are then `NOT VALID`. `zone` is the literal
/// for the database's own time zone, in which its rows may have been checked.
pub async fn validate_all(
    cluster: &Cluster,
    (validations, families): (&[Validation], &Families),
    (limit_ms, zone): (u128, Option<&str>),
    flaws: &mut Vec<String>,
) -> Result<()> {
    // Its settings change, so nothing else uses it.
    let mut server = RetryingConnection::connect(cluster, 0).await?;
    // Only a table without partitions goes in small transactions. Its parent then has nothing to read.
    let mut validations = Vec::from_iter(validations);
    validations.sort_by_key(|it| std::cmp::Reverse(families.ancestry(&it.subject).count()));
    let (mut failed, mut explained) = (BTreeSet::<(&str, &str)>::new(), BTreeSet::new());
    for validation @ Validation { statement, subject, constraint, .. } in validations {
        if failed.contains(&(&**subject, &**constraint)) {
            continue;
        }
        let mut outcome = validation.run(&mut server, limit_ms, "'UTC'").await?;
        if let Some(zone) = zone.filter(|_| validation.is_check)
            && outcome.as_ref().is_err_and(is_violation)
        {
            outcome = validation.run(&mut server, limit_ms, zone).await?;
        }
        let Err(failure) = outcome else { continue };
        let family = Vec::from_iter(families.ancestry(subject).map(|it| (it, &**constraint)));
        failed.extend(&family);
        if is_violation(&failure) {
            continue;
        }
        explained.extend(family);
        let is_of_cluster = FAULTS_OF_CLUSTER.iter().any(|it| failure.code().starts_with(it));
        match validation.is_check && failure.is_final() && !is_of_cluster {
            true => report(constraint, subject, &format!("its check has failed: {failure}")),
            false => flaws.push(flaw(cluster.database(), statement, failure)),
        }
    }
    let invalid =
        "SELECT conname, coalesce(nullif(conrelid, 0)::regclass::text, contypid::regtype::text)
        FROM pg_constraint WHERE NOT convalidated";
    for row in RetryingConnection::connect(cluster, 0).await?.query(invalid).await? {
        if !explained.contains(&(&*row[1], &*row[0])) {
            report(&row[0], &row[1], "old rows may break it");
        }
    }
    Ok(())
}

fn is_violation(failure: &Failure) -> bool {
    VIOLATIONS.contains(&failure.code())
}

fn report(constraint: &str, subject: &str, why: &str) {
    let subject = subject.trim_start_matches("public.");
    eprintln!("The constraint {constraint} on {subject} is NOT VALID: {why}.");
}
