//! The file of rules, and clients' certificates.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, chown};
use std::process::{Command, Stdio};

use rcgen::{DnType, date_time_ymd};
use shardline_oracle::Reference;

use super::Files;
use super::revocation::list;
use crate::harness::{Cluster, ask, eventually, fail, shardline, succeed};
use crate::wire::{Wire, with_length};

const SETUP: [&str; 9] = [
    "CREATE DATABASE fares",
    "CREATE DATABASE staff",
    "CREATE DATABASE \"all\"",
    "CREATE ROLE staff",
    "CREATE ROLE clerks NOINHERIT IN ROLE staff",
    "CREATE USER ann PASSWORD 'secret' IN ROLE clerks",
    "CREATE USER gate REPLICATION PASSWORD 'secret'",
    "CREATE USER boss SUPERUSER",
    "CREATE USER \"+a \"\"b\"\", #c\"",
];

const CLIENTS: [&str; 14] = [
    "",
    "password=secret",
    "password=wrong sslmode=disable",
    "replication=database",
    "dbname=all",
    "sslcert=gate.pem sslkey=gate.key",
    "sslcert=gate.pem sslkey=gate.key password=secret replication=database",
    "sslcert=gate.pem sslkey=gate.key password=secret user=ann",
    "user=ann dbname=staff",
    "user=staff dbname=staff",
    "user=boss dbname=staff",
    "user=nobody password=secret",
    "user=Gate",
    "user='+a \"b\", #c'",
];

const GOOD_FILES: [&str; 16] = [
    "host all all all trust",
    "host all gate 127.0.0.0/8 reject\nhost all all 127.0.0.1 255.255.255.255 scram-sha-256",
    "hostssl all all 0.0.0.0/0 scram-sha-256\nhostnossl fares all all trust",
    "host all all ::/0 trust\nhost all all 127.0.0.2/32 trust\nhost all boss 127.9.9.1 255.0.0.255 trust",
    "host all +staff all trust",
    "host all +public,+nobody,+gate all reject\nhost all all all trust",
    "host sameuser all all reject\nhost samerole all all trust",
    "host replication all all reject\nhost fares, staff gate,,ann, boss all trust # ann",
    "host \"all\" all all trust\nhost all \"all\",\"+staff\" all trust",
    "host all \"+a \"\"b\"\", #c\",G\"at\"e all trust#",
    "# hidden \\\nhost all all all reject\nhost all \\\n ga\\\nte all trust",
    "hostssl all all all cert",
    "hostssl all all all trust clientcert=verify-ca",
    "hostssl all all all trust clientcert=verify-full",
    "hostssl all all all scram-sha-256 clientcert=verify-ca",
    "hostssl all all all scram-sha-256 clientcert=verify-full",
];

const BAD_LINES: [&str; 17] = [
    "hots all all all trust",
    "host,hostssl all all all trust",
    "host",
    "host all",
    "host all all",
    "host all all all",
    "host all all 10.0.0.1 trust",
    "host all all 10.0.0.0/33 trust",
    "host all all 10.0.0.0/ trust",
    "host all all 10.0.0.0 ffff:: trust",
    "host all all 10.0.0.0/8,11.0.0.0/8 trust",
    "host all all all Trust",
    "host all all all trust clientcert",
    "host all all all cert",
    "hostnossl all all all trust clientcert=verify-ca",
    "hostssl all all all cert clientcert=verify-ca",
    "hostssl all all all trust clientcert=1",
];

fn set_up(client: &mut postgres::Client) {
    SETUP.iter().for_each(|sql| client.batch_execute(sql).unwrap());
}

