//! Arrays' constructors, and the parts of a value: `a[1]`, `a[1:2]`, `j['key']`, `(row).field`.

use pg_raw_parse::Node;
use pg_raw_parse::nodes::{A_ArrayExpr, A_Indices, A_Indirection};
use shardline_value::{Coercion, Kind, Result, Type};

use super::select::Targets;
use super::{Binder, Typed};
use crate::parse::tree;
use crate::plan::{Expr, Op};
use crate::{bail, refuse};

/// `"[]="(part, new)` is the whole value with `new` in place of that part. PL/pgSQL assigns by it.
pub const WITH_PART: &str = "[]=";

impl Binder<'_> {
    /// `ARRAY[…]`, which may be inside a cast to `wanted`.
    pub(super) fn array(&mut self, array: &A_ArrayExpr, wanted: Option<Type>) -> Result<Typed> {
        let items = array.elements().iter().map(|item| match item {
            Node::A_ArrayExpr(inner) => self.nested(|binder| binder.array(inner, wanted)),
            _ => self.expression(item),
        });
        let items = items.collect::<Result<Vec<_>>>()?;
        let is_nested = items.iter().any(|item| item.ty.element().is_some());
        let (items, ty) = match wanted {
            Some(wanted) => {
                let ty = wanted.element().filter(|_| !is_nested).unwrap_or(wanted);
                let items = items.into_iter().map(|item| self.cast(item, ty, Coercion::Explicit));
                (items.collect::<Result<_>>()?, ty)
            }
            None if items.is_empty() => {
                bail!(INDETERMINATE_DATATYPE, "cannot determine type of empty array")
            }
            None => self.unify("ARRAY", items)?,
        };
        self.array_of(Expr::apply(Op::Array, items), ty)
    }

    /// A list of items of some type as an array. If they are arrays, they must be of one shape.
    pub(super) fn array_of(&mut self, items: Expr, item: Type) -> Result<Typed> {
        self.domain_items.extend(item.domain().map(|_| item.without_domain()));
        match item.element() {
            None if self.as_element(item) != item => {
                Ok(Typed::new(items, item.array_with_lost_domain(item)))
            }
            None => Ok(Typed::new(items, item.array_with_domain())),
            Some(_) => Ok(Typed::new(
                self.scalar_function("[stack]", vec![Typed::new(items, item)])?.expr,
                item.array_with_domain(),
            )),
        }
    }

    pub(super) fn indirection(&mut self, indirection: &A_Indirection) -> Result<Typed> {
        let steps: Vec<Node> = indirection.indirection().iter().collect();
        let value = self.expression(indirection.arg())?;
        self.part(value, &steps)
    }

    /// `(row).*`, if that is what this is.
    pub(super) fn all_fields_of(&mut self, selection: &A_Indirection) -> Result<Option<Targets>> {
        let steps: Vec<Node> = selection.indirection().iter().collect();
        let [steps @ .., Node::A_Star(_)] = &steps[..] else { return Ok(None) };
        let value = self.expression(selection.arg())?;
        let row = self.part(value, steps)?;
        self.fields_of(row).map(Some)
    }

    fn part(&mut self, mut value: Typed, mut steps: &[Node]) -> Result<Typed> {
        self.check_depth(2 * steps.len())?;
        while let Some(step) = steps.first() {
            let subscripts = leading_subscripts(steps);
            steps = &steps[subscripts.len().max(1)..];
            value = match step {
                Node::String(name) => self.field_of(value, name.sval().unwrap_or_default())?,
                Node::A_Star(_) => value,
                Node::A_Indices(at) if value.ty == Type::NAME && !at.is_slice => {
                    self.letter_of(value, at.uidx())?
                }
                _ if subscripts.iter().any(|it| it.is_slice) => self.slice(value, &subscripts)?,
                _ => {
                    let subscripts = self.subscripts_of(value.ty, &subscripts)?;
                    self.element(value, subscripts)?
                }
            };
        }
        Ok(value)
    }

    fn subscripts_of(&mut self, ty: Type, subscripts: &[&A_Indices]) -> Result<Vec<Typed>> {
        if ty.element().is_none() && ty.kind() != Kind::Jsonb {
            bail!(
                DATATYPE_MISMATCH,
                "cannot subscript type {} because it does not support subscripting",
                ty.base()
            );
        }
        let subscripts = subscripts.iter().map(|subscript| {
            let value = self.expression(subscript.uidx())?;
            let is_key =
                ty.kind() == Kind::Jsonb && (value.ty.is_string() || value.ty == Type::UNKNOWN);
            if ty.kind() == Kind::Jsonb
                && !is_key
                && !matches!(value.ty.kind(), Kind::Int2 | Kind::Int4)
            {
                bail!(DATATYPE_MISMATCH, "subscript type {} is not supported", value.ty.base());
            }
            let wanted = if is_key { Type::TEXT } else { Type::INT4 };
            let value = Typed::new(self.require(value, wanted, "a subscript")?, wanted);
            if ty.counts_from_zero() { self.plus(value, 1) } else { Ok(value) }
        });
        subscripts.collect()
    }

    fn element(&mut self, value: Typed, subscripts: Vec<Typed>) -> Result<Typed> {
        let Some(element) = value.ty.element() else {
            let path =
                subscripts.into_iter().map(|it| self.cast(it, Type::TEXT, Coercion::Explicit));
            let path = Expr::apply(Op::Array, path.collect::<Result<_>>()?);
            return self.binary("#>", value, Typed::new(path, Type::TEXT.array()));
        };
        let element = value.declared().element_with_domain().unwrap_or(element);
        let element = self.regained_domain(value.declared()).unwrap_or(element);
        let arguments = [value].into_iter().chain(subscripts).map(|it| it.expr).collect();
        Ok(Typed::new(Expr::apply(Op::Subscript, arguments), element))
    }

    fn slice(&mut self, array: Typed, subscripts: &[&A_Indices]) -> Result<Typed> {
        let ty = if array.declared().is_domain_array() { array.declared() } else { array.ty };
        let mut arguments = vec![array];
        if ty.element().is_none() {
            bail!(DATATYPE_MISMATCH, "cannot take a slice of type {}", ty.base());
        }
        for (bound, open) in
            subscripts.iter().flat_map(|it| [(it.lidx(), 1), (it.uidx(), i32::MAX)])
        {
            let bound = match tree::present(bound) {
                Some(node) if ty.counts_from_zero() => {
                    let bound = self.expression(node)?;
                    self.plus(bound, 1)?
                }
                Some(node) => self.expression(node)?,
                None => Typed::new(Expr::constant(open), Type::INT4),
            };
            arguments.push(Typed::new(self.require(bound, Type::INT4, "a subscript")?, Type::INT4));
        }
        Ok(Typed::new(
            self.scalar_function("[:]", arguments)?.expr,
            if ty.counts_from_zero() { ty.base() } else { ty },
        ))
    }

    /// The whole of `value`, with `new` in place of the part that `steps` lead to.
    pub(super) fn with_part(&mut self, value: Typed, steps: &[Node], new: Typed) -> Result<Typed> {
        self.check_depth(2 * steps.len())?;
        let (ty, subscripts) = (value.ty, leading_subscripts(steps));
        let rest = steps.get(subscripts.len().max(1)..).unwrap_or_default();
        match steps.first() {
            None => Ok(Typed::new(self.require(new, ty, "an assignment")?, ty)),
            Some(Node::String(name)) => {
                let change = |binder: &mut Self, field| binder.with_part(field, rest, new);
                self.with_field(value, name.sval().unwrap_or_default(), change)
            }
            Some(Node::A_Indices(_)) if subscripts.iter().all(|it| !it.is_slice) => {
                let subscripts = self.subscripts_of(ty, &subscripts)?;
                let element = self.element(value.clone(), subscripts.clone())?;
                let new = self.with_part(element, rest, new)?;
                let arguments = [vec![value, new], subscripts].concat();
                Ok(Typed::new(self.scalar_function(WITH_PART, arguments)?.expr, ty))
            }
            Some(_) => refuse!("assigning to a slice"),
        }
    }

    pub(super) fn call_with_part(&mut self, arguments: &[Node]) -> Result<Typed> {
        let [Node::A_Indirection(part), new] = arguments else {
            bail!(SYNTAX_ERROR, "only a part of a variable can be assigned in this way")
        };
        let (value, new) = (self.expression(part.arg())?, self.expression(*new)?);
        self.with_part(value, &part.indirection().iter().collect::<Vec<_>>(), new)
    }
}

fn leading_subscripts<'n>(steps: &[Node<'n>]) -> Vec<&'n A_Indices> {
    steps
        .iter()
        .map_while(|step| if let Node::A_Indices(it) = *step { Some(it) } else { None })
        .collect()
}
