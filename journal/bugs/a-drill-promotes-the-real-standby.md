# A drill promotes the real standby

## How it showed

A tester of the manual, manual-8: `promote`, given one node of a copy, promoted the original's other nodes.

## Cause

A standby's node named its peers by the addresses in its log.

## Fix

A node that is not at its own recorded address names no peer's address, and follows no peer's promotion.

## Tests and cost

`a_copy_of_a_standby_does_not_lead_a_promotion_to_its_original`. Commands must be given every address of a standby that has moved.
