//! An open connection that belongs to no thread or runtime. None of its calls blocks.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};

use parking_lot::Mutex;
use rustls::Connection;

use super::frame;

pub struct Wire {
    socket: TcpStream,
    tls: Option<Box<Mutex<Connection>>>,
}

impl Wire {
    pub fn new(socket: tokio::net::TcpStream, tls: Option<Connection>) -> io::Result<Wire> {
        Ok(Wire { socket: socket.into_std()?, tls: tls.map(|tls| Box::new(Mutex::new(tls))) })
    }

    /// Whether a read that does not fill its buffer has taken all that had arrived.
    pub fn reads_all_at_once(&self) -> bool {
        self.tls.is_none()
    }

    /// Gives 0 if nothing has arrived. The end of the stream is an error.
    pub fn read(&self, into: &mut [u8]) -> io::Result<usize> {
        let read = match &self.tls {
            None => (&self.socket).read(into),
            Some(tls) => self.decrypt(&mut tls.lock(), into),
        };
        match read {
            Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            read => read,
        }
    }

    fn decrypt(&self, tls: &mut Connection, into: &mut [u8]) -> io::Result<usize> {
        loop {
            match tls.reader().read(into) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                read => return read,
            }
            tls.read_tls(&mut &self.socket)?;
            tls.process_new_packets().map_err(frame::invalid)?;
        }
    }

    /// Writes the bytes from `written` on, and advances that. After `WouldBlock`, call it again.
    pub fn write(&self, bytes: &[u8], written: &mut usize) -> io::Result<()> {
        loop {
            let mut tls = self.tls.as_ref().map(|tls| tls.lock());
            while let Some(tls) = tls.as_mut().filter(|tls| tls.wants_write()) {
                tls.write_tls(&mut &self.socket)?;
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

impl AsFd for Wire {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
