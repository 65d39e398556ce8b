"""A function inserts an event, whose trigger adds to an account, and then takes a job with SKIP LOCKED. Four callers have
the same account, so only its holder can have the job and none may miss it. CONTROL=1 updates the account without a trigger.
DYNAMIC=1 updates it by EXECUTE."""
import collections
import os

from _server import server
from harness import must, verdict

ADD = "UPDATE accounts SET n = n + 1 WHERE id ="
FIRST = f"EXECUTE '{ADD} $1' USING k" if os.environ.get("DYNAMIC") else "INSERT INTO events (account) VALUES (k)"
if os.environ.get("CONTROL"):
    FIRST = f"{ADD} k"
answers = collections.Counter()
with server() as c:
    clients = [c.connect(k % 3) for k in range(4)]
    must(
        clients[0],
        "CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts SELECT generate_series(0, 499), 0",
        "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (77)",
        "CREATE TABLE events (id serial PRIMARY KEY, account int)",
        f"CREATE FUNCTION count_it() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {ADD} NEW.account; RETURN NEW; END'",
        "CREATE TRIGGER count_it AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION count_it()",
        f"""CREATE FUNCTION take(k int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE j int;
        BEGIN {FIRST}; SELECT id INTO j FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED; RETURN j; END $$""",
    )
    for account in range(500):
        for client in clients:
            client.send(b"Q", f"SELECT take({account})\0".encode())
        for client in clients:
            result = client.collect()
            answers[result.code or result.rows[0][0]] += 1
verdict(set(answers) != {"77"} and f"the answers were {dict(answers)}")
