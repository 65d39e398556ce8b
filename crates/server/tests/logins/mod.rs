//! Who gets in on the SQL port.

mod lockout;
mod proxies;
mod revocation;
mod rules;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, KeyUsagePurpose,
};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::harness::{Cluster, eventually, shardline, succeed};

fn audit_log(cluster: &Cluster, node: u16) -> String {
    let files = fs::read_dir(cluster.node_dir(node).join("audit")).unwrap();
    files.map(|it| fs::read_to_string(it.unwrap().path()).unwrap()).collect()
}

fn authority_named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

/// A node's files, and its clients'.
struct Files(TempDir);

impl Files {
    fn new() -> Files {
        let files = Files(TempDir::new().unwrap());
        succeed(shardline().args(["certs", "--dir"]).arg(files.0.path()));
        files.write("hba.conf", "host all shardline 127.0.0.1/32 trust");
        files
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write(&self, name: &str, text: &str) {
        fs::write(self.path(name), text).unwrap();
    }

    /// Makes `NAME.pem`.
    fn authority(&self, name: &str) -> CertifiedIssuer<'static, KeyPair> {
        let params = authority_named(name);
        let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        self.write(&format!("{name}.pem"), &authority.pem());
        authority
    }

    /// Makes `NAME.pem` and `NAME.key`, for the role `gate` unless `edit` says otherwise.
    fn certify(
        &self,
        name: &str,
        authority: &CertifiedIssuer<KeyPair>,
        edit: impl FnOnce(&mut CertificateParams),
    ) {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.distinguished_name.push(DnType::CommonName, "gate");
        edit(&mut params);
        self.write(&format!("{name}.pem"), &params.signed_by(&key, authority).unwrap().pem());
        // This gives it the mode that libpq wants.
        fs::copy(self.path("node.key"), self.path(&format!("{name}.key"))).unwrap();
        self.write(&format!("{name}.key"), &key.serialize_pem());
    }

    /// One node with these files. Each flag is given one of them.
    fn start(&self, files: &[(&str, &str)], more: &[&str]) -> Cluster {
        let all = [&[("--hba-file", "hba.conf")], files].concat().into_iter();
        let own = Vec::from_iter(all.map(|it| format!("{}={}", it.0, self.path(it.1).display())));
        let flags = ["--certs", self.0.path().to_str().unwrap(), "--"].into_iter();
        let flags = flags.chain(own.iter().map(String::as_str)).chain(more.iter().copied());
        Cluster::start_with(1, &Vec::from_iter(flags))
    }

    /// Returns the line that the node logs.
    fn reload(&self, cluster: &Cluster, rules: &str) -> String {
        let said = || {
            let messages = cluster.messages(0);
            let lines = messages.split_inclusive('\n').filter(|it| it.ends_with('\n'));
            Vec::from_iter(lines.filter(|it| it.contains("rules for logins")).map(String::from))
        };
        let before = said().len();
        self.write("hba.conf", rules);
        cluster.signal(0, Signal::HUP);
        eventually("the node has read the rules", || said().len() > before);
        said().remove(before)
    }

    /// Gives `ok`, or else the server's message or libpq's.
    fn log_in(&self, port: u16, options: &str) -> String {
        let usual = "host=127.0.0.1 user=gate dbname=fares sslmode=require gssencmode=disable";
        let mut psql = Command::new("psql");
        psql.current_dir(&self.0).args(["-XAtw", "-c", "SELECT 'ok'"]);
        let output = psql.arg(format!("{usual} port={port} {options}")).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        said.lines().next().unwrap().rsplit("failed: ").next().unwrap().into()
    }
}
