//! The character sets in which a client can send and receive text. All is stored as UTF-8.

use std::borrow::Cow;

use encoding_rs::{ISO_8859_15, WINDOWS_1252, mem};

use crate::{Context, Result, SqlError, SqlState, Value, utf8};

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub enum Encoding {
    #[default]
    Utf8,
    Latin1,
    Latin9,
    Win1252,
}

impl Encoding {
    pub fn named(name: &str) -> Option<Encoding> {
        let name = name.replace(|c: char| !c.is_ascii_alphanumeric(), "").to_ascii_lowercase();
        Some(match name.as_str() {
            "utf8" | "unicode" | "sqlascii" => Encoding::Utf8,
            "latin1" | "iso88591" => Encoding::Latin1,
            "latin9" | "iso885915" => Encoding::Latin9,
            "win1252" | "windows1252" => Encoding::Win1252,
            _ => return None,
        })
    }

    pub fn name(self) -> &'static str {
        match self {
            Encoding::Utf8 => "UTF8",
            Encoding::Latin1 => "LATIN1",
            Encoding::Latin9 => "LATIN9",
            Encoding::Win1252 => "WIN1252",
        }
    }

    #[inline]
    pub fn decode(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        match self {
            Encoding::Utf8 => utf8(bytes).map(Cow::Borrowed),
            _ => self.decode_single_bytes(bytes),
        }
    }

    fn decode_single_bytes(self, bytes: &[u8]) -> Result<Cow<'_, str>> {
        let text = match self.table() {
            Some(table) => table.decode_without_bom_handling(bytes).0,
            None => mem::decode_latin1(bytes),
        };
        utf8(text.as_bytes())?;
        match text.chars().find(|&it| self.leaves_undefined(it)) {
            Some(lacking) => Err(untranslatable(&[lacking as u8], self, Encoding::Utf8)),
            None => Ok(text),
        }
    }

    pub fn encode(self, text: &str) -> Result<Cow<'_, [u8]>> {
        self.try_encode(text).ok_or_else(|| {
            let mut each = text.split_inclusive(|_| true);
            let lacking = each.find(|it| self.try_encode(it).is_none()).unwrap_or_default();
            untranslatable(lacking.as_bytes(), Encoding::Utf8, self)
        })
    }

    /// Fails if one of these could not be sent.
    pub fn check<'a>(self, mut values: impl Iterator<Item = &'a Value>) -> Result<()> {
        values.try_for_each(|value| self.encode(&value.to_text(&Context::default())).map(drop))
    }

    /// With a question mark for each character that it lacks, as an error's own text must be sent.
    pub fn encode_lossy(self, text: &str) -> Cow<'_, [u8]> {
        let byte = |one: &str| self.try_encode(one).map_or(b'?', |it| it[0]);
        self.try_encode(text).unwrap_or_else(|| text.split_inclusive(|_| true).map(byte).collect())
    }

    /// Encodes the UTF-8 at the end of a buffer, from `start` on.
    #[inline]
    pub fn encode_from(self, start: usize, out: &mut Vec<u8>) -> Result<()> {
        if self != Encoding::Utf8 && !out[start..].is_ascii() {
            let text = out.split_off(start);
            out.extend_from_slice(&self.encode(utf8(&text)?)?);
        }
        Ok(())
    }

    fn try_encode(self, text: &str) -> Option<Cow<'_, [u8]>> {
        match self.table() {
            _ if self == Encoding::Utf8 => Some(text.as_bytes().into()),
            _ if text.chars().any(|it| self.leaves_undefined(it)) => None,
            Some(table) => Some(table.encode(text)).filter(|it| !it.2).map(|it| it.0),
            None => mem::is_str_latin1(text).then(|| mem::encode_latin1_lossy(text)),
        }
    }

    fn table(self) -> Option<&'static encoding_rs::Encoding> {
        match self {
            Encoding::Latin9 => Some(ISO_8859_15),
            Encoding::Win1252 => Some(WINDOWS_1252),
            Encoding::Utf8 | Encoding::Latin1 => None,
        }
    }

    /// Browsers, and so the library, fill the five gaps of Windows-1252 with control characters.
    fn leaves_undefined(self, character: char) -> bool {
        self == Encoding::Win1252 && ('\u{80}'..'\u{a0}').contains(&character)
    }
}

fn untranslatable(bytes: &[u8], from: Encoding, to: Encoding) -> SqlError {
    let shown = Vec::from_iter(bytes.iter().map(|byte| format!("{byte:#04x}"))).join(" ");
    let (from, to) = (from.name(), to.name());
    let message = format!(
        "character with byte sequence {shown} in encoding \"{from}\" has no equivalent in encoding \"{to}\""
    );
    SqlError::new(SqlState::UNTRANSLATABLE_CHARACTER, message)
}
