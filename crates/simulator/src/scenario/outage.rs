//! A partition that can save nothing must not keep its clients for ever, however many they are.

use futures::future::join_all;
use shardline_transaction::PartitionId;

use super::Scenario;
use crate::Violation::{self, Stuck};
use crate::rng::seconds;
use crate::workload::program::{Step, Table};
use crate::world::{Death, HostId};

const NODES: usize = 12;
const CLIENTS: usize = 100;

/// A primary loses both its partners, and so still echoes but answers nothing. Half of the clients
/// have their home there, and the others come to it from elsewhere. Two read a snapshot.
pub fn crowd_at_a_stranded_primary(seed: u64) -> Result<(), Violation> {
    let scenario = Scenario::of_large_cluster(NODES, seed);
    scenario.play(async {
        scenario.bootstrap(&(0..NODES).collect::<Vec<_>>()).await?;
        let routes = scenario.world().nodes().next().expect("there is a node").routes();
        let hosts_of = |index: usize| -> Vec<HostId> {
            routes[index].nodes().map(|node| scenario.world().host_of(node)).collect()
        };
        let (stranded, hosts) = (PartitionId(1), hosts_of(1));
        let is_apart = |&index: &usize| hosts_of(index).iter().all(|host| !hosts.contains(host));
        let well = (0..routes.len()).find(is_apart).expect("the cluster is large enough");
        let (gateway, partners) = (hosts_of(well)[0], &hosts[1..]);

        partners.iter().for_each(|&host| scenario.world().stop(host, Death::Kill));
        let read = vec![Step::Visit(vec![(stranded, vec![Step::Read(Table::Accounts, 0)])])];
        let homes = [stranded, PartitionId(well as u32)].into_iter().cycle().take(CLIENTS);
        let sent = homes.map(|home| scenario.transact(gateway, home, read.clone(), seconds(20)));
        let frozen = [vec![Step::Freeze], read.clone()].concat();
        let reports = [stranded, PartitionId(well as u32)]
            .map(|home| scenario.transact(gateway, home, frozen.clone(), seconds(20)));
        let left = join_all(sent.chain(reports)).await.iter().filter(|it| it.is_none()).count();
        if left > 0 {
            return Err(Stuck(format!("{left} clients have heard nothing")));
        }
        partners.iter().for_each(|&host| scenario.world().start(host));
        scenario.heal().await
    })
}
