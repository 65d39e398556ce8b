-- Walks up or down a shelf, taking items from the first bin and leaving one in each other.
-- Each update returns its result, so it needs the row to itself.
\set request random(1, 9000000000000000000)
\set count random(2, 5)
\set step 2 * random(0, 1) - 1
\set bin 5 * random(0, :shelves - 1) + random(0, 5 - :count) + case when :step < 0 then :count - 1 else 0 end
\set taken :count - 1
BEGIN;
UPDATE bins SET items = items - :taken, touches = touches + 1 WHERE bin_id = :bin RETURNING items;
\sleep :think_ms ms
\set bin :bin + :step
UPDATE bins SET items = items + 1, touches = touches + 1 WHERE bin_id = :bin RETURNING items;
\sleep :think_ms ms
\if :count >= 3
\set bin :bin + :step
UPDATE bins SET items = items + 1, touches = touches + 1 WHERE bin_id = :bin RETURNING items;
\sleep :think_ms ms
\endif
\if :count >= 4
\set bin :bin + :step
UPDATE bins SET items = items + 1, touches = touches + 1 WHERE bin_id = :bin RETURNING items;
\sleep :think_ms ms
\endif
\if :count >= 5
\set bin :bin + :step
UPDATE bins SET items = items + 1, touches = touches + 1 WHERE bin_id = :bin RETURNING items;
\sleep :think_ms ms
\endif
INSERT INTO shuffles VALUES (:request, 'update', :count);
COMMIT;
