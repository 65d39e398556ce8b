//! An open connection that belongs to no thread or runtime. None of its calls blocks.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustls::Connection;

use super::frame;

/// At most so much is left from earlier reads: part of a record, and what came with the handshake.
const HELD_BY_TLS_BYTES: usize = 64 << 10;
/// Several times as long as a call usually takes.
const LONGEST_SPIN: Duration = Duration::from_micros(50);

pub struct Wire {
    socket: TcpStream,
    is_in_call: AtomicBool,
    tls: Option<Box<Mutex<Connection>>>,
    /// Whether the last read of ciphertext may have left some behind.
    has_more: AtomicBool,
}

impl Wire {
    pub fn new(socket: tokio::net::TcpStream, tls: Option<Connection>) -> io::Result<Wire> {
        Ok(Wire {
            socket: socket.into_std()?,
            tls: tls.map(|tls| Box::new(Mutex::new(tls))),
            is_in_call: false.into(),
            has_more: false.into(),
        })
    }

    /// Whether the last read, if it did not fill its buffer, has taken all that had arrived.
    pub fn reads_all_at_once(&self) -> bool {
        !self.has_more.load(Relaxed)
    }

    /// Gives 0 if nothing has arrived. The end of the stream is an error.
    pub fn read(&self, into: &mut [u8]) -> io::Result<usize> {
        let read = self.in_turn(|| match &self.tls {
            None => (&self.socket).read(into),
            Some(tls) => self.decrypt(&mut tls.lock(), into),
        });
        match read {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            read => read,
        }
    }

    /// By itself, rustls would make a system call for every 4 kB, and one more to find that none is left.
    fn decrypt(&self, tls: &mut Connection, into: &mut [u8]) -> io::Result<usize> {
        let (ciphertext_bytes, mut filled) = ((into.len() - HELD_BY_TLS_BYTES) / 2, 0);
        let (plaintext, ciphertext) = into.split_at_mut(into.len() - ciphertext_bytes);
        let read = (&self.socket).read(ciphertext);
        let mut rest = &ciphertext[..*read.as_ref().unwrap_or(&0)];
        self.has_more.store(!(1..ciphertext_bytes).contains(&rest.len()), Relaxed);
        loop {
            match tls.reader().read(&mut plaintext[filled..]) {
                Ok(0) => {
                    self.has_more.store(true, Relaxed);
                    return Ok(filled);
                }
                Ok(count) => filled += count,
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if !rest.is_empty() => {
                    tls.read_tls(&mut rest)?;
                    tls.process_new_packets().map_err(frame::invalid)?;
                }
                Err(_) if filled > 0 => return Ok(filled),
                Err(error) => return if read? == 0 { Ok(0) } else { Err(error) },
            }
        }
    }

    /// Writes the bytes from `written` on, and advances that. After `WouldBlock`, call it again.
    pub fn write(&self, bytes: &[u8], written: &mut usize) -> io::Result<()> {
        self.in_turn(|| self.write_rest(bytes, written))
    }

    /// A read and a write need the same lock in the kernel, which puts the loser to sleep, and that costs
    /// far more than spinning until the other is done. Nothing else depends on the flag.
    fn in_turn<T>(&self, call: impl FnOnce() -> T) -> T {
        let mut since = None;
        while (self.is_in_call.load(Relaxed) || self.is_in_call.swap(true, Relaxed))
            && since.get_or_insert_with(Instant::now).elapsed() < LONGEST_SPIN
        {
            std::hint::spin_loop();
        }
        let result = call();
        self.is_in_call.store(false, Relaxed);
        result
    }

    fn write_rest(&self, bytes: &[u8], written: &mut usize) -> io::Result<()> {
        loop {
            let mut tls = self.tls.as_ref().map(|tls| tls.lock());
            while let Some(tls) = tls.as_mut().filter(|tls| tls.wants_write()) {
                tls.write_tls(&mut Records(&self.socket))?;
            }
            let count = match (&bytes[*written..], &mut tls) {
                ([], _) => return Ok(()),
                (rest, None) => (&self.socket).write(rest)?,
                (rest, Some(tls)) => tls.writer().write(rest)?,
            };
            if count == 0 {
                return Err(ErrorKind::WriteZero.into());
            }
            *written += count;
        }
    }
}

/// Rustls writes even a single record by `writev`, which costs more than `send`.
struct Records<'a>(&'a TcpStream);

impl Write for Records<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        if let [only] = records { self.write(only) } else { self.0.write_vectored(records) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsFd for Wire {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
