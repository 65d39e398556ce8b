-- Reads a whole shelf, one bin at a time.
\set bin 5 * random(0, :shelves - 1)
BEGIN ISOLATION LEVEL SERIALIZABLE;
SELECT items AS a FROM bins WHERE bin_id = :bin \gset
\set bin :bin + 1
SELECT items AS b FROM bins WHERE bin_id = :bin \gset
\set bin :bin + 1
SELECT items AS c FROM bins WHERE bin_id = :bin \gset
\set bin :bin + 1
SELECT items AS d FROM bins WHERE bin_id = :bin \gset
\set bin :bin + 1
SELECT items AS e FROM bins WHERE bin_id = :bin \gset
COMMIT;
