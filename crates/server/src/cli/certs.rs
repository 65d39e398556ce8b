//! `shardline certs`: makes a cluster's credentials, and says who needs which file.

use std::path::PathBuf;

use anyhow::Result;

use crate::certs::{self, AUTHORITY, AUTHORITY_KEY, DAY, MONITOR_TOKEN, NODE, NODE_KEY, TOKEN};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the files. An authority and tokens that are there already are kept.
    #[arg(long, default_value = "certs")]
    dir: PathBuf,
    /// The names and IP addresses by which clients and operators reach the nodes. Wildcards such
    /// as *.db.example.com leave room to grow. Without any, a renewed certificate keeps its own.
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// How long the nodes' certificate is good for.
    #[arg(long, default_value_t = 730, value_parser = clap::value_parser!(u32).range(1..=36_500))]
    days: u32,
    /// Only adds a new authority to ca.pem, which signs the next certificate.
    #[arg(long, conflicts_with = "hosts")]
    new_authority: bool,
    /// Only takes all but the newest authority out of ca.pem.
    #[arg(long, conflicts_with_all = ["hosts", "new_authority"])]
    retire_authorities: bool,
}

pub fn run(Args { dir, hosts, days, new_authority, retire_authorities }: Args) -> Result<()> {
    if new_authority {
        certs::add_authority(&dir, days * DAY)?;
    } else if retire_authorities {
        certs::retire_authorities(&dir)?;
    } else {
        certs::make(&dir, hosts, days * DAY)?;
    }
    println!("Wrote {}. Who needs what:", dir.display());
    println!(
        "  each node    {AUTHORITY} {NODE} {NODE_KEY} *.token  (shardline node --certs DIR; SIGHUP rereads them)"
    );
    println!("  operators    {AUTHORITY} {TOKEN}  (shardline cluster ... --certs DIR)");
    println!("  monitors     {AUTHORITY} {MONITOR_TOKEN}  (metrics, status and the console)");
    println!("  SQL clients  {AUTHORITY}  (sslmode=verify-full sslrootcert={AUTHORITY})");
    println!("  nobody       {AUTHORITY_KEY}  (keep it safe, to renew the certificate)");
    Ok(())
}
