//! An S3 bucket in memory, on the loopback address, which fails as a test tells it to.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::harness::{Cluster, succeed};

#[derive(Clone, Copy)]
pub enum Fault {
    Refuse(u16),
    /// With 503, and S3's own code for it.
    SlowDown,
    /// It is carried out all the same.
    LoseAnswer,
    Delay(Duration),
    FailAfter(Duration),
    /// An object's connection breaks after its first byte.
    BreakOff,
    /// An object comes at five bytes a second.
    Trickle,
}

type Faults = Box<dyn FnMut(&Method, &str, &Bytes) -> Option<Fault> + Send>;

#[derive(Default)]
pub struct Contents {
    pub objects: Mutex<BTreeMap<String, Bytes>>,
    /// How many names a page of a listing has, if not all.
    pub page_size: Mutex<Option<usize>>,
    faults: Mutex<Option<Faults>>,
}

/// It checks no signature, and like some real stores no condition.
pub struct Bucket {
    pub contents: Arc<Contents>,
    port: u16,
    _stop: oneshot::Sender<()>,
}

impl Bucket {
    pub fn start() -> Bucket {
        let (listener, (_stop, stopped)) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), oneshot::channel());
        listener.set_nonblocking(true).unwrap();
        let (port, contents) = (listener.local_addr().unwrap().port(), Arc::<Contents>::default());
        let routes = axum::Router::new().fallback(serve).layer(DefaultBodyLimit::disable());
        let routes = routes.with_state(contents.clone());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.spawn(async {
            axum::serve(tokio::net::TcpListener::from_std(listener)?, routes).await
        });
        std::thread::spawn(move || runtime.block_on(stopped));
        Bucket { contents, port, _stop }
    }

    pub fn set_faults(
        &self,
        faults: impl FnMut(&Method, &str, &Bytes) -> Option<Fault> + Send + 'static,
    ) {
        *self.contents.faults.lock() = Some(Box::new(faults));
    }

    /// Makes it another way to that bucket's objects, with a fault for one folder.
    pub fn mirror(&self, bucket: &Bucket, folder: &'static str, fault: Option<Fault>) {
        let (from, to) = (bucket.contents.clone(), Arc::downgrade(&self.contents));
        self.set_faults(move |_, name, _| {
            *to.upgrade()?.objects.lock() = from.objects.lock().clone();
            fault.filter(|_| name.starts_with(folder))
        });
    }

    pub fn heal(&self) {
        *self.contents.faults.lock() = None;
    }

    pub fn names(&self, prefix: &str) -> Vec<String> {
        self.contents.objects.lock().keys().filter(|it| it.starts_with(prefix)).cloned().collect()
    }

    /// These override whatever account or proxy the developer's own environment names.
    pub fn with_access(&self, mut command: Command) -> Command {
        command.env("AWS_ENDPOINT_URL_S3", format!("http://127.0.0.1:{}", self.port));
        command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
        command.envs([("AWS_SESSION_TOKEN", ""), ("NO_PROXY", "127.0.0.1")]);
        command
    }

    pub fn cluster(&self, nodes: u16, flags: &[&str]) -> Cluster {
        let (cluster, nodes) = (Cluster::unstarted(), nodes.to_string());
        let mut start = self.with_access(cluster.start_command());
        succeed(start.args(["--nodes", &nodes, "--partitions", "6"]).args(flags));
        cluster
    }

    pub fn tool(&self, verb: &str, cluster: &Cluster, words: &[&str]) -> Command {
        let flag = if verb == "backup" { "--to" } else { "--from" };
        let mut command = super::tool(verb, cluster, flag, "s3://bucket".as_ref());
        command.args(words);
        self.with_access(command)
    }
}

