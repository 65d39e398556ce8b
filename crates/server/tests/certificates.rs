//! Certificates that expire and are replaced while the cluster runs, and the two tokens.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use tempfile::TempDir;

use crate::harness::{Clock, Cluster, eventually, fail, shardline, succeed};

fn certs(dir: &Path, flags: &[&str]) -> Command {
    let mut command = shardline();
    command.args(["certs", "--dir"]).arg(dir).args(flags);
    command
}

fn psql(cluster: &Cluster, node: u16, authority: &Path) -> Command {
    let options = "sslmode=verify-full&channel_binding=require";
    let url = format!("postgresql://gate:secret@{}/shardline?{options}", cluster.sql_address(node));
    let mut psql = Command::new("psql");
    psql.env("PGSSLROOTCERT", authority).args(["-XAt", &url, "-c", "SELECT 1"]);
    psql
}

fn curl(cluster: &Cluster, dir: &Path, token: &str, path: &str) -> Command {
    let token = fs::read_to_string(dir.join(token)).unwrap();
    let mut curl = Command::new("curl");
    curl.args(["-fsS", "--noproxy", "*", "--oauth2-bearer", token.trim(), "--cacert"]);
    curl.arg(dir.join("ca.pem")).arg(format!("https://127.0.0.1:{}{path}", cluster.http_port(0)));
    curl
}

fn days_left(cluster: &Cluster, dir: &Path) -> u64 {
    let metrics = succeed(&mut curl(cluster, dir, "monitor.token", "/metrics"));
    let name = "shardline_certificate_expiry_timestamp_seconds ";
    let end: u64 = metrics.lines().find_map(|it| it.strip_prefix(name)).unwrap().parse().unwrap();
    (end - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()).div_ceil(86_400)
}

/// Returns once each node has logged these words once more.
fn hang_up(cluster: &Cluster, nodes: u16, words: &str) {
    for node in 0..nodes {
        let count = || cluster.messages(node).matches(words).count();
        let before = count();
        cluster.signal(node, rustix::process::Signal::HUP);
        eventually(words, || count() > before);
    }
}

#[test]
fn a_standby_says_that_its_certificate_is_running_out() {
    let (folder, source) = (TempDir::new().unwrap(), Cluster::start(1));
    let (dir, place) = (folder.path(), source.dir().join("archive"));
    succeed(&mut certs(dir, &["--days", "5"]));
    let standby = Cluster::start_with(1, &["--certs", dir.to_str().unwrap()]);
    succeed(
        shardline().args(["backup", &source.sql_address(0), "--continuous", "--to"]).arg(&place),
    );
    let follow = ["standby", &standby.sql_address(0), "--certs", dir.to_str().unwrap(), "--from"];
    succeed(shardline().args(follow).arg(&place));
    assert_eq!(days_left(&standby, dir), 5);
    eventually("it warns", || {
        standby.messages(0).split_once("standing by").is_some_and(|it| it.1.contains("running out"))
    });
}

#[test]
fn tokens_that_were_deleted_after_a_leak_are_replaced_with_the_authority() {
    let folder = TempDir::new().unwrap();
    let dir = folder.path();
    succeed(&mut certs(dir, &[]));
    let cluster = Cluster::start_with(1, &["--certs", dir.to_str().unwrap()]);
    fs::rename(dir.join("admin.token"), dir.join("leaked")).unwrap();
    succeed(&mut certs(dir, &["--new-authority"]));
    assert!(dir.join("admin.token").exists());
    hang_up(&cluster, 1, "reloaded");
    fail(&mut curl(&cluster, dir, "leaked", "/metrics"));
    succeed(&mut curl(&cluster, dir, "admin.token", "/metrics"));
}

#[test]
fn a_node_with_certificates_can_be_started_so_as_to_reset_a_lost_password() {
    let folder = TempDir::new().unwrap();
    succeed(&mut certs(folder.path(), &[]));
    let flags = ["--certs", folder.path().to_str().unwrap(), "--", "--insecure"];
    let cluster = Cluster::start_with(2, &flags);
    for password in ["lost", "found"] {
        let sql = format!("ALTER ROLE shardline PASSWORD '{password}'");
        cluster.connect(0).batch_execute(&sql).unwrap();
    }
}

