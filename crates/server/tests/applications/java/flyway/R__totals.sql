CREATE OR REPLACE VIEW totals AS SELECT kind, sum(balance) FROM accounts GROUP BY kind;
