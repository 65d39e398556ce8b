# The floor: one position instead of three mechanisms

**The problem.** Three needs looked separate.

- A deposed primary has applied records that the new history lacks, and must drop them.
- A checkpoint must never contain such a record.
- After a takeover the new backup has a log but no rows. If the survivor's disk is then lost, the
  partition must be put together from other disks. In the reference model of the epoch rules a copy is
  a *set* of records, and rows may be gathered from any number of disks, with gaps on each.

**First guess, which was wrong.** Start the new backup's log at the last *saved* position, and let it
throw away any old copy that it has. Take primary P, backup B, arbiter A. P is cut off and B takes
over with A. Before A has the rows, A is lost too, and B takes over again with P, which is back. P is
behind the saved position, so it throws its rows away. Now only B has the rows, and one lost disk loses
data. Keeping the old rows means a copy with a gap, and a recovery that merges pieces from three disks.

**What we do.** Each copy tracks the *floor*: the last position saved on two *complete* copies. It
stands still while a backup lacks its rows. Records above it keep their undo; checkpoints and images
are taken at it; a new backup's log starts at it. In the story above P still reaches the floor, so it
simply carries on from its log. No copy has a gap, a copy behind the floor is worth nothing and can be
replaced, and any one complete copy can finish an incomplete one.

**The price.** While a partition is being copied its primary keeps that long a log in memory, and a
second takeover in that window sends all of it before writes resume.

**The other option** for the first need was to keep unsaved writes in an overlay and put only saved
ones in the tree. Every read would then look in two places and every scan would merge. Undo costs one
allocation a record and nothing on reads.