#[test]
fn the_authority_and_the_certificate_are_replaced_without_a_restart() {
    let folder = TempDir::new().unwrap();
    let (dir, old) = (folder.path(), &folder.path().join("old.pem"));
    succeed(&mut certs(dir, &["--days", "3", "--host", "db1,192.0.2.7"]));
    fs::copy(dir.join("ca.pem"), old).unwrap();
    let cluster = Cluster::start_with(3, &["--certs", dir.to_str().unwrap()]);
    let mut open = cluster.connect(0);
    open.batch_execute("CREATE USER gate PASSWORD 'secret'").unwrap();
    assert_eq!(days_left(&cluster, dir), 3);
    assert!(cluster.messages(0).contains("running out"));

    succeed(&mut certs(dir, &["--new-authority"]));
    assert!(fail(&mut certs(dir, &["--retire-authorities"])).contains("still need"));
    hang_up(&cluster, 3, "reloaded");
    succeed(&mut psql(&cluster, 1, old));
    for flags in [&[][..], &["--retire-authorities"]] {
        succeed(&mut certs(dir, flags));
        hang_up(&cluster, 3, "reloaded");
    }
    assert_eq!(days_left(&cluster, dir), 730);
    assert!(fail(&mut psql(&cluster, 1, old)).contains("certificate verify failed"));
    let mut openssl = Command::new("openssl");
    let text = succeed(openssl.args(["x509", "-text", "-in"]).arg(dir.join("node.pem")));
    assert!(text.contains("DNS:db1") && text.contains("192.0.2.7"));

    // It trusts only the new authority, and must be let in by the two that have never stopped.
    cluster.kill(2);
    cluster.restart(2);
    cluster.wait();
    succeed(&mut psql(&cluster, 2, &dir.join("ca.pem")));

    fs::copy(dir.join("ca.pem"), dir.join("new.pem")).unwrap();
    fs::copy(old, dir.join("ca.pem")).unwrap();
    hang_up(&cluster, 1, "keeping the old");
    succeed(&mut psql(&cluster, 0, &dir.join("new.pem")));
    open.batch_execute("CREATE TABLE still_here ()").unwrap();
}

#[test]
fn the_monitors_token_reads_and_gives_no_orders() {
    let (folder, own) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    succeed(&mut certs(folder.path(), &[]));
    let cluster = Cluster::start_with(1, &["--certs", folder.path().to_str().unwrap()]);
    for file in ["ca.pem", "monitor.token"] {
        fs::copy(folder.path().join(file), own.path().join(file)).unwrap();
    }
    let mut status = shardline();
    status.args(["cluster", "status", "--address", &format!("127.0.0.1:{}", cluster.http_port(0))]);
    succeed(status.env("SHARDLINE_CERTS", own.path()));
    let mut order = curl(&cluster, own.path(), "monitor.token", "/admin/order");
    assert!(fail(order.args(["--json", "{}"])).contains("403"));
}

#[test]
fn a_node_without_certificates_outlives_a_hangup() {
    let cluster = Cluster::start(1);
    let mut open = cluster.connect(0);
    cluster.signal(0, rustix::process::Signal::HUP);
    open.batch_execute("SELECT pg_sleep(0.2)").unwrap();
}

#[test]
fn the_nodes_own_certificate_lets_nobody_in_once_most_clocks_say_that_it_has_expired() {
    let folder = TempDir::new().unwrap();
    succeed(&mut certs(folder.path(), &["--days", "3"]));
    let cluster = Cluster::start_with(3, &["--certs", folder.path().to_str().unwrap()]);
    let clocks = [0, 1].map(|node| Clock::of(&cluster, node, 0));
    let is_let_in = || {
        let mut openssl = Command::new("openssl");
        // In this version the handshake itself fails.
        openssl.args(["s_client", "-tls1_2", "-cert", "node.pem", "-key", "node.key", "-connect"]);
        openssl.arg(format!("127.0.0.1:{}", cluster.sql_port(0) + 2000));
        let output = openssl.current_dir(&folder).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("BEGIN CERTIFICATE"));
        !String::from_utf8_lossy(&output.stderr).contains("certificate expired")
    };
    clocks[0].set(5 * 86_400);
    assert!(is_let_in());
    clocks[1].set(5 * 86_400);
    eventually("the key is refused", || !is_let_in());
    cluster.connect(0).batch_execute("CREATE TABLE still_linked ()").unwrap();

    succeed(&mut certs(folder.path(), &[]));
    hang_up(&cluster, 3, "reloaded");
    assert!(is_let_in());
}

#[test]
fn a_certificate_is_replaced_only_by_one_that_the_nodes_would_trust() {
    let [own, other] = [(); 2].map(|()| TempDir::new().unwrap());
    let dir = own.path();
    [dir, other.path()].iter().for_each(|it| _ = succeed(&mut certs(it, &[])));
    let company = rcgen::generate_simple_self_signed(["company".to_owned()]).unwrap();
    let authorities =
        [fs::read_to_string(other.path().join("ca.pem")).unwrap(), company.cert.pem()];
    let keys = || ["node.pem", "node.key", "ca.key"].map(|it| fs::read(dir.join(it)).unwrap());
    let before = keys();
    for authority in authorities {
        fs::write(dir.join("ca.pem"), authority).unwrap();
        assert!(fail(&mut certs(dir, &[])).contains("were left as they are"));
        fs::remove_file(dir.join("admin.token")).unwrap();
        assert!(succeed(&mut certs(dir, &[])).contains("The certificate stays as it is"));
        assert!(dir.join("admin.token").exists());
    }
    assert!(fail(&mut certs(dir, &["--new-authority"])).contains("move it away"));
    assert_eq!(keys(), before);
}
