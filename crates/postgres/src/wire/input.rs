//! The messages that a client sends.

use std::rc::Rc;

use shardline_value::{Encoding, Result, SqlError, SqlState, utf8};

use super::Body;
use crate::retained::{InTransit, no_room};

/// One whole message, not yet looked into.
pub struct Frame {
    pub tag: u8,
    pub body: Body,
    /// There was no room for it, so its body is being dropped as it comes.
    pub is_refused: bool,
    pub _charge: InTransit,
}

pub enum Message<'a> {
    Query(&'a str),
    Parse { name: &'a str, text: &'a str, type_oids: Vec<u32> },
    Bind(Bind<'a>),
    Describe(Target<'a>),
    Execute { portal: &'a str, limit: Option<usize> },
    Close(Target<'a>),
    Flush,
    Sync,
    FunctionCall,
    CopyData(&'a [u8]),
    CopyDone,
    CopyFail(&'a str),
    Terminate,
}

pub struct Bind<'a> {
    pub portal: &'a str,
    pub statement: &'a str,
    pub parameter_formats: Formats,
    pub parameters: Parameters<'a>,
    pub result_formats: Formats,
}

/// The values of a Bind, where they lie in its message. Their lengths have been checked.
pub struct Parameters<'a> {
    pub count: usize,
    bytes: &'a [u8],
}

impl<'a> Parameters<'a> {
    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = Option<&'a [u8]>> {
        let mut fields = Fields::new(self.bytes);
        (0..self.count).map(move |_| fields.value().expect("it has been read once"))
    }
}

pub enum Target<'a> {
    Statement(&'a str),
    Portal(&'a str),
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Format {
    Text = 0,
    Binary = 1,
}

/// The formats of a row: none for all text, one for all alike, or one for each column.
#[derive(Clone)]
pub struct Formats {
    count: u16,
    /// A bit for each of the first columns that is in binary.
    first: u32,
    /// Those of the rest, if they are listed.
    rest: Option<Rc<Vec<Format>>>,
}

impl Formats {
    pub const TEXT: Formats = Formats { count: 0, first: 0, rest: None };
    const FIRST: usize = u32::BITS as usize;

    pub fn binary() -> Formats {
        Formats { count: 1, first: u32::MAX, rest: None }
    }

    #[inline]
    pub fn fits(&self, columns: usize) -> bool {
        self.count <= 1 || usize::from(self.count) == columns
    }

    #[inline(always)]
    pub fn of(&self, column: usize) -> Format {
        let bit = |at| if self.first >> at & 1 == 1_u32 { Format::Binary } else { Format::Text };
        match column.checked_sub(Formats::FIRST) {
            None => bit(column),
            Some(later) => {
                self.rest.as_ref().and_then(|it| it.get(later).copied()).unwrap_or(bit(0))
            }
        }
    }
}

impl Frame {
    /// Whether a client that has logged in may send this tag. After any other, the stream of bytes
    /// cannot be trusted.
    #[inline(always)]
    pub fn is_known(tag: u8) -> bool {
        matches!(tag, b'B'..=b'F' | b'H' | b'P' | b'Q' | b'S' | b'X' | b'c' | b'd' | b'f')
    }

    /// Turns the strings that it begins with into UTF-8. Values are decoded as they are read.
    #[cold]
    pub fn transcode(&mut self, from: Encoding) {
        let count = match self.tag {
            b'P' | b'B' => 2,
            b'Q' | b'D' | b'E' | b'C' => 1,
            _ => return,
        };
        let parts = self.body.splitn(count + 1, |&byte| byte == 0).enumerate().map(|(at, part)| {
            match (at < count).then(|| from.decode(part)) {
                Some(Ok(text)) => text.into_owned().into_bytes(),
                // No UTF-8 has this byte, so the message is refused in its turn.
                Some(Err(_)) => vec![0xFF],
                None => part.to_vec(),
            }
        });
        self.body = Vec::from_iter(parts).join(&0).into();
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.body.is_empty() && !self.is_refused
    }

    #[inline(always)]
    pub fn decode(&self) -> Result<Message<'_>> {
        if self.is_refused {
            return Err(no_room());
        }
        let mut fields = Fields::new(&self.body);
        let message = match self.tag {
            b'Q' => Message::Query(fields.string()?),
            b'P' => Message::Parse {
                name: fields.string()?,
                text: fields.string()?,
                type_oids: fields.type_oids()?,
            },
            b'B' => Message::Bind(Bind {
                portal: fields.string()?,
                statement: fields.string()?,
                parameter_formats: fields.formats()?,
                parameters: fields.parameters()?,
                result_formats: fields.formats()?,
            }),
            b'D' => Message::Describe(fields.target()?),
            b'E' => Message::Execute {
                portal: fields.string()?,
                limit: usize::try_from(fields.u32()?.cast_signed()).ok().filter(|&rows| rows > 0),
            },
            b'C' => Message::Close(fields.target()?),
            b'H' => Message::Flush,
            b'S' => Message::Sync,
            b'F' => return Ok(Message::FunctionCall),
            b'd' => return Ok(Message::CopyData(&self.body)),
            b'c' => Message::CopyDone,
            b'f' => Message::CopyFail(fields.string()?),
            b'X' => Message::Terminate,
            tag => return Err(unknown_message(tag)),
        };
        if fields.rest.is_empty() { Ok(message) } else { Err(violation("invalid message format")) }
    }
}

/// Reads the fields of a message's body in order.
pub struct Fields<'a> {
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn new(body: &'a [u8]) -> Fields<'a> {
        Fields { rest: body }
    }

    pub fn remaining(&self) -> usize {
        self.rest.len()
    }

    #[inline(always)]
    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    #[inline(always)]
    pub fn string(&mut self) -> Result<&'a str> {
        if let Some(rest) = self.rest.strip_prefix(&[0]) {
            self.rest = rest;
            return Ok("");
        }
        let text = leading_string(self.rest)?;
        self.rest = &self.rest[text.len() + 1..];
        Ok(text)
    }

    /// Bytes after their length, or none for a length of -1.
    #[inline(always)]
    pub fn value(&mut self) -> Result<Option<&'a [u8]>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.bytes(length as usize).map(Some),
        }
    }

    #[inline(always)]
    fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(too_short)
    }

    #[inline(always)]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.rest.split_first_chunk().ok_or_else(too_short)?;
        self.rest = rest;
        Ok(*array)
    }

    #[inline(always)]
    fn count(&mut self) -> Result<usize> {
        Ok(u16::from_be_bytes(self.array()?).into())
    }

    #[inline(always)]
    fn parameters(&mut self) -> Result<Parameters<'a>> {
        let parameters = Parameters { count: self.count()?, bytes: self.rest };
        for _ in 0..parameters.count {
            self.value()?;
        }
        Ok(parameters)
    }

    #[inline(always)]
    fn type_oids(&mut self) -> Result<Vec<u32>> {
        let length = 4 * self.count()?;
        Ok(self.bytes(length)?.as_chunks().0.iter().copied().map(u32::from_be_bytes).collect())
    }

    #[inline(always)]
    fn formats(&mut self) -> Result<Formats> {
        let count = self.count()?;
        let mut formats = Formats { count: count as u16, first: 0, rest: None };
        if count > 0 && self.format()? == Format::Binary {
            formats.first = u32::MAX;
        }
        for column in 1..count {
            let format = self.format()?;
            if column < Formats::FIRST {
                formats.first = formats.first & !(1 << column) | (format as u32) << column;
            } else {
                Rc::make_mut(formats.rest.get_or_insert_default()).push(format);
            }
        }
        Ok(formats)
    }

    #[inline(always)]
    fn format(&mut self) -> Result<Format> {
        match i16::from_be_bytes(self.array()?) {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => Err(unknown_format(code)),
        }
    }

    #[inline(always)]
    fn target(&mut self) -> Result<Target<'a>> {
        match self.array()? {
            [b'S'] => self.string().map(Target::Statement),
            [b'P'] => self.string().map(Target::Portal),
            [kind] => Err(violation(format!("invalid message subtype {kind}"))),
        }
    }
}

