# A function that is compiled again skips its rights

**Found by** a reviewer of the design, review-1.

**How it showed.** A role with no right to a table doubled a balance in it, after it had filled the plan cache.

**Cause.** A caller checks its callee's certain needs with its own, and holds the callee weakly. After an eviction the callee was compiled again and still taken as checked. Where functions call each other, two compilations have different needs.

**Fix.** The direct call is made only to the very compilation that the caller included. Any other takes the general route, which checks rights, audits and bounds the depth. Checking only the rights was rejected, since two compilations could then form a cycle of direct calls.

**Test.** `a_function_that_is_compiled_again_has_its_rights_checked`, in `server/tests/access/leaks.rs`. Its first form passed without the fix, with one set of functions, so it has six. With `SHARDLINE_EVICT_EVERY=1` the caches evict at every lookup, and the suites of SQL and of rights pass so.

**Cost.** A call whose callee has been evicted is slower until its caller is compiled again.
