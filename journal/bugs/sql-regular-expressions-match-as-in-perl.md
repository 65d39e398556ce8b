# Regular expressions matched as in Perl

## How it showed

`regexp_match('abc01234xyz', '(.*?)(\d+)(.*)')` gave other groups than PostgreSQL. A generator of patterns then showed more:
`(a|ab)(c|bcd)`, groups under a quantifier, `'É' ~* 'é'`, `(?m)`, `[^a]` in a text of lines, `[+--]`, `\x041`, and a match that
was lost after an empty one or before a word's boundary.

## Cause

The engine takes each quantifier's first choice that succeeds, and has its own options, classes and rules of case.

## Fix

`submatch.rs` divides a match among the parts of the pattern by PostgreSQL's preferences. Options, classes, escapes and case are
translated here, and no longer left to the engine. Collating elements, and the groups of a pattern that repeats one `{0}` times,
are refused.

## Test

`sql/regular_expressions.slt`.

## Cost

Such patterns take longer to compile and to match, within the same bound on work. An index, a generated column or a partition key
that uses one may have to be [rebuilt](../../docs/operating/upgrade.md). Not measured.
