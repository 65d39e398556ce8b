//! The text and CSV formats of `COPY`, a row at a time.
//!
//! A client may cut its data into messages anywhere, even inside a character or a quoted field. The
//! [`Decoder`] keeps the unfinished row, and looks at each byte once however small the pieces are.

use serde::{Deserialize, Serialize};

use crate::{Context, Encoding, Result, SqlError, SqlState, Value};

/// Bounds what a client can make a node hold by never ending a row.
const MAX_ROW_LENGTH: usize = 256 << 20;

/// On a line of its own, this ends the data.
const END_MARKER: &[u8] = b"\\.";

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The control characters that the text format writes as a backslash and a letter.
const ESCAPES: [(u8, u8); 6] =
    [(8, b'b'), (b'\t', b't'), (b'\n', b'n'), (11, b'v'), (12, b'f'), (b'\r', b'r')];

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Format {
    Text,
    Csv,
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Options {
    pub format: Format,
    pub delimiter: u8,
    /// The unquoted field that means NULL.
    pub null: String,
    /// For CSV.
    pub quote: u8,
    /// For CSV: what precedes a quote inside quotes.
    pub escape: u8,
    /// The first line names the columns. A decoder skips it; writing it is up to the caller.
    pub header: bool,
    /// Unless it is the client's.
    #[serde(skip)]
    pub encoding: Option<Encoding>,
}

/// What a column of CSV data takes for NULL, of the fields that spell [`Options::null`].
#[derive(Clone, Copy)]
pub struct Nulls {
    pub quoted: bool,
    pub unquoted: bool,
}

impl Options {
    pub fn text() -> Self {
        Self { format: Format::Text, delimiter: b'\t', null: "\\N".into(), ..Self::csv() }
    }

    pub fn csv() -> Self {
        let null = String::new();
        Self {
            format: Format::Csv,
            delimiter: b',',
            null,
            quote: b'"',
            escape: b'"',
            header: false,
            encoding: None,
        }
    }

    /// Refuses options with which the data would be ambiguous.
    pub fn validate(&self) -> Result<()> {
        let csv = self.format == Format::Csv;
        let invalid = |message: &str| Err(SqlError::invalid_parameter(message));
        let conflict = |message| Err(SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, message));
        if matches!(self.delimiter, b'\n' | b'\r') {
            invalid("COPY delimiter cannot be newline or carriage return")
        } else if self.null.contains(['\n', '\r']) {
            invalid("COPY null representation cannot use newline or carriage return")
        } else if !csv && matches!(self.delimiter, b'\\' | b'.' | b'a'..=b'z' | b'0'..=b'9') {
            invalid(&format!("COPY delimiter cannot be \"{}\"", char::from(self.delimiter)))
        } else if csv && self.delimiter == self.quote {
            invalid("COPY delimiter and quote must be different")
        } else if self.null.as_bytes().contains(&self.delimiter) {
            conflict("COPY delimiter must not appear in the NULL specification")
        } else if csv && self.null.as_bytes().contains(&self.quote) {
            conflict("CSV quote character must not appear in the NULL specification")
        } else {
            Ok(())
        }
    }

    /// Appends a row and its newline.
    pub fn write_row(&self, row: &[Value], context: &Context, out: &mut Vec<u8>) -> Result<()> {
        let start = out.len();
        for (index, value) in row.iter().enumerate() {
            out.extend((index > 0).then_some(self.delimiter));
            if value.is_null() {
                out.extend_from_slice(self.null.as_bytes());
                continue;
            }
            let field = out.len();
            value.write_text(context, out);
            match self.format {
                Format::Text if self.is_plain(&out[field..]) => {}
                Format::Text => self.write_escaped(&out.split_off(field), out),
                Format::Csv => self.write_quoted(&out.split_off(field), row.len() == 1, out),
            }
        }
        out.push(b'\n');
        self.encoding.unwrap_or(context.encoding).encode_from(start, out)
    }

    /// Whether it surely needs no escapes. It looks at every byte, which lets it take many at once.
    fn is_plain(&self, field: &[u8]) -> bool {
        let is_special = |byte: u8| (byte < b' ') | (byte == b'\\') | (byte == self.delimiter);
        !field.iter().fold(false, |found, &byte| found | is_special(byte))
    }

    fn write_escaped(&self, field: &[u8], out: &mut Vec<u8>) {
        for &byte in field {
            match ESCAPES.iter().find(|&&(control, _)| control == byte) {
                Some(&(_, letter)) => out.extend([b'\\', letter]),
                None if byte == b'\\' || byte == self.delimiter => out.extend([b'\\', byte]),
                None => out.push(byte),
            }
        }
    }

    fn write_quoted(&self, field: &[u8], alone: bool, out: &mut Vec<u8>) {
        let special = |byte: &u8| [self.delimiter, self.quote, b'\n', b'\r'].contains(byte);
        let mistakable = field == self.null.as_bytes()
            || alone && field == END_MARKER
            || field.starts_with(BYTE_ORDER_MARK);
        if !mistakable && !field.iter().any(special) {
            return out.extend_from_slice(field);
        }
        out.push(self.quote);
        for &byte in field {
            out.extend((byte == self.quote || byte == self.escape).then_some(self.escape));
            out.push(byte);
        }
        out.push(self.quote);
    }

    /// Takes a field of the text format, leaving the delimiter after it.
    fn take_escaped(&self, line: &mut &[u8]) -> Result<Vec<u8>> {
        let mut field = Vec::new();
        loop {
            let plain = memchr::memchr2(self.delimiter, b'\\', line).unwrap_or(line.len());
            field.extend_from_slice(&line[..plain]);
            *line = &line[plain..];
            let (byte, length) = match **line {
                [b'\\', b'0'..=b'7', ..] => number(&line[1..], 8, 3),
                [b'\\', b'x', digit, ..] if digit.is_ascii_hexdigit() => {
                    let (byte, digits) = number(&line[2..], 16, 2);
                    (byte, digits + 1)
                }
                [b'\\', b'.', ..] => return Err(malformed("end-of-copy marker corrupt")),
                [b'\\', byte, ..] => {
                    (ESCAPES.iter().find(|e| e.1 == byte).map_or(byte, |e| e.0), 1)
                }
                _ => return Ok(field),
            };
            field.push(byte);
            *line = &line[1 + length..];
        }
    }

    /// Takes a CSV field, leaving the delimiter after it. Quotes may open and close anywhere.
    fn take_quoted(&self, line: &mut &[u8]) -> Result<Vec<u8>> {
        let (mut field, mut quoted) = (Vec::new(), false);
        loop {
            let mut length = 1;
            match **line {
                [] if quoted => return Err(malformed("unterminated CSV quoted field")),
                [] => return Ok(field),
                [byte, ..] if !quoted && byte == self.delimiter => return Ok(field),
                [byte, next, ..]
                    if quoted && byte == self.escape && (next == self.quote || next == byte) =>
                {
                    field.push(next);
                    length = 2;
                }
                [byte, ..] if byte == self.quote => quoted = !quoted,
                [byte, ..] => field.push(byte),
            }
            *line = &line[length..];
        }
    }

    fn split(&self, line: &[u8], nulls: &[Nulls]) -> Result<Vec<Option<String>>> {
        let decoded = self.encoding.unwrap_or_default().decode(line)?;
        let (mut line, mut fields) = (decoded.as_bytes(), Vec::new());
        loop {
            let start = line;
            let field = match self.format {
                Format::Text => self.take_escaped(&mut line)?,
                Format::Csv => self.take_quoted(&mut line)?,
            };
            let written = &start[..start.len() - line.len()];
            Encoding::Utf8.decode(&field)?;
            let text = String::from_utf8(field).ok();
            let nulls = nulls.get(fields.len()).unwrap_or(&Nulls { quoted: false, unquoted: true });
            let is_null = match written == self.null.as_bytes() {
                true => nulls.unquoted,
                false => nulls.quoted && text.as_ref() == Some(&self.null),
            };
            fields.push(text.filter(|_| !is_null));
            if line.split_off_first().is_none() {
                return Ok(fields);
            }
        }
    }
}

