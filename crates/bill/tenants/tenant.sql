UPDATE wallets SET city = 1;
ALTER TABLE wallet_entries ADD city int NOT NULL DEFAULT 1;
ALTER TABLE accounts ADD city int NOT NULL DEFAULT 1;
ALTER TABLE fare_ledger ADD city int NOT NULL DEFAULT 1;
CREATE ROLE tenant;
GRANT ALL ON ALL TABLES IN SCHEMA public TO tenant;
