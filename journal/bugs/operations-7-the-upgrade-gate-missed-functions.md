# The upgrade gate missed functions, and guarded the wrong release

**How it showed.** A new built-in function passed `formats`. In a mixed cluster, a `CHECK` that called it kept the old nodes from reading or
writing the table. A changed cast would have left old index entries behind, unseen. And the recorded release was 011d0dc2, at cluster version 1,
so a gate on version 2 passed the test and was open at once beside a node of f939824.

**Cause.** `formats` read declarations and sampled two functions. Functions and casts have no declaration that it could read.

**Fix.** f939824 is the previous release, and new formats wait for version 3. `answers.txt` records every function's id, result type and volatility, and
digests of what immutable functions, casts and keys give for sample values, enums and rows among the keys. Any difference fails, until it is
named as deliberate. The upgrade test reads five more indexes, most on expressions, through both releases.

**Test.** `functions_casts_and_keys_are_those_of_the_previous_release`, and `make test-upgrade`.

**Cost.** None at run time. A cluster at version 1 must be finalized on release 0.2 before it takes this one.

**Left.** Polymorphic functions are listed, but not called. Nothing refuses a new function in a mixed cluster: the test stops whoever adds the first.
