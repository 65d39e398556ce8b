//! The bytes that a client has sent and that have yet to be handled.

use std::ops::{Deref, Range};
use std::rc::Rc;

use crate::working_set::Part;

#[derive(Default)]
pub struct Input {
    /// Shared with the message in hand, if there is one.
    buffer: Rc<Vec<u8>>,
    start: usize,
}

/// The body of a message, where it was received. Unlike `Bytes`, it takes no atomic operation.
#[derive(Default)]
pub struct Body(Option<(Rc<Vec<u8>>, Range<usize>)>);

impl Input {
    #[inline]
    pub fn extend(&mut self, bytes: &[u8]) {
        let Some(buffer) = Rc::get_mut(&mut self.buffer) else { return self.move_out(bytes) };
        if self.start == buffer.len() {
            buffer.clear();
            self.start = 0;
        } else if self.start > buffer.len() / 2 {
            buffer.drain(..std::mem::take(&mut self.start));
        }
        buffer.extend_from_slice(bytes);
    }

    pub fn part(&self) -> Part {
        Part::of(&self.buffer[..])
    }

    /// Goes on in a buffer of just its own size, with some more bytes.
    pub fn move_out(&mut self, more: &[u8]) {
        *self = Input { buffer: Rc::new([&self[..], more].concat()), start: 0 };
    }

    /// Takes a message that has arrived whole.
    #[inline(always)]
    pub fn take(&mut self, header_length: usize, length: usize) -> Body {
        self.start += header_length + length;
        Body((length > 0).then(|| (self.buffer.clone(), self.start - length..self.start)))
    }
}

impl Body {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |(_, range)| range.end - range.start)
    }
}

impl From<Vec<u8>> for Body {
    fn from(bytes: Vec<u8>) -> Body {
        let all = 0..bytes.len();
        Body(Some((Rc::new(bytes), all)))
    }
}

impl Deref for Input {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        &self.buffer[self.start..]
    }
}

impl Deref for Body {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |(buffer, range)| &buffer[range.clone()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_outlasts_what_arrives_after_it() {
        let mut input = Input::default();
        input.extend(b"1first2se");
        let first = input.take(1, 5);
        input.extend(b"cond3");
        assert_eq!((&first[..], &input.take(1, 6)[..]), (&b"first"[..], &b"second"[..]));
        input.extend(b"third");
        assert_eq!((&input[..], input.buffer.len()), (&b"3third"[..], 6));
    }
}
