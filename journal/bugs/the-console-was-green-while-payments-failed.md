# The console was green while payments failed

Found by a tester of the console, console-1, -3 and -4 of 0.6.

## How it showed
With a bad constraint, 472 of 500 payments a second failed, and the console, `cluster status` and the alerts said nothing. Nor did they for a slow trigger, or for refused logins.
The page also left things out, and some of its words misled.

## Causes and fixes

| Find | Cause | Now |
|---|---|---|
| Green while clients suffer | No check looked at what clients get | Three checks: a fifth fail, a fifth are slow, logins are refused. None fails `/readyz` |
| The serving node's own crash was not listed | Its past had nothing yet of the new incarnation | The present round ends each past. Two rounds of different incarnations are a restart too |
| A node stayed "stopped answering" | The pasts reach back five minutes | The gap is marked, and a last word that is no longer true is corrected |
| Top statements lacked some | The console took differences of each shard's 100 costliest since its start | Each shard keeps fading rates for all, and reports the costliest by those |
| Amber in a planned restart | Any silent node was a warning | It is a notice while the others know of its plan |
| No lock waits after a death | Each of the survey's rounds waited for the dead node | It asks only the nodes that have answered the console |
| A lock wait hid a dead node | Sorted by severity | The node leads, in the graver colour |
| "No archive" after a restart | No report yet was taken for no archive | It goes by the catalog, once the node has one |
| Words and numbers | | A 401 is named, the archive's error and place are shown, selected rows stay, and numbers are plain |

A fifth was chosen, and not a half, since reads that succeed dilute the payments that fail. It was not tuned on real traffic.
Telling ordinary refusals from faults by their codes was rejected: the find's error was `23514`, which also means "insufficient funds".

## Tests
`health::what_clients_get_shows_and_leaves_the_node_ready`, the tests of `console`, and `tests/deploy/test_console.py` in Chromium.
The survey after a death and the archive after a restart have no test of their own.

## Cost
A map entry for each error, and a pass over at most 1,000 tallies every 5 s on each shard. During an upgrade, the top statements are only those of the nodes of the page's own release.
