//! Random races of changes of the schema each have a serial order, and leave a catalog that restores.

use std::ops::Range;

use shardline_oracle::{Reference, Verdict, race};

use crate::harness::Cluster;

/// A backup and its restore take as long as several races.
const RACES_PER_BACKUP: u64 = 10;

fn assert_serial(seeds: Range<u64>) {
    let Some(postgres) = Reference::start().unwrap() else { return };
    let cluster = Cluster::start(2);
    let connect = |number| Ok(cluster.connect(number as u16 % 2));
    let (count, mut confirmed, mut unexplained) = (seeds.end - seeds.start, 0, Vec::new());
    for seed in seeds {
        let restore = || match seed % RACES_PER_BACKUP {
            0 => cluster.back_up_and_restore().map_err(anyhow::Error::msg),
            _ => Ok(()),
        };
        match race(&connect, &postgres, seed, restore) {
            Ok(Verdict::Serial(committed)) => confirmed += u64::from(committed > 1),
            Ok(Verdict::Differs(how)) => println!("differs from PostgreSQL with no race: {how}"),
            Ok(Verdict::Unexplained(how)) => unexplained.push(how),
            Err(error) => unexplained.push(format!("{error:#}")),
        }
    }
    println!("PostgreSQL confirmed {confirmed} of {count} in which several transactions committed");
    assert!(unexplained.is_empty(), "{}", unexplained.join("\n\n"));
    assert!(confirmed >= count / 10, "too few were compared");
}

#[test]
fn some_races_have_a_serial_order() {
    assert_serial(0..30);
}

#[test]
fn more_races_have_a_serial_order() {
    assert_serial(30..60);
}

#[test]
#[ignore = "takes about a second for each race. Set RACES to the seeds, as in 1000..2000"]
fn chosen_races_have_a_serial_order() {
    let seeds = std::env::var("RACES").expect("RACES gives the seeds");
    let (first, end) = seeds.split_once("..").expect("RACES is a range");
    assert_serial(first.parse().unwrap()..end.parse().unwrap());
}
