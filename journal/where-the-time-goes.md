# Where the time goes on 200 machines

## The questions

They were written down before any machine was borrowed. [36 machines](overload-on-36-machines.md) have held one and a half times Kestrel's rate for each node through a zone's loss.
One machine cannot answer these, since its nodes share a kernel, a disk and a loopback with no queue.

1. At the peak with no fault, what is a cross-shard payment's time made of, and how far is it from the least that this hardware could need?
2. How much of the time do the machines compute, send, sync and wait? Which are the slowest, and why?
3. Does `production`, with its feed and its archive, hold 220,000 a second through a zone's loss, the rebuild and its return?

Nine machines first rehearse the script, with the large cluster's 3,200 partitions.
