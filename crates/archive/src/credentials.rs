//! The credentials for S3. They come only from the environment, or from a file that it names.
//!
//! Temporary ones expire within hours, and a process's environment cannot be changed. So a file is read
//! again for each request.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;

const FILE: &str = "AWS_SHARED_CREDENTIALS_FILE";
const KEY_ID: &str = "AWS_ACCESS_KEY_ID";

#[derive(Debug)]
pub enum Credentials {
    Fixed(Arc<AwsCredential>),
    File { path: PathBuf, profile: String },
}

impl Credentials {
    /// As for AWS's own tools, keys in the environment come before a file.
    pub fn named_in(variable: impl Fn(&str) -> Option<String>) -> Result<Credentials> {
        let Some(path) = variable(FILE).filter(|_| variable(KEY_ID).is_none()) else {
            return from_values(variable, "the environment").map(Credentials::Fixed);
        };
        let profile = variable("AWS_PROFILE").unwrap_or("default".into());
        let credentials = Credentials::File { path: path.into(), profile };
        credentials.current().map(|_| credentials)
    }

    fn current(&self) -> Result<Arc<AwsCredential>> {
        let (path, profile) = match self {
            Credentials::Fixed(credential) => return Ok(credential.clone()),
            Credentials::File { path, profile } => (path, profile),
        };
        let bytes =
            std::fs::read(path).with_context(|| format!("could not read {}", path.display()))?;
        let text = String::from_utf8_lossy(&bytes).replace("\r\n", "\n");
        let values = section(text.trim_start_matches('\u{feff}'), profile)
            .with_context(|| format!("could not use {}", path.display()))?;
        let value = |name: &str| values.get(name).filter(|it| !it.is_empty()).map(|&it| it.into());
        from_values(value, &format!("[{profile}] of {}", path.display()))
    }
}

/// Its values by their names in capitals. No error quotes a line, which may have a secret.
fn section<'a>(text: &'a str, profile: &str) -> Result<BTreeMap<String, &'a str>> {
    let (mut values, mut is_inside, mut was_found) = (BTreeMap::new(), false, false);
    for (line, number) in text.split(['\n', '\r']).map(str::trim).zip(1..) {
        if let Some(heading) = line.strip_prefix('[') {
            let (name, _comment) =
                heading.split_once(']').with_context(|| format!("line {number} lacks its ]"))?;
            is_inside = name.trim() == profile;
            ensure!(!(is_inside && was_found), "line {number} repeats [{profile}]");
            was_found |= is_inside;
        } else if is_inside && !line.is_empty() && !line.starts_with(['#', ';']) {
            let (name, value) = (line.split_once(['=', ':']))
                .with_context(|| format!("line {number} is not a name, = and a value"))?;
            let earlier = values.insert(name.trim().to_ascii_uppercase(), value.trim());
            ensure!(earlier.is_none(), "line {number} repeats a name");
        }
    }
    ensure!(was_found, "it has no [{profile}] in UTF-8");
    Ok(values)
}

fn from_values(value: impl Fn(&str) -> Option<String>, origin: &str) -> Result<Arc<AwsCredential>> {
    let required = |name| value(name).with_context(|| format!("S3 needs {name} in {origin}"));
    let credential = AwsCredential {
        key_id: required(KEY_ID)?,
        secret_key: required("AWS_SECRET_ACCESS_KEY")?,
        token: value("AWS_SESSION_TOKEN"),
    };
    // The library panics on what cannot go in a request's head, and a panic ends a node.
    let sent = [credential.token.as_ref(), Some(&credential.key_id)];
    ensure!(
        sent.into_iter().flatten().all(|it| it.bytes().all(|byte| byte.is_ascii_graphic())),
        "an AWS_ variable in {origin} has a character that it cannot have"
    );
    Ok(Arc::new(credential))
}

#[async_trait::async_trait]
impl CredentialProvider for Credentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let failure = |error| format!("{error:#}").into();
        self.current()
            .map_err(|it| object_store::Error::Generic { store: "S3", source: failure(it) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_was_edited_by_hand_is_read_or_its_fault_is_named() {
        let key = |text| section(text, "default").map(|it| it["KEY"]).map_err(|it| it.to_string());
        assert_eq!(key("[default] # production\n; old\nkey: a=b\n[other]\nkey = c"), Ok("a=b"));
        assert_eq!(
            key("[default]\nkey = old\n[default]\nkey = new"),
            Err("line 3 repeats [default]".into())
        );
        assert_eq!(key("[default]\nkey = old\nKey = new"), Err("line 3 repeats a name".into()));
        assert!(key("[default]\nkey secret").is_err_and(|it| it.starts_with("line 2")));
    }

    #[test]
    fn a_file_is_read_again_for_each_request() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let write = |token: &str| {
            let other = "[default]\naws_access_key_id = other\naws_session_token = other\n";
            let own = "[vault]\r\naws_access_key_id = id\r\naws_secret_access_key=key\r\n";
            std::fs::write(&file, format!("{other}{own}{token}\n{other}")).unwrap();
        };
        write("");
        let credentials = Credentials::named_in(|name| match name {
            FILE => file.path().to_str().map(String::from),
            _ => (name == "AWS_PROFILE").then(|| "vault".into()),
        });
        let token = || {
            let credential = crate::block_on(async {
                Ok(credentials.as_ref().unwrap().get_credential().await?)
            });
            credential.map(|it| it.token.clone()).map_err(|it| it.to_string())
        };
        assert_eq!(token(), Ok(None));
        write("aws_session_token = new==");
        assert_eq!(token(), Ok(Some("new==".into())));
        write("aws_session_token = cut \u{7}");
        assert!(token().unwrap_err().contains("a character that it cannot have"));
    }
}
