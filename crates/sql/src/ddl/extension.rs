//! `CREATE EXTENSION`.

use pg_raw_parse::nodes::CreateExtensionStmt;
use shardline_value::{EXTENSIONS, Result, SqlError};

use super::Editor;
use crate::access::Privilege;
use crate::catalog::{Installed, PG_CATALOG};
use crate::parse::{QualifiedName, tree};
use crate::{error, refuse};

impl Editor<'_> {
    pub(super) fn create_extension(&mut self, create: &CreateExtensionStmt) -> Result<()> {
        let name = create.extname().unwrap_or_default();
        if self.schema.find_extension(name).is_some() {
            let error = error!(DUPLICATE_OBJECT, "extension \"{name}\" already exists");
            return self.object(error, create.if_not_exists);
        }
        let Some(extension) = EXTENSIONS.iter().find(|it| it.name == name) else {
            let names = EXTENSIONS.map(|it| it.name).join(", ");
            return Err(SqlError::unsupported(format_args!("extension \"{name}\""))
                .with_hint(format!("The extensions are {names}.")));
        };
        let option = |wanted| {
            let option = create.options().iter().find(|it| tree::option_name(it) == wanted);
            option.and_then(|it| tree::scalar_text(it.arg()))
        };
        if let Some(version) = option("new_version").filter(|it| it != extension.version) {
            refuse!("version {version} of extension \"{name}\"");
        }
        // A restore acts as the extension's owner, which may since have lost these rights.
        let settings = self.run.settings();
        let is_restored = settings.is_restoring
            && self.schema.access.is_superuser(settings.user().id)
            && self.caller == self.run.session_role();
        if !is_restored {
            self.require_privilege(self.schema.database, Privilege::Create)?;
        }
        let namespace = match option("schema").as_deref() {
            Some(namespace) if is_restored || namespace == PG_CATALOG => {
                self.schema.namespace_named(namespace)?
            }
            namespace => self.place(QualifiedName { database: None, namespace, ..name.into() })?,
        };
        let id = self.schema.new_oid();
        self.schema.extensions.insert(id, Installed { name: name.into(), namespace });
        self.schema.access.owners.insert(id, self.caller);
        Ok(())
    }
}
