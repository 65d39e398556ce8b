//! One payment with tokio-postgres.
//! Usage: cargo run --example tokio-postgres HOST:PORT,HOST:PORT REQUEST_ID

use std::time::Duration;

use tokio_postgres::{Error, NoTls};

async fn send(hosts: &str, request_id: &str) -> Result<String, Error> {
    let url = format!("postgresql://shardline@{hosts}/shardline");
    let (db, connection) = tokio_postgres::connect(&url, NoTls).await?;
    tokio::spawn(connection);
    let query = "SELECT pay_once($1::text::uuid, $2, $3, 2.50)";
    Ok(db.query_one(query, &[&request_id, &1_i64, &2_i64]).await?.get(0))
}

pub async fn pay(hosts: &str, request_id: &str) -> Result<String, Error> {
    // 40001, 57P01, 57P03: not paid. 08007, or a lost connection: perhaps paid, so keep the same id.
    let passing = |error: &Error| {
        error.code().is_none_or(|c| matches!(c.code(), "40001" | "57P01" | "57P03" | "08007"))
    };
    for attempt in 0..20 {
        match send(hosts, request_id).await {
            Err(error) if passing(&error) => tokio::time::sleep(attempt * PAUSE).await,
            outcome => return outcome,
        }
    }
    send(hosts, request_id).await
}

const PAUSE: Duration = Duration::from_millis(50);

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let arguments: Vec<String> = std::env::args().collect();
    println!("{}", pay(&arguments[1], &arguments[2]).await?);
    Ok(())
}
