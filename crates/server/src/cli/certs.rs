//! `shardline certs`: makes a cluster's credentials, and says who needs which file.

use std::path::PathBuf;

use anyhow::Result;

use crate::certs::{
    self, AUTHORITY, AUTHORITY_KEY, DAY, MONITOR_TOKEN, NAMED_TOKENS, NODE, NODE_KEY, Right, TOKEN,
};

const OTHER_JOBS: [&str; 4] = ["hosts", "days", "new_authority", "retire_authorities"];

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
    /// Only makes a token for one person or program. The audit log has this name beside its orders.
    #[arg(long, value_name = "NAME", requires = "right", conflicts_with_all = OTHER_JOBS)]
    add_token: Option<String>,
    /// What the new token allows.
    #[arg(long, requires = "add_token", conflicts_with = "withdraw_token", conflicts_with_all = OTHER_JOBS)]
    right: Option<Right>,
    /// Only takes this name's token out of tokens.txt.
    #[arg(long, value_name = "NAME", conflicts_with = "add_token", conflicts_with_all = OTHER_JOBS)]
    withdraw_token: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    if let Some((name, right)) = args.add_token.as_ref().zip(args.right) {
        let folder = certs::add_token(&args.dir, name, right)?;
        println!("Move {} to {name}, who gives it as --certs.", folder.display());
    } else if let Some(name) = &args.withdraw_token {
        certs::withdraw_token(&args.dir, name)?;
    } else {
        return issue(args);
    }
    let file = args.dir.join(NAMED_TOKENS);
    println!("This takes effect on each node once it has {} and is sent SIGHUP.", file.display());
    Ok(())
}

fn issue(Args { dir, hosts, days, new_authority, retire_authorities, .. }: Args) -> Result<()> {
    if new_authority {
        certs::add_authority(&dir, days * DAY)?;
    } else if retire_authorities {
        certs::retire_authorities(&dir)?;
    } else if let Some(why) = certs::make(&dir, hosts, days * DAY)? {
        println!(
            "Made the missing tokens in {}. The certificate stays as it is: {why:#}.",
            dir.display()
        );
        return Ok(());
    }
    println!("Wrote {}. Who needs what:", dir.display());
    println!(
        "  each node    {AUTHORITY} {NODE} {NODE_KEY} *.token, and any {NAMED_TOKENS}  (shardline node --certs DIR; SIGHUP rereads them)"
    );
    println!(
        "  operators    {AUTHORITY} {TOKEN}  (shardline cluster ... --certs DIR; --add-token makes one for each)"
    );
    println!("  monitors     {AUTHORITY} {MONITOR_TOKEN}  (metrics, status and the console)");
    println!("  SQL clients  {AUTHORITY}  (sslmode=verify-full sslrootcert={AUTHORITY})");
    println!("  nobody       {AUTHORITY_KEY}  (keep it safe, to renew the certificate)");
    Ok(())
}
