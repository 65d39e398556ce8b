# The archive misread some of its store's answers

Found by holding the client against what S3, R2 and proxies are documented to do.

| How it showed | Cause | Fix |
|---|---|---|
| A large archive was never pruned, if one request in 40 failed | A failed page began the whole listing again | Each request is retried by itself: a page, a range, a thousand deletions |
| The same, once that was fixed, on a busy machine | A node rests 20 times as long as it took to read the manifests, and the pruning counted as that. It also held up the next reading | Pruning is a task of its own |
| A manifest that got 503 landed late, and left a gap | Any 503 counted as a sure refusal. A proxy sends it also after the request has gone | Only S3's code `SlowDown` does |
| A store that throttles with 429 got a new volume each second | No other answer counted as one, and nor did a write that was refused until it gave up | 400, 401, 403, 404, 409 and 429 do, and a volume outlasts any number of them |
| `backup --continuous` failed on a 409 | The library takes that for a label that exists | It is retried |
| By reading: an expired session token stops the archive until a restart | It came only from the environment | A credentials file is read for each request |

## What was not done
The library's own retries would repeat each page, but not one whose body breaks off, and they have one patience for a whole client.

To write no name twice within a second would suit R2. But a node that is behind stores a segment and its manifest as fast as it can, and would be held to 16 MB/s. A 429 now costs only a short pause.

A store that often answers writes with 500, or with a bare 503, still gets a new volume for each manifest that meets one. Those leave a real doubt.

## Tests
In `crates/server/tests/archive/bad_stores.rs`: `a_listing_goes_on_from_the_page_that_failed`, `a_manifest_that_got_503_may_still_be_stored`, `a_volume_outlasts_any_number_of_refusals` and `a_label_whose_write_meets_a_conflict_is_written_again`.
