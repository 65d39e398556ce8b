//! Makes and renews a cluster's credentials.

use std::fs;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Error, Result, bail, ensure};
use base64::prelude::*;
use rcgen::{CertificateParams, DnType, ExtendedKeyUsagePurpose, Issuer, KeyPair, KeyUsagePurpose};
use rustls::pki_types::CertificateDer;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;

use super::{
    AUTHORITY, AUTHORITY_KEY, DAY, MONITOR_TOKEN, NODE, NODE_KEY, PEER_NAME, TOKEN, check_chain,
    end_of, parse, read, read_certificates,
};

const AUTHORITY_NAME: &str = "Shardline cluster authority";
const AUTHORITY_DAYS: u32 = 3650;
pub(super) const PUBLIC: u32 = 0o644;
pub(super) const SECRET: u32 = 0o600;

/// Gives the nodes a new key and certificate, and makes whatever else is missing. With no hosts, the
/// certificate names those of the one that it replaces. If it can make only tokens, it returns why.
pub fn make(dir: &Path, hosts: Vec<String>, lifetime: Duration) -> Result<Option<Error>> {
    fs::create_dir_all(dir).with_context(|| format!("could not create {}", dir.display()))?;
    if !dir.join(AUTHORITY).exists() {
        ensure!(
            !is_foreign(dir, NODE)?,
            "{NODE} is from another authority, so put that in {AUTHORITY}"
        );
        add_authority(dir, lifetime)?;
    }
    let has_new_tokens = make_missing_tokens(dir)?;
    match signer(dir) {
        Ok(signer) => certify(dir, hosts, lifetime, signer).map(|()| None),
        Err(why) if has_new_tokens && hosts.is_empty() => Ok(Some(why)),
        Err(why) => Err(why.context(format!("{NODE} and {NODE_KEY} were left as they are"))),
    }
}

fn is_own(certificate: &CertificateDer) -> Result<bool> {
    Ok(parse(certificate)?.issuer.to_string() == format!("CN={AUTHORITY_NAME}"))
}

/// Whether a file begins with a certificate that this command has not made.
fn is_foreign(dir: &Path, name: &str) -> Result<bool> {
    Ok(dir.join(name).exists() && !is_own(&read_certificates(dir, name)?[0])?)
}

/// The authority's key and its end, provided that nodes would trust what it signs.
fn signer(dir: &Path) -> Result<(KeyPair, SystemTime)> {
    ensure!(
        !is_foreign(dir, AUTHORITY)?,
        "{AUTHORITY} is your own authority's, so renew the certificate there"
    );
    let key = KeyPair::from_pem(&read(dir, AUTHORITY_KEY)?)?;
    for authority in read_certificates(dir, AUTHORITY)? {
        let public = parse(&authority)?.subject_public_key_info.subject_public_key;
        if public.raw_bytes() == key.public_key_raw() && is_own(&authority)? {
            return Ok((key, end_of(&authority)?));
        }
    }
    bail!("{AUTHORITY_KEY} is not the key of an authority in {AUTHORITY}")
}

fn certify(
    dir: &Path,
    mut hosts: Vec<String>,
    lifetime: Duration,
    (authority_key, last): (KeyPair, SystemTime),
) -> Result<()> {
    let authority = Issuer::new(authority(), authority_key);
    if hosts.is_empty() && dir.join(NODE).exists() {
        hosts = certified_hosts(dir)?;
    }
    hosts.extend([PEER_NAME, "localhost", "127.0.0.1", "::1"].map(String::from));
    hosts.sort_unstable();
    hosts.dedup();
    let mut params = CertificateParams::new(hosts).context("not a host name or an address")?;
    params.distinguished_name.push(DnType::CommonName, "Shardline node");
    params.use_authority_key_identifier_extension = true;
    params.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    params.not_after = (SystemTime::now() + lifetime).min(last).into();
    let key = KeyPair::generate()?;
    write(dir, NODE, &params.signed_by(&key, &authority)?.pem(), PUBLIC)?;
    write(dir, NODE_KEY, &key.serialize_pem(), SECRET)
}

/// Returns whether any was.
fn make_missing_tokens(dir: &Path) -> Result<bool> {
    let missing =
        Vec::from_iter([TOKEN, MONITOR_TOKEN].into_iter().filter(|it| !dir.join(it).exists()));
    for token in &missing {
        write(dir, token, &(new_token()? + "\n"), SECRET)?;
    }
    Ok(!missing.is_empty())
}

pub(super) fn new_token() -> Result<String> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret)?;
    Ok(BASE64_URL_SAFE_NO_PAD.encode(secret))
}

pub(super) fn authority() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, AUTHORITY_NAME);
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

/// Puts a new authority before those that are trusted already. It signs from now on.
pub fn add_authority(dir: &Path, least_lifetime: Duration) -> Result<()> {
    ensure!(
        !(dir.join(AUTHORITY_KEY).exists() && is_foreign(dir, AUTHORITY)?),
        "{AUTHORITY_KEY} may be the key of your own authority, so move it away first"
    );
    let older = if dir.join(AUTHORITY).exists() { read(dir, AUTHORITY)? } else { String::new() };
    let (mut params, key) = (authority(), KeyPair::generate()?);
    params.not_after = (SystemTime::now() + least_lifetime.max(AUTHORITY_DAYS * DAY)).into();
    write(dir, AUTHORITY_KEY, &key.serialize_pem(), SECRET)?;
    write(dir, AUTHORITY, &(params.self_signed(&key)?.pem() + &older), PUBLIC)?;
    make_missing_tokens(dir).map(drop)
}

/// Keeps only the newest, which must have signed the nodes' certificate.
pub fn retire_authorities(dir: &Path) -> Result<()> {
    const END: &str = "-----END CERTIFICATE-----";
    let (authorities, chain) = (read_certificates(dir, AUTHORITY)?, read_certificates(dir, NODE)?);
    check_chain(&chain, &authorities[..1])
        .context("the nodes still need an older authority; run `shardline certs` first")?;
    let text = read(dir, AUTHORITY)?;
    write(dir, AUTHORITY, &format!("{}{END}\n", text.split(END).next().unwrap_or_default()), PUBLIC)
}

fn certified_hosts(dir: &Path) -> Result<Vec<String>> {
    let names = parse(&read_certificates(dir, NODE)?[0])?.get::<SubjectAltName>()?;
    let host = |name| match name {
        GeneralName::DnsName(name) => Some(name.to_string()),
        GeneralName::IpAddress(octets) => {
            let short = <[u8; 4]>::try_from(octets.as_bytes()).map(IpAddr::from);
            let long = <[u8; 16]>::try_from(octets.as_bytes()).map(IpAddr::from);
            Some(short.or(long).ok()?.to_string())
        }
        _ => None,
    };
    Ok(names.into_iter().flat_map(|(_, names)| names.0).filter_map(host).collect())
}

pub(super) fn write(dir: &Path, name: &str, text: &str, mode: u32) -> Result<()> {
    let path = dir.join(name);
    let file = fs::File::options().write(true).create(true).truncate(true).mode(mode).open(&path);
    file.and_then(|mut file| file.write_all(text.as_bytes()).and_then(|()| file.sync_all()))
        .with_context(|| format!("could not write {}", path.display()))
}
