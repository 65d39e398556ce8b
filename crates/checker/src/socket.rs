//! A socket to a node, with TLS if `PGSSLROOTCERT` names an authority.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, LazyLock};

use bytes::BytesMut;
use postgres_protocol::message::frontend;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, Stream};

pub struct Socket {
    pub tcp: TcpStream,
    tls: Option<ClientConnection>,
}

impl Socket {
    pub fn negotiate(mut tcp: TcpStream, host: &str) -> io::Result<Socket> {
        let Some(config) = tls_config()? else { return Ok(Socket { tcp, tls: None }) };
        let (mut request, mut answer) = (BytesMut::new(), [0]);
        frontend::ssl_request(&mut request);
        tcp.write_all(&request)?;
        tcp.read_exact(&mut answer)?;
        if &answer != b"S" {
            return Err(io::Error::other("the server has no TLS"));
        }
        let name = host.to_owned().try_into().map_err(io::Error::other)?;
        let tls = ClientConnection::new(config, name).map_err(io::Error::other)?;
        Ok(Socket { tcp, tls: Some(tls) })
    }

    pub fn send(&mut self, bytes: &[u8]) -> io::Result<()> {
        let Some(tls) = &mut self.tls else { return self.tcp.write_all(bytes) };
        let mut stream = Stream::new(tls, &mut self.tcp);
        stream.write_all(bytes)?;
        stream.flush()
    }

    pub fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => Stream::new(tls, &mut self.tcp).read(into),
            None => self.tcp.read(into),
        }
    }
}

pub(crate) fn tls_config() -> io::Result<Option<Arc<ClientConfig>>> {
    static CONFIG: LazyLock<Option<anyhow::Result<Arc<ClientConfig>>>> =
        LazyLock::new(|| std::env::var("PGSSLROOTCERT").ok().map(trust));
    match &*CONFIG {
        None => Ok(None),
        Some(Ok(config)) => Ok(Some(config.clone())),
        Some(Err(error)) => Err(io::Error::other(format!("PGSSLROOTCERT: {error}"))),
    }
}

fn trust(authority: String) -> anyhow::Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_file_iter(authority)? {
        roots.add(certificate?)?;
    }
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let provider = rustls::crypto::ring::default_provider().into();
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    Ok(config.with_root_certificates(roots).with_no_client_auth().into())
}
