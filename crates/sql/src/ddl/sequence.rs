//! Defining sequences. Setting one back or forth is a change of schema too, since it takes a new counter.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterSeqStmt, CreateSeqStmt, DefElem};
use shardline_value::{Result, Type};

use super::Editor;
use super::object::words;
use crate::catalog::{Identity, Locks, Oid, Sequence};
use crate::execute::{Flow, Run};
use crate::parse::{QualifiedName, tree};
use crate::{bail, error, refuse};

/// A bound that was the old type's becomes the new one's.
fn retype(sequence: &mut Sequence, ty: Type) -> Result<()> {
    let (old, new) = (largest(sequence.ty)?, largest(ty)?);
    sequence.max = if sequence.max == old { new } else { sequence.max };
    sequence.min = if sequence.min == -old - 1 { -new - 1 } else { sequence.min };
    sequence.ty = ty;
    Ok(())
}

/// `setval`. The next number is the one after `value` if that `is_used`, else `value` itself.
pub async fn set_sequence(run: &Run, id: Oid, value: i64, is_used: bool) -> Flow<()> {
    let mut editor = Editor::new(run, "");
    let sequence = editor.schema.sequences.get(&id).expect("the caller has found it");
    let Sequence { ref name, min, max, .. } = *sequence;
    if !(min..=max).contains(&value) {
        bail!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})"
        );
    }
    let old = sequence.clone();
    run.check_writable("setval()")?;
    run.lock_schema(Locks::of_object(id), editor.priority()).await?;
    let overtaken = run.position_for_setval(&old, run.close_counter(&old).await?, value);
    let mut new = old.clone();
    new.go_on_from(run.unused_counter(), overtaken.map_or((value, is_used), |last| (last, true)));
    editor.schema.sequences.insert(id, new.clone());
    editor.save().await?;
    run.note_replacement(&old, &new);
    if is_used {
        run.remember_set(&new, value);
    }
    Ok(())
}

