# Damaged packets and log writes

**The problem.** Random bytes fail to decode at the first tag, and reach nothing. A real packet with one
number changed reaches everything, but is mostly a well-formed lie, and a cluster in which lies spread
breaks its invariants for reasons that are no bug.

**What we do.** [`tests/fuzz`](../crates/transaction/tests/fuzz) runs four real nodes into a takeover, a
reunion or a cut, and then cuts them all off. Each gets damaged forms of the packets in flight and of
earlier ones, and runs on alone until every timer has gone off. Logs are damaged and replayed likewise.
The allocator is capped at 256 MB. A lie that one node passes on to another is not covered, nor is a
row of our own state that is damaged inside a well-formed record; checksums and TLS stand against those.

**What it found**, in runs of up to 20,000 seeds, of about 3,000 packets each:

- An epoch that inherits less than its primary's floor broke an assertion, in one seed of ten.
- A partition out of range, inside an abort or a message that is sent back, was used as an index.
- First work addressed to an attempt's own home ran beside it in one branch, and a short key in the
  stored catalog was split regardless.
- A task whose branch had ended took up a new branch that a repeated message had made. A branch now
  names its task.
- Three additions overflowed: an epoch's number, a count of steps, and a synced position.

A write or an unpinned read in a long read used to be an assertion against the engine. A damaged job
can ask for either, so they now abort the transaction. Damaged logs found nothing.
