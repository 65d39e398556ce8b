//! The caller's side of the nodes' HTTP interface.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use shardline_replication::Status;
use ureq::http::{Response, StatusCode};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::typestate::WithBody;
use ureq::{Agent, Body, RequestBuilder};

use crate::certs::{self, OperatorCredentials};
use crate::http::admin::{self, Order, StatusReply};

/// A node that takes longer is counted as down, this time.
const TIMEOUT: Duration = Duration::from_secs(3);
const CALLS_AT_ONCE: usize = 32;
const BUFFER_BYTES: usize = 16 << 10;

pub struct Api {
    agent: Agent,
    token: Option<String>,
}

impl Api {
    pub fn new(certs: Option<&Path>) -> Result<Api> {
        Api::with_timeout(certs, TIMEOUT)
    }

    pub fn with_timeout(certs: Option<&Path>, timeout: Duration) -> Result<Api> {
        Ok(Api::with_credentials(
            certs.map(OperatorCredentials::load).transpose()?.as_ref(),
            timeout,
        ))
    }

    pub fn with_credentials(credentials: Option<&OperatorCredentials>, timeout: Duration) -> Api {
        let mut config = Agent::config_builder()
            .timeout_global(Some(timeout))
            .http_status_as_error(false)
            .max_redirects(0)
            .input_buffer_size(BUFFER_BYTES)
            .output_buffer_size(BUFFER_BYTES)
            .proxy(None);
        if let Some(OperatorCredentials { authorities, .. }) = credentials {
            let roots = authorities.iter().map(|it| Certificate::from_der(it).to_owned());
            let tls = TlsConfig::builder()
                .root_certs(RootCerts::new_with_certs(&Vec::from_iter(roots)))
                .unversioned_rustls_crypto_provider(certs::provider());
            config = config.tls_config(tls.build());
        }
        Api { agent: config.build().into(), token: credentials.map(|given| given.token.clone()) }
    }

    /// It lists no member but the node itself.
    pub fn status(&self, address: &str) -> Result<Status> {
        self.get(address, admin::BRIEF_STATUS).map(StatusReply::into_status)
    }

    pub fn status_with_members(&self, address: &str) -> Result<Status> {
        self.get(address, admin::STATUS).map(StatusReply::into_status)
    }

    /// It is also while the node replays its log.
    pub fn is_alive(&self, address: &str) -> bool {
        accepted(self.authorize(self.agent.get(self.url(address, "/healthz"))).call()).is_ok()
    }

    pub fn get<T: DeserializeOwned>(&self, address: &str, path: &str) -> Result<T> {
        let request = self.authorize(self.agent.get(self.url(address, path)));
        let json = accepted(request.call())?.with_config().limit(256 << 20).read_to_vec()?;
        serde_json::from_slice(&json).context("its answer is not a Shardline node's")
    }

    pub fn order(&self, address: &str, order: &Order) -> Result<()> {
        self.send(self.agent.post(self.url(address, admin::ORDER)), order).map(drop)
    }

    /// Returns the node's answer.
    pub fn order_within(&self, address: &str, order: &Order, limit: Duration) -> Result<String> {
        self.post(address, admin::ORDER, order, limit)
    }

    pub fn post(
        &self,
        address: &str,
        path: &str,
        order: &impl Serialize,
        limit: Duration,
    ) -> Result<String> {
        let request = self.agent.post(self.url(address, path));
        let request = request.config().timeout_global(Some(limit)).build();
        Ok(self.send(request, order)?.read_to_string()?)
    }

    fn send(&self, request: RequestBuilder<WithBody>, order: &impl Serialize) -> Result<Body> {
        let request = self.authorize(request);
        let json = serde_json::to_vec(order)?;
        accepted(request.content_type("application/json").send(json))
    }

    fn url(&self, address: &str, path: &str) -> String {
        let scheme = if self.token.is_some() { "https" } else { "http" };
        format!("{scheme}://{address}{path}")
    }

    fn authorize<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        match &self.token {
            Some(token) => request.header("Authorization", format!("Bearer {token}")),
            // A node without credentials answers to no other name.
            None => request.header("Host", "localhost"),
        }
    }
}

/// A node's own answer that it will not do something, as opposed to a failure to reach it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refused(String);

fn accepted(response: Result<Response<Body>, ureq::Error>) -> Result<Body> {
    let response = response.map_err(|error| match error {
        ureq::Error::Protocol(_) => anyhow!("this is not its HTTP port, or it wants --certs"),
        ureq::Error::Io(error) => error.into(),
        error => error.into(),
    })?;
    let (head, mut body) = response.into_parts();
    if !head.status.is_success() {
        let reason = body.read_to_string()?;
        // A node that is replaying its log has refused nothing yet.
        ensure!(head.status != StatusCode::SERVICE_UNAVAILABLE, "{}", reason.trim());
        bail!(Refused(if reason.is_empty() {
            head.status.to_string()
        } else {
            reason.trim().into()
        }));
    }
    Ok(body)
}

/// Maps on several threads, so that a node that hangs holds up few others.
pub fn for_all<T: Sync, R: Send>(items: &[T], call: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let share = items.len().div_ceil(CALLS_AT_ONCE).max(1);
    std::thread::scope(|scope| {
        let callers: Vec<_> = items
            .chunks(share)
            .map(|items| {
                let thread = std::thread::Builder::new().name(super::THREAD.into());
                let calls = || items.iter().map(&call).collect::<Vec<R>>();
                thread.spawn_scoped(scope, calls).expect("a thread can be started")
            })
            .collect();
        callers.into_iter().flat_map(|caller| caller.join().expect("a call panicked")).collect()
    })
}
