//! Whether a client is who it says, and may log in from where it is.
//!
//! A failed password never tells whether the role exists, and nothing secret reaches the log.

use std::cell::Cell;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use ring::hmac;
use shardline_sql::{Lockout, Role, SUPERUSER, Verifier, audit};
use shardline_transaction::Catalog;
use shardline_value::{Context, SqlError, SqlState, utf8};
use tokio::time::Instant;

use crate::frontend::Frontend;
use crate::hba::{Attempt, ClientCert, Method, Rule, Rules};
use crate::refusal;
use crate::scram::{BOUND_MECHANISM, Binding, Challenge, MECHANISM};
use crate::startup::{FRESH_CATALOG_WAIT, Startup, forbidden};
use crate::tls::is_issued_to;
use crate::wire::{Authentication, Body, Closed, Fields, violation};

/// Every password is refused so long after it has come. Otherwise the round trip that counts it would
/// show that its role exists.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

/// A role, and the catalog that has it.
type Proven = (Rc<Catalog>, Role);

impl Startup<'_> {
    pub async fn authenticate(&mut self, user: &str, database: &str) -> Result<Proven, Closed> {
        let Some(current) = &self.frontend.options.login_rules else {
            return self.by_default(user).await;
        };
        let (address, uses_tls) = (self.peer.ip().to_canonical(), self.tls.is_some());
        self.by_rules(&current().rules, Attempt { address, uses_tls, database, user }).await
    }

    async fn by_default(&mut self, user: &str) -> Result<Proven, Closed> {
        let Frontend { options, engine, .. } = self.frontend;
        let shuns_tls = options.tls.is_some() && self.tls.is_none();
        let trusts_all = options.insecure && options.tls.is_none();
        let is_trusted = !needs_password(user, self.peer.ip(), trusts_all, shuns_tls)?;
        // A node with certificates is in earnest, and the users of its machine are strangers too.
        let is_in_earnest = options.tls.is_some() && !options.insecure;
        if is_trusted && !is_in_earnest {
            return self.without_password(user).await;
        }
        let catalog = self.fresh_catalog().await?;
        match engine.role(&catalog, user)? {
            Some(role) if is_trusted && role.verifier.is_none() => Ok((catalog, role)),
            role => self.by_password(user, role, "wrong password").await,
        }
    }

    async fn by_rules(&mut self, rules: &Rules, attempt: Attempt<'_>) -> Result<Proven, Closed> {
        let Attempt { address, uses_tls, database, user } = attempt;
        let refusal = |what: &str| {
            let encryption = if uses_tls { "SSL" } else { "no" };
            forbidden(&format!(
                "{what} for host \"{address}\", user \"{user}\", database \"{database}\", {encryption} encryption"
            ))
        };
        let Some(rule) = self.find_rule(rules, &attempt).await? else {
            return Err(self.fail(user, "no rule matches", refusal("no pg_hba.conf entry")));
        };
        let why = |what: &str| format!("{what}, by the rule on line {}", rule.line);
        let shown = self.link.socket.client_certificate();
        let is_anothers = rule.certificate == Some(ClientCert::VerifyFull)
            && !shown.is_some_and(|it| is_issued_to(it, user));
        match rule.method {
            _ if rule.certificate.is_some() && shown.is_none() => {
                let error = forbidden("connection requires a valid client certificate");
                Err(self.fail(user, &why("no certificate"), error))
            }
            Method::Reject => {
                Err(self.fail(user, &why("rejected"), refusal("pg_hba.conf rejects connection")))
            }
            // Another's certificate is no licence to try this role's password.
            Method::Scram if is_anothers => {
                self.by_password(user, None, &why("another's certificate")).await
            }
            Method::Scram => {
                let role = self.frontend.engine.role(&*self.fresh_catalog().await?, user)?;
                self.by_password(user, role, &why("wrong password")).await
            }
            Method::Trust | Method::Cert if is_anothers => {
                let method = if rule.method == Method::Cert { "certificate" } else { "\"trust\"" };
                let error =
                    forbidden(&format!("{method} authentication failed for user \"{user}\""));
                Err(self.fail(user, &why("another's certificate"), error))
            }
            Method::Trust | Method::Cert => self.without_password(user).await,
        }
    }

    /// It reads the catalog only if a rule asks for the user's roles. So a client that is refused for
    /// its address costs the cluster nothing.
    async fn find_rule<'r>(
        &self,
        rules: &'r Rules,
        attempt: &Attempt<'_>,
    ) -> Result<Option<&'r Rule>, SqlError> {
        let is_asked = Cell::new(false);
        let rule = rules.first_match(attempt, |_| {
            is_asked.set(true);
            false
        });
        if !is_asked.get() {
            return Ok(rule);
        }
        let groups = self.frontend.engine.groups_of(&*self.fresh_catalog().await?, attempt.user)?;
        Ok(rules.first_match(attempt, |group| groups.contains(group)))
    }

    async fn without_password(&self, user: &str) -> Result<Proven, Closed> {
        let Frontend { client, engine, .. } = self.frontend;
        // No change can take the superuser's login away, so it gets in while the cluster is down.
        let catalog = match user {
            SUPERUSER => {
                match tokio::time::timeout(FRESH_CATALOG_WAIT, client.fresh_catalog()).await {
                    Ok(Ok(fresh)) => fresh,
                    Ok(Err(_)) | Err(_) => client.catalog(),
                }
            }
            _ => self.fresh_catalog().await?,
        };
        let why = match engine.role(&catalog, user)? {
            Some(role) if role.can_login => return Ok((catalog, role)),
            Some(_) => "is not permitted to log in",
            None => "does not exist",
        };
        Err(self.fail(
            user,
            &format!("the role {why}"),
            forbidden(&format!("role \"{user}\" {why}")),
        ))
    }

    /// Without a role, it goes through the same steps and fails. `why` is for the log.
    async fn by_password(
        &mut self,
        user: &str,
        role: Option<Role>,
        why: &str,
    ) -> Result<Proven, Closed> {
        let role = role.filter(|it| it.can_login);
        let verifier = role.as_ref().and_then(|it| it.verifier.clone());
        let verifier = verifier.unwrap_or_else(|| self.decoy(user));
        let proof = self.challenge(&verifier).await?;
        let refusal_time = Instant::now() + REFUSAL_DELAY;
        let lockout = match &role {
            Some(role) => {
                let counted = self.frontend.sessions.count_password(role, proof.is_some()).await;
                counted.map_err(|it| self.fail(user, "its failures could not be counted", it))?
            }
            None => Lockout::Open,
        };
        if let (Some(proof), Lockout::Open) = (proof, lockout) {
            // The client may have taken its time, and the role have been changed meanwhile.
            let catalog = self.fresh_catalog().await?;
            let is_let_in = |role: &Role| {
                role.can_login
                    && role.verifier.as_ref().is_some_and(|it| it.stored_key == verifier.stored_key)
                    && role.valid_until.is_none_or(|until| Context::default().clock() <= until)
            };
            if let Some(role) = self.frontend.engine.role(&catalog, user)?.filter(is_let_in) {
                self.link.output.authentication(Authentication::SaslFinal, &proof);
                return Ok((catalog, role));
            }
        }
        let message = format!("password authentication failed for user \"{user}\"");
        let why = if lockout == Lockout::Locked { "the role is locked out" } else { why };
        let refusal = self.fail(user, why, SqlError::new(SqlState::INVALID_PASSWORD, message));
        if lockout == Lockout::Begun {
            self.report_lockout(user);
        }
        tokio::time::sleep_until(refusal_time).await;
        Err(refusal)
    }

    fn report_lockout(&self, user: &str) {
        tracing::warn!(peer = %self.peer, user, "locked a role out after failed logins");
        // It is locked in any case.
        _ = audit(&[
            ("event", "role_locked".into()),
            ("user", user.into()),
            ("client", self.peer.to_string().into()),
        ]);
    }

    /// libpq goes on to its next host only for this error's code.
    async fn fresh_catalog(&self) -> Result<Rc<Catalog>, SqlError> {
        let code = SqlState::CANNOT_CONNECT_NOW;
        tokio::select! {
            biased;
            catalog = self.frontend.client.fresh_catalog() => catalog.map_err(|failure| {
                let mut error = refusal::failed(failure);
                error.code = code;
                error
            }),
            () = self.frontend.sessions.until_cut_off() => Err(shardline_sql::cut_off(code)),
        }
    }

    /// Records a refusal. Only the log is told `why`.
    fn fail(&self, user: &str, why: &str, error: SqlError) -> Closed {
        let Frontend { client, engine, metrics, .. } = self.frontend;
        // Any other name is left out, since people type passwords there by mistake.
        let user = engine.role(&client.catalog(), user).ok().flatten().map(|_| user);
        tracing::warn!(peer = %self.peer, user, why, "a client failed to log in");
        self.audit_failure(user, error.code);
        metrics.borrow_mut().logins_failed += 1;
        error.into()
    }

    /// A verifier that no password fits, and that looks the same at each try, on every node. The
    /// cluster's id is random, and is told to nobody who has not logged in.
    fn decoy(&self, name: &str) -> Verifier {
        let key =
            hmac::Key::new(hmac::HMAC_SHA256, &self.frontend.client.cluster_id().to_le_bytes());
        Verifier::unmatchable(hmac::sign(&key, name.as_bytes()).as_ref())
    }

    /// Gives the server's proof if the client's is right. To send it is to say so.
    async fn challenge(&mut self, verifier: &Verifier) -> Result<Option<String>, Closed> {
        let end_point = self.tls.as_ref().and_then(|it| it.end_point);
        let bound = end_point.map(|_| format!("{BOUND_MECHANISM}\0")).unwrap_or_default();
        let first = self.ask(Authentication::Sasl, &format!("{bound}{MECHANISM}\0\0")).await?;
        let mut fields = Fields::new(&first);
        let binding = match (fields.string()?, &end_point) {
            (BOUND_MECHANISM, Some(end_point)) => Binding::To(end_point.as_ref()),
            (MECHANISM, Some(_)) => Binding::Declined,
            (MECHANISM, None) => Binding::NotOffered,
            _ => return Err(violation("client selected an invalid SASL mechanism").into()),
        };
        let nonce = BASE64.encode(rand::random::<[u8; 18]>());
        let challenge =
            Challenge::new(verifier, binding, utf8(fields.value()?.unwrap_or_default())?, &nonce)?;
        let last = self.ask(Authentication::SaslContinue, &challenge.text).await?;
        Ok(challenge.check(utf8(&last)?)?)
    }

    async fn ask(&mut self, step: Authentication, data: &str) -> Result<Body, Closed> {
        self.link.output.authentication(step, data);
        self.link.flush(None).await?;
        self.link.socket.password_packet().await
    }
}

/// With no file of rules: who is let in on their word, and who is not even heard out.
fn needs_password(
    role: &str,
    from: IpAddr,
    insecure: bool,
    shuns_tls: bool,
) -> Result<bool, SqlError> {
    let trusted = insecure || from.to_canonical().is_loopback();
    if shuns_tls && !trusted {
        let error = forbidden("connections from other machines must use TLS");
        return Err(error.with_hint("Connect with sslmode=verify-full."));
    }
    Ok(!trusted || role != SUPERUSER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_superuser_is_trusted_and_only_nearby() {
        let (near, far) = ("::ffff:127.0.0.1".parse().unwrap(), "192.0.2.1".parse().unwrap());
        assert!(!needs_password(SUPERUSER, near, false, true).unwrap());
        assert!(!needs_password(SUPERUSER, far, true, false).unwrap());
        assert!(needs_password(SUPERUSER, far, false, false).unwrap());
        assert!(needs_password("gate", near, true, false).unwrap());
        assert!(needs_password("gate", far, false, true).is_err());
    }
}
