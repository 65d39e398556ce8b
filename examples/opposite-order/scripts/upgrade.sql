-- The same walk, but each bin is read, thought about, and then written: a lock upgrade.
\set request random(1, 9000000000000000000)
\set count random(2, 5)
\set step 2 * random(0, 1) - 1
\set bin 5 * random(0, :shelves - 1) + random(0, 5 - :count) + case when :step < 0 then :count - 1 else 0 end
\set taken :count - 1
BEGIN ISOLATION LEVEL SERIALIZABLE;
SELECT items AS items FROM bins WHERE bin_id = :bin \gset
\sleep :think_ms ms
\set items :items - :taken
UPDATE bins SET items = :items, touches = touches + 1 WHERE bin_id = :bin;
\set bin :bin + :step
SELECT items AS items FROM bins WHERE bin_id = :bin \gset
\sleep :think_ms ms
\set items :items + 1
UPDATE bins SET items = :items, touches = touches + 1 WHERE bin_id = :bin;
\if :count >= 3
\set bin :bin + :step
SELECT items AS items FROM bins WHERE bin_id = :bin \gset
\sleep :think_ms ms
\set items :items + 1
UPDATE bins SET items = :items, touches = touches + 1 WHERE bin_id = :bin;
\endif
\if :count >= 4
\set bin :bin + :step
SELECT items AS items FROM bins WHERE bin_id = :bin \gset
\sleep :think_ms ms
\set items :items + 1
UPDATE bins SET items = :items, touches = touches + 1 WHERE bin_id = :bin;
\endif
\if :count >= 5
\set bin :bin + :step
SELECT items AS items FROM bins WHERE bin_id = :bin \gset
\sleep :think_ms ms
\set items :items + 1
UPDATE bins SET items = :items, touches = touches + 1 WHERE bin_id = :bin;
\endif
INSERT INTO shuffles VALUES (:request, 'upgrade', :count);
COMMIT;
