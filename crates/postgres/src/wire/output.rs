//! The messages that the server sends.

use std::fmt::Display;
use std::io::Write;

use bytes::BufMut;
use shardline_sql::{Column, Notification, Origin, Tag};
use shardline_value::{Context, Encoding, Result, SqlError, Type, Value};

use super::{Format, Formats};

/// Messages that have not been sent yet.
#[derive(Default)]
pub struct Output {
    bytes: Vec<u8>,
    /// Where the last BindComplete begins, while nothing but a portal's description follows it.
    last_bind: Option<Mark>,
    /// For names and messages.
    pub encoding: Encoding,
}

/// A place between two messages of an `Output`.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Mark(usize);

impl Mark {
    /// Past the [`Signal`] that begins here.
    pub fn after_signal(self) -> Mark {
        Mark(self.0 + 5)
    }
}

/// The messages that have no body.
#[derive(Clone, Copy)]
pub enum Signal {
    ParseComplete = b'1' as isize,
    BindComplete = b'2' as isize,
    CloseComplete = b'3' as isize,
    CopyDone = b'c' as isize,
    EmptyQuery = b'I' as isize,
    NoData = b'n' as isize,
    PortalSuspended = b's' as isize,
}

/// Where a client stands, as ReadyForQuery tells it.
#[derive(Clone, Copy, Default, Eq, PartialEq)]
pub enum Status {
    /// Not between BEGIN and COMMIT.
    #[default]
    Idle = b'I' as isize,
    InBlock = b'T' as isize,
    Failed = b'E' as isize,
}

#[derive(Clone, Copy)]
pub enum Authentication {
    Ok = 0,
    Sasl = 10,
    SaslContinue = 11,
    SaslFinal = 12,
}

#[derive(Clone, Copy)]
pub enum Direction {
    In = b'G' as isize,
    Out = b'H' as isize,
    Both = b'W' as isize,
}

/// A buffer that has grown beyond this is given back.
const KEPT_CAPACITY: usize = 256 << 10;

impl Output {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    #[inline]
    pub fn clear(&mut self) {
        self.truncate(Mark::default());
        if self.bytes.capacity() > KEPT_CAPACITY {
            self.bytes.shrink_to(KEPT_CAPACITY);
        }
    }

    /// Drops the first bytes, which have been sent.
    pub fn forget(&mut self, sent: usize) {
        self.bytes.drain(..sent);
        self.last_bind = self.last_bind.and_then(|Mark(at)| at.checked_sub(sent)).map(Mark);
    }

    pub fn mark(&self) -> Mark {
        Mark(self.bytes.len())
    }

    /// Where the answers to the statement that is being executed begin: before its BindComplete,
    /// if that has not been sent.
    #[inline]
    pub fn take_start_of_statement(&mut self) -> Mark {
        self.last_bind.take().unwrap_or(self.mark())
    }

    #[inline]
    pub fn truncate(&mut self, mark: Mark) {
        self.last_bind = None;
        self.bytes.truncate(mark.0);
    }

    pub fn append(&mut self, mut other: Output) {
        if self.bytes.is_empty() {
            std::mem::swap(&mut self.bytes, &mut other.bytes);
        }
        self.last_bind = None;
        self.bytes.append(&mut other.bytes);
    }

    /// Copies the messages that lie between two marks of another output.
    pub fn copy(&mut self, other: &Output, from: Mark, to: Mark) {
        let copied_bind = other.last_bind.filter(|Mark(at)| (from.0..to.0).contains(at));
        self.last_bind = copied_bind.map(|Mark(at)| Mark(self.bytes.len() + at - from.0));
        self.bytes.put_slice(&other.bytes[from.0..to.0]);
    }

    #[inline(always)]
    pub fn signal(&mut self, signal: Signal) {
        self.message(signal as u8, |_| {});
    }

    pub fn authentication(&mut self, step: Authentication, data: &str) {
        self.message(b'R', |body| {
            body.put_u32(step as u32);
            body.put_slice(data.as_bytes());
        });
    }

