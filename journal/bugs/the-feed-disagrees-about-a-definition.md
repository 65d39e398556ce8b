# The feed's order disagreed with a definition that a transaction used

**Open. It is not traced, and no fix has been tried.**

## How it showed

Seed 9690014645, with the protocols of e6a5a44, fails with "the feed's order does not explain TxnId(46)". It was the only failure among 180,000 new seeds.
That transaction ran before the seed's first fault, among hot transfers and changes of the catalog, in the range with split counters. It read only a definition, without a lock, and found none.

So it is probably fed after the change that made the definition, though it ran as if before it. Whether the system or the check is wrong is not known.

## Test

`tests/known-issues/cases/slow-the-feed-disagrees-about-a-definition.py` runs that seed.
