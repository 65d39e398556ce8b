//! Judges clients' certificates by the files of authorities and of revocation lists.
//!
//! webpki checks nothing of a trust anchor but its name and key, and goes by the first list that it finds
//! for an authority. So only the file's topmost authorities are anchors, and only while they are in date.
//! The others complete a client's chain, and are checked with it. The lists are given newest first.
//! If an authority has several keys, a chain is tried with each key's lists in front.

use std::cmp::Reverse;
use std::iter::successors;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};
use shardline_client::read_pem;
use tracing::warn;
use x509_cert::crl::CertificateList;
use x509_cert::der::asn1::BitString;
use x509_cert::der::{Decode, Encode};
use x509_cert::time::Validity;
use x509_cert::{Certificate, TbsCertificate};

use super::{parse, provider, roots_of};

const REFUSALS_LOGGED_EVERY: Duration = Duration::from_secs(10);

type Verifier = Arc<dyn ClientCertVerifier>;
type List = CertificateRevocationListDer<'static>;

#[derive(Debug)]
pub struct ClientVerifier {
    anchors: Vec<(CertificateDer<'static>, Validity)>,
    intermediates: Vec<CertificateDer<'static>>,
    /// All the lists, in each order that is to be tried.
    orders: Vec<Vec<List>>,
    /// Knows every authority's name, and judges no chain.
    handshakes: Verifier,
    /// For the anchors that were in date at the last login.
    chains: Mutex<Option<(Vec<CertificateDer<'static>>, Vec<Verifier>)>>,
    refusal_logged_at: Mutex<Option<Instant>>,
}

impl ClientVerifier {
    pub fn new(authorities: Vec<CertificateDer<'static>>, lists: Option<&Path>) -> Result<Self> {
        let parsed = authorities.iter().map(parse).collect::<Result<Vec<_>>>()?;
        let parent_of = |at: usize| {
            let (own, signed) = (&parsed[at], Certificate::from_der(&authorities[at]).ok()?);
            (0..parsed.len()).find(|&other| {
                let signer = &parsed[other];
                signer.subject == own.issuer
                    && signer.subject_public_key_info != own.subject_public_key_info
                    && has_signed(signer, &signed.tbs_certificate, &signed.signature)
            })
        };
        let (mut anchors, mut intermediates) = (Vec::new(), Vec::new());
        for (at, own) in parsed.iter().enumerate() {
            // Its signature may be of a kind that cannot be checked.
            let names_another =
                own.issuer != own.subject && parsed.iter().any(|it| it.subject == own.issuer);
            match names_another || parent_of(at).is_some() {
                true => intermediates.push(authorities[at].clone()),
                false => anchors.push((authorities[at].clone(), own.validity)),
            }
        }
        ensure!(!anchors.is_empty(), "the clients' authorities only sign each other");
        let lists = lists.map(read_lists).transpose()?.unwrap_or_default();
        let mut orders = vec![Vec::from_iter(lists.iter().map(|it| it.1.clone()))];
        for (at, own) in parsed.iter().enumerate() {
            if parsed.iter().filter(|it| it.subject == own.subject).count() > 1 {
                let line =
                    Vec::from_iter(successors(Some(at), |&it| parent_of(it)).take(parsed.len()));
                let (ours, others): (Vec<_>, Vec<_>) = lists.iter().partition(|(list, _)| {
                    line.iter()
                        .any(|&it| has_signed(&parsed[it], &list.tbs_cert_list, &list.signature))
                });
                orders.push(ours.into_iter().chain(others).map(|it| it.1.clone()).collect());
            }
        }
        orders.dedup();
        let handshakes = verifier(&authorities, &orders[0])?;
        let (chains, refusal_logged_at) = Default::default();
        Ok(ClientVerifier { anchors, intermediates, orders, handshakes, chains, refusal_logged_at })
    }

    fn for_chains_at(&self, now: UnixTime) -> Result<Vec<Verifier>, Error> {
        let now = Duration::from_secs(now.as_secs());
        let in_date = self.anchors.iter().filter(|(_, it)| {
            (it.not_before.to_unix_duration()..=it.not_after.to_unix_duration()).contains(&now)
        });
        let anchors = Vec::from_iter(in_date.map(|it| it.0.clone()));
        let chains = &mut *self.chains.lock();
        if let Some((_, known)) = chains.as_ref().filter(|it| it.0 == anchors) {
            return Ok(known.clone());
        }
        // All else was tried as the files were read, so it fails only for lack of an anchor.
        let new = self.orders.iter().map(|lists| verifier(&anchors, lists)).collect::<Result<_>>();
        let new = new.map_err(|_| CertificateError::Expired)?;
        Ok(chains.insert((anchors, new)).1.clone())
    }

    fn log_refusal(&self, certificate: &CertificateDer, reason: &Error) {
        let logged_at = &mut *self.refusal_logged_at.lock();
        if logged_at.is_none_or(|it| it.elapsed() > REFUSALS_LOGGED_EVERY) {
            *logged_at = Some(Instant::now());
            let subject = parse(certificate).map(|it| it.subject.to_string()).unwrap_or_default();
            warn!(?subject, %reason, "refused a client's certificate");
        }
    }
}

fn has_signed(signer: &TbsCertificate, content: &impl Encode, signature: &BitString) -> bool {
    let key = signer.subject_public_key_info.subject_public_key.raw_bytes();
    let mut algorithms = provider().signature_verification_algorithms.all.iter();
    content.to_der().is_ok_and(|content| {
        algorithms.any(|it| it.verify_signature(key, &content, signature.raw_bytes()).is_ok())
    })
}

fn verifier(anchors: &[CertificateDer<'static>], lists: &[List]) -> Result<Verifier> {
    WebPkiClientVerifier::builder_with_provider(roots_of(anchors)?, provider())
        .with_crls(lists.iter().cloned())
        .enforce_revocation_expiration()
        .build()
        .context("could not load the lists of revoked certificates")
}

/// Newest first. Of two from one second, the later in the file counts.
fn read_lists(path: &Path) -> Result<Vec<(CertificateList, List)>> {
    let name = path.display();
    let lists: Vec<List> = read_pem(path).with_context(|| {
        format!("could not read {name} as PEM. \"openssl crl -inform DER\" converts a list in DER")
    })?;
    let mut dated = Vec::new();
    for (list, number) in lists.into_iter().zip(1..) {
        let parsed = CertificateList::from_der(&list).with_context(|| {
            format!(
                "list {number} of {name} is malformed, or is not of version 2. \
                 OpenSSL writes version 2 if its configuration has \"crlnumber\""
            )
        })?;
        dated.push((parsed, number, list));
    }
    dated.sort_by_key(|(it, number, _)| {
        Reverse((it.tbs_cert_list.this_update.to_unix_duration(), *number))
    });
    for (at, (CertificateList { tbs_cert_list: list, .. }, ..)) in dated.iter().enumerate() {
        let is_latest = dated[..at].iter().all(|it| it.0.tbs_cert_list.issuer != list.issuer);
        if is_latest && list.next_update.is_some_and(|it| it.to_system_time() < SystemTime::now()) {
            let authority = list.issuer.to_string();
            warn!(
                ?authority,
                "a list in {name} has expired, so its authority's clients are refused"
            );
        }
    }
    Ok(dated.into_iter().map(|it| (it.0, it.2)).collect())
}

impl ClientCertVerifier for ClientVerifier {
    /// The rules say who needs a certificate.
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        sent: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let intermediates = [sent, &self.intermediates].concat();
        let verify = |it: &Verifier| it.verify_client_cert(certificate, &intermediates, now);
        // Another key's list has a bad signature, and says nothing of the certificate.
        let is_verdict = |it: &Result<_, _>| {
            !matches!(
                it,
                Err(Error::InvalidCertRevocationList(_)
                    | Error::InvalidCertificate(CertificateError::BadSignature))
            )
        };
        self.for_chains_at(now)
            .and_then(|all| {
                all.iter().map(verify).find(is_verdict).unwrap_or_else(|| verify(&all[0]))
            })
            .inspect_err(|reason| self.log_refusal(certificate, reason))
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.handshakes.root_hint_subjects()
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.handshakes.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.handshakes.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.handshakes.supported_verify_schemes()
    }
}
