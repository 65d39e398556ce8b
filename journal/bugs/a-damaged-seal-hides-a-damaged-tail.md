# A damaged seal hid a damaged tail

## How it showed

A lone node's last group and its [seal](lone-node-takes-a-damaged-tail-for-its-end.md) were both damaged. It served without the last acknowledged row.

## Cause

A seal that cannot be read was ignored, since a power cut may tear it.

## Fix

The seal and a group are never written at once. So an unreadable seal beside a broken last frame is damage. Alone it is written again as the log opens, so that two power cuts do not add up to that.

If the last frames' headers are gone too, no broken frame shows. That took [a second slot](a-wiped-seal-hides-a-wiped-tail.md), which has [since replaced](a-wiped-slot-hides-a-wiped-tail.md) this rule.

## Test

`a_power_cut_may_tear_the_seal_or_a_group_but_not_both`, which was seen to fail without the fix.

## Cost

None.

## What failed

Refusing any unreadable seal would close most of the rest, but a lone node could then refuse intact data after a power cut.
