-- The first count reads the index, and the second the table.
SELECT 'the index on accounts differs from the ledger', by_index, by_table
  FROM (SELECT (SELECT count(*) FROM fare_ledger WHERE account_id = 0) AS by_index,
               (SELECT count(*) FROM fare_ledger WHERE account_id + 0 = 0) AS by_table) counts
 WHERE by_index <> by_table;
