//! The files that say who may log in, which SIGHUP reads again. If any is bad, all the old ones stay.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::RwLock;
use rustls::pki_types::CertificateDer;
use rustls::server::danger::ClientCertVerifier;
use shardline_postgres::{Abilities, LoginRules, Rules};
use tracing::{error, info, warn};

use super::client_verifier::ClientVerifier;
use super::reload::Hangups;
use super::{AUTHORITY, parse, read_certificates, read_file, read_pem};

pub type CurrentRules = Arc<dyn Fn() -> Arc<LoginRules> + Send + Sync>;

#[derive(Clone)]
pub struct RuleFiles {
    pub rules: PathBuf,
    /// Those that sign clients' certificates.
    pub authorities: Option<PathBuf>,
    pub revocations: Option<PathBuf>,
    /// The folder of the cluster's own credentials.
    pub certs: Option<PathBuf>,
}

impl RuleFiles {
    pub fn follow(self) -> Result<CurrentRules> {
        let hangups = Hangups::catch()?;
        let current = Arc::new(RwLock::new(Arc::new(self.load()?)));
        let shared = current.clone();
        hangups.answer(move || match self.load() {
            Ok(new) => {
                *shared.write() = Arc::new(new);
                info!("reloaded the rules for logins");
            }
            Err(problem) => error!("keeping the old rules for logins: {problem:#}"),
        })?;
        Ok(Arc::new(move || current.read().clone()))
    }

    pub fn load(&self) -> Result<LoginRules> {
        let verifier = self.authorities.as_deref().map(|it| self.verifier(it)).transpose()?;
        let abilities =
            Abilities { has_tls: self.certs.is_some(), verifies_clients: verifier.is_some() };
        let rules = Rules::parse(&read_file(&self.rules)?, abilities)
            .with_context(|| format!("could not load {}", self.rules.display()))?;
        for line in rules.lines_for_replication() {
            warn!(
                line,
                "\"replication\" in a rule matches no connection: logical replication goes by its database's name"
            );
        }
        Ok(LoginRules { rules, verifier })
    }

    fn verifier(&self, path: &Path) -> Result<Arc<dyn ClientCertVerifier>> {
        let authorities = read_pem(path)?;
        let key_of = |it: &CertificateDer| parse(it).map(|it| it.subject_public_key_info);
        let keys = authorities.iter().map(key_of).collect::<Result<Vec<_>>>()?;
        let own = self.certs.as_deref().map(|dir| read_certificates(dir, AUTHORITY)).transpose()?;
        for own in own.iter().flatten() {
            ensure!(
                !keys.contains(&key_of(own)?),
                "{} has the cluster's own authority, whose certificates can make a node. \
                 Sign clients' certificates with another",
                path.display()
            );
        }
        Ok(Arc::new(ClientVerifier::new(authorities, self.revocations.as_deref())?))
    }
}