impl Editor<'_> {
    pub(super) fn create_sequence(&mut self, create: &CreateSeqStmt) -> Result<()> {
        let name = tree::relation_name(create.sequence())?;
        let (namespace, options) =
            (self.place(name)?, Vec::from_iter(tree::options(create.options())));
        if self.is_free_of_relations(namespace, name.name, create.if_not_exists)? {
            self.new_sequence(namespace, name.name, Type::INT8, None, &options)?;
        }
        Ok(())
    }

    pub(super) fn new_sequence(
        &mut self,
        namespace: Oid,
        name: &str,
        ty: Type,
        owner: Option<(Oid, usize)>,
        options: &[&DefElem],
    ) -> Result<Oid> {
        let (id, name) = (self.schema.new_oid(), name.into());
        let mut sequence = Sequence {
            id,
            name,
            namespace,
            ty,
            counter: 0,
            first: 0,
            start: 1,
            increment: 1,
            min: 1,
            max: 1,
            cache: 1,
            cycles: false,
            is_called: false,
            owner,
        };
        self.configure(&mut sequence, options, true)?;
        let restart = options.iter().find(|option| tree::option_name(option) == "restart");
        let first =
            restart.map_or(Ok(sequence.start), |restart| first_number(&sequence, restart))?;
        sequence.restart(self.run.unused_counter(), first.into());
        self.schema.sequences.insert(id, sequence);
        self.adopt(id, owner.map_or(self.caller, |(table, _)| self.schema.owner_of(table)));
        Ok(id)
    }

    pub(super) fn alter_sequence(&mut self, alter: &AlterSeqStmt) -> Result<()> {
        match self.schema.relation_named(tree::relation_name(alter.sequence())?) {
            Ok(id) => {
                self.reconfigure(self.owned(id)?, &Vec::from_iter(tree::options(alter.options())))
            }
            Err(error) => self.object(error, alter.missing_ok),
        }
    }

    /// The sequence behind an identity column.
    pub(super) fn identity_sequence(&self, table: Oid, position: usize) -> Result<Oid> {
        let table = &self.schema.tables[&table];
        let column = &table.columns[position];
        let default = column.default.iter().filter(|_| column.identity.is_some());
        let sequence = default.flat_map(|default| &default.dependencies).next();
        sequence.map(|sequence| sequence.oid()).ok_or_else(|| {
            error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "column \"{}\" of relation \"{}\" is not an identity column",
                column.name,
                table.name
            )
        })
    }

    pub(super) fn alter_identity(
        &mut self,
        table: Oid,
        column: usize,
        options: Node<'_>,
    ) -> Result<()> {
        let sequence = self.identity_sequence(table, column)?;
        let mut options: Vec<_> =
            options.as_node_list().into_iter().flat_map(tree::options).collect();
        for option in options.extract_if(.., |option| tree::option_name(option) == "generated") {
            let is_always = number(option)? == Some(b'a'.into());
            let identity = if is_always { Identity::Always } else { Identity::ByDefault };
            self.table(table).columns[column].identity = Some(identity);
        }
        self.reconfigure(sequence, &options)
    }

    pub(super) fn retype_sequence(&mut self, id: Oid, ty: Type) -> Result<()> {
        let mut sequence = self.schema.sequence(id)?.clone();
        retype(&mut sequence, ty)?;
        self.configure(&mut sequence, &[], false)?;
        self.schema.sequences.insert(id, sequence);
        Ok(())
    }

    fn reconfigure(&mut self, id: Oid, options: &[&DefElem]) -> Result<()> {
        let mut new = self.schema.sequence(id)?.clone();
        self.configure(&mut new, options, false)?;
        if let Some(restart) = options.iter().find(|option| tree::option_name(option) == "restart")
        {
            let first = first_number(&new, restart)?;
            new.restart(self.run.unused_counter(), first.into());
        }
        self.schema.sequences.insert(new.id, new);
        Ok(())
    }

    /// Closes the counters that this change replaces, or others would go on drawing from them. A
    /// sequence that is to count by other rules goes on from its last number, under a new counter.
    pub(super) async fn replace_counters(&mut self) -> Flow<()> {
        let before = self.run.database();
        for old in before.schema.sequences.values() {
            let is_changed = |new: &&Sequence| new.counter != old.counter || !new.counts_like(old);
            let Some(mut new) = self.schema.sequences.get(&old.id).filter(is_changed).cloned()
            else {
                continue;
            };
            // First, as in every change of a sequence, or two of them could deadlock.
            self.run.lock_schema(Locks::of_object(old.id), self.priority()).await?;
            let taken = self.run.close_counter(old).await?;
            if new.counter == old.counter {
                let (value, is_used) = old.state_after(taken);
                if !(new.min..=new.max).contains(&value) {
                    bail!(INVALID_PARAMETER_VALUE, "RESTART value ({value}) is out of bounds");
                }
                new.go_on_from(self.run.unused_counter(), (value, is_used));
                self.run.note_replacement(old, &new);
                self.schema.sequences.insert(new.id, new);
            }
        }
        Ok(())
    }

    fn configure(&self, sequence: &mut Sequence, options: &[&DefElem], is_new: bool) -> Result<()> {
        // The outer `None` leaves a bound as it is; the inner one asks for its default.
        let (mut min, mut max) = (is_new.then_some(None), is_new.then_some(None));
        let mut start = None;
        for option in options {
            match (tree::option_name(option), option.arg()) {
                ("as", Node::TypeName(name)) => {
                    retype(sequence, self.schema.resolve_type(Some(name))?)?
                }
                ("increment", _) => sequence.increment = number(option)?.unwrap_or(1),
                ("minvalue", _) => min = Some(number(option)?),
                ("maxvalue", _) => max = Some(number(option)?),
                ("start", _) => start = number(option)?,
                ("cache", _) => {
                    sequence.cache = number(option)?.unwrap_or(1).clamp(1, i32::MAX.into()) as u64
                }
                ("cycle", _) => sequence.cycles = tree::option_is_on(option)?,
                ("owned_by", column) => sequence.owner = self.owning_column(sequence, column)?,
                ("sequence_name", _) if sequence.owner.is_some() && is_new => {}
                ("restart", _) => {}
                (other, _) => refuse!("the sequence option {other}"),
            }
        }
        let largest = largest(sequence.ty)?;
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

    fn owning_column(&self, sequence: &Sequence, column: Node) -> Result<Option<(Oid, usize)>> {
        let is_identity =
            |(table, column)| self.identity_sequence(table, column).ok() == Some(sequence.id);
        if sequence.owner.is_some_and(is_identity) {
            bail!(FEATURE_NOT_SUPPORTED, "cannot change ownership of identity sequence");
        }
        let parts = words(column);
        let [table @ .., column] = &parts[..] else { return Ok(None) };
        if table.is_empty() {
            return Ok(None);
        }
        let table = self.schema.table_named(QualifiedName::new(table)?)?;
        let is_known = self.schema.sequences.contains_key(&sequence.id);
        let owner = if is_known { self.schema.owner_of(sequence.id) } else { self.caller };
        if owner != self.schema.owner_of(table.id) {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "sequence must have same owner as table it is linked to"
            );
        } else if table.namespace != sequence.namespace {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "sequence must be in same schema as table it is linked to"
            );
        }
        Ok(Some((table.id, table.column_named(column)?)))
    }
}

fn first_number(sequence: &Sequence, restart: &DefElem) -> Result<i64> {
    let first = number(restart)?.unwrap_or(sequence.start);
    if !(sequence.min..=sequence.max).contains(&first) {
        bail!(INVALID_PARAMETER_VALUE, "RESTART value ({first}) is out of bounds");
    }
    Ok(first)
}

fn largest(ty: Type) -> Result<i64> {
    match ty {
        Type::INT2 => Ok(i16::MAX.into()),
        Type::INT4 => Ok(i32::MAX.into()),
        Type::INT8 => Ok(i64::MAX),
        _ => bail!(INVALID_PARAMETER_VALUE, "sequence type must be smallint, integer, or bigint"),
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
