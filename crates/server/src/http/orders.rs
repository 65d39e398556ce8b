//! Puts operators' orders in the audit log, and the requests that are turned away.
//!
//! An order is any request that may change something. It is logged before it is carried out, and again
//! when it has been answered. Nothing that a caller without a token has written is logged.

use std::net::SocketAddr;

use anyhow::Result;
use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Request};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use shardline_value::Value;

use super::access::REQUEST_BYTES;
use super::archive::{PLAN_BYTES, RESTORE, blocking};
use crate::certs::Credentials;

/// A restore's plan goes on to list every member.
const LOGGED_BYTES: usize = 4 << 10;

/// The name of the token that a request has shown.
#[derive(Clone)]
pub struct Operator(pub String);

type Fields = Vec<(&'static str, Value)>;

fn describe(request: &Request) -> Fields {
    let all = request.extensions();
    let text = |text: Option<&str>| text.map_or(Value::Null, Value::from);
    vec![
        ("operator", text(all.get::<Operator>().map(|it| &*it.0))),
        ("client", text(all.get::<SocketAddr>().map(ToString::to_string).as_deref())),
        ("path", text(all.get::<MatchedPath>().map(MatchedPath::as_str))),
    ]
}

async fn log(event: &str, mut fields: Fields) -> Result<()> {
    if !shardline_sql::is_audit_on() {
        return Ok(());
    }
    fields.push(("event", event.into()));
    blocking(move || shardline_sql::audit(&fields).map_err(|it| anyhow::anyhow!("{it}"))).await
}

fn status(response: &Response) -> (&'static str, Value) {
    ("status", Value::Int(response.status().as_u16().into()))
}

/// For a request that is turned away before it counts as an order.
pub async fn deny(request: Request, response: Response) -> Response {
    let mut fields = describe(&request);
    fields.push(status(&response));
    // It is refused in any case.
    _ = log("order_denied", fields).await;
    response
}

pub async fn audit(request: Request, next: Next) -> Response {
    // A standby's nodes ask each other the way with a POST, all the time.
    if request.method().is_safe() || request.uri().path() == super::standby::step_path() {
        return next.run(request).await;
    }
    let mut fields = describe(&request);
    let (head, body) = request.into_parts();
    let limit = if head.uri.path() == RESTORE { PLAN_BYTES } else { REQUEST_BYTES };
    let Ok(body) = to_bytes(body, limit).await else {
        let request = Request::from_parts(head, Body::empty());
        return deny(request, StatusCode::PAYLOAD_TOO_LARGE.into_response()).await;
    };
    fields.push(("id", format!("{:016x}", getrandom::u64().unwrap_or_default()).into()));
    let text = String::from_utf8_lossy(&body);
    // No order has a place for one, but it may be pasted into a name, which the node's messages repeat.
    if head.extensions.get::<Credentials>().is_some_and(|it| it.current().tokens.occur_in(&text)) {
        let refusal = (StatusCode::BAD_REQUEST, "an order must not contain a token\n");
        return deny(Request::from_parts(head, Body::empty()), refusal.into_response()).await;
    }
    let order = &text[..text.floor_char_boundary(LOGGED_BYTES)];
    if let Err(error) = log("order", [fields.clone(), vec![("order", order.into())]].concat()).await
    {
        let advice = "Mend the log, or stop this node so that the others take the order";
        return (StatusCode::INSUFFICIENT_STORAGE, format!("{error}. {advice}")).into_response();
    }
    let response = next.run(Request::from_parts(head, body.into())).await;
    fields.push(status(&response));
    _ = log("order_answered", fields).await;
    response
}
