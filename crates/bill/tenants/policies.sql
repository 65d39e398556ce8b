ALTER TABLE wallets ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON wallets USING (city = current_setting('app.city')::int);
ALTER TABLE wallet_entries ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON wallet_entries USING (city = current_setting('app.city')::int);
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON accounts USING (city = current_setting('app.city')::int);
ALTER TABLE fare_ledger ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON fare_ledger USING (city = current_setting('app.city')::int);