#[test]
fn the_same_files_let_the_same_clients_in_as_in_postgresql() {
    let files = Files::new();
    files.certify("gate", &files.authority("clients"), |_| {});
    let cluster = files.start(&[("--ssl-ca-file", "clients.pem")], &[]);
    let ports = [cluster.sql_port(0), cluster.sql_port(1)];
    let Some(reference) = Reference::start_on(Some(ports[1])).unwrap() else { return };
    let (mut theirs, data) = (reference.connect().unwrap(), reference.host().join("data"));
    [&mut cluster.connect(0), &mut theirs].into_iter().for_each(set_up);
    for (name, file) in [("cert", "node.pem"), ("key", "node.key"), ("ca", "clients.pem")] {
        fs::copy(files.path(file), data.join(file)).unwrap();
        chown(data.join(file), Some(data.metadata().unwrap().uid()), None).unwrap();
        theirs.batch_execute(&format!("ALTER SYSTEM SET ssl_{name}_file = '{file}'")).unwrap();
    }
    theirs.batch_execute("ALTER SYSTEM SET ssl = on").unwrap();

    for rules in GOOD_FILES {
        assert!(files.reload(&cluster, rules).contains("reloaded"), "{rules}");
        fs::write(data.join("pg_hba.conf"), format!("{rules}\nlocal all all trust\n")).unwrap();
        let loaded = || ask(&mut reference.connect().unwrap(), "SELECT pg_conf_load_time()");
        let before = loaded();
        theirs.batch_execute("SELECT pg_reload_conf()").unwrap();
        eventually("PostgreSQL has read the rules", || loaded() != before);
        for client in CLIENTS {
            let [ours, theirs] = ports.map(|port| files.log_in(port, client));
            assert_eq!(ours, theirs, "{client:?} under\n{rules}");
        }
    }
    for line in BAD_LINES {
        let rules = format!("host all all all trust\n# A comment\n{line}\n");
        fs::write(data.join("pg_hba.conf"), &rules).unwrap();
        // It has no words for one of them.
        let first_bad = "SELECT line_number FROM pg_hba_file_rules WHERE auth_method IS NULL";
        assert_eq!(ask(&mut theirs, first_bad), "3", "{line}");
        assert!(files.reload(&cluster, &rules).contains("hba.conf: line 3: "), "{line}");
    }
}

#[test]
fn a_bad_file_leaves_the_old_rules_and_stops_a_node_that_starts() {
    let files = Files::new();
    let cluster = files.start(&[], &[]);
    let (mut open, port) = (cluster.connect(0), cluster.sql_port(0));
    set_up(&mut open);
    files.reload(&cluster, "host all ann all trust");
    assert_eq!(ask(&mut open, "SELECT 1"), "1");
    let mut superuser = Wire::open(port);
    superuser.send(&with_length(b"\0\x03\0\0user\0shardline\0\0"));
    assert!(superuser.receive().unwrap().contains("28000"));

    for (rules, words) in [
        (
            "host all gate all trust\nhost all all all ldap",
            "line 2: authentication method \"ldap\"",
        ),
        ("# host all gate all trust", "no entries"),
    ] {
        let said = files.reload(&cluster, rules);
        assert!(said.contains("keeping the old") && said.contains(words), "{said}");
        assert_eq!(files.log_in(port, "user=ann"), "ok");
        assert!(files.log_in(port, "user=gate").contains("no pg_hba.conf entry"));
        assert!(fail(&mut second_node(&files, &cluster)).contains(words));
    }
}

#[test]
fn a_node_does_not_restart_itself_into_files_that_it_cannot_load() {
    let (files, [used, other]) = (Files::new(), ["a1", "b2"].map(|it| it.repeat(32)));
    files.write("keys", &used);
    let [certs, rules, keys] =
        ["", "hba.conf", "keys"].map(|it| files.path(it).display().to_string());
    let flags = ["--certs", &certs, "--", "--hba-file", &rules, "--key-file", &keys];
    let cluster = Cluster::start_with(3, &flags);
    let refusal = || {
        let (mut command, port) = (shardline(), cluster.http_port(0));
        command.args(["cluster", "restart", "--node", "0", "--notice", "0", "--timeout", "20"]);
        fail(command.arg(format!("--address=127.0.0.1:{port}")).arg("--certs").arg(files.0.path()))
    };
    files.write("keys", &other);
    assert!(refusal().contains("no longer lists the key"), "{}", refusal());
    files.write("keys", &used);
    files.write("hba.conf", "host all all all ldap");
    assert!(refusal().contains("could not start again"), "{}", refusal());
    assert_eq!(ask(&mut cluster.connect(0), "SELECT 1"), "1");
}

