"""Alembic finds no difference between SQLAlchemy's models and the tables made from them, and migrates them."""

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy.dialects import postgresql as pg

metadata = sa.MetaData()
sa.Table(
    "authors", metadata,
    sa.Column("id", sa.BigInteger, sa.Identity(), primary_key=True),
    sa.Column("name", sa.String(40), nullable=False, unique=True, comment="As printed"),
    sa.Column("mood", sa.Enum("calm", "wild", name="mood"), server_default="calm"),
    sa.Column("facts", pg.JSONB, server_default=sa.text("'{}'::jsonb")),
    sa.Index("by_name", sa.text("lower(name)")),
)
sa.Table(
    "books", metadata,
    sa.Column("id", sa.Integer, primary_key=True),
    sa.Column("author", sa.ForeignKey("authors.id", ondelete="CASCADE"), index=True),
    sa.Column("price", sa.Numeric(8, 2), sa.CheckConstraint("price > 0"), server_default="1"),
    sa.Column("tags", pg.ARRAY(sa.Text)),
    sa.Column("added", sa.DateTime(timezone=True), server_default=sa.func.now()),
)

with sa.create_engine("postgresql+psycopg://").begin() as connection:
    metadata.create_all(connection)
    context = MigrationContext.configure(connection, opts={"compare_server_default": True})
    assert compare_metadata(context, metadata) == [], compare_metadata(context, metadata)
    op = Operations(context)
    op.add_column("books", sa.Column("pages", sa.Integer, nullable=False, server_default="0"))
    op.alter_column("authors", "name", type_=sa.Text)
    op.drop_constraint("books_author_fkey", "books")
    changes = [it[0][0] if isinstance(it, list) else it[0] for it in compare_metadata(context, metadata)]
    assert sorted(changes) == ["add_fk", "modify_type", "remove_column"], changes
    metadata.drop_all(connection)
