\set first random(1, :busy)
\set second random(1, :accounts)
BEGIN ISOLATION LEVEL SERIALIZABLE;
SELECT balance AS a FROM accounts WHERE account_id = :first \gset
SELECT balance AS b FROM accounts WHERE account_id = :second \gset
COMMIT;
