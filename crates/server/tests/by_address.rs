//! Nodes started one by one, as on separate machines, and run by their addresses with credentials.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

use crate::harness::{self, Ports, eventually, fail, shardline, succeed};

struct Site {
    dir: TempDir,
    ports: Ports,
    nodes: Vec<Child>,
}

impl Site {
    fn new() -> Site {
        let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let site = Site { dir, ports: harness::free_ports(), nodes: Vec::new() };
        succeed(shardline().args(["certs", "--dir"]).arg(site.path("certs")));
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn address(&self, offset: u16) -> String {
        format!("127.0.0.1:{}", self.ports.base + offset)
    }

    fn node(&self, index: u16) -> Command {
        let mut command = shardline();
        command.args(["node", "--dir"]).arg(self.path(&format!("data-{index}")));
        command.args(["--port", &(self.ports.base + index).to_string()]);
        command.args(["--machine", &format!("machine-{index}")]);
        command
    }

    fn start(&mut self, index: u16, flags: &[&str]) {
        let mut node = self.node(index);
        node.arg("--certs").arg(self.path("certs")).args(flags);
        node.stderr(fs::File::create(self.path(&format!("{index}.log"))).unwrap());
        self.nodes.push(node.spawn().unwrap());
        let token = fs::read_to_string(self.path("certs/admin.token")).unwrap().trim().to_owned();
        eventually("the node answers", || {
            // One that is still replaying its log answers 503.
            self.get(index, "/healthz", "").is_ok()
                && !matches!(
                    self.get(index, "/admin/status", &token),
                    Err(ureq::Error::StatusCode(503))
                )
        });
    }

    fn cluster(&self, words: &[&str]) -> Command {
        let mut command = shardline();
        command.arg("cluster").args(words).args(["--address", &self.address(4000)]);
        command.args(["--timeout", "120"]).env("SHARDLINE_CERTS", self.path("certs"));
        command
    }

    fn get(&self, index: u16, path: &str, token: &str) -> Result<String, ureq::Error> {
        let authority = Certificate::from_pem(&fs::read(self.path("certs/ca.pem")).unwrap())?;
        let tls = TlsConfig::builder().root_certs(RootCerts::new_with_certs(&[authority]));
        #[expect(deprecated, reason = "it is what the server uses")]
        let tls =
            tls.unversioned_rustls_crypto_provider(rustls::crypto::ring::default_provider().into());
        let agent = ureq::Agent::config_builder().proxy(None).tls_config(tls.build()).build();
        let request =
            agent.new_agent().get(format!("https://{}{path}", self.address(4000 + index)));
        request
            .header("Authorization", format!("Bearer {token}"))
            .call()?
            .body_mut()
            .read_to_string()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for node in &mut self.nodes {
            node.kill().and_then(|()| node.wait()).unwrap();
        }
    }
}

#[test]
fn a_cluster_with_credentials_is_bootstrapped_changed_and_stopped_by_address() {
    let mut site = Site::new();
    let first = site.address(2000);
    (0..3).for_each(|index| site.start(index, &["--join", &first, "--log-format", "json"]));
    assert!(matches!(site.get(0, "/readyz", ""), Err(ureq::Error::StatusCode(503))));
    succeed(&mut site.cluster(&["init", "--nodes", "3", "--partitions", "16"]));
    assert!(fail(&mut site.cluster(&["init"])).contains("already belongs"));
    site.get(0, "/readyz", "").unwrap();
    let mut client = harness::connect(site.ports.base);
    client.batch_execute("CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    client.batch_execute("INSERT INTO t VALUES (1), (2), (3)").unwrap();

    let token = fs::read_to_string(site.path("certs/admin.token")).unwrap();
    for path in ["/", "/metrics", "/admin/status", "/admin/order"] {
        assert!(matches!(site.get(0, path, "a guess"), Err(ureq::Error::StatusCode(401))));
    }
    let metrics = site.get(0, "/metrics", token.trim()).unwrap();
    assert!(metrics.contains("\nshardline_transactions_committed_total 2\n"), "{metrics}");
    fail(site.cluster(&["status"]).env_remove("SHARDLINE_CERTS"));

    site.start(3, &[]);
    succeed(&mut site.cluster(&["add", "--node", &site.address(4003)]));
    succeed(&mut site.cluster(&["remove", "--node", &site.address(2001)]));
    assert!(site.nodes[1].wait().unwrap().success());
    succeed(&mut site.cluster(&["wait"]));
    assert_eq!(client.query("SELECT id FROM t", &[]).unwrap().len(), 3);

    assert!(succeed(&mut site.cluster(&["stop"])).contains("3 nodes"));
    let messages = fs::read_to_string(site.path("0.log")).unwrap();
    assert!(!messages.contains(token.trim()));
    assert!(messages.lines().all(|line| serde_json::from_str::<serde_json::Value>(line).is_ok()));
}

#[test]
fn stopping_fails_while_a_member_may_still_be_running() {
    let mut site = Site::new();
    let first = site.address(2000);
    (0..3).for_each(|index| site.start(index, &["--join", &first, "--name", &format!("n{index}")]));
    succeed(&mut site.cluster(&["init", "--nodes", "3", "--partitions", "4"]));
    kill_process(Pid::from_child(&site.nodes[2]), Signal::STOP).unwrap();
    for words in [&["stop", "--node", "n2"][..], &["stop"]] {
        assert!(fail(&mut site.cluster(words)).contains("may still be running: n2"));
    }
    assert!((0..2).all(|index| site.get(index, "/healthz", "").is_err()));
}

#[test]
fn a_node_refuses_to_listen_beyond_loopback_unguarded() {
    let site = Site::new();
    assert!(fail(site.node(0).args(["--listen", "0.0.0.0"])).contains("--insecure"));
    assert!(fail(site.node(0).args(["--http-listen", "0.0.0.0:1"])).contains("--insecure"));
}

#[test]
fn a_directory_serves_one_node_and_one_process() {
    let mut site = Site::new();
    site.start(0, &["--name", "first"]);
    assert!(fail(&mut site.node(0)).contains("another node is running"));
    site.nodes[0].kill().unwrap();
    assert!(fail(site.node(0).args(["--name", "second"])).contains("holds the data of node first"));
}
