//! `inet` and `cidr`: an IP address with the length of its network's prefix.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, SqlState, Type};

/// The address families, as PostgreSQL sends them.
const IPV4: u8 = 2;
const IPV6: u8 = 3;

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Inet {
    /// Big-endian. Bytes, because a `u128` would make every `Value` larger.
    address: [u8; 16],
    pub(crate) prefix: u8,
    pub(crate) is_v6: bool,
    /// A `cidr` is always written with its prefix.
    pub(crate) is_cidr: bool,
}

impl Inet {
    pub(crate) fn parse(text: &str, of: Type) -> Result<Self> {
        let is_cidr = of.base() == Type::CIDR;
        let inet = Self::read(text, is_cidr).ok_or_else(|| SqlError::invalid_syntax(of, text))?;
        if is_cidr && inet != inet.network() {
            let message = format!("invalid cidr value: \"{text}\"");
            return Err(SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
                .with_detail("Value has bits set to right of mask."));
        }
        Ok(inet)
    }

    fn read(text: &str, is_cidr: bool) -> Option<Self> {
        let number = |digits: &str| digits.parse::<u8>().ok().filter(|_| !digits.starts_with('+'));
        let (host, prefix) = match text.split_once('/') {
            Some((host, prefix)) => (host, Some(number(prefix)?)),
            None => (text, None),
        };
        if let Ok(address) = host.parse::<Ipv6Addr>() {
            let prefix = Some(prefix.unwrap_or(128)).filter(|&prefix| prefix <= 128)?;
            return Some(Self { address: address.octets(), prefix, is_v6: true, is_cidr });
        }
        // The last octets of a network may be left out.
        let octets = host.split('.').map(number).collect::<Option<Vec<u8>>>()?;
        let mut address = [0; 16];
        address.get_mut(12..12 + octets.len())?.copy_from_slice(&octets);
        let given = 8 * octets.len() as u8;
        let prefix = match (prefix, octets[0]) {
            (Some(prefix), _) => prefix,
            (None, _) if !is_cidr => 32,
            // The classes of addresses that there were before prefixes.
            (None, 240..) => 32,
            (None, 224..) if given == 8 => 4,
            (None, 192..) => given.max(24),
            (None, 128..) => given.max(16),
            (None, _) => given,
        };
        let is_valid = prefix <= 32 && (is_cidr || prefix / 8 <= given / 8);
        is_valid.then_some(Self { address, prefix, is_v6: false, is_cidr })
    }

    pub(crate) fn width(self) -> u8 {
        if self.is_v6 { 128 } else { 32 }
    }

    pub(crate) fn bits(self) -> u128 {
        u128::from_be_bytes(self.address)
    }

    /// The `inet` with the same family and prefix, and the low bits of another address.
    pub(crate) fn with_bits(self, bits: u128) -> Self {
        let bits = bits & u128::MAX >> (128 - self.width());
        Self { address: bits.to_be_bytes(), is_cidr: false, ..self }
    }

    pub(crate) fn host_mask(self) -> u128 {
        u128::MAX.checked_shr((128 - self.width() + self.prefix).into()).unwrap_or(0)
    }

    pub(crate) fn network(self) -> Self {
        Self { is_cidr: true, ..self.with_bits(self.bits() & !self.host_mask()) }
    }

    /// Whether the other's network is this one's, or a part of it.
    pub(crate) fn covers(self, other: Self) -> bool {
        self.is_v6 == other.is_v6
            && self.prefix <= other.prefix
            && (self.bits() ^ other.bits()) & !self.host_mask() == 0
    }

    pub(crate) fn host(self) -> String {
        match (self.is_v6, self.bits()) {
            (false, bits) => Ipv4Addr::from_bits(bits as u32).to_string(),
            (true, bits @ 0x1_0000..=0xFFFF_FFFF) => {
                format!("::{}", Ipv4Addr::from_bits(bits as u32))
            }
            (true, bits) => IpAddr::from(Ipv6Addr::from_bits(bits)).to_string(),
        }
    }

    /// What a cast to text gives.
    pub(crate) fn with_prefix_shown(self) -> String {
        format!("{}/{}", self.host(), self.prefix)
    }

    /// The family, the network, the prefix and the address.
    pub(crate) fn sort_key(self) -> [u8; 34] {
        let mut key = [self.is_v6.into(); 34];
        key[1..17].copy_from_slice(&self.network().address);
        key[17] = self.prefix;
        key[18..].copy_from_slice(&self.address);
        key
    }

    pub(crate) fn from_sort_key(key: [u8; 34], is_cidr: bool) -> Self {
        let address = std::array::from_fn(|index| key[18 + index]);
        Self { address, prefix: key[17], is_v6: key[0] == 1, is_cidr }
    }

    /// As on the wire.
    pub(crate) fn to_bytes(self) -> Vec<u8> {
        let (family, length) = (if self.is_v6 { IPV6 } else { IPV4 }, self.width() / 8);
        let header = [family, self.prefix, self.is_cidr.into(), length];
        [&header, &self.address[usize::from(16 - length)..]].concat()
    }

    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let ([IPV4, prefix @ ..=32, is_cidr, length @ 4, octets @ ..]
        | [IPV6, prefix @ ..=128, is_cidr, length @ 16, octets @ ..]) = bytes
        else {
            return None;
        };
        let mut address = [0; 16];
        let place = Some(&mut address[usize::from(16 - length)..]);
        place.filter(|place| place.len() == octets.len())?.copy_from_slice(octets);
        Some(Self { address, prefix: *prefix, is_v6: *length == 16, is_cidr: *is_cidr != 0 })
    }
}

impl fmt::Display for Inet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let is_host = !self.is_cidr && self.prefix == self.width();
        f.write_str(&if is_host { self.host() } else { self.with_prefix_shown() })
    }
}
