# Telling a rehearsal's disk from a current one

**The problem.** A copy of whole disks keeps the cluster's id, and its epochs may have higher numbers than the original's. Release 0.5 compared
remembered epochs, and had gathered four more guards around that: vouchers, judges, partings and doubts about latecomers. Three things were still wrong.

- If the original had been idle, one disk of a rehearsal changed acknowledged rows, in 3 of 3 runs on real processes. We had concluded that nothing could tell.
  That overlooked that the harmless reading is *two old disks*, which may be refused.
- Two disks of one rehearsal vouched for each other.
- The doubts took a good node for a latecomer in [ten seeds](bugs/a-good-node-waits-beside-an-old-disk.md), and it waited for good.

**The rule.** A node that starts from a log passes on no epoch until it is *cleared*. Any cleared peer that has all its epochs clears it. Otherwise its neighbours must all answer.
None may contradict it, and at most one machine may *deny* it, or as many as have all its epochs. A peer denies a disk if it lacks one of the disk's epochs, and the disk names a start of that peer which the peer never made.

Why that is enough:

- A copy runs only by starting its nodes, and each start has a random incarnation. A cold start needs every active member, so the copy has either started or forgotten each. Every good disk thus denies it, whether or not the original has run since.
- A node sends nothing until its start is fsynced. So in one history only an old disk, or a forgotten node, denies anything. One bad disk never blocks a good one.
- With one good disk left, the remembered epochs must show a commit that the copy lacks. Without one, that disk is byte for byte an old disk of the copy.

## Options

| | |
|---|---|
| A chain of links for each partition, one for each recovery, which the leader of a recovery must extend | The same two tests, and it was checked in a model of one partition. But it needs every node to have the whole chain before any epoch. Five kinds of message carry epochs, and each would need a new form. A gap would stop a good node. The chains need trimming, and a rehearsal from before they began has no link, so the old guards would stay beside them. Not built |
| Vouch for a disk if a peer's directory lists its last start | One short message. But members' entries spread from a rehearsal's disk that has no new epoch, and would then vouch for its second disk |
| Compare the versions of a member's entry, and keep no list of starts | A node that is restarted a few times while it waits passes the rehearsal's count |
| Deny a disk whether or not it is ahead | An old disk names starts that its peers lost with their own old disks, long ago |
| Drop the vote by which a node stops | Right in principle, since a majority may be the rehearsal's. But a stop is the clearest message in the usual case, and destroys nothing. Its objection now outlasts it |
| **Starts as links** | The epochs already name them. One new log entry, one new question and its answer. No first links have to be written, so it also catches a rehearsal from before the upgrade |

At cluster version 5 the same code runs, but no peer can deny. It asks about every partition to learn who is behind.

## What the tests found

The first version passed the 2,000 older rehearsals at once. It failed 20 of 1,200 new ones, with idle originals, two disks, drains, emptied disks and both kinds of `forget`.

| Found | Fix |
|---|---|
| The rehearsal had drained a good node, so nobody asked that one | Drained and forgotten nodes are asked too, and count while they run |
| Two disks outvoted a good node that they had drained, and served once it had stopped | A member's objection stands until it answers otherwise, or is emptied or forgotten |
| The simulator, 8 of 2,000 seeds: two nodes of one machine got old disks together, and denied a good third | Denials are counted by machine, and [later by disk](bugs/two-good-disks-of-one-machine-denied-once.md) |
| The model: each history had an epoch of one number that was chosen but not fully replicated, so the peer seemed level | Such epochs are compared too |
| The simulator, 3 of 2,000 seeds: to close gaps we had begun to remember every promise that a chosen epoch descends from. One that had lost to a rival of its number made a good node differ | Only epochs that are known to be chosen are added |
| The simulator, 1 of 3,000 seeds: two emptied nodes kept asking different members for the directory, and each of those waited for the other one | A greeting shows that a node is empty |
| The rehearsal had got nowhere, and the test then put back two real disks that had become old | The test's fault: it asked for service after two old disks |

After those fixes, 2,500 seeds from each of 0, 5, 5.5, 200 and 400 billion passed. The mutant `replicas-witness` now survives 2,700 seeds, probably since denials cover their rehearsals, so it names a directed test.

