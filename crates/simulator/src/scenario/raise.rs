//! A cluster loses power under load, and is started by a release that cannot run at its version.
//!
//! The old release is this code under another number, so this tests the raise and not old formats.

use shardline_transaction::replication::{ClusterVersion, Release};

use super::{PATIENCE, Scenario};
use crate::Violation;
use crate::rng::{millis, seconds};
use crate::world::{Death, HostId};

impl Scenario {
    pub(super) async fn raise_after_power_cut(&self, machines: &[usize]) -> Result<(), Violation> {
        let new = Release::default();
        let old = Release::new("old", ClusterVersion(self.rng.pick(&[1, new.oldest.0 - 1])));
        self.world().release = old.clone();
        self.bootstrap(machines).await?;
        let hosts = self.world().present();

        // By mistake, one node gets the new release first. The others may be running or not.
        if hosts.len() > 1 {
            let hasty = self.any_host();
            self.cut_power_under_load(if self.rng.chance(0.5) { &hosts } else { &[] }).await;
            self.start_with(&new, hasty);
            self.sleep_between(millis(1), seconds(3)).await;
            self.start_with(&old, hasty);
            hosts.iter().for_each(|&host| self.world().start(host));
            self.recover().await?;
        }

        self.cut_power_under_load(&hosts).await;
        for _ in 0..self.rng.below(4 * hosts.len()) {
            self.start_with(&new, self.any_host());
            self.sleep_between(millis(1), millis(self.rng.pick(&[5, 50, 2000]))).await;
        }
        self.world().release = new;
        hosts.iter().for_each(|&host| self.world().start(host));
        self.heal().await
    }

    /// Begins at the version of one of the last two releases.
    pub(super) async fn bootstrap_and_finalize(&self, machines: &[usize]) -> Result<(), Violation> {
        let is_raised = machines.len().is_multiple_of(2);
        let version = ClusterVersion(Release::default().oldest.0 - u16::from(is_raised));
        self.world().release = Release::new("old", version);
        self.bootstrap(machines).await?;

        let hosts = self.world().present();
        hosts.iter().for_each(|&host| self.start_with(&Release::default(), host));
        if is_raised {
            self.outlast_old_nodes(&hosts).await;
        }
        self.until_whole(PATIENCE).await?;
        self.rush();
        let finalized = self.world().command(hosts[0], |node| node.finalize());
        finalized.expect("it is running").map_err(|it| Violation::Stuck(it.to_string()))?;
        self.count("finalized under load");
        self.until_whole(PATIENCE).await
    }

    /// An old node's last greeting may come late. A server then finds that it no longer answers.
    async fn outlast_old_nodes(&self, hosts: &[HostId]) {
        self.sleep(seconds(1)).await;
        for &host in hosts {
            let old = self.world().node(host).and_then(|it| it.running_predecessor());
            if let Some(old) = old {
                self.world().command(host, |node| node.outlast_predecessor(&old));
            }
        }
    }

    async fn cut_power_under_load(&self, hosts: &[HostId]) {
        self.rush();
        self.sleep_between(millis(1), millis(100)).await;
        hosts.iter().for_each(|&host| self.world().stop(host, Death::PowerLoss));
    }

    /// One that is running loses its power first.
    fn start_with(&self, release: &Release, host: HostId) {
        let mut world = self.world();
        world.stop(host, Death::PowerLoss);
        world.release = release.clone();
        world.start(host);
    }
}
