-- Account a pays each of the others. An account may be drawn twice.
\set request random(1, 9000000000000000000)
\set count random(:fewest_rows, :most_rows)
\set way case when :form = 0 then random(1, 4) else :form end
\set heat case when random(1, 100) <= :busy_blocks then :busy_rows else 0 end
\set a case when random(1, 100) > :heat then random(:busy + 1, :accounts) else case when :skewed = 1 then random_zipfian(1, :busy, 1.1) else random(1, :busy) end end
\set b case when random(1, 100) > :heat then random(:busy + 1, :accounts) else case when :skewed = 1 then random_zipfian(1, :busy, 1.1) else random(1, :busy) end end
\set c case when random(1, 100) > :heat then random(:busy + 1, :accounts) else case when :skewed = 1 then random_zipfian(1, :busy, 1.1) else random(1, :busy) end end
\set d case when random(1, 100) > :heat then random(:busy + 1, :accounts) else case when :skewed = 1 then random_zipfian(1, :busy, 1.1) else random(1, :busy) end end
\set e case when random(1, 100) > :heat then random(:busy + 1, :accounts) else case when :skewed = 1 then random_zipfian(1, :busy, 1.1) else random(1, :busy) end end
\set amount random(1, 500)
\set total :amount * (:count - 1)
BEGIN ISOLATION LEVEL SERIALIZABLE;
\if :way = 1
SELECT balance FROM accounts WHERE account_id = :a FOR UPDATE;
\sleep :think_ms ms
SELECT balance FROM accounts WHERE account_id = :b FOR UPDATE;
\if :count >= 3
SELECT balance FROM accounts WHERE account_id = :c FOR UPDATE;
\endif
\if :count >= 4
SELECT balance FROM accounts WHERE account_id = :d FOR UPDATE;
\endif
\if :count >= 5
SELECT balance FROM accounts WHERE account_id = :e FOR UPDATE;
\endif
\endif
\if :way = 2
SELECT balance FROM accounts WHERE account_id = :a;
\sleep :think_ms ms
SELECT balance FROM accounts WHERE account_id = :b;
\if :count >= 3
SELECT balance FROM accounts WHERE account_id = :c;
\endif
\if :count >= 4
SELECT balance FROM accounts WHERE account_id = :d;
\endif
\if :count >= 5
SELECT balance FROM accounts WHERE account_id = :e;
\endif
\endif
\if :way = 4
\set c case when :count >= 3 then :c else :a end
\set d case when :count >= 4 then :d else :a end
\set e case when :count >= 5 then :e else :a end
SELECT balance FROM accounts WHERE account_id IN (:a, :b, :c, :d, :e) FOR UPDATE;
\sleep :think_ms ms
\endif
UPDATE accounts SET balance = balance - :total, moves = moves + 1, last_request = :request
 WHERE account_id = :a AND balance >= :total;
\if :way = 3
\sleep :think_ms ms
\endif
UPDATE accounts SET balance = balance + :amount, last_request = :request WHERE account_id = :b;
\if :count >= 3
UPDATE accounts SET balance = balance + :amount, last_request = :request WHERE account_id = :c;
\endif
\if :count >= 4
UPDATE accounts SET balance = balance + :amount, last_request = :request WHERE account_id = :d;
\endif
\if :count >= 5
UPDATE accounts SET balance = balance + :amount, last_request = :request WHERE account_id = :e;
\endif
\if :inserts >= 1
INSERT INTO requests VALUES (:request, :a);
\endif
\if :inserts >= 2
INSERT INTO entries (request_id) VALUES (:request);
\endif
COMMIT;
