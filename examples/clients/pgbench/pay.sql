-- Payments with pgbench. It takes several hosts from libpq and, with --max-tries, retries on 40001:
--   pgbench -n -M prepared --max-tries=100 -f pay.sql postgresql://shardline@HOST:PORT,HOST:PORT/shardline
SELECT pay_once(gen_random_uuid(), 1, 2, 0.01);
