//! Keeps the public-key arithmetic of TLS off the thread that commits payments.
//!
//! A socket stays registered with the runtime that made it, which wakes whichever task polls it. So
//! only the handshake's future changes threads.

use std::io;
use std::sync::OnceLock;
use std::thread;

use tokio::runtime::{Builder, Handle};
use tokio::task::JoinSet;

pub static CLIENT_HANDSHAKES: HandshakeThread = HandshakeThread::named("client-tls");

/// It starts with the first handshake, so a node without certificates has none.
pub struct HandshakeThread {
    name: &'static str,
    runtime: OnceLock<Option<Handle>>,
}

impl HandshakeThread {
    pub const fn named(name: &'static str) -> HandshakeThread {
        HandshakeThread { name, runtime: OnceLock::new() }
    }

    /// Dropping this future abandons the handshake and closes its socket. If the thread could not be
    /// started, the handshake runs on the caller's.
    pub async fn run<T: Send + 'static>(
        &self,
        handshake: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let Some(runtime) = self.runtime.get_or_init(|| self.start().ok()) else {
            return Box::pin(handshake).await;
        };
        let mut task = JoinSet::new();
        task.spawn_on(handshake, runtime);
        task.join_next().await.expect("a task was spawned")?
    }

    /// Returns once the thread has done the work that is ready now. Clients that stall do not delay it.
    pub async fn catch_up(&self) {
        _ = self.run(async { Ok(()) }).await;
    }

    fn start(&self) -> io::Result<Handle> {
        let (started, handle) = std::sync::mpsc::channel();
        thread::Builder::new().name(self.name.into()).spawn(move || -> io::Result<()> {
            let runtime = Builder::new_current_thread().build()?;
            _ = started.send(runtime.handle().clone());
            runtime.block_on(std::future::pending())
        })?;
        handle.recv().map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::UnixStream;

    use super::*;

    static THREAD: HandshakeThread = HandshakeThread::named("handshakes");

    #[tokio::test]
    async fn another_thread_uses_the_socket_and_gives_it_back() {
        let (mut near, mut far) = UnixStream::pair().unwrap();
        let handshake = THREAD.run(async move {
            near.write_u8(1).await?;
            near.read_u8().await?;
            Ok((near, thread::current().id()))
        });
        let echo = async {
            let byte = far.read_u8().await?;
            far.write_all(&[byte, 2]).await
        };
        let ((mut near, ran_on), ()) = tokio::try_join!(handshake, echo).unwrap();
        assert_ne!(ran_on, thread::current().id());
        assert_eq!(near.read_u8().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn an_abandoned_handshake_closes_its_socket() {
        let (mut near, mut far) = UnixStream::pair().unwrap();
        let stalled = THREAD.run(async move {
            near.write_u8(1).await?;
            near.read_u8().await
        });
        tokio::select! {
            _ = stalled => panic!("nothing was sent to it"),
            begun = far.read_u8() => assert_eq!(begun.unwrap(), 1),
        }
        assert_eq!(far.read(&mut [0]).await.unwrap(), 0);
    }
}