fn leading_string(bytes: &[u8]) -> Result<&str> {
    let length = memchr::memchr(0, bytes).ok_or_else(|| violation("invalid string in message"))?;
    str::from_utf8(&bytes[..length]).or_else(|_| utf8(&bytes[..length]))
}

#[cold]
pub fn unknown_message(tag: u8) -> SqlError {
    violation(format!("invalid frontend message type {tag}"))
}

#[cold]
fn unknown_format(code: i16) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, format!("unsupported format code: {code}"))
}

#[cold]
fn too_short() -> SqlError {
    violation("insufficient data left in message")
}

#[cold]
pub fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_many_columns_has_its_own_format() {
        for (count, offset) in [(0_u16, 0), (1, 0), (1, 1), (2, 0), (32, 1), (33, 1), (100, 0)] {
            let code = |column: u16| u16::from((column + offset).is_multiple_of(3));
            let words = [count].into_iter().chain((0..count).map(code));
            let bytes = Vec::from_iter(words.flat_map(u16::to_be_bytes));
            let formats = Fields::new(&bytes).formats().unwrap();
            for column in 0..if count <= 1 { 100 } else { count } {
                let expected = if count == 0 { 0 } else { code(column.min(count - 1)) };
                assert_eq!(formats.of(column.into()) as u16, expected);
            }
        }
    }
}
