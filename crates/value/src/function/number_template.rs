//! `to_char` and `to_number`: numbers written and read by a template such as `FM9,990.00`.

use super::define::Table;
use crate::numeric::Rounding;
use crate::{Numeric, Result, SqlError, SqlState};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, _;
        "to_char"(x: numeric, template: text) -> text = Template::parse(template)?.write(x)?;
        "to_char"(x: int4, template: text) -> text = Template::parse(template)?.write(&x.into())?;
        "to_char"(x: int8, template: text) -> text = Template::parse(template)?.write(&x.into())?;
        "to_char"(x: float4, template: text) -> text =
            Template::parse(template)?.write_float(x.into(), f32::DIGITS)?;
        "to_char"(x: float8, template: text) -> text =
            Template::parse(template)?.write_float(x, f64::DIGITS)?;
        "to_number"(s: text, template: text) -> numeric = Template::parse(template)?.read(s)?;
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Piece {
    /// `9`, or `0` if it shows even a leading zero.
    Digit {
        zero: bool,
    },
    Point,
    Comma,
    /// `MI`: a minus sign in this very place.
    Minus,
    /// `L`, which is a space in the C locale.
    Currency,
    Literal(char),
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Sign {
    /// A minus sign or a space, before the first digit.
    #[default]
    Usual,
    /// `S` before or after the digits: plus or minus, next to them.
    Before,
    After,
    /// `PR`.
    Brackets,
    /// `MI` takes care of it.
    Placed,
}

#[derive(Default)]
struct Template {
    pieces: Vec<Piece>,
    sign: Sign,
    /// `FM`: without padding or needless zeros.
    compact: bool,
    /// How many digits precede and follow the point.
    whole: usize,
    fraction: usize,
}

impl Template {
    fn parse(text: &str) -> Result<Self> {
        let (mut template, mut quoted, mut chars) = (Self::default(), false, text.chars());
        let mut after_point = false;
        let refusal = || SqlError::unsupported(format_args!("the number template \"{text}\""));
        while let Some(c) = chars.next() {
            let pair =
                [Some(c), chars.clone().next()].map(|c| c.unwrap_or(' ').to_ascii_uppercase());
            shardline_fiber::step(16);
            match pair {
                ['"', _] => quoted = !quoted,
                ['\\', next] if quoted || next == '"' => {
                    template.pieces.push(Piece::Literal(chars.next().unwrap_or(c)));
                    continue;
                }
                _ if quoted => template.pieces.push(Piece::Literal(c)),
                ['9' | '0', _] if template.sign == Sign::Brackets => {
                    let message = format!("\"{c}\" must be ahead of \"PR\"");
                    return Err(SqlError::new(SqlState::SYNTAX_ERROR, message));
                }
                ['9' | '0' | '.' | 'D', _] if template.sign == Sign::After => return Err(refusal()),
                ['9' | '0', _] => {
                    template.pieces.push(Piece::Digit { zero: c == '0' });
                    *(if after_point { &mut template.fraction } else { &mut template.whole }) += 1;
                }
                ['.' | 'D', _] if after_point => {
                    return Err(SqlError::new(SqlState::SYNTAX_ERROR, "multiple decimal points"));
                }
                ['.' | 'D', _] => {
                    template.pieces.push(Piece::Point);
                    after_point = true;
                }
                [',' | 'G', _] => template.pieces.push(Piece::Comma),
                ['L', _] => template.pieces.push(Piece::Currency),
                ['F', 'M'] => template.compact = true,
                ['P', 'R'] | ['M', 'I'] if template.sign != Sign::Usual => return Err(refusal()),
                ['P', 'R'] => template.sign = Sign::Brackets,
                ['M', 'I'] => {
                    template.sign = Sign::Placed;
                    template.pieces.push(Piece::Minus);
                }
                ['P', 'L']
                | ['S', 'G' | 'P']
                | ['R', 'N']
                | ['T', 'H']
                | ['E', 'E']
                | ['B' | 'C' | 'V', _] => return Err(refusal()),
                ['S', _] if template.sign != Sign::Usual => {
                    return Err(SqlError::new(SqlState::SYNTAX_ERROR, "cannot use \"S\" twice"));
                }
                ['S', _] => {
                    template.sign = if template.whole > 0 { Sign::After } else { Sign::Before }
                }
                _ => template.pieces.push(Piece::Literal(c)),
            }
            if !quoted && matches!(pair, ['F', 'M'] | ['P', 'R'] | ['M', 'I']) {
                chars.next();
            }
        }
        if !text.is_empty() && !(1..=1000).contains(&(template.whole + template.fraction)) {
            return Err(SqlError::unsupported(
                "a number template without digits, or with over 1000,",
            ));
        }
        if template.is_irregular() { Err(refusal()) } else { Ok(template) }
    }

    /// PostgreSQL moves or drops a sign if the point has no digit on one side, and commas after it.
    fn is_irregular(&self) -> bool {
        let Some(point) = self.pieces.iter().position(|it| *it == Piece::Point) else {
            return false;
        };
        let (after, has_closing_sign) =
            (&self.pieces[point + 1..], matches!(self.sign, Sign::After | Sign::Brackets));
        self.whole == 0 && self.sign == Sign::Before
            || self.fraction == 0 && (has_closing_sign || !after.is_empty())
            || after.contains(&Piece::Comma)
    }

    /// Drops the digits after the point that the float's type cannot vouch for.
    fn write_float(mut self, float: f64, reliable_digits: u32) -> Result<String> {
        let whole = format!("{:.0}", float.abs()).len();
        while self.fraction > (reliable_digits as usize).saturating_sub(whole) {
            let last = self.pieces.iter().rposition(|piece| matches!(piece, Piece::Digit { .. }));
            self.pieces.remove(last.unwrap_or_default());
            self.fraction -= 1;
        }
        self.write_rounded(&format!("{float:.*}", self.fraction).parse()?, float.is_sign_negative())
    }

    fn write(&self, number: &Numeric) -> Result<String> {
        let rounded = number.round(self.fraction as i32, Rounding::HalfAwayFromZero)?;
        self.write_rounded(&rounded, rounded.signum() < 0)
    }

    fn write_rounded(&self, rounded: &Numeric, negative: bool) -> Result<String> {
        if !rounded.is_finite() {
            return Err(SqlError::unsupported("to_char of a number that is not finite"));
        }
        let blank = if self.compact { "" } else { " " };
        let plus_or_minus = if negative { "-" } else { "+" };
        let (open, close) = match self.sign {
            Sign::Usual => (if negative { "-" } else { blank }, ""),
            Sign::Before => (plus_or_minus, ""),
            Sign::After => ("", plus_or_minus),
            Sign::Brackets if negative => ("<", ">"),
            Sign::Brackets => (blank, blank),
            Sign::Placed => ("", ""),
        };
        let digits = self.digits(&rounded.abs().to_string());
        let has_point = self.fraction > 0 || digits.iter().all(|digit| *digit == Some('#'));
        let mut digits = digits.into_iter();
        let last =
            self.pieces.iter().rposition(|p| matches!(p, Piece::Digit { .. } | Piece::Point));
        let (mut out, mut begun) = (String::new(), false);
        for (index, &piece) in self.pieces.iter().enumerate() {
            let shown = match piece {
                Piece::Digit { .. } => digits.next().flatten(),
                Piece::Point => has_point.then_some('.'),
                Piece::Comma => begun.then_some(','),
                Piece::Minus => negative.then_some('-'),
                Piece::Currency => Some(' '),
                Piece::Literal(c) => Some(c),
            };
            if matches!(piece, Piece::Digit { .. } | Piece::Point) && shown.is_some() && !begun {
                out.push_str(open);
                begun = true;
            }
            match shown {
                Some(c) => out.push(c),
                None if piece == Piece::Point => {}
                None => out.push_str(blank),
            }
            out.push_str(if Some(index) == last { close } else { "" });
        }
        Ok(out)
    }

    /// What each digit of the template shows of an unsigned, rounded number.
    fn digits(&self, number: &str) -> Vec<Option<char>> {
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        if whole.len() > self.whole {
            return vec![Some('#'); self.whole + self.fraction];
        }
        let digits = format!("{whole:0>width$}{fraction}", width = self.whole);
        let forced = self.pieces.iter().filter(|piece| matches!(piece, Piece::Digit { .. }));
        let needed: Vec<bool> = (digits.chars().zip(forced))
            .map(|(digit, piece)| digit != '0' || *piece == Piece::Digit { zero: true })
            .collect();
        let last_needed = needed.iter().rposition(|&needed| needed).map_or(0, |index| index + 1);
        let end = if self.compact { last_needed.max(self.whole) } else { digits.len() };
        // A lone zero is shown, unless a fraction follows it.
        let units = self.whole.saturating_sub(usize::from(end == self.whole));
        let start = needed.iter().position(|&needed| needed).unwrap_or(units).min(units);
        digits
            .chars()
            .enumerate()
            .map(|(i, digit)| (start..end).contains(&i).then_some(digit))
            .collect()
    }

    /// Each piece takes about one character. As in PostgreSQL, a digit's piece skips one byte of
    /// whatever else it finds.
    fn read(&self, input: &str) -> Result<Option<Numeric>> {
        if self.pieces.is_empty() {
            return Ok(None);
        }
        let mut reader = Reader { input, ..Reader::default() };
        for piece in &self.pieces {
            let Some(next) = reader.peek() else { break };
            match piece {
                Piece::Digit { .. } | Piece::Point => {
                    reader.place(self, *piece != Piece::Point);
                    reader.at += 1;
                }
                Piece::Comma => reader.at += usize::from(next == b',' && !self.compact),
                Piece::Minus if next == b'-' => {
                    reader.sign = Some('-');
                    reader.at += 1;
                }
                Piece::Minus | Piece::Currency if b"0123456789.,+-".contains(&next) => {}
                Piece::Minus | Piece::Currency | Piece::Literal(_) => reader.skip_character(),
            }
        }
        let Reader { sign, digits, .. } = reader;
        let scale = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len()) as i32;
        let number: Numeric = format!("{}{digits}", sign.unwrap_or(' ')).parse()?;
        number.constrain(self.whole as i32 + scale, scale).map(Some)
    }
}

