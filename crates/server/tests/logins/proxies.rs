//! The PROXY protocol. The proxy here is 127.0.0.2.

use std::io::{Read, Write};
use std::net::SocketAddr;

use socket2::{Domain, Socket, Type};

use super::Files;
use crate::harness::{Cluster, ask};
use crate::wire::{Wire, encode, with_length};

const V1: &[u8] = b"PROXY TCP4 192.0.2.7 192.0.2.1 4001 5432\r\n";

fn v2(command_and_family: [u8; 2], body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u16).to_be_bytes();
    [&b"\r\n\r\n\0\r\nQUIT\n"[..], &command_and_family, &length, body].concat()
}

fn start(files: &Files) -> Cluster {
    let rules = "host all all 192.0.2.7/32 trust\nhost all all 2001:db8::/32 trust
        host all shardline 127.0.0.0/30 trust";
    files.write("hba.conf", rules);
    let cluster = files.start(&[], &["--proxy-protocol", "10.0.0.0/8,127.0.0.2", "--audit-log"]);
    cluster.connect(0).batch_execute("CREATE USER gate").unwrap();
    cluster
}

fn call(cluster: &Cluster, from: [u8; 4]) -> Wire {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
    socket.connect(&cluster.sql_address(0).parse::<SocketAddr>().unwrap().into()).unwrap();
    Wire::on(socket.into())
}

fn as_proxy(cluster: &Cluster) -> Wire {
    call(cluster, [127, 0, 0, 2])
}

/// Sends the last of a header and a login at once. Gives the client's address, or else the refusal.
fn log_in(wire: &mut Wire, header: &[u8], user: &str) -> String {
    let startup = with_length(format!("\0\x03\0\0user\0{user}\0\0").as_bytes());
    wire.send(&[header, &startup, &encode("Query SELECT host(inet_client_addr())")].concat());
    loop {
        match wire.receive() {
            Ok(it) if it.starts_with("Row") || it.contains("FATAL") => return it,
            Ok(_) => {}
            Err(_) => return "closed".into(),
        }
    }
}

#[test]
fn a_named_proxys_client_has_its_own_address_everywhere() {
    let files = Files::new();
    let cluster = start(&files);
    let mut open = as_proxy(&cluster);
    assert_eq!(log_in(&mut open, V1, "gate"), "Row 192.0.2.7");
    let shown = "SELECT host(client_addr) || ':' || client_port FROM pg_stat_activity WHERE usename = 'gate'";
    assert_eq!(ask(&mut cluster.connect(0), shown), "192.0.2.7:4001");

    let ipv4 = [192, 0, 2, 7, 192, 0, 2, 1, 0, 1, 0, 2];
    let extension = [&[0xE0, 1, 44][..], &[0; 300]].concat();
    let ipv6 = "2001:db8::9".parse::<std::net::Ipv6Addr>().unwrap().octets();
    for (header, user, address) in [
        (b"PROXY TCP6 2001:db8::9 ::1 1 2\r\n".into(), "gate", "2001:db8::9"),
        (v2([0x21, 0x11], &ipv4), "gate", "192.0.2.7"),
        (v2([0x21, 0x11], &[&ipv4, &extension[..]].concat()), "gate", "192.0.2.7"),
        (v2([0x21, 0x21], &[&ipv6[..], &ipv6, &[0; 4]].concat()), "gate", "2001:db8::9"),
        (v2([0x20, 0x11], &ipv4), "shardline", "127.0.0.2"),
        (b"PROXY UNKNOWN\r\n".into(), "shardline", "127.0.0.2"),
    ] {
        let expected = format!("Row {address}");
        assert_eq!(log_in(&mut as_proxy(&cluster), &header, user), expected);
        let (mut slow, (last, first)) = (as_proxy(&cluster), header.split_last().unwrap());
        first.iter().for_each(|&byte| slow.send(&[byte]));
        assert_eq!(log_in(&mut slow, &[*last], user), expected);
    }

    let other = b"PROXY TCP4 192.0.2.8 192.0.2.1 4002 5432\r\n";
    assert!(log_in(&mut as_proxy(&cluster), other, "shardline").contains("28000"));
    assert!(cluster.messages(0).contains("peer=192.0.2.8:4002"));
    let audit = super::audit_log(&cluster, 0);
    assert!(audit.contains("192.0.2.7:4001") && audit.contains("192.0.2.8:4002"), "{audit}");
}

#[test]
fn no_other_header_is_believed() {
    let files = Files::new();
    let cluster = start(&files);
    let ipv4 = [192, 0, 2, 7, 192, 0, 2, 1, 0, 1, 0, 2];
    for header in [V1.into(), v2([0x21, 0x11], &ipv4)] {
        assert!(log_in(&mut call(&cluster, [127, 0, 0, 3]), &header, "gate").contains("08P01"));
        // The proxy's own comes first, and the second is its client's.
        let both = [b"PROXY TCP4 192.0.2.8 192.0.2.1 1 2\r\n", &header[..]].concat();
        assert!(log_in(&mut as_proxy(&cluster), &both, "gate").contains("08P01"));
    }
    for bad in [
        Vec::new(),
        b"PROXY TCP4 192.0.2.777 192.0.2.1 1 2\r\n".into(),
        v2([0x21, 0x12], &ipv4),
        v2([0x21, 0x11], &ipv4[..8]),
        v2([0x21, 0x11], &[&ipv4[..], &[0; 5000]].concat()),
    ] {
        assert_eq!(log_in(&mut as_proxy(&cluster), &bad, "shardline"), "closed");
    }
}

#[test]
fn headers_that_stall_keep_nobody_out_and_are_given_up() {
    let files = Files::new();
    let cluster = start(&files);
    let stall = |count| {
        let mut wire = as_proxy(&cluster);
        wire.send(&V1[..count % V1.len()]);
        wire
    };
    let stalled = Vec::from_iter((0..500).map(stall));
    assert_eq!(log_in(&mut as_proxy(&cluster), V1, "gate"), "Row 192.0.2.7");
    for mut wire in stalled {
        assert_eq!(wire.stream.read(&mut [0]).unwrap(), 0);
    }
}

#[test]
fn a_named_proxys_health_check_may_have_a_header() {
    let cluster = Cluster::start_with(1, &["--", "--proxy-protocol", "127.0.0.2"]);
    let status = |from: [u8; 4], header: &[u8]| {
        let mut socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
        socket.connect(&SocketAddr::from(([127, 0, 0, 1], cluster.http_port(0))).into()).unwrap();
        socket.write_all(&[header, b"GET /healthz HTTP/1.0\r\n\r\n"].concat()).unwrap();
        let mut line = [0; 12];
        socket.read_exact(&mut line).unwrap();
        String::from_utf8_lossy(&line[9..]).into_owned()
    };
    for header in [&b""[..], V1, &v2([0x21, 0x11], &[1; 12]), &v2([0x20, 0x11], &[])] {
        assert_eq!(status([127, 0, 0, 2], header), "200", "{header:?}");
    }
    assert_eq!(status([127, 0, 0, 3], V1), "400");
}
