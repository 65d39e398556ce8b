# An update of a whole table waits long among blocks that overlap

## How it showed

Eight clients each kept a row of one table for 0.1 to 0.4 s, again and again. An `UPDATE` of the whole table then took 12 to 27 s. In 0.2 it took 1.3 to 2 s.
With blocks of 20 to 80 ms both took 0.1 s. No error came, and no update was lost.

## Likely cause

It has not been traced. Since [a waiting scan no longer stops its table](promises-4-a-waiting-scan-stops-the-whole-table.md), it gives its locks back if the rest do not come soon, and tries again for twice as long.
In each try, the wait in each partition yields to newcomers and begins its own doubling afresh. So only a try of several seconds succeeds, and each shorter one costs several blocks' time.

## Still open

No fix has been tried. Longer first tries would hold up the table's other users behind an idle block, which that change was made to prevent.
`tests/known-issues/cases/slow-a-whole-table-update-waits-among-blocks.py` shows it.