    /// Tells a client that asked for more that it gets version 3.0, without these options.
    pub fn negotiate_version(&mut self, unknown_options: &[&str]) {
        self.message(b'v', |body| {
            body.put_u32(3 << 16);
            body.put_u32(unknown_options.len() as u32);
            unknown_options.iter().for_each(|option| string(body, option));
        });
    }

    pub fn backend_key(&mut self, process: u32, secret: u32) {
        self.message(b'K', |body| {
            body.put_u32(process);
            body.put_u32(secret);
        });
    }

    pub fn parameter_status(&mut self, name: &str, value: &str) {
        let encoding = self.encoding;
        self.message(b'S', |body| {
            string(body, name);
            string_in(encoding, body, value);
        });
    }

    pub fn notification(&mut self, notification: &Notification) {
        let encoding = self.encoding;
        self.message(b'A', |body| {
            body.put_u32(notification.pid);
            string_in(encoding, body, &notification.channel);
            string_in(encoding, body, &notification.payload);
        });
    }

    #[inline(always)]
    pub fn ready(&mut self, status: Status) {
        self.message(b'Z', |body| body.put_u8(status as u8));
    }

    pub fn complete(&mut self, tag: impl Display) {
        self.message(b'C', |body| write!(body, "{tag}\0").expect("a vector takes any write"));
    }

    /// Like `complete`, without the cost of formatting.
    pub fn complete_tag(&mut self, tag: &Tag) {
        let (words, count) = tag.parts();
        self.complete_with(words, count);
    }

    #[inline]
    pub fn complete_with(&mut self, words: &str, count: Option<u64>) {
        self.message(b'C', |body| {
            body.put_slice(words.as_bytes());
            match count {
                Some(digit @ ..10) => body.push(b'0' + digit as u8),
                Some(count) => body.put_slice(itoa::Buffer::new().format(count).as_bytes()),
                None => {}
            }
            body.put_u8(0);
        });
    }

    /// Takes back the last message, which must be a tag. No tag has a length among its bytes.
    pub fn take_last_tag(&mut self) -> Output {
        let end = self.bytes.len();
        let is_start = |&at: &usize| {
            self.bytes[at] == b'C'
                && self.bytes[at + 1..].starts_with(&((end - at - 1) as u32).to_be_bytes())
        };
        let bytes = self.bytes.split_off((0..end).rfind(is_start).unwrap_or(end));
        Output { bytes, ..Output::default() }
    }

    pub fn error(&mut self, error: &SqlError) {
        self.report(b'E', "ERROR", error);
    }

    pub fn fatal(&mut self, error: &SqlError) {
        self.report(b'E', "FATAL", error);
    }

    pub fn notice(&mut self, severity: &str, report: &SqlError) {
        self.report(b'N', severity, report);
    }

