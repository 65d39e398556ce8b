//! A load that carries its own invariant: transfers between accounts on different partitions, each
//! with a row in a ledger, and a record of what every client was told.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;

use super::{Cluster, eventually};

const ACCOUNTS: i64 = 100;
const CLIENTS_A_NODE: usize = 3;

/// Ids are never used twice, even by the next load on the same cluster.
static NEXT_ID: AtomicI64 = AtomicI64::new(0);

fn parties(id: i64) -> (i64, i64) {
    (id % ACCOUNTS, id * 7919 % 97)
}

pub struct Payments {
    stop: Arc<AtomicBool>,
    acknowledged: Arc<AtomicUsize>,
    clients: Vec<JoinHandle<Record>>,
}

#[derive(Default)]
pub struct Record {
    pub acknowledged: Vec<i64>,
    pub refused: Vec<i64>,
    /// Every error, whether it was a refusal or left the outcome unknown.
    pub errors: Vec<String>,
}

impl Payments {
    pub fn create_tables(cluster: &Cluster) {
        let mut client = cluster.connect(0);
        let accounts: Vec<_> = (0..ACCOUNTS).map(|id| format!("({id}, 0)")).collect();
        for statement in [
            "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint NOT NULL)",
            "CREATE TABLE ledger (id bigint PRIMARY KEY)",
            &format!("INSERT INTO accounts VALUES {}", accounts.join(", ")),
        ] {
            client.batch_execute(statement).unwrap();
        }
    }

    /// Pays through these nodes. A client whose connection breaks is done.
    pub fn start(cluster: &Cluster, nodes: &[u16]) -> Payments {
        let (stop, acknowledged) = (Arc::<AtomicBool>::default(), Arc::<AtomicUsize>::default());
        let start_client = |&node: &u16| {
            let (client, stop, count) = (cluster.connect(node), stop.clone(), acknowledged.clone());
            std::thread::spawn(move || pay(client, &stop, &count))
        };
        let clients = nodes.repeat(CLIENTS_A_NODE).iter().map(start_client).collect();
        let payments = Payments { stop, acknowledged, clients };
        payments.await_more();
        payments
    }

    pub fn await_more(&self) {
        let goal = self.acknowledged.load(Relaxed) + 300;
        eventually("more payments are acknowledged", || self.acknowledged.load(Relaxed) >= goal);
    }

    pub fn finish(self) -> Record {
        self.stop.store(true, Relaxed);
        let mut all = Record::default();
        for client in self.clients {
            let Record { acknowledged, refused, errors } = client.join().unwrap();
            all.acknowledged.extend(acknowledged);
            all.refused.extend(refused);
            all.errors.extend(errors);
        }
        all
    }
}

fn pay(mut client: postgres::Client, stop: &AtomicBool, acknowledged: &AtomicUsize) -> Record {
    let mut record = Record::default();
    while !stop.load(Relaxed) && !client.is_closed() {
        let id = NEXT_ID.fetch_add(1, Relaxed);
        let (from, to) = parties(id);
        let paid = client.batch_execute(&format!(
            "INSERT INTO ledger VALUES ({id});
             UPDATE accounts SET balance = balance - 1 WHERE id = {from};
             UPDATE accounts SET balance = balance + 1 WHERE id = {to}"
        ));
        match paid {
            Ok(()) => {
                record.acknowledged.push(id);
                acknowledged.fetch_add(1, Relaxed);
            }
            Err(error) => {
                if error.code().is_some_and(|code| code.code() != "08007") {
                    record.refused.push(id);
                }
                record.errors.push(format!("{error:?}"));
            }
        }
    }
    record
}

impl Record {
    /// Every acknowledged payment is there and no refused one is, and each is there whole and once.
    #[track_caller]
    pub fn check(&self, cluster: &Cluster, node: u16) {
        let mut client = cluster.connect(node);
        let ledger = client.query("SELECT id FROM ledger", &[]).unwrap();
        let ledger: BTreeSet<i64> = ledger.iter().map(|row| row.get(0)).collect();
        assert_eq!(self.acknowledged.iter().find(|id| !ledger.contains(id)), None, "lost");
        assert_eq!(self.refused.iter().find(|id| ledger.contains(id)), None, "refused, yet saved");

        let mut expected = vec![0; ACCOUNTS as usize];
        for (from, to) in ledger.into_iter().map(parties) {
            expected[from as usize] -= 1;
            expected[to as usize] += 1;
        }
        let balances = client.query("SELECT balance FROM accounts ORDER BY id", &[]).unwrap();
        assert_eq!(balances.iter().map(|row| row.get(0)).collect::<Vec<i64>>(), expected);
    }

    #[track_caller]
    pub fn check_none_failed(&self, cluster: &Cluster, node: u16) {
        assert_eq!(self.errors.first(), None, "{} payments failed", self.errors.len());
        self.check(cluster, node);
    }
}
