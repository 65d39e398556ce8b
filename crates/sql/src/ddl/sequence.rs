//! Defining sequences. Setting one back or forth is a change of schema too, since it takes a new counter.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterSeqStmt, CreateSeqStmt, DefElem};
use shardline_value::{Result, Type};

use super::Editor;
use crate::catalog::{Oid, Sequence, no_such_relation};
use crate::execute::{Flow, Run};
use crate::parse::tree;
use crate::{bail, error, refuse};

impl Sequence {
    /// The counter is random because a rollback does not set one back: a number from the schema
    /// would be handed out again, and its counter would have been used.
    pub(super) fn restart(&mut self, run: &Run, first: i128) {
        (self.counter, self.first) = (run.unused_counter(), first);
    }
}

/// `setval`. The next number is the one after `value` if that `is_used`, else `value` itself.
pub async fn set_sequence(run: &Run, name: &str, value: i64, is_used: bool) -> Flow<()> {
    let mut editor = Editor::new(run, "")?;
    let sequence = editor.sequence_named(name)?;
    let Sequence { min, max, increment, .. } = *sequence;
    if !(min..=max).contains(&value) {
        bail!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
        );
    }
    sequence.restart(run, i128::from(value) + if is_used { increment.into() } else { 0 });
    if is_used {
        run.remember(sequence, value);
    }
    editor.install().await
}

impl Editor<'_> {
    fn sequence_named(&mut self, name: &str) -> Result<&mut Sequence> {
        self.schema
            .sequences
            .values_mut()
            .find(|sequence| sequence.name == name)
            .ok_or_else(|| no_such_relation(name))
    }

    pub(super) fn create_sequence(&mut self, create: &CreateSeqStmt) -> Result<()> {
        let name = tree::relation_name(create.sequence())?;
        match self.is_free(name, create.if_not_exists)? {
            true => self.new_sequence(
                name,
                Type::INT8,
                None,
                &Vec::from_iter(tree::options(create.options())),
            ),
            false => Ok(()),
        }
    }

    pub(super) fn new_sequence(
        &mut self,
        name: &str,
        ty: Type,
        owner: Option<(Oid, usize)>,
        options: &[&DefElem],
    ) -> Result<()> {
        let (id, name) = (self.schema.new_oid(), name.into());
        let mut sequence = Sequence {
            id,
            name,
            ty,
            counter: 0,
            first: 0,
            start: 1,
            increment: 1,
            min: 1,
            max: 1,
            cache: 1,
            cycles: false,
            owner,
        };
        self.configure(&mut sequence, options, true)?;
        sequence.restart(self.run, sequence.start.into());
        self.schema.sequences.insert(id, sequence);
        Ok(())
    }

    pub(super) async fn alter_sequence(&mut self, alter: &AlterSeqStmt) -> Flow<()> {
        let name = tree::relation_name(alter.sequence())?;
        let Some(old) = self.schema.find_sequence(name).cloned() else {
            return Ok(self.object(no_such_relation(name), alter.missing_ok)?);
        };
        let (mut new, options) = (old.clone(), Vec::from_iter(tree::options(alter.options())));
        self.configure(&mut new, &options, false)?;
        if let Some(restart) = options.iter().find(|option| tree::option_name(option) == "restart")
        {
            let first = number(restart)?.unwrap_or(new.start);
            if !(new.min..=new.max).contains(&first) {
                bail!(INVALID_PARAMETER_VALUE, "RESTART value ({first}) is out of bounds");
            }
            new.restart(self.run, first.into());
        } else if (old.increment, old.min, old.max, old.cycles)
            != (new.increment, new.min, new.max, new.cycles)
        {
            // Shut everyone else out first, so that the count is the last that the old counter gives.
            self.run.change_schema(&self.schema, &[]).await?;
            let next = match self.run.txn.reserve(old.counter, 1).await?.checked_sub(1) {
                Some(last) => i128::from(old.number(last)?) + i128::from(new.increment),
                None => old.first,
            };
            new.restart(self.run, next);
        }
        self.schema.sequences.insert(new.id, new);
        Ok(())
    }

    fn configure(&self, sequence: &mut Sequence, options: &[&DefElem], is_new: bool) -> Result<()> {
        // The outer `None` leaves a bound as it is; the inner one asks for its default.
        let (mut min, mut max) = (is_new.then_some(None), is_new.then_some(None));
        let mut start = None;
        for option in options {
            match (tree::option_name(option), option.arg()) {
                ("as", Node::TypeName(name)) => {
                    sequence.ty = tree::resolve_type(Some(name))?;
                    max = max.or((sequence.increment > 0).then_some(None));
                }
                ("increment", _) => sequence.increment = number(option)?.unwrap_or(1),
                ("minvalue", _) => min = Some(number(option)?),
                ("maxvalue", _) => max = Some(number(option)?),
                ("start", _) => start = number(option)?,
                ("cache", _) => {
                    sequence.cache = number(option)?.unwrap_or(1).clamp(1, i32::MAX.into()) as u64
                }
                ("cycle", _) => sequence.cycles = tree::option_is_on(option)?,
                ("owned_by", column) => sequence.owner = self.owner(column)?,
                ("sequence_name", _) if sequence.owner.is_some() && is_new => {}
                ("restart", _) if !is_new => {}
                (other, _) => refuse!("the sequence option {other}"),
            }
        }
        let largest = match sequence.ty {
            Type::INT2 => i16::MAX.into(),
            Type::INT4 => i32::MAX.into(),
            Type::INT8 => i64::MAX,
            _ => {
                bail!(INVALID_PARAMETER_VALUE, "sequence type must be smallint, integer, or bigint")
            }
        };
        let ascends = sequence.increment > 0;
        sequence.min =
            min.map_or(sequence.min, |min| min.unwrap_or(if ascends { 1 } else { -largest - 1 }));
        sequence.max =
            max.map_or(sequence.max, |max| max.unwrap_or(if ascends { largest } else { -1 }));
        let natural = if ascends { sequence.min } else { sequence.max };
        sequence.start = start.unwrap_or(if is_new { natural } else { sequence.start });
        let Sequence { min, max, start, increment, .. } = *sequence;
        let problem = match () {
            _ if increment == 0 => "INCREMENT must not be zero",
            _ if min >= max => "MINVALUE must be less than MAXVALUE",
            _ if min < -largest - 1 || max > largest => {
                "a bound is out of range for the sequence's type"
            }
            _ if !(min..=max).contains(&start) => "START must lie between MINVALUE and MAXVALUE",
            _ => return Ok(()),
        };
        bail!(INVALID_PARAMETER_VALUE, "{problem}")
    }

    fn owner(&self, column: Node) -> Result<Option<(Oid, usize)>> {
        let parts: Vec<&str> = tree::members(column).into_iter().filter_map(Node::as_str).collect();
        let [.., table, column] = parts[..] else { return Ok(None) };
        let table = self.schema.table_named(table)?;
        Ok(Some((table.id, table.column_named(column)?)))
    }
}

fn number(option: &DefElem) -> Result<Option<i64>> {
    let parse = |text: String| {
        text.parse().map_err(|_| {
            error!(INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bigint: \"{text}\"")
        })
    };
    tree::scalar_text(option.arg()).map(parse).transpose()
}
