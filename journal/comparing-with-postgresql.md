# Comparing our SQL with PostgreSQL's

## The problem

The engine is our own, and a distributed plan has more ways to be wrong than a local one: a condition
pushed too far, a partial aggregate merged twice, an index entry left on another shard. A wrong answer
in a ledger is worse than a refusal, and nobody would notice it.

## What we tried

We used four methods. Each found bugs that the others missed, so none could have stood in for the rest.

| Method | Size | What it found |
|---|---|---|
| sqllogictest files, recorded from PostgreSQL | 555 statements | Missing features, chiefly a `WITH` that changes a table twice. No wrong answer. |
| Random schemas and statements | see below | Five bugs. |
| Odd statements written by hand, after reading the engine | about 250 | Most of the wrong answers: a subquery in `RETURNING` saw the new row, foreign keys were checked between the parts of a `WITH`, a function's row went into a record as text. |
| Those statements with tokens swapped at random | 140,000 | No crash. One internal error, and a few things accepted that should not be. |

The five from the generator: `nullif` of a `timestamp` and a `timestamptz` had the wrong type; an upsert
that moved a row still took its old key to be in use; an upsert checked another unique key only at its
end; an index whose `WHERE` named its table could not be built; and `char(n) IN (…)` compared as `text`.

We expected the generator to find the most. It found the least for its size, because it can only write
what its author has thought of. Its worth is in what it did not find, and in guarding each later change
to the planner. The first two methods are in `make test`, and the third's fixes became cases in the first.

## Making a difference mean a bug

SQL leaves much undefined, and a generator that strays there drowns its findings. So expressions cannot
fail; every `LIMIT` follows a sort by all columns; a numeric or interval is put in one form wherever
either of two equal values might be shown; keys are only set to constants. The one leniency is that a
write which breaks a constraint on both sides may name different ones.

To test that, we ran it against a second PostgreSQL that was denied sequential scans, hash joins and
hash aggregates: 98,763 statements, no difference.

## The long run

The engine of commit 4ac58a8 against PostgreSQL 15, on four clusters of real processes, with each
statement outside a block sent to the next node in turn. It took two and a half minutes.

| Nodes | Partitions | Seeds | Statements | Gave or changed rows | Same error | Refused with 0A000 | Differences |
|---|---|---|---|---|---|---|---|
| 1 | 3 | 4000-4109 | 27,181 | 12,367 | 2,696 | 3 | 0 |
| 3 | 2 | 4110-4219 | 27,208 | 12,266 | 2,827 | 3 | 0 |
| 3 | 7 | 4220-4329 | 27,137 | 11,948 | 2,837 | 2 | 0 |
| 5 | 31 | 4330-4439 | 27,166 | 12,256 | 2,730 | 2 | 0 |
| | | | **108,692** | 48,837 | 11,090 | 10 | **0** |

The partitions are few on purpose. With 256, a table's two dozen rows almost never share one, and the
code that joins, sorts and limits within a partition would hardly be tested.

What this does not cover: the tables are small, one session runs at a time, and sequences are left out
because their numbers may differ. A script of 25 statements over 240,000 rows, enough to cross the
executor's batch sizes, was compared once by hand and agreed.

## Anomalies

A test that says who must wait would tie itself to wait-die. Instead each case only lists what its
sessions do; every interleaving of two sessions is run, and 60 of three, and whatever commits must
be explained by running just those transactions in some order. That needs no expected output, and it
can be pointed at PostgreSQL under READ COMMITTED, where each of the 17 subtle cases must fail.

Each case runs twice. On a calm cluster of 13 partitions the sessions keep close to their schedule. For
a while that was the only run, and it had lost something: first statements that race the end of a
write to 256 partitions and to a reference table. The second run has those.

That check earned its place twice. With 24 sampled interleavings, read skew slipped through, so now all
are tried. And a case that summed both sides of a transfer could never fail, so it was replaced.
