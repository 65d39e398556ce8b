//! The credentials for S3. They come only from the environment, or from a file that it names.
//!
//! Temporary ones expire within hours, and a process's environment cannot be changed. So a file is read
//! again for each request.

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
            Credentials::File { path, profile } => (path, format!("[{profile}]")),
        };
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("could not read {}", path.display()))?;
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let section = lines.skip_while(|it| *it != profile).skip(1);
        let pairs =
            section.take_while(|it| !it.starts_with('[')).filter_map(|it| it.split_once('='));
        let value = |name: &str| {
            let (_, value) = pairs.clone().find(|it| it.0.trim().eq_ignore_ascii_case(name))?;
            Some(value.trim().to_owned()).filter(|it| !it.is_empty())
        };
        from_values(value, &format!("{profile} of {}", path.display()))
    }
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
