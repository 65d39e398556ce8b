//! TCP sockets whose sends a second thread can make.
//!
//! A busy node spends over a quarter of its time in `send`. So where the machine has cores to spare,
//! a small write only joins its socket's buffer, and the sockets that a turn has written to go to
//! the *send thread* together. Waking that thread costs about as much as a send, so the node's own
//! serves a short list itself, and a light load never waits for another thread.
//!
//! To its writer the buffer is part of the kernel's: bytes leave in order, whichever thread sends
//! them, and still leave after the socket has been dropped.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::thread::CpuSet;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::tuning::affinity;

/// The most that a socket buffers. A longer write goes straight to the kernel, and may have to wait.
const BUFFER_BYTES: usize = 16 << 10;
/// How long the bytes of a dropped socket wait for a peer that does not read.
const LINGER: Duration = Duration::from_secs(5);

thread_local! {
    /// None where every write goes straight to the kernel.
    static QUEUE: RefCell<Option<Rc<Queue>>> = const { RefCell::new(None) };
}

type Batch = Vec<Arc<Writer>>;

/// The sockets that have been written to since the last flush.
struct Queue {
    written: RefCell<Batch>,
    has_written: Notify,
    send_thread: mpsc::Sender<Batch>,
    runtime: Handle,
    fewest: usize,
    ring: Option<RefCell<io_uring::IoUring>>,
}

/// Starts a send thread for the sockets that the calling thread makes from now on.
pub fn start_send_thread(cpus: Option<CpuSet>) -> io::Result<()> {
    let mode = std::env::var("SHARDLINE_SEND").unwrap_or("8".into());
    let ring = match &*mode {
        "direct" => return Ok(()),
        "uring" => {
            io_uring::IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(256).ok()
        }
        _ => None,
    };
    let ((send_thread, batches), runtime) = (mpsc::channel::<Batch>(), Handle::current());
    let (written, has_written) = Default::default();
    let (fewest, ring) = (mode.parse().unwrap_or(usize::MAX), ring.map(RefCell::new));
    let queue = Rc::new(Queue {
        written,
        has_written,
        send_thread,
        runtime: runtime.clone(),
        fewest,
        ring,
    });
    std::thread::Builder::new().name("send".into()).spawn(move || {
        affinity::pin_to(cpus);
        batches.into_iter().flatten().for_each(|writer| writer.send(&runtime));
    })?;
    QUEUE.set(Some(queue.clone()));
    // It joins the back of the run queue, and so follows all the writers that were ready.
    tokio::task::spawn_local(async move {
        loop {
            queue.has_written.notified().await;
            queue.flush();
        }
    });
    Ok(())
}

/// Sends what has been written without waiting for the other tasks that are ready.
pub fn flush() {
    QUEUE.with_borrow(|queue| queue.as_deref().map(Queue::flush));
}

impl Queue {
    fn flush(&self) {
        let mut written = self.written.borrow_mut();
        if let Some(ring) = self.ring.as_ref().filter(|_| written.len() > 1) {
            written.chunks(256).for_each(|writers| submit(&mut ring.borrow_mut(), writers));
        }
        if written.len() < self.fewest {
            written.drain(..).for_each(|writer| writer.send(&self.runtime));
        } else {
            let next = Vec::with_capacity(written.len());
            let batch = std::mem::replace(&mut *written, next);
            self.send_thread.send(batch).expect("the send thread outlives its queue");
        }
    }
}

/// Sends what the kernel has room for, with one system call.
#[expect(unsafe_code)]
fn submit(ring: &mut io_uring::IoUring, writers: &[Arc<Writer>]) {
    use std::os::fd::AsRawFd;
    let mut buffers = Vec::from_iter(writers.iter().map(|writer| writer.buffer()));
    for ((writer, buffer), index) in writers.iter().zip(&buffers).zip(0..) {
        let fd = io_uring::types::Fd(writer.half.as_ref().as_raw_fd());
        let send =
            io_uring::opcode::Send::new(fd, buffer.bytes.as_ptr(), buffer.bytes.len() as u32);
        let send = send.flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL).build().user_data(index);
        // SAFETY: the buffer stays locked until the send has completed.
        unsafe { ring.submission().push(&send) }.expect("the ring is empty");
    }
    while ring.submit_and_wait(writers.len()).is_err() {}
    for done in ring.completion() {
        buffers[done.user_data() as usize].bytes.drain(..done.result().max(0) as usize);
    }
}

pub struct Socket {
    reader: OwnedReadHalf,
    writer: Arc<Writer>,
    queue: Option<Rc<Queue>>,
}

struct Writer {
    half: OwnedWriteHalf,
    buffer: Mutex<Buffer>,
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    /// Whether a batch or a task is going to send them.
    is_queued: bool,
}

impl Socket {
    pub fn new(stream: TcpStream) -> Socket {
        let (reader, half) = stream.into_split();
        let writer = Arc::new(Writer { half, buffer: Mutex::default() });
        Socket { reader, writer, queue: QUEUE.with_borrow(Clone::clone) }
    }
}

impl Writer {
    fn buffer(&self) -> MutexGuard<'_, Buffer> {
        self.buffer.lock().expect("nothing panics under this lock")
    }

    fn try_drain(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        while !bytes.is_empty() {
            bytes.drain(..self.half.try_write(bytes)?);
        }
        Ok(())
    }

    /// Returns false if the kernel has no room. After any other error the connection is closed, as
    /// its reader will find.
    fn try_send(&self) -> bool {
        let mut buffer = self.buffer();
        let sent = self.try_drain(&mut buffer.bytes);
        buffer.is_queued = sent.is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        !buffer.is_queued
    }

    fn send(self: Arc<Self>, runtime: &Handle) {
        if !self.try_send() {
            runtime.spawn(self.send_when_writable());
        }
    }

    async fn send_when_writable(self: Arc<Self>) {
        loop {
            let timed_out = tokio::time::timeout(LINGER, self.half.writable()).await.is_err();
            if self.try_send() || timed_out && Arc::strong_count(&self) == 1 {
                return;
            }
        }
    }

    /// Empties the buffer, and then makes a call that writes.
    fn poll_drained<T>(
        &self,
        cx: &mut Context<'_>,
        then: impl Fn(&OwnedWriteHalf) -> io::Result<T>,
    ) -> Poll<io::Result<T>> {
        loop {
            ready!(self.half.as_ref().poll_write_ready(cx))?;
            match self.try_drain(&mut self.buffer().bytes).and_then(|()| then(&self.half)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.reader).poll_read(cx, into)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Some(queue) = &self.queue
            && let mut buffer = self.writer.buffer()
            && buffer.bytes.len() + bytes.len() <= BUFFER_BYTES
        {
            buffer.bytes.extend_from_slice(bytes);
            if !std::mem::replace(&mut buffer.is_queued, true) {
                let mut written = queue.written.borrow_mut();
                if written.is_empty() {
                    queue.has_written.notify_one();
                }
                written.push(self.writer.clone());
            }
            return Poll::Ready(Ok(bytes.len()));
        }
        self.writer.poll_drained(cx, |half| half.try_write(bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        use rustix::net::{Shutdown, shutdown};
        self.writer.poll_drained(cx, |half| Ok(shutdown(half.as_ref(), Shutdown::Write)?))
    }
}
