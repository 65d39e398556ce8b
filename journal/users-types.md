# JSON and users' types

## The problem

Applications use `jsonb`, enums, composite types and domains. A `Value` is 24 bytes and is compared,
stored and printed without its type, and a `Type` is `Copy`. The payment path relies on both. And a
connection has no schema: its copy may be stale, or lack a type that its own transaction has just made.

## Where a definition lives

| Option | Why not |
|---|---|
| In the `Type`, behind a pointer | It is no longer `Copy`; or else definitions are interned, and never freed |
| In the `Context`, for printing and reading | The gateway would print with the wrong version of the schema |
| **Only in the schema, with values that describe themselves** | Chosen |

An enum's value is its label and a rank, and a row has its fields' names and types. So output needs no
schema. Only input does: a connection passes on what the client sent, and the plan reads it with a
`Layout`, the type with its definitions filled in. The costs are that renaming a label rewrites rows, and
that a stored composite value repeats its fields' names. Ranks are 65,536 apart, so a label can be added
anywhere without touching a row.

We meant to hold an enum's rank and label inline. That makes `Value` larger, since `Numeric` owns the byte
that tells the variants apart, so they are behind a pointer.

A domain is its base type with the domain's OID beside it. Expressions drop the OID, and a cast to such a
type adds the checks. So no operator or overload knows of domains.

## jsonb

It is held as its canonical text, and not as a tree or in a binary format. Any part of that text is
canonical too, so `->` is a scan that builds nothing, and one implementation serves `json` as well.
Encoding and dropping it need no recursion. In exchange, finding a member takes time in proportion to the
document, and comparing two parses both. Neither was measured against the alternatives.

## What is missing

PostgreSQL's signatures are listed, not only its names. With names alone `lower(1)` would be "not
supported", or `gcd(numeric, numeric)` would "not exist". A missing overload can also be a wrong answer:
`substring('abcdef', '2', '3')` chose the integer form because we lacked the one for patterns.