    fn report(&mut self, tag: u8, severity: &str, report: &SqlError) {
        let position = report.position.map(|position| position.to_string());
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(report.code.as_str())),
            (b'M', Some(&report.message)),
            (b'D', report.detail.as_deref()),
            (b'H', report.hint.as_deref()),
            (b'P', position.as_deref()),
            (b'W', report.context.as_deref()),
            (b's', report.schema.as_deref()),
            (b't', report.table.as_deref()),
            (b'c', report.column.as_deref()),
            (b'n', report.constraint.as_deref()),
            // Drivers know by PostgreSQL's routine that they must prepare the statement again.
            (b'R', report.is_result_type_changed().then_some("RevalidateCachedQuery")),
        ];
        let encoding = self.encoding;
        self.message(tag, |body| {
            for (code, text) in fields.iter().filter_map(|&(code, text)| Some((code, text?))) {
                body.put_u8(code);
                string_in(encoding, body, text);
            }
            body.put_u8(0);
        });
    }

    pub fn parameter_description(&mut self, types: &[Type]) {
        self.message(b't', |body| {
            body.put_u16(types.len() as u16);
            types.iter().for_each(|ty| body.put_u32(ty.declared_oid()));
        });
    }

    /// There may be fewer origins than columns.
    pub fn row_description(&mut self, columns: &[Column], origins: &[Origin], formats: &Formats) {
        let encoding = self.encoding;
        self.message(b'T', |body| {
            body.put_u16(columns.len() as u16);
            for (number, column) in columns.iter().enumerate() {
                string_in(encoding, body, &column.name);
                let origin = origins.get(number).copied().unwrap_or_default();
                body.put_u32(origin.relation);
                body.put_u16(origin.number);
                body.put_u32(column.ty.oid());
                body.put_i16(column.ty.size());
                body.put_i32(column.ty.modifier());
                body.put_u16(formats.of(number) as u16);
            }
        });
    }

    #[inline(always)]
    pub fn data_row(
        &mut self,
        row: &[Value],
        columns: &[Column],
        formats: &Formats,
        cx: &Context,
    ) -> Result<()> {
        // Growing a big buffer would be one long copy.
        self.bytes.reserve(row.iter().map(|value| 32 + value.heap_size()).sum());
        self.message(b'D', |body| tuple(body, row, columns, |number| formats.of(number), cx))
    }

    pub fn copy_response(&mut self, direction: Direction, format: Format, columns: usize) {
        self.message(direction as u8, |body| {
            body.put_u8(format as u8);
            body.put_u16(columns as u16);
            (0..columns).for_each(|_| body.put_u16(format as u16));
        });
    }

    pub fn copy_data<T>(&mut self, write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        self.message(b'd', write)
    }

    #[inline(always)]
    fn message<T>(&mut self, tag: u8, write: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        match tag {
            b'2' => self.last_bind = Some(self.mark()),
            b'T' | b'n' => {}
            _ => self.last_bind = None,
        }
        let start = self.bytes.len();
        self.bytes.extend_from_slice(&[tag, 0, 0, 0, 0]);
        let result = write(&mut self.bytes);
        let length = (self.bytes.len() - start - 1) as u32;
        self.bytes[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
        result
    }
}

/// Writes a row as both DataRow and binary COPY carry it.
#[inline(always)]
pub fn tuple(
    body: &mut Vec<u8>,
    row: &[Value],
    columns: &[Column],
    format_of: impl Fn(usize) -> Format,
    cx: &Context,
) -> Result<()> {
    body.put_u16(columns.len() as u16);
    for (number, (value, column)) in row.iter().zip(columns).enumerate() {
        match format_of(number) {
            _ if value.is_null() => body.put_i32(-1),
            Format::Text => with_length(body, 0, |body| {
                let start = body.len();
                value.write_text(cx, body);
                cx.encoding.encode_from(start, body)
            })?,
            Format::Binary => {
                let transcoded = (cx.encoding != Encoding::Utf8)
                    .then(|| value.transcoded(column.ty, cx))
                    .transpose()?;
                with_length(body, 0, |body| {
                    transcoded.as_ref().unwrap_or(value).write_binary(column.ty, body)
                })
            }
        }
    }
    Ok(())
}

/// Puts before what is written its length, plus `extra`.
#[inline(always)]
pub fn with_length<T>(
    bytes: &mut Vec<u8>,
    extra: usize,
    write: impl FnOnce(&mut Vec<u8>) -> T,
) -> T {
    bytes.put_u32(0);
    let start = bytes.len();
    let result = write(bytes);
    let length = (bytes.len() - start + extra) as u32;
    bytes[start - 4..start].copy_from_slice(&length.to_be_bytes());
    result
}

pub fn string(body: &mut Vec<u8>, text: &str) {
    string_in(Encoding::Utf8, body, text);
}

/// A zero byte inside the text would end it early, and so is left out.
fn string_in(encoding: Encoding, body: &mut Vec<u8>, text: &str) {
    body.extend(encoding.encode_lossy(text).iter().filter(|&&byte| byte != 0));
    body.put_u8(0);
}
