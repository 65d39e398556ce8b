//! `CREATE POLICY` and `ALTER POLICY`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{AlterPolicyStmt, CreatePolicyStmt, RangeVar};
use pg_raw_parse::raw::RoleSpecType;
use shardline_value::Result;

use super::Editor;
use crate::bail;
use crate::bind::{POLICY, as_policy};
use crate::catalog::{Definition, Oid, Policy, PolicyCommand};
use crate::parse::lexer::Lexer;
use crate::parse::tree;

impl Editor<'_> {
    pub(super) fn create_policy(&mut self, create: &CreatePolicyStmt) -> Result<()> {
        let table = self.owned_table(create.table())?;
        let (name, command) = (create.policy_name().unwrap_or_default(), create.cmd_name());
        let is_meant =
            |it: &PolicyCommand| command.is_some_and(|c| c.eq_ignore_ascii_case(it.sql()));
        self.check_policy_name(table, name)?;
        let policy = Policy {
            id: self.schema.new_oid(),
            name: name.into(),
            table,
            command: PolicyCommand::ALL.into_iter().find(is_meant),
            is_permissive: create.permissive,
            roles: self.policy_roles(create.roles().iter())?,
            using: None,
            with_check: None,
        };
        self.store_policy(policy, create.qual(), create.with_check())
    }

    pub(super) fn alter_policy(&mut self, alter: &AlterPolicyStmt) -> Result<()> {
        let table = self.owned_table(alter.table())?;
        let name = alter.policy_name().unwrap_or_default();
        let mut policy = self.schema.policy_named(table, name)?.clone();
        if !alter.roles().is_empty() {
            policy.roles = self.policy_roles(alter.roles().iter())?;
        }
        self.store_policy(policy, alter.qual(), alter.with_check())
    }

    pub(super) fn rename_policy(
        &mut self,
        table: Option<&RangeVar>,
        old: &str,
        new: &str,
    ) -> Result<()> {
        let table = self.owned_table(table)?;
        self.check_policy_name(table, new)?;
        let policy = Policy { name: new.into(), ..self.schema.policy_named(table, old)?.clone() };
        self.schema.security.policies.insert(policy.id, policy);
        Ok(())
    }

    /// For `DROP OWNED`. A policy that names no other role goes too, or it would be `PUBLIC`'s.
    pub(super) fn remove_from_policies(&mut self, role: Oid) {
        let policies = self.schema.security.policies.values();
        let emptied = Vec::from_iter(policies.filter(|it| it.roles == [role]).map(|it| it.id));
        emptied.into_iter().for_each(|id| self.remove(crate::catalog::Object::Whole(id)));
        let policies = self.schema.security.policies.values_mut();
        policies.for_each(|policy| policy.roles.retain(|&it| it != role));
    }

    /// Whether a policy in any database names a role.
    pub(super) fn is_in_policy(&self, role: Oid) -> Result<bool> {
        Ok(self.schema.all_policies()?.iter().any(|it| it.roles.contains(&role)))
    }

    fn owned_table(&self, relation: Option<&RangeVar>) -> Result<Oid> {
        let id = self.owned(self.schema.relation_named(tree::relation_name(relation)?)?)?;
        match self.schema.kind_and_name(id).0 {
            "table" => Ok(id),
            _ => self.schema.is_not("a table", id),
        }
    }

    fn check_policy_name(&self, table: Oid, name: &str) -> Result<()> {
        if self.schema.policy_named(table, name).is_ok() {
            let table = &self.schema.tables[&table].name;
            bail!(DUPLICATE_OBJECT, "policy \"{name}\" for table \"{table}\" already exists");
        }
        Ok(())
    }

    fn policy_roles<'n>(&self, named: impl Iterator<Item = Node<'n>>) -> Result<Vec<Oid>> {
        let mut roles = Vec::new();
        for role in named {
            if matches!(role, Node::RoleSpec(it) if it.roletype == RoleSpecType::ROLESPEC_PUBLIC) {
                return Ok(Vec::new());
            }
            let id = self.role_id(role)?;
            roles.extend((!roles.contains(&id)).then_some(id));
        }
        Ok(roles)
    }

    /// Takes the expressions that the statement has, which replace the policy's.
    fn store_policy(&mut self, mut policy: Policy, using: Node, with_check: Node) -> Result<()> {
        use PolicyCommand::{Delete, Insert, Select};
        if !tree::is_absent(with_check) && matches!(policy.command, Some(Select | Delete)) {
            bail!(SYNTAX_ERROR, "WITH CHECK cannot be applied to SELECT or DELETE");
        } else if !tree::is_absent(using) && policy.command == Some(Insert) {
            bail!(SYNTAX_ERROR, "only WITH CHECK expression allowed for INSERT");
        }
        for (node, word, own) in
            [(using, "using", &mut policy.using), (with_check, "check", &mut policy.with_check)]
        {
            if !tree::is_absent(node) {
                *own = Some(self.policy_expression(policy.table, word)?);
            }
        }
        self.schema.security.policies.insert(policy.id, policy);
        Ok(())
    }

    /// The one in the brackets after a reserved word.
    fn policy_expression(&self, table: Oid, word: &str) -> Result<Definition> {
        let (mut depth, mut follows_dot) = (0, false);
        let keyword = Lexer::new(self.text).find(|token| {
            depth += token.nesting();
            !std::mem::replace(&mut follows_dot, token.is(".")) && depth == 0 && token.is(word)
        });
        let text = self.expression_after("(", keyword.map_or(0, |it| it.start as i32), usize::MAX);
        Ok(self.define(&text, Some(&self.schema.tables[&table]), POLICY, as_policy)?.0)
    }
}
