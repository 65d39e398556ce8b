# Rows, fields and parents in compiled code

## The problem

A three-shard `pay` took 91,300 instructions, and its target is 70,000. **That is missed, and `pay` gained nothing here.** The gains went to schemas with foreign keys, partial indexes and row variables.

Counts are callgrind's, of release builds with LTO, one run each, with `4e19f9b6` as the base. Nothing was timed. A total moves by some hundreds with the bill's own rounds, so the last column counts only connections and jobs.

| Case | Before | After | In connections and jobs |
|---|--:|--:|--:|
| `tap` | 47,300 | 47,300 | −410 |
| `pay` | 91,300 | 91,800 | +140 |
| `tap+extended` | 56,200 | 55,300 | |
| `tap:production` | 71,400 | 69,600 | |
| `pay:production` | 142,000 | 139,200 | |
| `wholesale-order` | 229,900 | 231,100 | +1,000 |
| `wallet` | 484,000 | 421,900 | |

A `wallet` payment also fell from 441 allocations to 318, and from 3,990 bytes sent to 3,600.

## The bill of `pay`, by stage

It comes from `--dump-instr=yes --separate-callers=12`, with `llvm-addr2line -i` for the inlined frames. Each stage includes its allocations and copies, and leaves out its calls of the transaction layer.

| Stage | Instructions |
|---|--:|
| The socket, framing and the connection's loop | 2,000 |
| Bind and Execute | 1,700 |
| Routing, admission, encoding the job, statistics and the waits around them | 2,600 |
| Reading the reply, writing it to the client, and ending the transaction | 2,400 |
| Four polls on fibers, with their guards | 1,400 |
| Decoding, making and dropping two jobs | 2,600 |
| The script: its plan, rights, machine and reply | 2,600 |
| Two calls of functions | 2,000 |
| The machine's loop, with expressions and statistics | 2,600 |
| Three rows' keys, decoding and encoding | 3,100 |
| Sending the credit as a piece, and running it | 3,800 |

That is 27,000, or 30% of the payment. Reaching the target from here alone would need four fifths of it to go.

## What each change gained

They were built in two batches, so each gain is read off call trees.

| Change | Gain |
|---|--:|
| A foreign key to the row that was last updated takes no lock and reads nothing | 1,100 for each; `pay:production` has two |
| A second update of that row uses the same lock | 500 in a tap |
| A timestamp, date or UUID in a key is not decoded again to prove its type | 130 in `production` |
| The general write defers a small insert as edits, so its partitions start no job | Most of the rest of `wallet`'s 62,000; not counted by itself |
| A piece is sent the fields that it uses, and not whole rows with their columns' names | 9,000 in `wallet` |
| Inserts are compiled with partial and expression indexes, generated columns, and parents in reference tables | 10,000 |
| One instruction reads a field where it lies | 4,000 |
| `jsonb_build_object` of plain values writes its text once, and does not parse it | 7,000 |
| A piece remembers which tables it searches | 2,300 |
| An escrow claim evaluates a `CHECK`'s comparison once less | 1,500 |
| `md5` writes its digits as bytes | 1,400, and as much in routing if its key is one |
| Routing reads only the untyped parameter that it needs | 700 for `tap+extended` |

A field that cannot be read, as of a record that is not assigned, is an error only if the piece comes to use it. So such a piece is still sent whole rows. Either is an ordinary plan, and no format has changed.

## What failed

| Trial | Outcome |
|---|---|
| Keeping the updated row's bytes too, to spare its second read | Swapping and pooling a third buffer cost every update 150, which was all that it gained. Only the key is kept |
| [Writing a feed's event field by field](patches/events-field-by-field.patch) | 110 an event, where 500 was expected. Its cost is an allocation and two copies, not serde |
| Inline cases for booleans in registers and timestamps in keys | Slower, by 60 and 90 a tap: the integers' case pays for the wider test |
| Not dropping a small numeric or a timestamp when a register is overwritten | No gain |
| Compiling away casts that widen an integer | `wholesale-order` ran its 46 casts as before |

## What is left

- **An addition in escrow as an edit** is the only large item in `pay`: about 3,000 to 4,000 by estimate. It needs a new format.
- **Inlining calls** would save at most 2,000, and half of that in `pay`, whose deferred piece needs its function's own frame.
- **`wallet`'s insert of two entries** takes 45,000 at its coordinator. A third is evaluating the rows around their draws. The rest could be shared out as a compiled insert's is, for about 13,000 less.
- **A lookup by a unique index** takes 13,000 through the general operators, and one by the primary key under 2,000.
