# The loss of a zone made most survivors call themselves slow

Found in the logs of [the run on 200 machines](../busy-rows-on-machines.md).

**How it showed.** Within three seconds after the zone was cut off, 81 of the 134 other nodes logged that they were slow. Most had quick disks and no stolen time. In the 50 s before, about 10 of all 200 had.

**Cause.** A node judges its network by the median of its paths. One that had been 13 ms late and then fell silent counted as the slowest, so that a lossy node would not look well.
On noisy machines most paths are that late, and half of them lead to any other zone. So the median became the worst live path, or the silent ones' 200 ms.

A node that has been degraded is not healthy again for a minute unless its steal is under 30%, and only healthy nodes fail slow ones over. So this may also have protected the machines that really were slow.
20 s after the loss, five machines were still primaries though their records took 70 to 160 ms to be acknowledged. How much of that run's tail this explains is not known.

**Fix.** A silent path does not count if nobody in its zone answers, while somebody elsewhere does.

**Test.** `among_noisy_machines_the_loss_of_a_zone_makes_no_survivor_degraded` in `versions/ranking.rs`. The run on machines was not repeated.

**What is left.** Without zones, a node still takes itself for slow if over half of its late paths fall silent together.