/// The byte that up to `most` leading digits spell, and how many there were.
fn number(text: &[u8], radix: u32, most: usize) -> (u8, usize) {
    let digits = text.iter().take(most).map_while(|&byte| char::from(byte).to_digit(radix));
    let (value, count) =
        digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1));
    (value as u8, count)
}

fn malformed(message: &str) -> SqlError {
    SqlError::new(SqlState::BAD_COPY_FILE_FORMAT, message)
}

fn check_header(fields: &[Option<String>], names: &[String]) -> Result<()> {
    let (given, expected) = (fields.len(), names.len());
    if given != expected {
        let counts = format!("got {given}, expected {expected}");
        return Err(malformed(&format!("wrong number of fields in header line: {counts}")));
    }
    match fields.iter().zip(names).zip(1..).find(|((field, name), _)| field.as_ref() != Some(name))
    {
        Some(((field, name), number)) => Err(malformed(&format!(
            "column name mismatch in header line field {number}: got \"{}\", expected \"{name}\"",
            field.as_deref().unwrap_or_default()
        ))),
        None => Ok(()),
    }
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum LineEnd {
    Lf,
    Cr,
    CrLf,
}

/// Turns a stream of bytes into rows of fields.
pub struct Decoder {
    options: Options,
    buffer: Vec<u8>,
    /// Where the next row starts, and how far its end has been sought.
    start: usize,
    scanned: usize,
    /// At `scanned`: whether a CSV quote is open, and whether the byte there is escaped.
    quoted: bool,
    escaped: bool,
    line: u64,
    /// That of the first line, which all must have. Any other is more likely data that lacks its escape.
    line_end: Option<LineEnd>,
    /// The names that the header must have, if it is checked.
    names: Option<Vec<String>>,
    nulls: Vec<Nulls>,
    finished: bool,
    saw_end_marker: bool,
}

impl Decoder {
    pub fn new(options: Options) -> Self {
        Self {
            options,
            buffer: Vec::new(),
            start: 0,
            scanned: 0,
            quoted: false,
            escaped: false,
            line: 0,
            line_end: None,
            names: None,
            nulls: Vec::new(),
            finished: false,
            saw_end_marker: false,
        }
    }

    /// For `HEADER MATCH`.
    pub fn expect_header(&mut self, names: Vec<String>) {
        self.names = Some(names);
    }

    /// For `FORCE_NULL` and `FORCE_NOT_NULL`, column by column.
    pub fn force_nulls(&mut self, nulls: Vec<Nulls>) {
        self.nulls = nulls;
    }

    pub fn feed(&mut self, data: &[u8]) {
        if !self.saw_end_marker {
            self.buffer.drain(..self.start);
            (self.start, self.scanned) = (0, self.scanned - self.start);
            self.buffer.extend_from_slice(data);
        }
    }

    /// No more data will come, so a last line without a newline is a row too.
    pub fn finish(&mut self) {
        self.finished = true;
    }

    /// The number of the row last returned or refused, counting the header, for error messages.
    pub fn line(&self) -> u64 {
        self.line
    }

    /// The next whole row, with `None` for each NULL; or `None` until more is fed.
    pub fn next_row(&mut self) -> Result<Option<Vec<Option<String>>>> {
        while !self.saw_end_marker {
            let end = match self.find_newline().inspect_err(|_| self.line += 1)? {
                Some(newline) => newline,
                // A last backslash escapes nothing, and is dropped.
                None if self.finished && self.start < self.buffer.len() => {
                    self.buffer.len() - usize::from(self.has_open_escape())
                }
                None if self.buffer.len() - self.start <= MAX_ROW_LENGTH => break,
                None => {
                    let message = "a row of COPY data is too long";
                    return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
                }
            };
            let line = &self.buffer[self.start..end];
            // A spreadsheet writes one, which PostgreSQL would take for a part of the first field.
            let may_have_mark = self.line == 0
                && self.options.format == Format::Csv
                && self.options.encoding.unwrap_or_default() == Encoding::Utf8;
            let line = line.strip_prefix(BYTE_ORDER_MARK).filter(|_| may_have_mark).unwrap_or(line);
            self.start = self.scanned;
            self.line += 1;
            // In CSV it could be a value, and is the marker only if a line's end follows.
            let is_ended = end < self.scanned || self.options.format == Format::Text;
            self.saw_end_marker = line == END_MARKER && is_ended;
            let is_header = self.options.header && self.line == 1;
            if !self.saw_end_marker && !is_header {
                return self.options.split(line, &self.nulls).map(Some);
            }
            if let Some(names) = self.names.take() {
                check_header(&self.options.split(line, &[])?, &names)?;
            }
        }
        if self.finished && self.names.is_some() {
            return Err(malformed("the data is empty, and so lacks its header line"));
        }
        Ok(None)
    }

    fn has_open_escape(&self) -> bool {
        self.escaped && self.options.format == Format::Text
    }

    /// Scans past the next end of a line that is not data, and says where that starts.
    fn find_newline(&mut self) -> Result<Option<usize>> {
        let Options { format, quote, escape, .. } = self.options;
        while let Some(&byte) = self.buffer.get(self.scanned) {
            self.scanned += 1;
            match (std::mem::take(&mut self.escaped), format) {
                (true, _) => {}
                _ if matches!(byte, b'\n' | b'\r') && !self.quoted => {
                    self.scanned -= 1;
                    return self.take_line_end();
                }
                (_, Format::Text) => self.escaped = byte == b'\\',
                (_, Format::Csv) if byte == quote => self.quoted = !self.quoted,
                (_, Format::Csv) => self.escaped = self.quoted && byte == escape,
            }
        }
        Ok(None)
    }

    fn take_line_end(&mut self) -> Result<Option<usize>> {
        let start = self.scanned;
        let found = match self.buffer[start..] {
            [b'\n', ..] => LineEnd::Lf,
            _ if self.line_end == Some(LineEnd::Cr) => LineEnd::Cr,
            [_, b'\n', ..] => LineEnd::CrLf,
            [_] if !self.finished => return Ok(None),
            _ => LineEnd::Cr,
        };
        if *self.line_end.get_or_insert(found) != found {
            let how = if self.options.format == Format::Csv { "unquoted" } else { "literal" };
            let what = if found == LineEnd::Lf { "newline" } else { "carriage return" };
            return Err(malformed(&format!("{how} {what} found in data")));
        }
        self.scanned += if found == LineEnd::CrLf { 2 } else { 1 };
        Ok(Some(start))
    }
}
