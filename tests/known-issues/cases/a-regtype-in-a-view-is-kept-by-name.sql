-- case a-regtype-in-a-view-is-kept-by-name
CREATE TYPE e AS ENUM ()
CREATE VIEW v AS SELECT 'e'::regtype::text
ALTER TYPE e RENAME TO renamed
CREATE TYPE e AS ENUM ()
TABLE v
