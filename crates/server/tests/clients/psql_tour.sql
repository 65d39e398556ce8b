CREATE TABLE cards (
    id      int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    account bigint NOT NULL REFERENCES purses ON DELETE CASCADE,
    number  varchar(19) UNIQUE,
    "Order" serial,
    active  boolean DEFAULT true
);
CREATE INDEX ON cards (account, active);
CREATE PROCEDURE close(card int, INOUT was_active boolean DEFAULT false) LANGUAGE plpgsql AS 'BEGIN END';
\dt
\di
\ds
\df
\dn
\d cards
\d cards_pkey
ALTER TABLE purses DROP CONSTRAINT purses_balance_check;
\d purses
\copy cards (account, number) FROM stdin WITH (FORMAT csv)
1,"4111, or so"
2,
\.
\copy (SELECT account, number, active FROM cards ORDER BY 1) TO stdout
SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'public' ORDER BY 1;
SELECT column_name, data_type, is_nullable, character_maximum_length, numeric_precision
FROM information_schema.columns WHERE table_name = 'cards' ORDER BY ordinal_position;
SELECT constraint_type, constraint_name, column_name
FROM information_schema.table_constraints
JOIN information_schema.key_column_usage AS usage USING (constraint_name)
WHERE usage.table_name = 'cards' ORDER BY 2;
SELECT indexdef FROM pg_indexes WHERE tablename = 'cards' ORDER BY indexname;
SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1;
SELECT to_regclass('cards'), to_regclass('nothing'), 'public.cards'::regclass::text, 'int8'::regtype;
