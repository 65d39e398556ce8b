\set performer 1 + :clock * 7919 % :performers
SELECT earned AS earned, tip_count AS tip_count FROM performers WHERE performer_id = :performer \gset
