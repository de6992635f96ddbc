//! Discards the unread body of a refused request, since most clients read no response until they have sent it.

use std::io;
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Body;
use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::incoming::IncomingBody;

/// Reading more costs more CPU than a new connection does.
const MAX_READ_BYTES: usize = 128 << 10;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
/// Per system call.
const TRUNCATED_BYTES: usize = 1 << 20;
/// With the wait for the body budget, a refusal takes as long as one by a shard's owner.
const REFUSAL_DELAY: Duration = Duration::from_secs(3);
const MAX_DELAYED_REFUSAL_COUNT: usize = 2_048;

/// Bounds the rate at which refused bodies are received. Each costs a twentieth of the CPU of an accepted one.
pub(super) struct RefusalLimiter(Semaphore);

impl Default for RefusalLimiter {
    fn default() -> Self {
        Self(Semaphore::new(MAX_DELAYED_REFUSAL_COUNT))
    }
}

impl RefusalLimiter {
    /// Slows every client that has a bounded number of connections.
    pub async fn delay_refusal(&self) {
        if let Ok(_permit) = self.0.try_acquire() {
            tokio::time::sleep(REFUSAL_DELAY).await;
        }
    }
}

/// Returns false if the body is too long or too slow. Its connection must then be drained and closed.
pub(super) async fn discard_short_body(incoming: &mut IncomingBody) -> bool {
    let discard = async {
        let mut byte_count = 0;
        while byte_count + incoming.size_hint().lower() as usize <= MAX_READ_BYTES {
            let Some(Ok(frame)) = incoming.frame().await else { return true };
            byte_count += frame.data_ref().map_or(0, |data| data.len());
        }
        false
    };
    tokio::time::timeout(DISCARD_TIMEOUT, discard).await == Ok(true)
}

/// Drops input until the client closes the connection. Closing it earlier would reset it, and lose the response.
pub(super) async fn discard_input(stream: &TcpStream) {
    thread_local! {
        // With `MSG_TRUNC`, Linux drops TCP data without a copy (tcp(7)), so these pages never become resident.
        static BUFFER: std::cell::RefCell<Vec<u8>> = vec![0; TRUNCATED_BYTES].into();
    }
    let truncate_input = || -> io::Result<usize> {
        BUFFER.with_borrow_mut(|buffer| Ok(recv(stream, &mut buffer[..], RecvFlags::TRUNC)?.1))
    };
    let discard = async { while let Ok(1..) = stream.async_io(Interest::READABLE, truncate_input).await {} };
    let _ = tokio::time::timeout(DISCARD_TIMEOUT, discard).await;
}
