# Compiled programs

## The problem

A tap spent 39,100 of its 117,800 instructions in starting its job and running its statements, and `pay` 56,900 of 245,500. [The payment's path](the-payments-path.md) leaves them 6,000 and 11,000.
The interpreter boxed a future for each block, call and operator, and compared scopes and checked rights before every expression, `IF NOT FOUND` included.

**That budget is missed by three times.** They now take 17,700 and 34,600. All counts here are callgrind's, of an optimised build without LTO. Nothing was timed, since the host was crowded.
[A later round](the-cost-of-a-statement.md) took about a third off.

## Options

| Option | Outcome |
|---|---|
| Tune the interpreter | [Failed twice](processor-time.md) |
| Compile every operator | Not tried. Scans and joins already run one loop over many rows, and release 0.3 sends trees, so the operators must stay |
| Inline callees as they are compiled | Not tried. It would save about 1,000 instructions a call, but a call that changes the schema must go on in a new version of only its own code |
| **Flat code for control flow, expressions and one row by key; one instruction for any other plan** | Built: `planner/src/code` and `sql/src/execute/machine` |

## How it works

- **The loop is synchronous.** It stops at an instruction that must wait, and only that one is boxed. A free lock, a reference row, a deferred piece and a call of a plain function need no wait.
  A definer, a trigger, a procedure or a recursive call gets a machine of its own.
- **The first registers are the plans' variables,** so the general operators run on the same frame. A row is a list of operands, and a projection emits nothing.
- **A call can change versions.** No temporary is live between fragments, and loops and handlers are on a stack of their own. Each version has the same *marks*, at which its code can be entered.
  DDL in a function, `SET search_path`, a record of new columns and a procedure's `COMMIT` all use that.
- **Rights are settled once.** Code remembers, for each role, whether that has the rights of all the statements that are under no condition, its callees' too, and which definers those are. Any other statement is checked when it
  first runs in a call, and then has a bit. The bits are cleared if the schema, the role or the settings have changed after a wait. If a right is missing, every statement is checked by itself, so the error comes where it did.
  So is every statement in a block, which would otherwise get `40001` for a change of something that it never reached.
- **Inlined `CHECK`s only say yes,** as escrow does. A row that fails one, or raises an error in one, is checked again in the general way, which knows the order of the errors.
- **An insert's index entries and parents are instructions** if all are in its partition. Otherwise they must be sent together, and the general write does that.
- **A piece that is often deferred goes by its digest,** from cluster version 4, once its partition has been sent it three times. A receiver that lacks it fails it. That is a misprediction, so the transaction runs again
  and sends it whole: one unseen retry for each sender after a failover, and no new message. The digest is from SHA-256, since a collision would let one role have another run its plan.

## What each step gained

The whole bill, in instructions. Other stages were being rebuilt meanwhile, so the last column counts only the functions of `sql`, `planner`, `value` and `fiber`, without the allocator but with the gateway's share.

| Step | Tap | `pay` | Allocations of a tap | Those crates, in a tap |
|---|--:|--:|--:|--:|
| Before | 117,800 | 245,500 | 41.5 | 38,200 |
| The machine | 101,600 | 229,900 | 32.5 | 24,200 |
| A reply encoded as it comes; one lookup of the plan and one list of definers; registers not cleared; digests; and a faster encoder of small numbers | 94,100 | 220,900 | 28.5 | 20,900 |

- Digests took `pay` from 1,251 bytes sent to 1,211, while the clock's header took a tap from 310 to 320. A piece on one row is short, so they gain far less than was expected.
- Making a job's future in its box, where `Box::pin` copied 4 kB, took `SqlEngine::run` from 850 instructions a job to 420.
- The inserts with entries and parents were counted only together with local indexes and cheaper locks: a tap of `production` fell from 197,400 instructions and 118 allocations to 108,500 and 47.

| This stage alone, with its allocations and copies | Before | After |
|---|--:|--:|
| Tap | 39,100 | 17,700 |
| `pay` | 56,900 | 34,600 |
| A prepared read by key | 12,200 | 10,400 |
| A prepared update by key | 12,700 | 9,900 |

Compiling adds 0.6% to the planning of Kestrel's statements, and 1.7% to that of its functions.

## Wrong guesses

- **That the interpreter was most of it.** A read by key runs about ten instructions of code, and still costs 10,400. The rest is the job: decoding it, making and dropping `Run`, the script's loop, and the reply.
  `pay` pays for most of that three times.
- **That a register is cheap.** `Value` keeps its tag inside `Numeric`'s, so moving one takes several unaligned copies, and telling its variant takes arithmetic. Clearing 36 registers took 890 instructions, not 250.
  They are now kept at their length, and only values that own memory are dropped.
- **That less stack for a call does no harm.** The stack had been what stopped a runaway trigger. Each wait polls all the levels again, so a deeper one ran for minutes. Calls now stop at 1,500 levels;
  release 0.3 stopped before 1,000 calls, or 1,250 triggers.

## What it costs

- An error in a `WHILE`'s condition, or in fetching a loop's later row, is now placed on the loop's line. It was on that of the last statement run.
- An insert of one row with a call or a subquery among its values has lost the interpreter's short cut for its own partition. That was not counted.
- A whole transaction relies on the statements after an early `RETURN`, and may be restarted, unseen, for a change of their tables.

## Not built

1. **A piece without a job.** Its `Run`, fiber and two boxes cost about 4,000 instructions, and its code under 1,000. The engine could first be asked to run it synchronously, and make a task only if a lock is held.
2. **A fixed layout for jobs.** Serde takes about 1,500 instructions to decode a tap, and then the values are moved again. Statements still go as their text, which for a call is little longer than a digest.
3. **Fewer instructions.** A tap runs 58, at 17 machine instructions each for the dispatch alone. The count, its test and `FOUND` could be one, and typed registers would spare the tags.
4. Deletes, updates of indexed columns, writes with triggers and the arithmetic of escrow claims still use the general operators and evaluator. So `update_in_place` stays, for lists of keys and triggers.

## Attack

- Reading found [a call that overwrote its caller's count of rows](bugs/a-rejected-row-shows-stale-registers.md), and so showed a pooled register.
- Over 1,000 calls of generated functions, with loops, handlers, triggers and writes, agreed with PostgreSQL or with release 0.3, in a mixed cluster too. So did scripts of `REVOKE`, `SET ROLE`, definers, DDL in mid-call and a procedure's `COMMIT`.
- Deferred pieces cost three serial numbers at a failover and none after it, and no transaction failed. A miss in a share or at a last agent was only read through.

## Attack on compiled inserts

Random single-row inserts and upserts gave PostgreSQL's rows and error codes, with checks, unique indexes, foreign keys and exception handlers. They came from one client.
