//! A connection that is ready to run a workload.
//!
//! The load shares its machine with what it measures, so its client's task writes and reads the
//! socket itself. The messages are those of any driver: Bind, Execute and Sync.

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;
use shardline_client::wire::{self, Wire};
use shardline_client::{Cluster, Failure};

use crate::integer;
use crate::script::{Statement, Step};
use crate::workload::Workload;

/// Parameters go as text, as pgbench sends them, which suits any type.
const TEXT: i16 = 0;
const BINARY: i16 = 1;

/// A statement's script, and its step in that.
pub type Place = (usize, usize);

/// A connection with every statement prepared.
pub struct Link {
    pub address: String,
    wire: Wire,
    /// For each statement with `\gset`, the position and the type of each of its `results`.
    columns: Vec<(Place, Vec<(usize, u32)>)>,
}

fn name_of((script, step): Place) -> String {
    [itoa::Buffer::new().format(script), ".", itoa::Buffer::new().format(step)].concat()
}

impl Link {
    pub async fn open(
        cluster: &Cluster,
        address: &str,
        workload: &Workload,
    ) -> Result<Self, Failure> {
        let wire = cluster.open_wire(address).await?;
        let mut link = Link { address: address.to_owned(), wire, columns: Vec::new() };
        let mut statements = Vec::new();
        for (index, script) in workload.scripts.iter().enumerate() {
            for (step, action) in script.steps.iter().enumerate() {
                if let Step::Send(statement) = action {
                    statements.push(((index, step), statement));
                }
            }
        }
        let prepare_all = |out: &mut _| {
            statements.iter().try_for_each(|&(place, statement)| {
                frontend::parse(&name_of(place), &statement.sql, [], out)?;
                frontend::describe(b'S', &name_of(place), out)?;
                frontend::sync(out);
                Ok(())
            })
        };
        link.wire.send(prepare_all).await?;
        for (place, statement) in statements {
            let described = link.wire.receive_answer(|tag, body| {
                if tag == b'T' && !statement.results.is_empty() {
                    link.columns.push((place, find_results(statement, body)?));
                }
                Ok(())
            });
            described.await.map_err(|error| Failure::from(error).during(&statement.sql))?;
        }
        Ok(link)
    }

    /// Runs a statement, and puts its `results` among the script's `values`.
    pub async fn execute(
        &mut self,
        place: Place,
        statement: &Statement,
        parameters: &[i64],
        values: &mut [i64],
    ) -> Result<()> {
        let request = |out: &mut _| {
            let as_text = |&value, out: &mut bytes::BytesMut| {
                out.extend_from_slice(itoa::Buffer::new().format::<i64>(value).as_bytes());
                Ok(IsNull::No)
            };
            frontend::bind("", &name_of(place), [TEXT], parameters, as_text, [BINARY], out)
                .map_err(|_| std::io::Error::other("a statement has too many parameters"))?;
            frontend::execute("", 0, out)?;
            frontend::sync(out);
            Ok(())
        };
        self.wire.send(request).await?;
        let (mut row, mut count) = (Bytes::new(), 0);
        let answer = self.wire.receive_answer(|tag, body| {
            if tag == b'D' {
                (row, count) = (body, count + 1);
            }
            Ok(())
        });
        answer.await?;
        if statement.results.is_empty() {
            return Ok(());
        }
        ensure!(count == 1, "\\gset needs one row, and got {count}");
        let fields = (0..row.try_get_u16()?).map(|_| wire::field(&mut row));
        let fields = fields.collect::<Result<Vec<_>>>()?;
        let (_, columns) = self.columns.iter().find(|it| it.0 == place).context("a stray row")?;
        for ((name, slot), &(position, type_id)) in statement.results.iter().zip(columns) {
            let value = fields.get(position).and_then(|it| integer::read(type_id, it.as_ref()?));
            values[slot.0] = value.with_context(|| format!("{name} is not a 64-bit integer"))?;
        }
        Ok(())
    }

    pub async fn roll_back(&mut self) -> Result<()> {
        self.wire.send(|out| frontend::query("ROLLBACK", out)).await?;
        self.wire.receive_answer(|_, _| Ok(())).await
    }

    pub fn is_closed(&mut self) -> bool {
        self.wire.is_closed()
    }
}

fn find_results(statement: &Statement, mut description: Bytes) -> Result<Vec<(usize, u32)>> {
    let mut columns = Vec::new();
    for position in 0..usize::from(description.try_get_u16()?) {
        let name = wire::string(&mut description)?;
        // After the name come a table, a column number, the type, its size and modifier, and a format.
        columns.push((name, (position, wire::take(&mut description, 18)?.slice(6..).get_u32())));
    }
    let find = |(name, _): &(String, _)| {
        let column = columns.iter().find(|it| it.0.eq_ignore_ascii_case(name));
        Ok(column.with_context(|| format!("no column is named {name}"))?.1)
    };
    statement.results.iter().map(find).collect()
}
