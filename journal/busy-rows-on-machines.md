# Busy rows on 48 and 200 machines

## The questions

They were written down before any machine was borrowed. One machine cannot answer them, since its nodes share a host, and so its noise.

1. On 48 machines, before any cure: does a slow machine stay slow for long enough to be avoided, and does the delay of its answers show it? The simulated cures assume both. This visit also rehearses the script.
2. On the same 48, and then on the same 200: does the new build fail fewer payments than 0.6, and shorten the busy rows' tail, with no fault and through a zone's loss and return?
