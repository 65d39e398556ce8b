# Noise in the load keeps the balancer swapping primaries

## How it showed

The property test `noise_in_the_load_moves_nothing_back_and_forth` failed in CI: primaries were still being swapped after 20 plans. About one case in 80,000 does so.

## Cause

A node is relieved when its burden is outside a band around the mean. The mean counted busy partitions at the low end of their weight, so the band swung with their noise, and each dip found another node just above it.
Every swap was a gain, so nothing went back and forth, but the swaps could dribble on for 23 plans.

## Options

| | Result |
|---|---|
| A partition that may be ordinary counts for nothing while busy ones are parted | A wrong guess: the four failing cases did not change |
| The band has room only for such partitions | Two of the four still failed |
| The band's top comes from the high end of every weight | None of 300,000 cases failed, but a hot partition's node kept too many others |
| **Relief begins above that top, and goes on to the old one** | None of 400,000 failed, where 4 of 314,000 had |

## Test

`noise_that_swings_the_mean_load_settles` is one of the four cases. The property test is unchanged.