/// What `to_number` has found so far.
#[derive(Default)]
struct Reader<'a> {
    input: &'a str,
    at: usize,
    sign: Option<char>,
    /// With the point.
    digits: String,
}

impl Reader<'_> {
    fn peek(&self) -> Option<u8> {
        self.input.as_bytes().get(self.at).copied()
    }

    fn skip_character(&mut self) {
        let character = self.input.get(self.at..).and_then(|rest| rest.chars().next());
        self.at += character.map_or(1, char::len_utf8);
    }

    fn has_digit(&self) -> bool {
        !matches!(&*self.digits, "" | ".")
    }

    /// Reads for a digit or the point, with any sign beside it, and stops at the last byte used.
    fn place(&mut self, template: &Template, is_digit: bool) -> Option<()> {
        let as_sign = |byte: u8| matches!(byte, b'+' | b'-').then_some(char::from(byte));
        let is_anchored = matches!(template.sign, Sign::Before | Sign::After);
        let has_point = template.pieces.contains(&Piece::Point);
        self.at += usize::from(self.peek()? == b' ');
        if is_digit && self.sign.is_none() && !self.has_digit() {
            let is_bracket = self.peek()? == b'<' && template.sign == Sign::Brackets;
            self.sign = if is_bracket { Some('-') } else { as_sign(self.peek()?) };
            self.at += usize::from(self.sign.is_some());
        }
        let (next, fraction) = (self.peek()?, self.digits.split_once('.').map(|it| it.1.len()));
        if next.is_ascii_digit() && fraction == Some(template.fraction) {
            return None;
        }
        let is_taken = next.is_ascii_digit() || next == b'.' && has_point && fraction.is_none();
        self.digits.extend(is_taken.then_some(char::from(next)));
        if self.sign.is_none() && self.has_digit() {
            if is_taken && is_anchored {
                self.sign = as_sign(*self.input.as_bytes().get(self.at + 1)?);
                self.at += usize::from(self.sign.is_some());
            } else if !is_taken && template.sign == Sign::Placed {
                self.sign = as_sign(next);
            }
        }
        Some(())
    }
}
