//! A client that sends exactly the messages that it is told to, and shows the answers as text.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

/// Far longer than any answer should take, even on a busy machine.
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Wire {
    pub stream: TcpStream,
    /// The body of BackendKeyData.
    pub key: Vec<u8>,
}

impl Wire {
    pub fn open(port: u16) -> Wire {
        Wire::on(TcpStream::connect(("127.0.0.1", port)).unwrap())
    }

    pub fn on(stream: TcpStream) -> Wire {
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.set_nodelay(true).unwrap();
        Wire { stream, key: Vec::new() }
    }

    pub fn log_in(port: u16) -> Wire {
        let mut wire = Wire::open(port);
        wire.send(&with_length(b"\0\x03\0\0user\0shardline\0\0"));
        while wire.receive().unwrap() != "Ready I" {}
        wire
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).unwrap();
    }

    pub fn receive(&mut self) -> io::Result<String> {
        let mut header = [0; 5];
        self.stream.read_exact(&mut header)?;
        let [tag, length @ ..] = header;
        let mut body = vec![0; u32::from_be_bytes(length) as usize - 4];
        self.stream.read_exact(&mut body)?;
        if tag == b'K' {
            self.key = body.clone();
        }
        // It may come at any time to a client that has sent much.
        let is_probe = tag == b'S' && !self.key.is_empty() && body.starts_with(b"server_encoding");
        if is_probe { self.receive() } else { Ok(show(tag, Body(&body))) }
    }

    pub fn receive_until_ready(&mut self) -> Vec<String> {
        let mut answers: Vec<String> = Vec::new();
        while answers.last().is_none_or(|it| !it.starts_with("Ready")) {
            answers.push(self.receive().unwrap());
        }
        answers
    }
}

pub fn with_length(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

/// Encodes one of these lines. A name of `_` is the unnamed statement or portal.
///
/// ```text
/// Query SQL                          Describe S|P NAME     CopyData TEXT, with \n, \r and \t
/// Parse NAME [OID..] : SQL           Close S|P NAME        CopyDone
/// Bind PORTAL NAME [VALUE|NULL..]    Execute PORTAL [ROWS] CopyFail
/// BindForBinary, like Bind           Flush                 Sync
/// ```
pub fn encode(line: &str) -> Vec<u8> {
    let (verb, rest) = line.split_once(' ').unwrap_or((line, ""));
    let (head, sql) = rest.split_once(" : ").unwrap_or((rest, ""));
    let words: Vec<&str> = head.split_whitespace().collect();
    let string = |text: &str| [text.as_bytes(), b"\0"].concat();
    let name = |number: usize| string(words[number].trim_start_matches('_'));
    let int32 = |word: &str| word.parse::<u32>().unwrap().to_be_bytes().to_vec();
    let list = |items: Vec<Vec<u8>>| [(items.len() as u16).to_be_bytes().to_vec(), items.concat()];
    let value = |word: &&str| match *word {
        "NULL" => vec![0xFF; 4],
        _ => [&(word.len() as u32).to_be_bytes(), word.as_bytes()].concat(),
    };
    let (tag, fields) = match verb {
        "Query" => (b'Q', vec![string(rest)]),
        "Parse" => {
            let types = list(words[1..].iter().map(|oid| int32(oid)).collect());
            (b'P', vec![name(0), string(sql), types.concat()])
        }
        "Bind" | "BindForBinary" => {
            let values = list(words[2..].iter().map(value).collect());
            let results = vec![0, 1, 0, u8::from(verb != "Bind")];
            (b'B', vec![name(0), name(1), vec![0, 0], values.concat(), results])
        }
        "Describe" => (b'D', vec![words[0].into(), name(1)]),
        "Close" => (b'C', vec![words[0].into(), name(1)]),
        "Execute" => (b'E', vec![name(0), int32(words.get(1).unwrap_or(&"0"))]),
        "Flush" => (b'H', vec![]),
        "Sync" => (b'S', vec![]),
        "CopyData" => {
            let data = rest.replace("\\n", "\n").replace("\\r", "\r").replace("\\t", "\t");
            (b'd', vec![data.into()])
        }
        "CopyDone" => (b'c', vec![]),
        "CopyFail" => (b'f', vec![string("the client changed its mind")]),
        _ => panic!("unknown message: {line}"),
    };
    [vec![tag], with_length(&fields.concat())].concat()
}

struct Body<'a>(&'a [u8]);

impl Body<'_> {
    fn int(&mut self, size: usize) -> usize {
        self.0.split_off(..size).unwrap().iter().fold(0, |sum, &byte| sum << 8 | usize::from(byte))
    }

    fn text(&mut self, length: usize) -> String {
        self.0.split_off(..length).unwrap().escape_ascii().to_string()
    }

    fn string(&mut self) -> String {
        let text = self.text(self.0.iter().position(|&byte| byte == 0).unwrap());
        self.int(1);
        text
    }

    fn list(&mut self, item: fn(&mut Self) -> String) -> String {
        (0..self.int(2)).map(|_| item(self)).collect::<Vec<_>>().join(" ")
    }

    fn column(&mut self) -> String {
        let (name, _source, oid) = (self.string(), self.int(6), self.int(4));
        let (_size, format) = (self.int(6), self.int(2));
        format!("{name}:{oid}{}", ["", ":binary"][format])
    }

    fn value(&mut self) -> String {
        match self.int(4) {
            0xFFFF_FFFF => "NULL".into(),
            length => self.text(length),
        }
    }

    /// The severity and the SQLSTATE. The wording is free to differ from PostgreSQL's.
    fn report(&mut self) -> String {
        let fields = std::iter::from_fn(|| Some(self.string()).filter(|field| !field.is_empty()));
        let shown = fields.filter_map(|field| Some(field.strip_prefix(['S', 'C'])?.to_owned()));
        shown.collect::<Vec<_>>().join(" ")
    }
}

fn show(tag: u8, mut body: Body) -> String {
    let line = match tag {
        b'1' => "ParseComplete".into(),
        b'2' => "BindComplete".into(),
        b'3' => "CloseComplete".into(),
        b'C' => body.string(),
        b'D' => format!("Row {}", body.list(Body::value)),
        b'E' | b'N' => body.report(),
        b'G' => "CopyIn".into(),
        b'H' => "CopyOut".into(),
        b'I' => "EmptyQuery".into(),
        b'S' => format!("Parameter {}={}", body.string(), body.string()),
        b'T' => format!("Columns {}", body.list(Body::column)),
        b'Z' => format!("Ready {}", body.text(1)),
        b'c' => "CopyDone".into(),
        b'd' => format!("CopyData {}", body.text(body.0.len())),
        b'n' => "NoData".into(),
        b's' => "PortalSuspended".into(),
        b't' => format!("Parameters {}", body.list(|body| body.int(4).to_string())),
        _ => format!("Message {}", char::from(tag)),
    };
    line.trim_end().to_owned()
}