async fn serve(
    State(contents): State<Arc<Contents>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let name = uri.path().strip_prefix("/bucket/").unwrap_or("");
    let fault = contents.faults.lock().as_mut().and_then(|it| it(&method, name, &body));
    match fault {
        Some(Fault::Refuse(status)) => {
            return StatusCode::from_u16(status).unwrap().into_response();
        }
        Some(Fault::SlowDown) => {
            let body = "<Error><Code>SlowDown</Code></Error>";
            return (StatusCode::SERVICE_UNAVAILABLE, body).into_response();
        }
        Some(Fault::FailAfter(span)) => {
            tokio::time::sleep(span).await;
            return StatusCode::INTERNAL_SERVER_ERROR.into_response();
        }
        Some(Fault::Delay(span)) => tokio::time::sleep(span).await,
        Some(Fault::LoseAnswer | Fault::BreakOff | Fault::Trickle) | None => {}
    }
    let objects = &mut *contents.objects.lock();
    let answer = match method {
        // As with Object Lock.
        Method::PUT if !headers.contains_key("x-amz-checksum-sha256") => {
            StatusCode::BAD_REQUEST.into_response()
        }
        Method::PUT => {
            objects.insert(name.into(), body.clone());
            [("etag", tag(&body))].into_response()
        }
        Method::POST => {
            let names = str::from_utf8(&body).unwrap().split("<Key>").skip(1);
            let deleted = String::from_iter(names.map(|it| {
                let name = it.split_once("</Key>").unwrap().0;
                objects.remove(name);
                format!("<Deleted><Key>{name}</Key></Deleted>")
            }));
            format!("<DeleteResult>{deleted}</DeleteResult>").into_response()
        }
        _ if name.is_empty() => {
            list(objects, &uri.query().unwrap().replace("%2F", "/"), *contents.page_size.lock())
                .into_response()
        }
        _ => {
            objects.get(name).map_or(StatusCode::NOT_FOUND.into_response(), |it| read(it, &headers))
        }
    };
    match fault {
        Some(Fault::LoseAnswer) => StatusCode::GATEWAY_TIMEOUT.into_response(),
        Some(Fault::BreakOff) => answer.map(|body| {
            let first = body.into_data_stream().map_ok(|it| it.slice(..it.len().min(1))).take(1);
            let end =
                tokio::time::sleep(Duration::from_millis(5)).map(|()| Err(axum::Error::new("cut")));
            Body::from_stream(first.chain(end.into_stream()))
        }),
        Some(Fault::Trickle) => {
            let length = [("content-length", answer.body().size_hint().lower())];
            let slowly = async |byte| {
                tokio::time::sleep(Duration::from_millis(200)).await;
                Ok::<_, axum::Error>(vec![byte])
            };
            let bytes =
                |body: Body| body.into_data_stream().flat_map(|it| stream::iter(it.unwrap()));
            (length, answer.map(|it| Body::from_stream(bytes(it).then(slowly)))).into_response()
        }
        _ => answer,
    }
}

fn tag(bytes: &[u8]) -> String {
    format!("\"{:x}\"", xxhash_rust::xxh3::xxh3_64(bytes))
}

fn list(objects: &BTreeMap<String, Bytes>, query: &str, page_size: Option<usize>) -> String {
    let value = |key| query.split('&').find_map(|it| it.strip_prefix(key)).unwrap_or("");
    let (prefix, first) = (value("prefix="), value("continuation-token=").to_owned());
    let mut items = Vec::from_iter(objects.range(first..).filter_map(|(name, bytes)| {
        let item = match name.strip_prefix(prefix)?.split_once('/') {
            Some((folder, _)) if query.contains("delimiter") => {
                format!("<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>")
            }
            _ => format!(
                "<Contents><Key>{name}</Key><Size>{}</Size><ETag>{}</ETag>\
                 <LastModified>2027-01-01T00:00:00Z</LastModified></Contents>",
                bytes.len(),
                tag(bytes)
            ),
        };
        Some((name, item))
    }));
    items.dedup_by(|one, other| one.1 == other.1);
    let (page, rest) = items.split_at(page_size.unwrap_or(usize::MAX).min(items.len()));
    let next = rest.first().map(|(name, _)| {
        format!(
            "<IsTruncated>true</IsTruncated><NextContinuationToken>{name}</NextContinuationToken>"
        )
    });
    let page = String::from_iter(page.iter().map(|it| it.1.as_str()).chain(next.as_deref()));
    format!("<ListBucketResult>{page}</ListBucketResult>")
}

fn read(bytes: &Bytes, headers: &HeaderMap) -> Response {
    let about = [("etag", tag(bytes)), ("last-modified", "Fri, 01 Jan 2027 00:00:00 GMT".into())];
    let Some(range) = headers.get("range") else { return (about, bytes.clone()).into_response() };
    let (first, last) = range.to_str().unwrap()["bytes=".len()..].split_once('-').unwrap();
    let (first, end) =
        (first.parse().unwrap(), bytes.len().min(last.parse::<usize>().unwrap() + 1));
    if first >= end {
        return StatusCode::RANGE_NOT_SATISFIABLE.into_response();
    }
    let range = [("content-range", format!("bytes {first}-{}/{}", end - 1, bytes.len()))];
    (StatusCode::PARTIAL_CONTENT, about, range, bytes.slice(first..end)).into_response()
}
