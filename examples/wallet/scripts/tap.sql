\set request random(1, 9000000000000000000)
\set r random(1000, 50999)
SELECT tap(md5(:request::bigint::text)::uuid, '4929' || lpad(:r::bigint::text, 12, '0'), 250);
