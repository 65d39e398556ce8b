//! A connection that is ready to run a workload.

use futures_util::future::try_join_all;
use shardline_client::{Connection, Failure};

use crate::script::{Statement, Step};
use crate::workload::Workload;

/// A connection with every statement prepared, by script and step.
pub struct Link {
    pub connection: Connection,
    pub prepared: Vec<Vec<Option<tokio_postgres::Statement>>>,
}

impl Link {
    pub async fn new(connection: Connection, workload: &Workload) -> Result<Self, Failure> {
        let prepare = async |step: &Step| match step {
            Step::Send(Statement { sql, .. }) => match connection.prepare(sql).await {
                Ok(prepared) => Ok(Some(prepared)),
                Err(error) => Err(Failure::from(error).during(sql)),
            },
            _ => Ok(None),
        };
        let scripts = workload.scripts.iter();
        let prepared = try_join_all(scripts.map(|s| try_join_all(s.steps.iter().map(prepare))));
        let prepared = prepared.await?;
        Ok(Self { connection, prepared })
    }
}
