# Only the owner lets published rows expire

## The problem
Releases 0.3 to 0.5 tried to work out when a consumer might lack a table's rows, and paused the table then. By 0.5 that took twelve causes,
the recognition of PostgreSQL's workers by their login parameters, and a check at the commit of each migration. Rows were still lost in five ways:

- a subscriber skipped a commit;
- `pg_recvlogical` looked at a subscription's slot, and acknowledged its rows;
- the subscriber was restored from a backup of its own;
- a subscription was made while a migration's commit waited;
- a restore brought rows back, and the first sweep deleted them again.

In the first three the publisher gets the same bytes as from a healthy subscriber. So no list of causes can end.

## The rule
A table that is or was published expires rows only while its owner's permission stands, and only rows that every slot has acknowledged. A restore pauses every table that expires.

A permit is a digest of three things, and each deleting transaction compares it with the present one.

| Part | Why it cannot return to an old value |
|---|---|
| The cluster's id | A restore or a promotion draws a new one |
| The table's names, columns, key space, identity and publications, and a count of their changes | Each save of the schema raises the count of a table for which the rest differs |
| The database's latest changes of slots | Each is named by the system partition's logical clock |

Nothing revokes a permit. A route that forgets to raise the count still changes the digest, unless it also undoes itself.

## Options
| Option | Why not |
|---|---|
| More causes | The first three losses leave no trace |
| The permission alone, with no wait for the slots | Rows could expire while a slot is behind, and be gone for good when it is lost |
| A time up to which the owner has compared both databases | A row that is written late with an old date is lost |
| A digest with no count | A table that leaves its publication, is written and comes back has its old digest |
| Each change deletes the permits | It misses a resume that has yet to commit, unless the two lock one row. That lock is how an open migration [held up others](bugs/an-open-migration-locks-the-pauses.md) |
| One counter of slot changes for each database | A slot can be made in an open transaction, which would then hold up every other slot. Each change now writes a row of its own, and deletes the earlier ones that are not locked |
| Ending only the permits of the tables that a slot reads | A new slot has not said which those are |

Three things leave a permit standing, since they change nothing that is sent: a slot's first read, an advance that passes no published write, and the removal of a temporary slot.
The last happens up to seconds after its session has ended, and would otherwise end a permit that was given since.

One trace of the old analysis stays. A subscription that is refreshed can forget a table while its slot looks the same, so the query by which it lists tables ends the permits.

## A stream must continue the last
The first three losses were called invisible, since the acknowledgments are the same. But two of them begin with a new stream, and that says who it is and where it starts.
So a stream ends the permits unless it has the last one's role and name, and starts after the last *message* that was acknowledged. Keepalives cannot count, since consumers acknowledge those without storing them.

| Option | Why not |
|---|---|
| Every new stream ends the permits | Each failover would need an owner |
| Compare with the slot's position | A healthy subscriber starts at its last commit, and the slot is beyond that |
| Only the name | A restored subscriber, and one made with `connect = false`, have the same |
| Trust `0/0` while nothing has been acknowledged | A subscription made with `connect = false` then looks like a quiet one, and skips every row |
| Trust `0/0` from a consumer that has always sent it | A subscriber that is restored to before its first change has always sent it too |

So `0/0` always ends them, which costs a resume for consumers that keep no position.

What stays cannot be seen. A skipped commit moves the subscriber's position just as an applied one does. Rows that expired between a subscriber's backup and its restore were gone before there was anything to see.

## Beside 0.5
A node of 0.5 raises no count, so no permit can be given before `cluster finalize`. It also relies on notes that this release no longer writes.
So until then every change through a new node, and every sweep of one, stores `PauseCause::Requested` for the published tables, which 0.5 obeys.

0.5 allowed a resume before finalizing. To keep that would have meant keeping its analysis for one more release. The price is that published tables grow until the upgrade is finalized.

## Cost
- A resume after each migration of a published table, each new partition of one, and each new slot or subscription. A temporary slot counts too, so `shardline bench` resumes after making its own.
- One more call to the system partition for each transaction of up to 256 expired rows of a published table. Its effect on throughput was not measured.
- The source is about 800 lines shorter.

## Tests
`feed::permission` has 47 changes in one table of cases, each in its own database. `upgrade::expiry` covers mixed clusters and going back.
`no_row_is_ever_in_neither_database` runs random histories against PostgreSQL, now with skips, second readers and restores.

## Partitions
A resume of one partition used to rewrite its parent's pause as a list of the other partitions, so later ones were not paused. Now the parent stays listed, the partition is noted as `Resumed`, and the order
nearest to a table holds. An order for a table replaces the notes beneath it, and so does an `ATTACH`. A dump now keeps a parent's pause too.

| Other option | Why not |
|---|---|
| Pause each new partition as it is made | It misses one that is made beside an uncommitted resume |
| Use a permit as the exception | An unpublished partition would be paused again by any new slot |
| Refuse to resume one partition | 0.5 allows it. Only before `cluster finalize` is it refused, since 0.5 cannot read the note |

A resume needs the owner of each partition whose own pause it ends, or whose permit it gives. `ALTER TABLE` checks each partition's owner in the same way.

## Rows that arrive expired
`pg_restore --data-only` sends a plain `COPY`, and its old rows go at the next sweep. That is the meaning of expiry, and 0.6 left it so, for these reasons. [Now it warns or pauses](bugs/restored-rows-expire-again.md).

| Option | Why not |
|---|---|
| A `COPY` of an expired row pauses its table | Anyone who may insert could stop a table's expiry with one row, which is the owner's right. A feed with one late row would fill the nodes |
| The same, only for the owner | Loaders often are the owner, and a restore by another role would still lose |
| Refuse such a row | It breaks late feeds, and every restore of a table that was a few seconds behind its sweep |
| Recognise a dump by its settings or its application name | A guess, which misses `\copy` and every other loader of the same rows |
| A grace period from each row's arrival | It needs a time in every row, and only puts the deletion off |

## A pause that came during a sweep

A sweep read the pauses once, when it began. So rows that were loaded after a pause, as the manual advises, went if that sweep had yet to reach their partition. A random test of nested partitions lost 4 of 160 rows that way, and 0.5 does the same.
A sweep now reads the pauses again between finding rows and deleting them. Any row that was written after a pause is found after it, so that read sees the pause. It costs one request to partition 0 for each batch.
Reading them once a second would be cheaper, but would leave a second in which a load loses rows. Published rows need no such read, since they wait for the next sweep.
