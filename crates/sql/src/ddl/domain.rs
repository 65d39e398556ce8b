//! Defining and changing domains.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterDomainStmt, Constraint, CreateDomainStmt};
use pg_raw_parse::raw::ConstrType::*;
use shardline_value::{Coercion, Result};

use super::types::dotted;
use super::{Editor, joined_name};
use crate::bind::{Binder, as_check};
use crate::cache::Database;
use crate::catalog::{Check, Domain, Oid, TypeBody};
use crate::execute::Flow;
use crate::parse::lexer::Lexer;
use crate::parse::{QualifiedName, tree};
use crate::plan::{Expr, Op};
use crate::{bail, error};

impl Editor<'_> {
    fn domain(&mut self, id: Oid) -> Result<&mut Domain> {
        match self.type_body(id) {
            TypeBody::Domain(domain) => Ok(domain),
            _ => bail!(WRONG_OBJECT_TYPE, "type#{} is not a domain", id.0),
        }
    }

    pub(super) fn create_domain(&mut self, create: &CreateDomainStmt) -> Result<()> {
        create.coll_clause().into_iter().try_for_each(tree::check_collation)?;
        let (name, base) =
            (dotted(create.domainname())?, self.schema.resolve_type(create.type_name())?);
        self.check_storable(name.name, base)?;
        let domain = Domain { base, not_null: false, default: None, checks: Vec::new() };
        let id = self.add_type(name, TypeBody::Domain(domain))?;
        let mut constraints = create.constraints().iter().peekable();
        while let Some(constraint) = constraints.next() {
            let end = constraints.peek().map_or(usize::MAX, |next| next.location as usize);
            match constraint.contype {
                CONSTR_DEFAULT => self.set_domain_default(id, Some((constraint.location, end)))?,
                _ => self.constrain_domain(id, constraint)?,
            }
        }
        Ok(())
    }

    /// The default follows the word `DEFAULT` between two offsets.
    fn set_domain_default(&mut self, id: Oid, span: Option<(i32, usize)>) -> Result<()> {
        let base = self.domain(id)?.base;
        let default = span.map(|(start, end)| {
            let text = self.expression_after("default", start, end);
            self.define(&text, None, "DEFAULT expressions", |binder, value| {
                binder.cast(value, base, Coercion::Assignment)
            })
        });
        self.domain(id)?.default = default.transpose()?.map(|(definition, _)| definition);
        Ok(())
    }

    fn constrain_domain(&mut self, id: Oid, constraint: &Constraint) -> Result<()> {
        match constraint.contype {
            CONSTR_CHECK => {}
            CONSTR_NULL => return Ok(()),
            CONSTR_NOTNULL => return self.domain(id).map(|domain| domain.not_null = true),
            _ => bail!(SYNTAX_ERROR, "this kind of constraint is not possible for domains"),
        }
        let (own_name, Domain { base, checks, .. }) =
            (self.schema.types[&id].name.clone(), self.domain(id)?.clone());
        let is_free = |name: &String| checks.iter().all(|check| check.name != *name);
        let suffixes = ["check".to_owned()].into_iter().chain((1..).map(|n| format!("check{n}")));
        let made_up = suffixes.map(|suffix| joined_name(&own_name, "", &suffix)).find(is_free);
        let name = constraint.conname().map(String::from).or(made_up).unwrap_or_default();
        if !is_free(&name) {
            bail!(
                DUPLICATE_OBJECT,
                "constraint \"{name}\" for domain \"{own_name}\" already exists"
            );
        }
        let mut tokens = Lexer::from_location(self.text, constraint.location);
        tokens.find(|token| token.is("("));
        let text = tree::expression_text(self.text, tokens, usize::MAX);
        let database = Database::draft(&self.schema);
        let context = &*self.run.context();
        let mut binder = Binder::new(&database, Vec::new());
        binder.see_domain_value(base);
        let place = (None, "check constraints");
        let (condition, _) = binder
            .define_expression(text, context, place, |binder, value| as_check(binder, value))?;
        self.require_hidden_calls(&condition)?;
        let check = Check {
            is_valid: !constraint.skip_validation,
            id: self.schema.new_oid(),
            name,
            condition,
            columns: Vec::new(),
        };
        let checks = &mut self.domain(id)?.checks;
        checks.insert(checks.partition_point(|other| other.name < check.name), check);
        Ok(())
    }

    pub(super) async fn alter_domain(&mut self, alter: &AlterDomainStmt) -> Flow<()> {
        let id = self.type_named(QualifiedName::new(&tree::names(alter.type_name()))?)?;
        self.owned(id)?;
        let name = alter.name().unwrap_or_default();
        let old = self.domain(id)?.clone();
        let position = old.checks.iter().position(|check| check.name == name);
        match (alter.subtype as u8, alter.def(), position) {
            (b'C', Node::Constraint(constraint), _) if constraint.skip_validation => {
                return Ok(self.constrain_domain(id, constraint)?);
            }
            (b'T', default, _) => {
                return Ok(
                    self.set_domain_default(id, tree::present(default).map(|_| (0, usize::MAX)))?
                );
            }
            (b'O', ..) => self.domain(id)?.not_null = true,
            (b'C', Node::Constraint(constraint), _) => self.constrain_domain(id, constraint)?,
            (b'N', ..) => return Ok(self.domain(id).map(|domain| domain.not_null = false)?),
            (b'X', _, Some(position)) => {
                return Ok(self.domain(id).map(|it| _ = it.checks.remove(position))?);
            }
            (_, _, Some(position)) => self.domain(id)?.checks[position].is_valid = true,
            (_, _, None) => {
                let error = error!(
                    UNDEFINED_OBJECT,
                    "constraint \"{name}\" of domain type#{} does not exist", id.0
                );
                return Ok(self.object(error, alter.missing_ok)?);
            }
        }
        self.run.check_writable("ALTER DOMAIN")?;
        self.install().await?;
        // A restore brings back the rows as they were, with any NULL that an outer join has put there.
        if matches!(alter.subtype as u8, b'O' | b'C') && self.run.is_restoring() {
            return Ok(());
        }
        // Only this constraint is tested. Old rows may fail one that is `NOT VALID`, or hold an outer join's NULL.
        let is_new = |own: &str| own == name || old.checks.iter().all(|it| it.name != own);
        let is_wanted =
            |domain, check: Option<&str>| domain == id && check.map_or(!old.not_null, is_new);
        let database = Database::draft(&self.schema);
        for (table, column, ty) in self.columns_made_of(id) {
            let mut binder = Binder::new(&database, Vec::new());
            let checked = binder.constrain_again(Expr::Column(column), ty, &is_wanted)?;
            let table = database.schema.table(table)?;
            self.row_locks.set(Some(self.row_locks_of([table].into_iter())));
            // It raises an error or is false, so no row need be brought here.
            let never = Expr::Apply(Op::IsNull, vec![Expr::Apply(Op::Array, vec![checked])]);
            for share in self.run.shares(table) {
                self.read_share_where(table, &share, vec![never.clone()]).await?;
            }
        }
        Ok(())
    }
}
