//! `shardline certs`: makes a cluster's credentials, and says who needs which file.

use std::path::PathBuf;

use anyhow::Result;

use crate::certs::{AUTHORITY, AUTHORITY_KEY, NODE, NODE_KEY, TOKEN, make};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the files. An authority and a token that are there already are kept.
    #[arg(long, default_value = "certs")]
    dir: PathBuf,
    /// The names and IP addresses by which clients and operators reach the nodes. Wildcards such
    /// as *.db.example.com leave room to grow.
    #[arg(long = "host", value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
}

pub fn run(Args { dir, hosts }: Args) -> Result<()> {
    make(&dir, hosts)?;
    println!("Wrote {}. Who needs what:", dir.display());
    println!("  each node    {AUTHORITY} {NODE} {NODE_KEY} {TOKEN}  (shardline node --certs DIR)");
    println!("  operators    {AUTHORITY} {TOKEN}  (shardline cluster ... --certs DIR)");
    println!("  SQL clients  {AUTHORITY}  (sslmode=verify-full sslrootcert={AUTHORITY})");
    println!("  nobody       {AUTHORITY_KEY}  (keep it safe, to certify more hosts later)");
    Ok(())
}
