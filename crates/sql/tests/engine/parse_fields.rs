//! No clause is accepted and dropped: every field of the parse tree's nodes is read, or is listed here
//! with the reason why it need not be.
//!
//! The fields are private, so the compiler cannot tell. This goes by their names, and so it catches
//! what a new parser or a newly supported node brings, unless another node has a field of that name.

use std::path::Path;

use pg_raw_parse::{make, nodes};

/// Only PostgreSQL's later passes fill these in.
const NEVER_SET: &str = "agglevelsup argisrow argnumber casecollid casetype coalescecollid \
    coalescetype coll_oid cooked_default cooked_expr ctecolcollations ctecolnames ctecoltypes \
    ctecoltypmods cterecursive cterefcount exclude_op_names for_identity funcexpr generated \
    idxcomment index_oid indexcolname inhcount inputcollid is_from_type is_not_null \
    iswithoutoverlaps minmaxcollid minmaxtype nnconstraints old_conpfeqop old_create_subid \
    old_first_relfilelocator_subid old_number old_pktable_oid outargs owner_id refs relation_oid \
    reset_default_tblspc row_typeid rtindex stxcomment sub_link_id transformed type_id type_mod \
    type_ typemod num view_query xpr";
/// These repeat what another field or the statement's text says, or tell only how it was spelled.
const REDUNDANT: &str = "alter_deferrability defaction funcformat gid initially_valid is_program \
    is_rowsfrom is_select_into isall isnull jumble_args list_end list_start noinherit objfuncargs \
    oldstyle raw_expr returnval rexpr_list_end rexpr_list_start use_op";
/// These only tune PostgreSQL's files and statistics.
const TUNING: &str =
    "compression fdwoptions indexspace opclassopts stat_types storage_name stxstattarget";

/// Each node's name, and how an empty one prints.
macro_rules! printed {
    ($($node:ident)*) => {
        [$((stringify!($node), format!("{:#?}", &*make::owned(|it| it.make_node::<nodes::$node>())))),*]
    };
}

fn source_in(directory: &Path) -> String {
    let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: std::path::PathBuf| match path.is_dir() {
        true => source_in(&path),
        false => std::fs::read_to_string(path).unwrap(),
    };
    paths.map(read).collect()
}

/// The words that follow `prefix`.
fn words_after<'a>(source: &'a str, prefix: &'a str) -> impl Iterator<Item = &'a str> {
    let is_gap = |it: char| !it.is_alphanumeric() && it != '_';
    source.split(prefix).skip(1).filter_map(move |rest| rest.split(is_gap).next())
}

#[test]
fn every_field_of_the_parse_tree_is_accounted_for() {
    let nodes = printed! {
        A_ArrayExpr A_Const A_Expr A_Indices A_Indirection A_Star ATAlterConstraint AccessPriv Alias
        AlterDatabaseSetStmt AlterDatabaseStmt AlterDefaultPrivilegesStmt AlterDomainStmt
        AlterEnumStmt AlterFunctionStmt AlterObjectSchemaStmt AlterOwnerStmt AlterPublicationStmt
        AlterRoleSetStmt AlterRoleStmt AlterSeqStmt AlterStatsStmt AlterTableCmd AlterTableStmt
        BoolExpr Boolean BooleanTest CallStmt CaseExpr CaseWhen CheckPointStmt ClosePortalStmt
        ClusterStmt CoalesceExpr CollateClause ColumnDef ColumnRef CommentStmt CommonTableExpr
        CompositeTypeStmt Constraint ConstraintsSetStmt CopyStmt CreateCastStmt CreateDomainStmt
        CreateEnumStmt CreateExtensionStmt CreateFunctionStmt CreatePublicationStmt CreateRoleStmt
        AlterPolicyStmt CreatePolicyStmt
        CreateSchemaStmt CreateSeqStmt CreateStatsStmt CreateStmt CreateTableAsStmt CreateTrigStmt
        CreatedbStmt DeallocateStmt DeclareCursorStmt DefElem DefineStmt DeleteStmt DiscardStmt DoStmt
        DropOwnedStmt DropRoleStmt DropStmt DropdbStmt ExecuteStmt ExplainStmt FetchStmt Float
        FuncCall FunctionParameter GrantRoleStmt GrantStmt GroupingFunc GroupingSet IndexElem
        IndexStmt InferClause InsertStmt Integer IntoClause JoinExpr ListenStmt LockStmt LockingClause
        MergeStmt MergeWhenClause MinMaxExpr MultiAssignRef NamedArgExpr NotifyStmt NullTest
        ObjectWithArgs OnConflictClause ParamRef PartitionBoundSpec PartitionCmd PartitionElem
        PartitionSpec PrepareStmt PublicationObjSpec PublicationTable RangeFunction RangeSubselect
        RangeTableSample RangeVar ReassignOwnedStmt RefreshMatViewStmt ReindexStmt RenameStmt
        ReplicaIdentityStmt ResTarget ReturnStmt ReturningClause RoleSpec RowExpr SQLValueFunction
        SelectStmt SetToDefault SortBy String SubLink TableLikeClause TransactionStmt
        TriggerTransition TruncateStmt TypeCast TypeName UnlistenStmt UpdateStmt VacuumStmt
        VariableSetStmt VariableShowStmt ViewStmt WindowDef WithClause
    };
    let source = ["../parse/src", "../planner/src", "src"].map(Path::new).map(source_in).concat();
    let listed = [NEVER_SET, REDUNDANT, TUNING].into_iter().flat_map(str::split_whitespace);
    let known = Vec::from_iter(words_after(&source, ".").chain(listed));
    let mut missing = Vec::new();
    for (node, printed) in &nodes {
        let fields = words_after(printed, "\n    ").filter(|it| !it.is_empty());
        missing.extend(fields.filter(|it| !known.contains(it)).map(|it| format!("{node}.{it}")));
    }
    let is_listed = |name: &&str| {
        ["None", "NodeList"].contains(name)
            || !name.starts_with(char::is_uppercase)
            || nodes.iter().any(|(node, _)| node == name)
    };
    missing.extend(words_after(&source, "Node::").filter(|it| !is_listed(it)).map(String::from));
    assert!(missing.is_empty(), "neither read nor listed: {missing:?}");
}
