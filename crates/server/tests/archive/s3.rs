//! An archive in a real S3-compatible server: MinIO, on the loopback address.

use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use super::{CARDS, COUNT, await_success, files, gauge, lull, run, tool};
use crate::harness::{Cluster, ask, eventually, fail, free_ports, succeed};

const USER: &str = "tester";
const PASSWORD: &str = "only-for-this-test";

struct Minio(Child);

impl Minio {
    fn start(home: &Path, port: u16) -> Minio {
        std::fs::create_dir_all(home.join("data/bucket")).unwrap();
        let mut command = Command::new(std::env::var_os("MINIO").expect("run `make test-s3`"));
        command.args(["server", "--quiet", "--address", &format!("127.0.0.1:{port}")]);
        command.arg(home.join("data")).env_clear().env("HOME", home).stdout(Stdio::null());
        command.envs([("MINIO_ROOT_USER", USER), ("MINIO_ROOT_PASSWORD", PASSWORD)]);
        command
            .envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|it| (it, "off")));
        let minio = Minio(command.spawn().unwrap());
        eventually("MinIO listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
        minio
    }
}

impl Drop for Minio {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[test]
#[ignore = "needs MinIO; run by `make test-s3`"]
fn a_bucket_is_written_pruned_and_restored_from_through_an_outage() {
    let (ports, source, target) = (free_ports(), Cluster::unstarted(), Cluster::unstarted());
    let home = source.dir().join("minio");
    let minio = Minio::start(&home, ports.base);
    // These override whatever account or proxy the developer's own environment names.
    let with_access = |mut command: Command| {
        command.env("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{}", ports.base));
        command.envs([("AWS_ACCESS_KEY_ID", USER), ("AWS_SECRET_ACCESS_KEY", PASSWORD)]);
        command.envs([
            ("AWS_SESSION_TOKEN", ""),
            ("AWS_REGION", "us-east-1"),
            ("NO_PROXY", "127.0.0.1"),
        ]);
        command
    };
    let standby = Cluster::unstarted();
    for cluster in [&source, &target, &standby] {
        succeed(with_access(cluster.start_command()).args(["--nodes", "3", "--partitions", "6"]));
    }
    let archive = |place: &str| {
        let mut command = with_access(tool("backup", &source, "--to", place.as_ref()));
        command.arg("--continuous");
        command
    };
    let place = "s3://bucket/of/a cluster";
    let restore = || with_access(tool("restore", &target, "--from", place.as_ref()));

    run(&source, CARDS);
    await_success(archive(place).args(["--keep", "10s"]));
    let first = files(&home.join("data/bucket/of/a cluster/segments"));
    assert!(!first.is_empty());
    eventually("old segments are deleted", || first.iter().all(|it| !it.exists()));
    succeed(archive(place).args(["--keep", "1h"]));
    succeed(&mut with_access(tool("standby", &standby, "--from", place.as_ref())));

    drop(minio);
    run(
        &source,
        "INSERT INTO cards (holder) SELECT md5(n::text) FROM generate_series(501, 20000) n",
    );
    let time = humantime::format_rfc3339_micros(lull()).to_string();
    run(&source, "DELETE FROM cards");
    eventually("the failure shows", || gauge(&source, 0, "failing") == Some(1));
    let _minio = Minio::start(&home, ports.base);
    await_success(restore().args(["--check", "--as-of", &time]));

    let error = fail(restore().arg("--check").env("AWS_SECRET_ACCESS_KEY", "wrong"));
    assert!(error.contains("403"), "{error}");
    succeed(restore().args(["--as-of", &time]));
    assert_eq!(ask(&mut target.connect(0), COUNT), "20000");
    await_success(restore().args([
        "--check",
        "--as-of",
        &humantime::format_rfc3339_micros(lull()).to_string(),
    ]));
    super::standby::catch_up(&standby);
    standby.run(&["promote"]);
    assert_eq!(ask(&mut standby.connect(0), COUNT), "0");
    assert!(!source.messages(0).contains(PASSWORD));
}
