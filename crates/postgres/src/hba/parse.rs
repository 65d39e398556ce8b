//! Reads rules. Where PostgreSQL refuses a line too, the words are its own.

use super::fields::{Field, Token, fields, lines};
use super::{ClientCert, Database, Method, Network, Rule, Rules, User, parse_address};

/// What the node can check. A rule that needs more is an error.
#[derive(Clone, Copy)]
pub struct Abilities {
    pub has_tls: bool,
    pub verifies_clients: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum BadRules {
    #[error("line {0}: {1}")]
    Line(usize, String),
    #[error("it contains no entries")]
    Empty,
}

type Result<T> = std::result::Result<T, String>;

impl Rules {
    pub fn parse(text: &str, abilities: Abilities) -> std::result::Result<Rules, BadRules> {
        let mut rules = Vec::new();
        for (line, text) in lines(text) {
            let bad = |problem| BadRules::Line(line, problem);
            let fields = fields(&text).map_err(bad)?;
            if !fields.is_empty() {
                rules.push(rule(line, Fields(fields.into_iter()), abilities).map_err(bad)?);
            }
        }
        if rules.is_empty() { Err(BadRules::Empty) } else { Ok(Rules(rules)) }
    }
}

struct Fields(std::vec::IntoIter<Field>);

impl Fields {
    fn list(&mut self, what: &str) -> Result<Field> {
        self.0.next().ok_or_else(|| format!("end-of-line before {what}"))
    }

    fn one(&mut self, what: &str) -> Result<Token> {
        let only = <[Token; 1]>::try_from(self.list(what)?);
        only.map(|[token]| token).map_err(|_| format!("multiple values specified for {what}"))
    }
}

fn rule(line: usize, mut fields: Fields, abilities: Abilities) -> Result<Rule> {
    let uses_tls = match &*fields.one("connection type")?.text {
        "host" => None,
        "hostssl" if !abilities.has_tls => Err("hostssl cannot match on a node without --certs")?,
        "hostssl" => Some(true),
        "hostnossl" => Some(false),
        other @ ("local" | "hostgssenc" | "hostnogssenc") => {
            Err(format!("connection type \"{other}\" is not supported"))?
        }
        other @ ("include" | "include_if_exists" | "include_dir") => {
            Err(format!("\"{other}\" is not supported"))?
        }
        other => Err(format!("invalid connection type \"{other}\""))?,
    };
    let databases =
        fields.list("database specification")?.iter().map(database).collect::<Result<_>>()?;
    let users = fields.list("role specification")?.iter().map(user).collect::<Result<_>>()?;
    let network = network(&mut fields)?;
    let method = method(&fields.one("authentication method")?.text)?;
    let mut certificate = (method == Method::Cert).then_some(ClientCert::VerifyFull);
    for option in fields.0.flatten() {
        certificate = Some(client_cert(&option.text, method)?);
    }
    if certificate.is_some() && uses_tls != Some(true) {
        Err("client certificates can only be checked in \"hostssl\" rows")?;
    } else if certificate.is_some() && !abilities.verifies_clients {
        Err("client certificates can only be checked on a node with --ssl-ca-file")?;
    }
    Ok(Rule { line, uses_tls, databases, users, network, method, certificate })
}

fn database(token: &Token) -> Result<Database> {
    Ok(match token.bare() {
        Some("all") => Database::All,
        Some("sameuser") => Database::SameUser,
        Some("samerole" | "samegroup") => Database::SameRole,
        Some("replication") => Database::Replication,
        _ => Database::Named(name(token)?),
    })
}

fn user(token: &Token) -> Result<User> {
    Ok(match token.bare() {
        Some("all") => User::All,
        Some(text) if text.starts_with('+') => User::MemberOf(text[1..].into()),
        _ => User::Named(name(token)?),
    })
}

fn name(token: &Token) -> Result<String> {
    let text = &token.text;
    if token.bare().is_some_and(|it| it.starts_with('@')) {
        Err(format!("the included file \"{text}\" is not supported"))
    } else if text.starts_with('/') {
        Err(format!("the regular expression \"{text}\" is not supported"))
    } else {
        Ok(text.clone())
    }
}

fn network(fields: &mut Fields) -> Result<Option<Network>> {
    let token = fields.one("IP address specification")?;
    match token.bare() {
        Some("all") => Ok(None),
        Some(other @ ("samehost" | "samenet")) => Err(format!("\"{other}\" is not supported")),
        _ if token.text.contains('/') => token.text.parse().map(Some),
        _ => {
            let address = parse_address(&token.text)?;
            Network::with_mask(address, &fields.one("netmask specification")?.text).map(Some)
        }
    }
}

fn method(name: &str) -> Result<Method> {
    match name {
        "trust" => Ok(Method::Trust),
        "reject" => Ok(Method::Reject),
        "scram-sha-256" => Ok(Method::Scram),
        "cert" => Ok(Method::Cert),
        "md5" | "password" | "gss" | "sspi" | "ident" | "peer" | "ldap" | "radius" | "pam"
        | "bsd" | "oauth" => Err(format!(
            "authentication method \"{name}\" is not supported; use scram-sha-256 or cert"
        )),
        _ => Err(format!("invalid authentication method \"{name}\"")),
    }
}

/// The only option that there is.
fn client_cert(option: &str, method: Method) -> Result<ClientCert> {
    match option.split_once('=') {
        Some(("clientcert", "verify-full")) => Ok(ClientCert::VerifyFull),
        Some(("clientcert", "verify-ca")) if method == Method::Cert => {
            Err("clientcert only accepts \"verify-full\" when using \"cert\" authentication".into())
        }
        Some(("clientcert", "verify-ca")) => Ok(ClientCert::VerifyCa),
        Some(("clientcert", value)) => Err(format!("invalid value for clientcert: \"{value}\"")),
        // Its value is left out, since it may be a password.
        Some((name, _)) => Err(format!("authentication option \"{name}\" is not supported")),
        None => Err(format!("authentication option not in name=value format: {option}")),
    }
}
