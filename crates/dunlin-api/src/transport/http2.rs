//! Serves an HTTP/2 connection. See `journal/ingest-protocols.md`.
//!
//! Invariants:
//! - It carries only OTLP's gRPC call, so it has no reads whose order a connection would have to keep.
//! - Each call in progress has a `Connection` of its own, so every limit on connections also bounds calls.
//! - After each poll of the socket, the headers and bytes that h2 has decoded are charged to its account, or dropped.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Error, Result, format_error};
use futures::future::Abortable;
use futures::stream::Iter;
use http::header::{CONNECTION, CONTENT_TYPE, HOST};
use http::{HeaderMap, Method, Request, Response, StatusCode};
use http_body_util::{Either, Empty, StreamBody};
use hyper::body::{Frame, Incoming};
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Mutex, Notify, watch};

use super::connection_memory::Charge;
use super::http2_frames::ScannedStream;
use super::incoming::{CallReceiver, IncomingBody};
use super::server::{Api, Connection, MAX_HEADER_BYTES};
use super::{Reply, grpc};

const MAX_STREAM_COUNT: u32 = 64;
/// As in HTTP/1.
const MAX_FIELD_COUNT: usize = 100;
/// An entry of a `HeaderMap`, with its spare capacity.
const BYTES_PER_FIELD: usize = 200;
/// A call's task and its stream in h2.
const CALL_BYTES: usize = 2 << 10;
/// What a client can send of a body per round trip. The connection's window covers that of every stream.
const STREAM_WINDOW_BYTES: u32 = 128 << 10;
/// For a client to react to GOAWAY, and then to read its last response.
const SHUTDOWN_STEP_TIMEOUT: Duration = Duration::from_secs(1);

type ResponseFrames = Either<Empty<Bytes>, StreamBody<Iter<std::vec::IntoIter<Result<Frame<Bytes>>>>>>;

struct MultiplexedConnection {
    api: Arc<Api>,
    socket_connection: Arc<Connection>,
    /// Held by the call that uses `socket_connection`.
    socket_lock: Mutex<()>,
    /// Has one receiver for each call in progress.
    calls: watch::Sender<()>,
    receivers: parking_lot::Mutex<Vec<CallReceiver>>,
    response_signal: Notify,
    close_signal: Notify,
    refuses_calls: AtomicBool,
}

/// Once `stop_signal` completes, returns when the calls in progress have been answered.
pub(super) async fn serve_streams(
    api: Arc<Api>,
    (mut reader, mut writer): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
    socket_connection: Arc<Connection>,
    stop_signal: impl Future,
) {
    let scanned_reader = ScannedStream::new(&mut reader, socket_connection.account.clone());
    serve_calls(api, tokio::io::join(scanned_reader, &mut writer), socket_connection, stop_signal).await;
    // Closing a socket with unread input resets it, and the client could lose the last responses.
    let linger = async {
        writer.shutdown().await?;
        tokio::io::copy(&mut reader, &mut tokio::io::sink()).await
    };
    let _ = tokio::time::timeout(SHUTDOWN_STEP_TIMEOUT, linger).await;
}

