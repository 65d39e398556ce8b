//! The messages that a client sends.

use bytes::Bytes;
use shardline_value::{Encoding, Result, SqlError, SqlState, utf8};
use smallvec::SmallVec;

use crate::retained::{InTransit, no_room};

/// One whole message, not yet looked into.
pub struct Frame {
    pub tag: u8,
    pub body: Bytes,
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
pub struct Formats(SmallVec<[Format; 16]>);

/// The derived one would copy item by item.
impl Clone for Formats {
    fn clone(&self) -> Formats {
        Formats(SmallVec::from_slice(&self.0))
    }
}

impl Formats {
    pub const TEXT: Formats = Formats(SmallVec::new_const());

    pub fn binary() -> Formats {
        Formats([Format::Binary].into_iter().collect())
    }

    pub fn fits(&self, columns: usize) -> bool {
        self.0.len() <= 1 || self.0.len() == columns
    }

    pub fn of(&self, column: usize) -> Format {
        self.0.get(column).or(self.0.first()).copied().unwrap_or(Format::Text)
    }
}

impl Frame {
    /// Whether a client that has logged in may send this tag. After any other, the stream of bytes
    /// cannot be trusted.
    pub fn is_known(tag: u8) -> bool {
        b"QPBDECHSFdcfX".contains(&tag)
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
                type_oids: (0..fields.count()?).map(|_| fields.u32()).collect::<Result<_>>()?,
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
            tag => return Err(violation(format!("invalid frontend message type {tag}"))),
        };
        if fields.rest.is_empty() { Ok(message) } else { Err(violation("invalid message format")) }
    }
}

/// Reads the fields of a message's body in order.
pub struct Fields<'a> {
    rest: &'a [u8],
}

impl<'a> Fields<'a> {
    pub fn new(body: &'a [u8]) -> Fields<'a> {
        Fields { rest: body }
    }

    pub fn remaining(&self) -> usize {
        self.rest.len()
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn string(&mut self) -> Result<&'a str> {
        if let Some(rest) = self.rest.strip_prefix(&[0]) {
            self.rest = rest;
            return Ok("");
        }
        let length = memchr::memchr(0, self.rest);
        let length = length.ok_or_else(|| violation("invalid string in message"))?;
        let text = &self.bytes(length + 1)?[..length];
        str::from_utf8(text).or_else(|_| utf8(text))
    }

    /// Bytes after their length, or none for a length of -1.
    pub fn value(&mut self) -> Result<Option<&'a [u8]>> {
        match self.u32()? {
            u32::MAX => Ok(None),
            length => self.bytes(length as usize).map(Some),
        }
    }

    fn bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or_else(too_short)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.rest.split_first_chunk().ok_or_else(too_short)?;
        self.rest = rest;
        Ok(*array)
    }

    fn count(&mut self) -> Result<usize> {
        Ok(u16::from_be_bytes(self.array()?).into())
    }

    fn parameters(&mut self) -> Result<Parameters<'a>> {
        let parameters = Parameters { count: self.count()?, bytes: self.rest };
        for _ in 0..parameters.count {
            self.value()?;
        }
        Ok(parameters)
    }

    fn formats(&mut self) -> Result<Formats> {
        let mut formats = Formats::TEXT;
        for _ in 0..self.count()? {
            formats.0.push(self.format()?);
        }
        Ok(formats)
    }

    fn format(&mut self) -> Result<Format> {
        match i16::from_be_bytes(self.array()?) {
            0 => Ok(Format::Text),
            1 => Ok(Format::Binary),
            code => Err(SqlError::new(
                SqlState::INVALID_PARAMETER_VALUE,
                format!("unsupported format code: {code}"),
            )),
        }
    }

    fn target(&mut self) -> Result<Target<'a>> {
        match self.array()? {
            [b'S'] => self.string().map(Target::Statement),
            [b'P'] => self.string().map(Target::Portal),
            [kind] => Err(violation(format!("invalid message subtype {kind}"))),
        }
    }
}

fn too_short() -> SqlError {
    violation("insufficient data left in message")
}

pub fn violation(message: impl Into<String>) -> SqlError {
    SqlError::new(SqlState::PROTOCOL_VIOLATION, message.into())
}
