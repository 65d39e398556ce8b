\set request random(1, 9000000000000000000)
SELECT sweep_pool(:request) AS swept \gset
