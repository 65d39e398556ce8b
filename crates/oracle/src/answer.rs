//! What a server said to a statement, in a form that can be compared.

use std::error::Error;
use std::fmt;
use std::io::Write;

use bytes::BytesMut;
use postgres::fallible_iterator::FallibleIterator;
use postgres::types::{Format, FromSql, IsNull, Kind, ToSql, Type, to_sql_checked};
use postgres::{Client, SimpleQueryMessage};

#[derive(Clone, Debug, Default, Eq, PartialEq)]
pub struct Answer {
    /// Their names; through the extended protocol, their types too.
    pub columns: Option<Vec<String>>,
    pub rows: Vec<Vec<Option<String>>>,
    /// The number in the command tag.
    pub count: u64,
}

/// An error from the server; or, with no code, the loss of the connection.
#[derive(Clone, Debug)]
pub struct Refusal {
    pub code: String,
    pub message: String,
    pub detail: String,
}

impl Answer {
    /// By the simple protocol. With several statements, the answer is the last one's.
    pub fn simple(client: &mut Client, sql: &str) -> Result<Self, Refusal> {
        let (mut answer, mut last) = (Self::default(), Self::default());
        for message in client.simple_query(sql)? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    answer.columns =
                        Some(columns.iter().map(|column| column.name().into()).collect());
                }
                SimpleQueryMessage::Row(row) => {
                    answer.rows.push((0..row.len()).map(|i| row.get(i).map(Into::into)).collect());
                }
                SimpleQueryMessage::CommandComplete(count) => {
                    last = Self { count, ..std::mem::take(&mut answer) };
                }
                _ => {}
            }
        }
        Ok(last)
    }

    /// By the extended protocol, with parameters in text and results in binary.
    pub fn extended(
        client: &mut Client,
        sql: &str,
        parameters: &[String],
    ) -> Result<Self, Refusal> {
        let statement = client.prepare(sql)?;
        let columns = statement.columns().iter().map(|c| format!("{} {}", c.name(), c.type_()));
        let mut answer = Self { columns: Some(columns.collect()), ..Self::default() };
        let mut rows = client.query_raw(&statement, parameters.iter().cloned().map(Untyped))?;
        while let Some(row) = rows.next()? {
            let field = |i| row.get::<_, Option<Untyped>>(i).map(|field| field.0);
            answer.rows.push((0..row.len()).map(field).collect());
        }
        answer.count = rows.rows_affected().unwrap_or(0);
        Ok(answer)
    }

    /// For a `COPY FROM STDIN`.
    pub fn copy(client: &mut Client, sql: &str, input: &str) -> Result<Self, Refusal> {
        let mut writer = client.copy_in(sql)?;
        writer.write_all(input.as_bytes()).expect("a short input is only buffered");
        Ok(Self { count: writer.finish()?, ..Self::default() })
    }

    pub fn sorted(mut self) -> Self {
        self.rows.sort();
        self
    }
}

impl From<postgres::Error> for Refusal {
    fn from(error: postgres::Error) -> Self {
        match error.as_db_error() {
            Some(error) => Self {
                code: error.code().code().into(),
                message: error.message().into(),
                detail: error.detail().unwrap_or_default().into(),
            },
            None => Self { code: String::new(), message: error.to_string(), detail: String::new() },
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.code, self.message)
    }
}

impl Error for Refusal {}

/// A parameter as text, or a result as its escaped bytes, whatever its type.
#[derive(Debug)]
struct Untyped(String);

type Conversion<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// Rows and arrays carry the OIDs of their parts' types, and a user's type has another on each server.
fn hide_user_oids(of: &Type, raw: &mut [u8]) {
    let word = |raw: &[u8], at: usize| i32::from_be_bytes(std::array::from_fn(|i| raw[at + i]));
    let hide = |part: &Type, oid: &mut [u8]| {
        if Type::from_oid(part.oid()).is_none() {
            oid[..4].fill(0);
        }
    };
    // A value after its length. Gives where it ends.
    let pass = |part: &Type, raw: &mut [u8], at: usize| {
        let end = at + 4 + word(raw, at).max(0) as usize;
        if end > at + 4 {
            hide_user_oids(part, &mut raw[at + 4..end]);
        }
        end
    };
    match of.kind() {
        Kind::Composite(fields) => {
            fields.iter().fold(4, |at, field| {
                hide(field.type_(), &mut raw[at..]);
                pass(field.type_(), raw, at + 4)
            });
        }
        Kind::Array(element) => {
            hide(element, &mut raw[8..]);
            let mut at = 12 + 8 * word(raw, 0) as usize;
            while at < raw.len() {
                at = pass(element, raw, at);
            }
        }
        _ => {}
    }
}

impl FromSql<'_> for Untyped {
    fn from_sql(of: &Type, raw: &[u8]) -> Conversion<Self> {
        let mut raw = raw.to_vec();
        hide_user_oids(of, &mut raw);
        Ok(Self(raw.escape_ascii().to_string()))
    }

    fn accepts(_: &Type) -> bool {
        true
    }
}

impl ToSql for Untyped {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Conversion<IsNull> {
        out.extend_from_slice(self.0.as_bytes());
        Ok(IsNull::No)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}