fn second_node(files: &Files, cluster: &Cluster) -> Command {
    let mut node = shardline();
    node.current_dir(&files.0).args(["node", "--certs", ".", "--hba-file", "hba.conf"]);
    node.args(["--port", &cluster.sql_port(1).to_string()]);
    node
}

#[test]
fn a_backup_and_a_restore_present_a_client_certificate() {
    let files = Files::new();
    files.certify("admin", &files.authority("clients"), |it| {
        it.distinguished_name.push(DnType::CommonName, "shardline");
    });
    let [source, target] = [(); 2].map(|()| files.start(&[("--ssl-ca-file", "clients.pem")], &[]));
    source.connect(0).batch_execute("CREATE TABLE t AS SELECT 7").unwrap();
    let mut restored = target.connect(0);
    let pem = fs::read_to_string(files.path("admin.pem")).unwrap();
    files.write("admin.pem", &format!("\u{FEFF}{}", pem.trim().replace('\n', "\r\n")));
    for (verb, cluster, flag) in [("backup", &source, "--to"), ("restore", &target, "--from")] {
        files.reload(cluster, "hostssl all all all cert");
        let mut tool = shardline();
        tool.current_dir(&files.0).args([verb, &cluster.sql_address(0), flag, "saved"]);
        assert!(fail(tool.env("PGSSLROOTCERT", "ca.pem")).contains("valid client certificate"));
        succeed(tool.env("PGSSLCERT", "admin.pem").env("PGSSLKEY", "admin.key"));
    }
    assert_eq!(ask(&mut restored, "TABLE t"), "7");
}

#[test]
fn only_a_good_certificate_of_the_clients_authority_is_believed() {
    let files = Files::new();
    let authority = files.authority("clients");
    files.certify("good", &authority, |it| it.serial_number = Some(7.into()));
    files.certify("expired", &authority, |it| it.not_after = date_time_ymd(2020, 1, 1));
    files.certify("longer", &authority, |it| {
        it.distinguished_name.push(DnType::CommonName, "gate\0.example.com");
    });
    files.certify("forged", &files.authority("forgers"), |_| {});
    let revoke = |serials: &[u64]| files.write("crl.pem", &list(&authority, 2020, serials));
    revoke(&[]);
    let cluster =
        files.start(&[("--ssl-ca-file", "clients.pem"), ("--ssl-crl-file", "crl.pem")], &[]);
    let mut admin = cluster.connect(0);
    set_up(&mut admin);
    let rules = "hostssl all all all cert";
    files.reload(&cluster, rules);
    let with =
        |name| files.log_in(cluster.sql_port(0), &format!("sslcert={name}.pem sslkey={name}.key"));
    assert_eq!(with("good"), "ok");
    assert!(with("longer").contains("certificate authentication failed"));
    for name in ["expired", "forged", "node"] {
        assert_ne!(with(name), "ok", "{name}");
    }

    let directly = |flags: &[&str]| {
        let mut openssl = Command::new("openssl");
        openssl.args(["s_client", "-quiet", "-alpn", "postgresql", "-connect"]);
        openssl.arg(cluster.sql_address(0)).args(flags).current_dir(&files.0);
        let mut child = openssl.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let startup = with_length(b"\0\x03\0\0user\0gate\0idle_session_timeout\x001\0\0");
        child.stdin.take().unwrap().write_all(&startup).unwrap();
        String::from_utf8_lossy(&child.wait_with_output().unwrap().stdout).into_owned()
    };
    assert!(directly(&["-cert", "good.pem", "-key", "good.key"]).contains("server_version"));
    assert!(directly(&[]).contains("requires a valid client certificate"));

    admin.batch_execute("ALTER ROLE gate NOLOGIN").unwrap();
    assert!(with("good").contains("not permitted to log in"));
    admin.batch_execute("ALTER ROLE gate LOGIN").unwrap();
    revoke(&[7]);
    files.reload(&cluster, rules);
    assert_ne!(with("good"), "ok");
    revoke(&[]);
    files.reload(&cluster, rules);
    assert_eq!(with("good"), "ok");

    let own = fail(second_node(&files, &cluster).args(["--ssl-ca-file", "ca.pem"]));
    assert!(own.contains("the cluster's own authority"), "{own}");
}
