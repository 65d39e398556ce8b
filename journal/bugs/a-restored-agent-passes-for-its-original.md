# A restored cluster's agent could pass for its original's

Found by reading what a restored cluster inherits, after archive-2.

## How it showed
It was not seen on real processes. A prepared branch holds a hot row that is lent to an agent, which it names by partition, term and generation. A restored cluster counts its terms anew.
So its agent could have the same name without the memory of what it wrote. A payment that came before the inherited branch was resolved would share the loan, and overwrite that branch's write.

## Cause
The name was unique only within one cluster.

## Fix
Each cluster counts generations from the low 32 bits of its id. The rest of a loan, and a counter's shares, name only attempts, whose ids have a random incarnation. The terms in `counter/` and in the oracle are never stored.

## Test
`an_agent_does_not_pass_for_that_of_another_cluster_in_the_same_term`.

## Cost
Up to four more bytes wherever a borrower is named. Two clusters agree once in four billion.
