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

    /// Each piece of the template takes at most one character.
    fn read(&self, input: &str) -> Result<Option<Numeric>> {
        if self.pieces.is_empty() {
            return Ok(None);
        }
        let is_data = |c: &char| matches!(c, '0'..='9' | '.' | ',' | '+' | '-');
        let (mut chars, mut digits) = (input.chars().peekable(), String::new());
        let mut negative = false;
        for piece in &self.pieces {
            match piece {
                Piece::Digit { .. } | Piece::Point => {
                    chars.next_if_eq(&' ');
                    if digits.is_empty() {
                        negative |= chars
                            .next_if(|c| *c == '-' || *c == '<' && self.sign == Sign::Brackets)
                            .is_some();
                        chars.next_if_eq(&'+');
                    }
                    let is_point = |c| c == '.' && self.pieces.contains(&Piece::Point);
                    let wanted =
                        |&c: &char| c.is_ascii_digit() || is_point(c) && !digits.contains('.');
                    let seen = chars.next();
                    let next = seen.filter(wanted);
                    digits.extend(next);
                    negative |= match self.sign {
                        Sign::Before | Sign::After => next.is_some() && chars.peek() == Some(&'-'),
                        Sign::Placed => seen == Some('-'),
                        Sign::Usual | Sign::Brackets => false,
                    };
                }
                Piece::Comma => drop(chars.next_if_eq(&',')),
                Piece::Minus => {
                    negative |= chars.next_if(|c| *c == '-' || !is_data(c)) == Some('-')
                }
                Piece::Currency => drop(chars.next_if(|c| !is_data(c))),
                Piece::Literal(_) => drop(chars.next()),
            }
        }
        let number: Numeric = format!("{}{digits}", if negative { '-' } else { ' ' }).parse()?;
        let scale = number.scale().min(self.fraction as i32);
        let precision = self.whole as i32 + scale;
        number.round(scale, Rounding::TowardZero)?.constrain(precision, scale).map(Some)
    }
}
