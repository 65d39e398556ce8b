//! Statements about the session that the connection does not carry out itself: `LISTEN`,
//! `UNLISTEN`, and a `SET` that is in a function's body, or is kept with a function or a role.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::VariableSetStmt;
use pg_raw_parse::raw::VariableSetKind;
use shardline_value::Result;

use crate::access::lockout::{FAILED_LOGIN_ATTEMPTS, PASSWORD_LOCK_TIME};
use crate::catalog::Oid;
use crate::execute::Run;
use crate::settings::{MAX_SIZE, bytes_in};
use crate::{Assignment, Control, RESTORING, RESTRICTED, bail, error, job, refuse};

const MOST_STORED_BYTES: usize = 16 << 10;

/// `None` for any other statement.
pub fn run(run: &Run, statement: Node) -> Result<Option<&'static str>> {
    if let Node::ListenStmt(_) | Node::UnlistenStmt(_) = statement {
        run.check_unrestricted("execute LISTEN or UNLISTEN")?;
    }
    Ok(Some(match statement {
        Node::VariableSetStmt(statement) => set(run, statement).map(|()| "SET")?,
        Node::ListenStmt(listen) => {
            run.backend()?.change_channel(listen.conditionname(), true).map(|()| "LISTEN")?
        }
        Node::UnlistenStmt(unlisten) => {
            run.backend()?.change_channel(unlisten.conditionname(), false).map(|()| "UNLISTEN")?
        }
        _ => return Ok(None),
    }))
}

fn set(run: &Run, statement: &VariableSetStmt) -> Result<()> {
    match Control::of_set(statement)? {
        Control::Set { name, value, local } => run.set(&name, value.as_deref(), local)?,
        Control::Reset(Some(name)) => run.set(&name, None, false)?,
        Control::Reset(None) => run.assign_setting(Assignment::ResetAll, false)?,
        _ => refuse!("SET TRANSACTION in a function"),
    }
    Ok(())
}

pub fn sets_lockout(clause: Node) -> bool {
    let Node::VariableSetStmt(clause) = clause else { return false };
    let name = clause.name().unwrap_or_default().to_ascii_lowercase();
    matches!(clause.kind, VariableSetKind::VAR_SET_VALUE | VariableSetKind::VAR_SET_CURRENT)
        && [FAILED_LOGIN_ATTEMPTS, PASSWORD_LOCK_TIME].contains(&name.as_str())
}

/// What has stored settings.
#[derive(Clone, Copy, PartialEq)]
pub enum Keeper {
    Database,
    RoleOrRoutine,
}

fn is_restricted(name: &str) -> bool {
    name == MAX_SIZE || RESTRICTED.contains(&name)
}

fn check_max_size(size: &str) -> Result<()> {
    if bytes_in(size).is_none() {
        return Err(error!(
            INVALID_PARAMETER_VALUE,
            "invalid value for parameter \"{MAX_SIZE}\": \"{size}\""
        )
        .with_hint(
            "Give a size above zero in B, kB, MB, GB or TB, as in '10GB'. RESET lifts the limit.",
        ));
    }
    Ok(())
}

pub fn edit_stored(
    run: &Run,
    caller: Oid,
    (keeper, stored): (Keeper, &mut Vec<(String, String)>),
    clause: Node,
) -> Result<()> {
    let Node::VariableSetStmt(clause) = clause else { bail!(SYNTAX_ERROR, "expected SET") };
    let settings = run.settings();
    let (name, value) = if clause.kind == VariableSetKind::VAR_SET_CURRENT {
        let name = clause.name().unwrap_or_default().to_ascii_lowercase();
        let value = settings.show(&name, run.modes)?.1.to_owned();
        (name, Some(value))
    } else {
        match Control::of_set(clause)? {
            Control::Set { name, value, .. } => (name, value),
            Control::Reset(Some(name)) => (name, None),
            Control::Reset(None) => {
                let is_superuser = run.database().schema.access.is_superuser(caller);
                stored.retain(|(name, _)| !is_superuser && is_restricted(name));
                return Ok(());
            }
            _ => refuse!("this form of SET"),
        }
    };
    let name = if name.eq_ignore_ascii_case(MAX_SIZE) { MAX_SIZE.into() } else { name };
    // A function that runs as its owner must not store what only its caller may set.
    if (name == RESTORING || is_restricted(&name))
        && !run.database().schema.access.is_superuser(caller)
    {
        bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set parameter \"{name}\"");
    }
    crate::check_snapshot_tables((&name, value.as_deref()), false)?;
    match value.as_deref().filter(|_| name == MAX_SIZE && keeper == Keeper::Database) {
        Some(size) => check_max_size(size)?,
        None => _ = settings.assignment(&run.database().schema.access, &name, value.as_deref())?,
    }
    stored.retain(|(known, _)| *known != name);
    stored.extend(value.map(|value| (name, value)));
    // Any role may store settings for itself, and every node keeps many copies of the schema.
    if job::encode(stored).len() > MOST_STORED_BYTES {
        bail!(PROGRAM_LIMIT_EXCEEDED, "stored settings cannot exceed {MOST_STORED_BYTES} bytes");
    }
    Ok(())
}
