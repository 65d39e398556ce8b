//! Operators and functions on IP addresses.

use super::define::Table;
use crate::{Inet, Result, SqlError};

pub(super) fn define(table: &mut Table) {
    functions! {
        table, _, _;
        "<<"(a: inet, b: inet) -> boolean = b.covers(a) && a.prefix != b.prefix;
        "<<="(a: inet, b: inet) -> boolean = b.covers(a);
        ">>"(a: inet, b: inet) -> boolean = a.covers(b) && a.prefix != b.prefix;
        ">>="(a: inet, b: inet) -> boolean = a.covers(b);
        "&&"(a: inet, b: inet) -> boolean = a.covers(b) || b.covers(a);
        "~"(a: inet) -> inet = a.with_bits(!a.bits());
        "&"(a: inet, b: inet) -> inet = combined(a, b)?.with_bits(a.bits() & b.bits());
        "|"(a: inet, b: inet) -> inet = combined(a, b)?.with_bits(a.bits() | b.bits());
        "+"(a: inet, n: int8) -> inet = shifted(a, n)?;
        "+"(n: int8, a: inet) -> inet = shifted(a, n)?;
        "-"(a: inet, n: int8) -> inet = shifted(a, n.checked_neg().ok_or_else(out_of_range)?)?;
        "-"(a: inet, b: inet) -> int8 = {
            combined(a, b)?;
            i64::try_from(a.bits().wrapping_sub(b.bits()) as i128).map_err(|_| out_of_range())?
        };

        "host"(a: inet) -> text = a.host();
        "abbrev"(a: inet) -> text = a.to_string();
        "abbrev"(a: cidr) -> text = abbreviate(a)?;
        "masklen"(a: inet) -> int4 = i32::from(a.prefix);
        "family"(a: inet) -> int4 = if a.is_v6 { 6 } else { 4 };
        "inet_same_family"(a: inet, b: inet) -> boolean = a.is_v6 == b.is_v6;
        "network"(a: inet) -> cidr = a.network();
        "broadcast"(a: inet) -> inet = a.with_bits(a.bits() | a.host_mask());
        "netmask"(a: inet) -> inet = with_prefix(a.with_bits(!a.host_mask()), -1)?;
        "hostmask"(a: inet) -> inet = with_prefix(a.with_bits(a.host_mask()), -1)?;
        "set_masklen"(a: inet, prefix: int4) -> inet = with_prefix(a, prefix)?;
        "set_masklen"(a: cidr, prefix: int4) -> cidr = with_prefix(a, prefix)?.network();
    }
}

fn out_of_range() -> SqlError {
    SqlError::out_of_range("result is out of range")
}

/// The operand with the longer prefix.
fn combined(a: Inet, b: Inet) -> Result<Inet> {
    if a.is_v6 != b.is_v6 {
        return Err(SqlError::invalid_parameter("cannot combine inet values of different sizes"));
    }
    Ok(if a.prefix >= b.prefix { a } else { b })
}

fn shifted(address: Inet, by: i64) -> Result<Inet> {
    let sum = address.bits().checked_add_signed(by.into()).ok_or_else(out_of_range)?;
    Some(address.with_bits(sum)).filter(|it| it.bits() == sum).ok_or_else(out_of_range)
}

/// -1 stands for the whole address.
fn with_prefix(mut address: Inet, prefix: i64) -> Result<Inet> {
    let wanted = if prefix == -1 { Some(address.width()) } else { prefix.try_into().ok() };
    address.prefix = (wanted.filter(|&wanted| wanted <= address.width()))
        .ok_or_else(|| SqlError::invalid_parameter(format!("invalid mask length: {prefix}")))?;
    Ok(address)
}

fn abbreviate(network: Inet) -> Result<String> {
    if network.is_v6 {
        return Err(SqlError::unsupported("abbrev of an IPv6 network"));
    }
    let host = network.host();
    let octets: Vec<&str> =
        host.split('.').take(network.prefix.div_ceil(8).max(1).into()).collect();
    Ok(format!("{}/{}", octets.join("."), network.prefix))
}
