//! Cursors, as a client declares and reads them.

use std::any::Any;
use std::rc::Rc;

use shardline_sql::{
    Column, Cursor, CursorCommand, Direction, Prepared, Statement, Suspended, Tag,
};
use shardline_value::{SqlError, Value};

use crate::batch::Then;
use crate::connection::{Connection, Handled};
use crate::extended::{cannot_run, check_room};
use crate::results::{Ending, Pending, Remainder, Shape, Sink};
use crate::retained::check_room_for_rows;
use crate::wire::{Formats, Status};

impl Connection<'_> {
    /// `bound` is a declaration's query with its parameters, if it came by the extended protocol.
    pub async fn cursor_command(
        &mut self,
        command: &CursorCommand,
        bound: Option<(Prepared, Vec<Value>)>,
        shape: Shape,
    ) -> Handled {
        // The statements before it may open cursors, or fail.
        self.run_batch(Then::Continue).await?;
        match command {
            CursorCommand::Fetch { name, .. } if self.portals.has_named(name) => {
                Err(SqlError::unsupported("FETCH or MOVE in a portal that Bind has made"))?
            }
            CursorCommand::Close(Some(name)) if self.portals.has_named(name) => {
                self.portals.remove(name);
                self.link.output.complete("CLOSE CURSOR");
            }
            CursorCommand::Declare { name, options, query } => {
                if !options.is_held && !self.transaction.has_several {
                    self.transaction.require_block("DECLARE CURSOR")?;
                }
                self.portals.check_name_is_free(name)?;
                check_room(self.cursors.count(), "cursors")?;
                check_room_for_rows()?;
                let is_in_pipeline = bound.is_some()
                    && self.transaction.status == Status::Idle
                    && !self.sync_comes_next().await?;
                let (prepared, values) = match bound {
                    Some(bound) => bound,
                    None => (self.prepare(query, &[]).await?, Vec::new()),
                };
                let prepared = self.for_another_zone(&prepared).unwrap_or(prepared);
                let columns = prepared.columns().cloned().unwrap_or_default();
                self.cursors.add(Cursor::new(name, columns, *options))?;
                self.defer(Sink::Declared(name.clone())).push_prepared(&prepared, values);
                // A held cursor is run to its end when its transaction commits, in PostgreSQL too.
                if is_in_pipeline
                    || self.transaction.has_several
                    || self.transaction.status != Status::Idle
                {
                    self.batch.ask_for(0);
                    // Its commit must know whether it has been suspended.
                    if options.is_held && !self.only_reads(prepared.query()) {
                        self.run_batch(Then::Continue).await?;
                    }
                }
            }
            CursorCommand::Fetch { name, direction, count, is_move: true } => {
                self.extend_cursor(name, *direction, *count).await?;
                let cursor = self.cursors.get(name)?;
                let moved = cursor.fetch(*direction, *count)?.count();
                cursor.catch_up(&mut self.sequences);
                self.link.output.complete(format_args!("MOVE {moved}"));
            }
            CursorCommand::Fetch { name, direction, count, is_move: false } => {
                self.extend_cursor(name, *direction, *count).await?;
                self.fetch(name, *direction, *count, shape).await?;
            }
            CursorCommand::Close(Some(name)) => {
                self.cursors.close(name)?;
                self.link.output.complete("CLOSE CURSOR");
            }
            CursorCommand::Close(None) => {
                self.cursors.take_all();
                self.portals.clear();
                self.link.output.complete("CLOSE CURSOR ALL");
            }
        }
        Ok(())
    }

    /// It waits, so that the answer does not depend on how the messages were cut into packets.
    async fn sync_comes_next(&mut self) -> Handled<bool> {
        while self.link.socket.next_tag().is_none() {
            self.receive().await?;
        }
        Ok(self.link.socket.next_tag() == Some(b'S'))
    }

    /// Execute, with a name that no portal has. It may be a cursor's.
    pub async fn execute_cursor(&mut self, name: &str, limit: Option<usize>) -> Handled {
        self.run_batch(Then::Continue).await?;
        let columns = self.cursors.get(name)?.columns.clone();
        let (direction, count) = (Direction::Forward, limit.map_or(i64::MAX, |it| it as i64));
        let fetch = CursorCommand::Fetch { name: name.into(), direction, count, is_move: false };
        self.transaction.allow(&Statement::Cursor(fetch))?;
        self.extend_cursor(name, direction, count).await?;
        let cursor = self.cursors.get(name)?;
        let rows: Vec<_> = cursor.fetch(direction, count)?.cloned().collect();
        cursor.catch_up(&mut self.sequences);
        let limit = limit.map(|limit| (limit, Pending::default()));
        let shape = Shape { described: Some(columns), formats: Formats::TEXT, limit };
        let ending = Ending::Tag(Tag::Select(rows.len() as u64));
        self.write_rows(shape, None, Remainder::new(rows, ending)).await
    }

    /// Has a suspended cursor work out the rows that a move needs.
    async fn extend_cursor(&mut self, name: &str, to: Direction, count: i64) -> Handled {
        let cursor = self.cursors.get(name)?;
        if cursor.has_failed {
            return Err(cannot_run(name).into());
        }
        cursor.check_settings(&self.settings.current)?;
        cursor.start(count)?;
        let lacking = cursor.lacks(to, count);
        let Some(suspended) = cursor.unfetched.suspended.take_if(|_| lacking > 0) else {
            return Ok(());
        };
        cursor.has_failed = true;
        cursor.unfetched.drawn.pass(&mut self.sequences)?;
        let more = self.resume(suspended, lacking).await?;
        let cursor = self.cursors.get(name)?;
        cursor.go_on_with(more.unfetched);
        cursor.has_failed = false;
        cursor.rows.extend(more.rows);
        cursor.charges.extend(more.charge.map(|it| it as Rc<dyn Any>));
        Ok(())
    }

    /// Comes before a commit. An error here is the commit's.
    pub async fn finish_held_cursors(&mut self) -> Handled {
        self.run_batch(Then::Continue).await?;
        while let Some(name) = self.cursors.held_and_suspended() {
            if self.cursors.get(&name)?.would_repeat_effects() {
                let what = "holding a cursor that can scroll, after a fetch that has had effects,";
                self.transaction.committing = true;
                return Err(SqlError::unsupported(what).with_hint("Declare it NO SCROLL.").into());
            }
            let finished = self.extend_cursor(&name, Direction::Forward, i64::MAX).await;
            self.transaction.committing = true;
            finished?;
        }
        Ok(())
    }

    /// Works out at least so many more rows of a query, if it has them. The batch must be empty.
    pub async fn resume(&mut self, suspended: Suspended, rows: usize) -> Handled<Remainder> {
        check_room_for_rows()?;
        if self.portals.has_unstarted() {
            self.start_portals_before(&Statement::Query((*suspended.query).clone())).await?;
        }
        let pending = Pending::default();
        self.defer(Sink::Pending(pending.clone())).push(&suspended.query);
        self.batch.ask_for(rows);
        self.backend.resumed.replace(Some(suspended));
        let ran = self.run_batch(Then::Continue).await;
        self.backend.resumed.take();
        ran.map(|()| pending.take().expect("it has run"))
    }

    async fn fetch(&mut self, name: &str, to: Direction, count: i64, mut shape: Shape) -> Handled {
        let cursor = self.cursors.get(name)?;
        let columns = cursor.columns.clone();
        match &shape.described {
            Some(described) if *described != columns => {
                return Err(SqlError::result_type_changed().into());
            }
            None if cursor.options.is_binary => shape.formats = Formats::binary(),
            _ => {}
        }
        let rows: Vec<_> = cursor.fetch(to, count)?.cloned().collect();
        cursor.catch_up(&mut self.sequences);
        self.write_rows(shape, Some(columns), Remainder::new(rows, Ending::Fetch)).await
    }

    /// The columns that a command returns, if it is a `FETCH` from a cursor that is open.
    pub fn fetched_columns(&mut self, command: &CursorCommand) -> Option<Rc<[Column]>> {
        let CursorCommand::Fetch { name, is_move: false, .. } = command else { return None };
        Some(self.cursors.get(name).ok()?.columns.clone())
    }
}
