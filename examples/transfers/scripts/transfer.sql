-- Reads both accounts, thinks, writes both, and tries a reward that it sometimes takes back.
\set request random(1, 9000000000000000000)
\set payee case when random(1, 5) = 1 then random(1, :busy) else random(1, :accounts) end
\set payer 1 + (:payee + random(0, :accounts - 2)) % :accounts
\set amount random(1, 5000)
\set wanted case when random(1, 4) = 1 then 0 else 1 end
BEGIN ISOLATION LEVEL SERIALIZABLE;
SELECT balance AS source FROM accounts WHERE account_id = :payer \gset
SELECT balance AS target FROM accounts WHERE account_id = :payee \gset
\sleep :think_ms ms
\set source :source - :amount
\set target :target + :amount
UPDATE accounts SET balance = :source WHERE account_id = :payer;
UPDATE accounts SET balance = :target WHERE account_id = :payee;
INSERT INTO transfers VALUES (:payer, :request, :payee, :amount);
SAVEPOINT reward;
INSERT INTO rewards VALUES (:payer, :request, :wanted);
\if :wanted = 0
ROLLBACK TO SAVEPOINT reward;
\endif
COMMIT;
