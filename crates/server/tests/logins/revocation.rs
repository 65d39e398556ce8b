//! Lists of revoked certificates, and chains of authorities.

use rcgen::{
    CertificateRevocationListParams, CertifiedIssuer, KeyIdMethod, KeyPair, RevokedCertParams,
    date_time_ymd,
};

use super::{Files, authority_named};
use crate::harness::Cluster;

type Authority = CertifiedIssuer<'static, KeyPair>;

const RULES: &str = "hostssl all all all cert";

/// An authority's list of that year.
pub fn list(authority: &Authority, year: i32, serials: &[u64]) -> String {
    let revoked = serials.iter().map(|&serial| RevokedCertParams {
        serial_number: serial.into(),
        revocation_time: date_time_ymd(2020, 1, 1),
        reason_code: None,
        invalidity_date: None,
    });
    let list = CertificateRevocationListParams {
        this_update: date_time_ymd(year, 1, 1),
        next_update: date_time_ymd(4000, 1, 1),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: revoked.collect(),
        key_identifier_method: KeyIdMethod::Sha256,
    };
    list.signed_by(authority).unwrap().pem().unwrap()
}

fn start(files: &Files, root: &Authority) -> Cluster {
    files.write("crl.pem", &list(root, 2020, &[]));
    let cluster =
        files.start(&[("--ssl-ca-file", "clients.pem"), ("--ssl-crl-file", "crl.pem")], &[]);
    cluster.connect(0).batch_execute("CREATE USER gate").unwrap();
    cluster
}

/// Whether the client `gate.pem` gets in, once the node has these authorities and lists.
fn admits(files: &Files, cluster: &Cluster, authorities: &[&Authority], lists: &[String]) -> bool {
    files.write("clients.pem", &String::from_iter(authorities.iter().map(|it| it.pem())));
    files.write("crl.pem", &lists.concat());
    assert!(files.reload(cluster, RULES).contains("reloaded"));
    files.log_in(cluster.sql_port(0), "dbname=shardline sslcert=gate.pem sslkey=gate.key") == "ok"
}

#[test]
fn an_authoritys_latest_list_counts_wherever_it_is_in_the_file() {
    let files = Files::new();
    let root = files.authority("clients");
    files.certify("gate", &root, |it| it.serial_number = Some(7.into()));
    let cluster = start(&files, &root);
    for (revoked_in, expected) in [(2021, false), (2019, true)] {
        let mut lists = [list(&root, 2020, &[]), list(&root, revoked_in, &[7])];
        for _ in 0..2 {
            assert_eq!(admits(&files, &cluster, &[&root], &lists), expected);
            lists.reverse();
        }
    }
    let of_one_second = [list(&root, 2020, &[]), list(&root, 2020, &[7])];
    assert!(!admits(&files, &cluster, &[&root], &of_one_second));
    assert!(cluster.messages(0).contains("Revoked"));
}

#[test]
fn an_authority_in_the_file_admits_nobody_once_it_is_revoked_or_has_expired() {
    let files = Files::new();
    let root = files.authority("clients");
    let below_root = |serial: u64, last_year| {
        let mut params = authority_named("gates");
        (params.serial_number, params.not_after) =
            (Some(serial.into()), date_time_ymd(last_year, 1, 1));
        let issuer = Authority::signed_by(params, KeyPair::generate().unwrap(), &root).unwrap();
        files.certify("gate", &issuer, |_| {});
        issuer
    };
    let cluster = start(&files, &root);
    let issuer = below_root(7, 4000);
    let lists = |revoked: &[u64]| [list(&root, 2020, revoked), list(&issuer, 2020, &[])];
    assert!(admits(&files, &cluster, &[&root, &issuer], &lists(&[])));
    assert!(!admits(&files, &cluster, &[&issuer, &root], &lists(&[7])));
    assert!(admits(&files, &cluster, &[&issuer], &lists(&[])[1..]));

    let expired = below_root(8, 2020);
    let lists = [list(&root, 2020, &[]), list(&expired, 2020, &[])];
    assert!(!admits(&files, &cluster, &[&root, &expired], &lists));
    assert!(!admits(&files, &cluster, &[&expired], &lists));
}

#[test]
fn each_key_of_an_authority_is_judged_by_its_own_list() {
    let files = Files::new();
    let keys = [files.authority("clients"), files.authority("clients")];
    let cluster = start(&files, &keys[1]);
    for own in 0..2 {
        files.certify("gate", &keys[own], |it| it.serial_number = Some(7.into()));
        for revoked_by in 0..2 {
            let serials = |key| if key == revoked_by { &[7][..] } else { &[] };
            let lists = [0, 1].map(|key| list(&keys[key], 2020 + key as i32, serials(key)));
            assert_eq!(admits(&files, &cluster, &[&keys[0], &keys[1]], &lists), own != revoked_by);
        }
    }
}
