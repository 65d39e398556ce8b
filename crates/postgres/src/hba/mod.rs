//! Who may log in from where, and by what proof: rules in the form of PostgreSQL's `pg_hba.conf`.
//!
//! The first rule that matches decides, and a client that none matches is refused. Whatever
//! PostgreSQL's format has beyond these rules is an error, since a skipped line could be a `reject`.

mod fields;
mod parse;

use std::net::IpAddr;
use std::str::FromStr;

pub use parse::{Abilities, BadRules};

pub struct Rules(Vec<Rule>);

pub(crate) struct Rule {
    pub line: usize,
    /// `None` for `host`.
    uses_tls: Option<bool>,
    databases: Vec<Database>,
    users: Vec<User>,
    /// `None` for `all`.
    network: Option<Network>,
    pub method: Method,
    pub certificate: Option<ClientCert>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Method {
    Trust,
    Reject,
    Scram,
    Cert,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ClientCert {
    VerifyCa,
    /// Its common name must also be the role's name.
    VerifyFull,
}

#[derive(PartialEq)]
enum Database {
    All,
    SameUser,
    SameRole,
    /// Physical replication, which is refused anyway. Logical replication goes by its database.
    Replication,
    Named(String),
}

enum User {
    All,
    MemberOf(String),
    Named(String),
}

pub(crate) struct Attempt<'a> {
    pub address: IpAddr,
    pub uses_tls: bool,
    pub database: &'a str,
    pub user: &'a str,
}

impl Rules {
    /// `is_member` says whether the user belongs to a role. It is asked only where that matters.
    pub(crate) fn first_match(
        &self,
        attempt: &Attempt,
        is_member: impl Fn(&str) -> bool,
    ) -> Option<&Rule> {
        let has_database = |database: &Database| match database {
            Database::All => true,
            Database::SameUser => attempt.database == attempt.user,
            Database::SameRole => is_member(attempt.database),
            Database::Replication => false,
            Database::Named(name) => name == attempt.database,
        };
        let has_user = |user: &User| match user {
            User::All => true,
            User::MemberOf(group) => is_member(group),
            User::Named(name) => name == attempt.user,
        };
        self.0.iter().find(|rule| {
            rule.uses_tls.is_none_or(|it| it == attempt.uses_tls)
                && rule.network.is_none_or(|it| it.contains(attempt.address))
                && rule.databases.iter().any(has_database)
                && rule.users.iter().any(has_user)
        })
    }

    /// The lines with the keyword `replication`, whose author may have meant the change feed.
    pub fn lines_for_replication(&self) -> impl Iterator<Item = usize> {
        self.0.iter().filter(|it| it.databases.contains(&Database::Replication)).map(|it| it.line)
    }
}

/// A range of addresses of one family. As in PostgreSQL, the mask's ones need not be adjacent.
#[derive(Clone, Copy, Debug)]
pub struct Network {
    address: IpAddr,
    mask: u128,
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

fn parse_address(text: &str) -> Result<IpAddr, String> {
    match text.parse::<IpAddr>() {
        // It would match nobody, since such a client counts as one of IPv4.
        Ok(address) if address != address.to_canonical() => {
            Err(format!("the IPv4-mapped address \"{text}\" is not supported; write it as IPv4"))
        }
        Ok(address) => Ok(address),
        Err(_) => Err(format!("\"{text}\" is not an IP address, and host names are not supported")),
    }
}

impl Network {
    fn with_mask(address: IpAddr, mask: &str) -> Result<Network, String> {
        let mask: IpAddr = mask.parse().map_err(|_| format!("invalid IP mask \"{mask}\""))?;
        if mask.is_ipv4() != address.is_ipv4() {
            return Err("IP address and mask do not match".into());
        }
        Ok(Network { address, mask: bits(mask) })
    }

    pub fn contains(self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        address.is_ipv4() == self.address.is_ipv4()
            && (bits(address) ^ bits(self.address)) & self.mask == 0
    }
}

/// Reads one address, or a range such as `10.0.0.0/8`.
impl FromStr for Network {
    type Err = String;

    fn from_str(text: &str) -> Result<Network, String> {
        let Some((address, length)) = text.split_once('/') else {
            return Ok(Network { address: parse_address(text)?, mask: u128::MAX });
        };
        let address = parse_address(address)?;
        let width: u32 = if address.is_ipv4() { 32 } else { 128 };
        let free = length.parse().ok().and_then(|length| width.checked_sub(length));
        let free = free.ok_or_else(|| format!("invalid CIDR mask in address \"{text}\""))?;
        Ok(Network { address, mask: u128::MAX.checked_shl(free).unwrap_or(0) })
    }
}

#[cfg(test)]
mod tests;
