# A lock on an agent's copy

**The problem.** A group fare joins wallets of two households, each [lent](last-agent.md) to its own agent. It must wait for the other household's loans to end, and then holds those wallets for several round trips.

**The option, which is not in the product.** The fare joins the wallet's present loan instead. That household's agent prepares with its *copy* of the wallet locked, votes with the copy, and gets the new one with the outcome.
The deciding agent refuses a loan to another borrower unless that very borrower has voted with its copy.

[`locked-copies.patch`](patches/locked-copies.patch) has it and its model, at `ec31ec54`. Three variables switch its parts on:

| Variable | What it does |
|---|---|
| `LOANS=1` | Loans are asked for in order from the first try |
| `HOLD_ONE=3` | An agent's run waits for one lock with no other held, up to three times |
| `COPIES=1` | The lock on the copy. A lender joins the loan that it has at that moment, so nobody need remember a row's usual borrower |

## Numbers

All are simulated, with one run of each seed, and in ms. *Small* is the `busy-rows` scenario: 48 nodes that lose a zone. *Thin* is 200 nodes with no fault:

    scale run --zones 3 --variant production --timeout-ms 1500 --ramp 2 --max-steal 63 --long-spells 30 --no-drain --settle 12 \
      --nodes 200 --riders 400000 --tunnel-us 33 --median-steal 20 --starved 0.4 --thin 30 --clients 175 \
      --extra-round-trip-us 3000 --seconds 12 --warmup 4 --seed 3

The base has the ranking of machines, and [the agent's one ticket](busy-rows-at-the-agent.md). Each cell has seeds 1 and 2 of Small, or 3 and 4 of Thin.

| | Small: cross-shard p99 | Its households' | Thin: cross-shard p99 | Its households' | Their group fares' p50 | Thin: deadlocks a second |
|---|---|---|---|---|---|---|
| Base | 1,162; 911 | 2,977; 1,816 | 407; 471 | 736; 1,192 | 335; 333 | 489; 529 |
| `LOANS` | 887; 1,085 | 1,500; 2,081 | 391; 503 | 701; 811 | 267; 283 | 37; 23 |
| `LOANS`, `HOLD_ONE` | 973; 1,070 | 1,937; 2,010 | 401; 444 | 762; 918 | 273; 271 | 68; 36 |
| All three | 982; 1,600 | 1,668; 1,778 | 387; 422 | **494; 556** | **185; 191** | 10; 13 |

No payment failed in any run. The books were not checked, since the runs stop with the load.

## Why it is left out

- **It does not gain on Small,** where the slowest payments are now mostly those whose gateway was lost. One seed was worse.
- On Thin it takes three tenths off the households' p99, beyond what ordered loans do. But the cross-shard p99 moves by 1% and 16%, and runs that hardly differ vary by more.
- **Only its model has checked it.** No order of events among four transactions loses a write, in 9.3 million states, with either agent forgetting or failing over. Each of eight rules is needed.
  The code has had no forced race, mutant, seed or replay on PostgreSQL. The model has no snapshots, splits or feed.
- The patch changes `LoanTerms` with no regard for the cluster's version.

It is worth finishing if the households' own tail becomes the target.

**What the model showed.** An earlier prototype had the deciding agent remember its write to the joined row, and so needed a comparison of versions. It is simpler to remember nothing.
The lock on the copy must survive a failover, though the successor is a new borrower: otherwise a late outcome overwrites the copy of a later loan.
