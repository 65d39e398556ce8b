# A real schema on separate machines

## The questions

They were written down before any machine was borrowed. One machine cannot answer them: its nodes share a disk, a kernel and a loopback with no delay, and the simulator has no sockets, files or S3.

1. **Nine machines.** What does the rebuilt commit path gain where a hop costs a millisecond? Releases 0.3 and 0.4 take turns, three times each, at 9,900 a second, with plain Kestrel and with `production`.
   The same machines then rehearse the next question, so that the large cluster is not spent on a fault in a script.
2. **Two hundred.** Does `production` hold 220,000 a second for three minutes, with its feed read and its archive on, through the loss of one zone of three? Is its cross-shard p99 within four times the bare round trip's?
   The simulator showed no collapse on 24 nodes where it did on 200, so no smaller cluster can tell.
3. **The same two hundred.** Do 1,000 real nodes, five on each, form a cluster and serve?
4. **Six.** Do the promises hold through real power cuts, which drop what the kernel has not written?
