CREATE TYPE kind AS ENUM ('asset', 'debt');
CREATE DOMAIN cents AS bigint CHECK (VALUE >= 0);
CREATE TABLE accounts (id serial PRIMARY KEY, kind kind NOT NULL, balance cents, touched timestamptz);
CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.touched := now(); RETURN NEW; END $$;
CREATE TRIGGER touch BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION touch();
INSERT INTO accounts (kind, balance) VALUES ('asset', 5), ('debt', 7);