async fn serve_calls(
    api: Arc<Api>,
    stream: impl AsyncRead + AsyncWrite + Unpin,
    socket_connection: Arc<Connection>,
    stop_signal: impl Future,
) {
    let connection = Arc::new(MultiplexedConnection {
        api,
        socket_connection,
        socket_lock: Mutex::default(),
        calls: watch::Sender::default(),
        receivers: Default::default(),
        response_signal: Notify::new(),
        close_signal: Notify::new(),
        refuses_calls: AtomicBool::new(false),
    });
    let service = service_fn(|request| {
        run_until_reset(connection.clone().serve_stream(connection.admit_call(request)))
    });
    let mut server = pin!(
        Builder::new(TokioExecutor::new())
            .max_concurrent_streams(MAX_STREAM_COUNT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(MAX_STREAM_COUNT * STREAM_WINDOW_BYTES)
            .max_header_list_size(MAX_HEADER_BYTES as u32)
            .serve_connection(TokioIo::new(stream), service)
    );
    tokio::select! {
        biased;
        () = connection.run_server(server.as_mut()) => return,
        () = connection.socket_connection.permit.run_until_evicted(stop_signal) => {}
        () = connection.close_signal.notified() => {}
        () = connection.wait_for_idle_timeout() => {}
    }
    server.as_mut().graceful_shutdown();
    tokio::select! {
        biased;
        () = connection.run_server(server) => {}
        () = connection.drain_calls() => {}
    }
}

/// The charge covers the headers.
type AdmittedCall = Box<(Request<IncomingBody>, Charge)>;

impl MultiplexedConnection {
    async fn run_server(&self, mut server: Pin<&mut impl Future>) {
        std::future::poll_fn(|context| {
            let outcome = server.as_mut().poll(context);
            self.receivers.lock().retain_mut(CallReceiver::receive_frames);
            outcome.map(drop)
        })
        .await
    }

    /// Runs on the socket's task, so a refused request is dropped before the socket is read again.
    fn admit_call(&self, request: Request<Incoming>) -> Result<AdmittedCall, Box<Reply>> {
        let (headers, account) = (request.headers(), &self.socket_connection.account);
        let content_type = headers.get(CONTENT_TYPE).map(|name| name.as_bytes());
        if !content_type.is_some_and(|name| name.starts_with(grpc::CONTENT_TYPE.as_bytes())) {
            let error = format_error!(Unsupported, "only gRPC is served over HTTP/2; use HTTP/1.1");
            return Err(Reply::from_error(&error).with_status(StatusCode::HTTP_VERSION_NOT_SUPPORTED).into());
        }
        if headers.len() > MAX_FIELD_COUNT {
            self.close_signal.notify_one();
            let error =
                format_error!(LimitExceeded, "the call exceeds the limit of {MAX_FIELD_COUNT} header fields");
            return Err(grpc::create_error_reply(&error).into());
        }
        let field_bytes =
            headers.iter().map(|(name, value)| name.as_str().len() + value.len() + BYTES_PER_FIELD);
        let uri = request.uri();
        let uri_bytes = uri.path_and_query().map_or(0, |path| path.as_str().len())
            + uri.authority().map_or(0, |authority| authority.as_str().len());
        let mut charge = account.create_charge();
        charge
            .grow_to(CALL_BYTES + uri_bytes + field_bytes.sum::<usize>())
            .map_err(|error| grpc::create_error_reply(&error))?;
        let request = request.map(|incoming| {
            let (receiver, body) = CallReceiver::new(incoming, account.create_charge());
            self.receivers.lock().push(receiver);
            body
        });
        Ok(Box::new((request, charge)))
    }

    async fn wait_for_idle_timeout(&self) {
        while tokio::time::timeout(self.api.config.idle_timeout, self.response_signal.notified())
            .await
            .is_ok()
            || !self.calls.is_closed()
        {}
    }

    /// A graceful shutdown alone never ends if the client does not acknowledge its PING.
    async fn drain_calls(&self) {
        tokio::time::sleep(SHUTDOWN_STEP_TIMEOUT).await;
        self.refuses_calls.store(true, Ordering::Relaxed);
        self.calls.closed().await;
        tokio::time::sleep(SHUTDOWN_STEP_TIMEOUT).await;
    }

    async fn serve_stream(
        self: Arc<Self>,
        call: Result<AdmittedCall, Box<Reply>>,
    ) -> Result<Response<ResponseFrames>> {
        let create_response = |reply| self.api.create_response(reply, &self.socket_connection);
        let response = match call {
            Ok(call) => {
                let serve_call = async {
                    let (request, _charge) = *call;
                    self.serve_call(request).await
                };
                Box::pin(serve_call)
                    .await
                    .unwrap_or_else(|error| create_response(grpc::create_error_reply(&error)))
            }
            Err(reply) => create_response(*reply),
        };
        // A client that grants no window keeps the call's task alive.
        let mut response = response.map(|message| {
            let mut charge = self.socket_connection.account.create_charge();
            charge.force_resize(if message.is_empty() { 0 } else { CALL_BYTES });
            charge.attach_to(message)
        });
        self.response_signal.notify_one();
        if response.headers_mut().remove(CONNECTION).is_some() {
            self.close_signal.notify_one();
        }
        Ok(move_status_to_trailers(response))
    }

    async fn serve_call(&self, mut request: Request<IncomingBody>) -> Result<Response<Bytes>> {
        if request.method() != Method::POST || request.uri().path() != grpc::EXPORT_PATH {
            return Err(format_error!(Unsupported, "the only gRPC method is [{}]", grpc::EXPORT_PATH));
        }
        if self.refuses_calls.load(Ordering::Relaxed) {
            return Err(format_error!(Unavailable, "the connection is closing"));
        }
        // The origin check reads `Host`, which is `:authority` in HTTP/2.
        if let Some(host) = request.uri().authority().and_then(|authority| authority.as_str().parse().ok()) {
            request.headers_mut().insert(HOST, host);
        }
        let _call = self.calls.subscribe();
        if let Ok(_guard) = self.socket_lock.try_lock() {
            return self.api.serve_request(request, &self.socket_connection).await;
        }
        let Connection { permit, account, expiry_time, lacks_required_tls, .. } = &*self.socket_connection;
        let (permit, eviction) = permit.add_stream().ok_or_else(create_limit_error)?;
        let connection = Connection::new(permit, account.clone(), *expiry_time, *lacks_required_tls);
        let mut response = Abortable::new(self.api.serve_request(request, &connection), eviction)
            .await
            .map_err(|_| create_limit_error())??;
        // It concerns only this call's entry. The calls that use `socket_connection` decide when the socket closes.
        response.headers_mut().remove(CONNECTION);
        Ok(response)
    }
}

/// hyper checks for a reset only when a handler is pending. So this is pending before each poll of `handler`, and an
/// abandoned write does not start.
async fn run_until_reset<T>(handler: impl Future<Output = T>) -> T {
    let (mut handler, mut is_checked) = (pin!(handler), false);
    std::future::poll_fn(|context| {
        if std::mem::take(&mut is_checked) {
            return handler.as_mut().poll(context);
        }
        is_checked = true;
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

fn create_limit_error() -> Error {
    format_error!(
        Unavailable,
        "the node has its limit of connections, and each concurrent call counts as one"
    )
}

/// A response without a message keeps its status in the headers, which then end the stream.
fn move_status_to_trailers(response: Response<Bytes>) -> Response<ResponseFrames> {
    let (mut head, message) = response.into_parts();
    if message.is_empty() {
        return Response::from_parts(head, Either::Left(Empty::new()));
    }
    let status = head.headers.remove(grpc::STATUS_HEADER);
    let trailers =
        status.map(|status| Frame::trailers(HeaderMap::from_iter([(grpc::STATUS_HEADER, status)])));
    let frames = Vec::from_iter([Frame::data(message)].into_iter().chain(trailers).map(Ok));
    Response::from_parts(head, Either::Right(StreamBody::new(futures::stream::iter(frames))))
}