A rule that no log below version 5 may be ahead of a later one would stall a raise, where the nodes write the new version one by one. A second try, which looked for a peer that serves, missed an outage.
So `legacy.rs` asks whether the old disk has heard of the primary of the epoch that it claims to follow.

## What an independent test found

| Found | Fix |
|---|---|
| A rehearsal had drained a good node, so only its directory named that node's start. The real node's entry replaced that after three restarts, which left one denial. Real processes then served the rehearsal's row | The log keeps a disk's listings until it is cleared. Refusing the real entries would also refuse new addresses. Logging the denials would miss an entry that came before its node's answer |
| A disk that had drained or forgotten the good nodes was cleared before their connections opened, though they were running. With one such disk the row was overwritten in 5 of 5 runs, and with two in 1 of 5. The tests had delivered every greeting at once | Every member that has left is asked, and gets 2 s. Meanwhile the disk recovers nothing, even alone |
| Before finalizing, a disk led if it had joined its rehearsal under 0.4 and the rehearsal had then gone on to 0.5. The doubts had kept that one apart | At version 5, a peer denies any disk that has never heard of its epoch's primary |

The model has neither gossip nor connections, so it could not show the first two. The simulator's rehearsal now drains a node and restarts the original.

## Cost

A restarted node is silent for one fsync. Its first answers carry an epoch number for each partition, and up to 256 starts. Nothing is added to a commit. A cold start takes 2 s if a member has ever left and does not answer. None of this was timed.

Two old disks now keep a third from passing on its epochs in every partition, unless two other nodes have them too. The same holds for two forgotten nodes that return in an outage with their disks.

## Starts travel ahead of a recovery's epoch

An epoch names three nodes, and two of those disks could be put in. The others' starts came by gossip, which a power cut could forestall, and then only one good machine denied the two.
From cluster version 6 a restarted leader counts an answer only once it lists that start, and sends four machines' entries before its proposal (`introductions.rs`).
A list of starts beside the directory would have needed a rule for when each is out of date. The model's rule is `introduction`, and the mutant is `answerers-introduced`.

## A proof for a lone denial, which was built and left out

With one good disk left, the rehearsal's disk passes if it has missed or forgotten its first epoch, or if the good arbiter knows only the number of its last epoch. The lack of a contradiction is taken for agreement.
[The patch](patches/a-lone-denial-needs-a-proof.patch) lets that denial stand until remembered epochs, the disk's own or its peers', show that each of the denier's positions is in the disk's history.
Its directed tests pass and fail without it. In its first version the model also held, with a rehearsal's disk that misses any subset of its epochs and no exception for the arbiter.

But good disks have gaps too, and then wait for good beside one old disk, which the promises forbid.

| Version | Good nodes that waited | Cause |
|---|---|---|
| The denier's epoch must be among those remembered | 2 of 3,500 seeds: 55,000,417 and 400,000,000,509 | We had expected gaps, but there were none. The old disk was an arbiter's, which logs a position in an epoch before it logs the epoch |
| An epoch whose primary the denier knows is enough, since every epoch of a copy has a new one | 1 of 1,000: 55,000,438 | Of two machines, one had come back from an old disk, and gone from epoch 3 to 14 without being told of the rest. Then the other got a disk from epoch 9 |

So the gaps must be closed first. The testimony of a cleared peer could carry the epochs that its asker lacks, since that precedes every other exchange. That was not built.

## What stays undecided

Each has a harmless twin that the promises say must be served.

| Case | Its twin |
|---|---|
| One good disk that knows of no commit since the snapshot | One old disk in an outage |
| Good nodes that the rehearsal drained or forgot, while they are switched off | Any cluster that has lost a member |
| Three or more disks of a rehearsal, and no more good ones, whose commits since the snapshot contradict none of their epochs | Forgotten nodes that return in an outage |

One more is a limit of this rule, which [the proof](#a-proof-for-a-lone-denial-which-was-built-and-left-out) would end. With one good disk, the rehearsal's disk must remember its first epoch, and the good disk must know the epoch of its last commit.
A lost message or 65,536 later epochs can prevent the first, and an arbiter's power cut the second.
