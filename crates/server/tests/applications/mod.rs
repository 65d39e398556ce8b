//! Applications that were written for PostgreSQL, unchanged and with their default settings.
//!
//! Each is driven by a program that checks what it does. The program runs as the owner of a database,
//! who is no superuser, and its connections are spread over three nodes. With `ON_POSTGRESQL=1` it
//! runs on PostgreSQL instead, which shows that it asks for the right things.

mod replication;

use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, io, thread};

use shardline_oracle::Reference;

use crate::harness::{Cluster, succeed};

const NODES: u16 = 3;
const TIME_LIMIT: &str = "300s";

macro_rules! applications {
    ($($name:ident: $program:expr,)*) => {$(
        #[test]
        #[ignore = "run by make test-applications"]
        fn $name() {
            run($program);
        }
    )*};
}

applications! {
    django: python("django_site.py"),
    django_hordak: python("hordak_ledger.py"),
    alembic: python("alembic_migrations.py"),
    procrastinate: python("procrastinate_queue.py"),
    payments_service: python("payments_service.py"),
    pgmq: python("pgmq_queue.py"),
    active_record: program("ruby", &source("ruby"), &["active_record.rb"]),
    hibernate: java("Entities"),
    flyway: java("Migrations"),
    liquibase: java("Changelog"),
    drizzle: node("drizzle.js"),
    knex: node("knex.js"),
    sequelize: node("sequelize.js"),
    typeorm: node("typeorm.js"),
    pg_boss: node("pg_boss.js"),
    graphile_worker: node("graphile_worker.js"),
    golang_migrate: go("migrate"),
    gorm: go("gorm"),
    river: go("river"),
}

fn source(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/applications").join(path)
}

fn installed(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/applications").join(path)
}

fn program(path: impl AsRef<Path>, directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new("timeout");
    command.args(["--kill-after=10s", TIME_LIMIT]).arg(path.as_ref()).args(arguments);
    command.current_dir(directory);
    command
}

fn python(file: &str) -> Command {
    program(installed("python/bin/python"), &source("python"), &["-B", file])
}

fn java(class: &str) -> Command {
    let path = format!("{0}:{0}/*:.", installed("java").display());
    program("java", &source("java"), &["-ea", "-cp", &path, class])
}

fn node(file: &str) -> Command {
    program(installed("node/node_modules/node/bin/node"), &installed("node"), &[file])
}

fn go(name: &str) -> Command {
    program(installed("go").join(name), &source("go"), &[])
}

fn run(program: Command) {
    if env::var_os("ON_POSTGRESQL").is_some() {
        let postgres = Reference::start().unwrap().expect("PostgreSQL is not installed");
        let socket = postgres.host().join(".s.PGSQL.5432");
        return run_at(program, forward(move |_| UnixStream::connect(&socket)));
    }
    let cluster = Cluster::start(NODES);
    let first = cluster.sql_port(0);
    run_at(
        program,
        forward(move |n| {
            let stream = TcpStream::connect(("127.0.0.1", first + n % NODES))?;
            stream.set_nodelay(true).map(|()| stream)
        }),
    );
}

fn run_at(mut program: Command, port: u16) {
    let config = format!("host=127.0.0.1 port={port} user=shardline dbname=postgres");
    let mut superuser = postgres::Client::connect(&config, postgres::NoTls).unwrap();
    superuser.batch_execute("CREATE USER app CREATEDB PASSWORD 'secret'").unwrap();
    superuser.batch_execute("CREATE DATABASE app OWNER app").unwrap();
    program.envs([("PGHOST", "127.0.0.1"), ("PGPORT", &port.to_string()), ("PGDATABASE", "app")]);
    program.envs([("PGUSER", "app"), ("PGPASSWORD", "secret")]);
    program.env(
        "JDBC_URL",
        format!("jdbc:postgresql://127.0.0.1:{port}/app?user=app&password=secret"),
    );
    succeed(&mut program);
}

/// A load balancer: returns a port whose `n`th connection is joined to `connect(n)`.
fn forward<S: Into<OwnedFd>>(connect: impl Fn(u16) -> io::Result<S> + Send + 'static) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    thread::spawn(move || {
        for (client, n) in listener.incoming().map(Result::unwrap).zip(0..) {
            client.set_nodelay(true).unwrap();
            // Reading, writing and shutting down are the same for either kind of socket.
            let server = TcpStream::from(connect(n).unwrap().into());
            let copies = (client.try_clone().unwrap(), server.try_clone().unwrap());
            for (mut from, mut to) in [(server, client), copies] {
                thread::spawn(move || {
                    _ = io::copy(&mut from, &mut to);
                    _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    });
    port
}
