# The console

No node knows the whole cluster's throughput, so something must add it up.

| Option | Why not, or why |
|---|---|
| The browser asks every node | It must then reach, trust and log in to 1,000 addresses |
| Nodes push their figures to one of them | Every cluster pays all the time, for a page that is rarely open |
| The node that serves the page asks the others, while someone looks | Chosen |

Only the last was built. All viewers share each round, and a node asks for at most 250 answers a second, so
the page refreshes every second up to 250 nodes and every four at 1,000. The price is that its history and
its list of failovers begin when the page is opened; Prometheus is for the past. Nodes send whole
histograms, because the mean of their p99s is not a p99.

The first map drew every partition at any size. In Chromium, with made-up data for 1,000 nodes, that was a
field of specks in which the hot partition could not be found. Now a tile too small for its partitions takes
the colour of the worst or busiest one. The largest real cluster that the console has watched had 12 nodes.
