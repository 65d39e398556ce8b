//! What an operator does with `shardline cluster` and `shardline bench`, outside the timed run.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use shardline_bench::Part;
use shardline_bench::invariants::Stored;
use shardline_bench::workload::Workload;
use shardline_client::Failure;
use shardline_transaction::replication::Status;
use shardline_value::Value;

use crate::cluster::Cluster;
use crate::machine::{Command, MachineId, integer, text};

pub const PARTITIONS_PER_NODE: usize = 16;
/// How long a cluster with no fault left may take over anything.
const TIME_LIMIT: Duration = Duration::from_secs(120);

type Rows = Vec<Vec<Value>>;

impl Cluster {
    pub fn bootstrap(&mut self, nodes: usize, partitions: Option<u32>) -> Result<()> {
        self.each(move |machine| (machine.id < nodes).then(|| machine.start()));
        self.wait_until(|cluster| {
            let known = cluster.on(0, |it| it.node().map_or(0, |node| node.status().members.len()));
            (known < nodes).then(|| format!("only {known} nodes have connected"))
        })?;
        let partitions = partitions.unwrap_or((nodes * PARTITIONS_PER_NODE) as u32);
        self.on(0, move |it| it.command(|node| node.bootstrap(partitions))).transpose()?;
        self.wait_until_healthy()
    }

    /// Waits as `shardline cluster wait` does.
    pub fn wait_until_healthy(&mut self) -> Result<()> {
        self.wait_until(|cluster| {
            let statuses = cluster.each(|machine| machine.status());
            Status::problems(&Vec::from_iter(statuses.into_iter().flatten())).into_iter().next()
        })
    }

    /// Runs until there is no problem, or else gives the last one.
    pub fn wait_until(
        &mut self,
        mut problem: impl FnMut(&Cluster) -> Option<String>,
    ) -> Result<()> {
        let began = self.now;
        while let Some(problem) = problem(self) {
            let waited = self.now - began;
            if waited > TIME_LIMIT {
                bail!("after {TIME_LIMIT:?}, {problem}");
            }
            self.run_for((waited / 2).clamp(Duration::from_millis(10), Duration::from_secs(1)));
        }
        Ok(())
    }

    pub fn load(&mut self, workload: &Workload, nodes: usize) -> Result<()> {
        for sql in workload.schema.iter().chain(&workload.distribute).chain(&workload.functions) {
            self.query(sql)?;
        }
        for table in &workload.tables {
            let batches = match table.is_small() {
                true => vec![(1..=table.rows).collect()],
                false => table.batches(Some(nodes * PARTITIONS_PER_NODE), Part::WHOLE)?,
            };
            let copies = batches.into_iter().enumerate().map(|(index, rows)| {
                let data = String::from_utf8(table.text(rows)?.into())?;
                Ok((index % nodes, Command { data, ..table.copy.as_str().into() }))
            });
            self.execute(copies.collect::<Result<_>>()?)?;
        }
        workload.setup.iter().try_for_each(|sql| self.query(sql).map(drop))
    }

    pub fn stored(&mut self, workload: &Workload) -> Result<Stored> {
        let rows = self.query(&workload.stored)?;
        Ok(rows.iter().map(|row| (text(&row[0]), integer(&row[1]))).collect())
    }

    /// Returns a line for each row of queries that should have none.
    pub fn check(&mut self, queries: &[String]) -> Result<Vec<String>> {
        let mut violations = Vec::new();
        for sql in queries {
            let line = |row: &Vec<Value>| Vec::from_iter(row.iter().map(text)).join(": ");
            violations.extend(self.query(sql)?.iter().map(line));
        }
        Ok(violations)
    }

    fn query(&mut self, sql: &str) -> Result<Rows> {
        Ok(self.execute(vec![(0, sql.into())])?.remove(0))
    }

    /// Runs commands all at once, each until it is no longer refused for a passing reason.
    fn execute(&mut self, commands: Vec<(MachineId, Command)>) -> Result<Vec<Rows>> {
        let send = |cluster: &Cluster, number: usize| {
            let (machine, command) = commands[number].clone();
            cluster.on(machine, move |machine| machine.execute(number as u64, command));
        };
        let first = commands
            .first()
            .and_then(|it| it.1.sql.lines().find(|it| it.starts_with(char::is_uppercase)));
        self.log(first.unwrap_or_default());
        (0..commands.len()).for_each(|number| send(self, number));
        let (mut results, mut last_failure) = (BTreeMap::new(), String::new());
        self.wait_until(|cluster| {
            for (number, response) in cluster.each(|it| it.take_responses()).into_iter().flatten() {
                match response {
                    Err(Failure::Transient(why)) => {
                        if why != last_failure {
                            cluster.log(&why);
                        }
                        last_failure = why;
                        send(cluster, number as usize);
                    }
                    response => _ = results.insert(number as usize, response),
                }
            }
            let unanswered = (0..commands.len()).find(|number| !results.contains_key(number))?;
            Some(format!("no answer to {} {last_failure}", commands[unanswered].1.sql))
        })?;
        let explain = |(number, response): (usize, Result<Rows, Failure>)| {
            response.map_err(|failure| anyhow!("{failure}, in {}", commands[number].1.sql))
        };
        results.into_iter().map(explain).collect()
    }
}
