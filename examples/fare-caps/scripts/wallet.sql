\set holder random(1, :cards / 2)
SELECT count(*) AS held FROM cards WHERE holder_id = :holder \gset
