"""Two payments add to one account, draw an id and take their place from a second row. In PostgreSQL the places follow the ids.
Here the steps are in a loop, or one is in a deferred trigger. CONTROL=1 locks the account FOR UPDATE first."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, must, verdict

ADD = "UPDATE accounts SET balance = balance + 1 WHERE id = 1;"
if os.environ.get("CONTROL"):
    ADD = "PERFORM FROM accounts WHERE id = 1 FOR UPDATE; " + ADD
DRAW = "own := nextval('ids'); PERFORM pg_sleep(delay);"
ADVANCE = "UPDATE heads SET place = place + 1 WHERE id = 1 RETURNING place INTO next;"
ENTER = "INSERT INTO entries VALUES (own, next);"
FORMS = {
    "straight": f"{ADD} {DRAW} {ADVANCE} {ENTER}",
    "a loop": f"{ADD} LOOP IF own IS NOT NULL THEN {ADVANCE} {ENTER} EXIT; END IF; {DRAW} END LOOP;",
    "a deferred trigger": f"INSERT INTO requests VALUES (delay); {ADD} {DRAW}",
}


def pay(cluster, delay):
    connection = cluster.connect()
    while (result := connection.run(f"CALL pay({delay})")).code:
        assert result.code in ("40001", "40P01"), result


with Cluster(1, start=["--partitions", 4], flags=["--cores", 2]) as cluster, ThreadPoolExecutor() as pool:
    admin, wrong = cluster.connect(), []
    must(admin, "CREATE SEQUENCE ids", f"""CREATE FUNCTION enter() RETURNS trigger LANGUAGE plpgsql
         AS $$DECLARE own int := currval('ids'); next int; BEGIN {ADVANCE} {ENTER} RETURN NULL; END$$""")
    for form, body in FORMS.items():
        must(admin, "DROP TABLE IF EXISTS accounts, heads, entries, requests",
             "CREATE TABLE accounts (id int PRIMARY KEY, balance int)", "INSERT INTO accounts VALUES (1, 0)",
             "CREATE TABLE heads (id int PRIMARY KEY, place int)", "INSERT INTO heads VALUES (1, 0)",
             "CREATE TABLE entries (id int PRIMARY KEY, place int)", "CREATE TABLE requests (id int PRIMARY KEY)",
             "CREATE CONSTRAINT TRIGGER enter AFTER INSERT ON requests INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION enter()",
             f"CREATE OR REPLACE PROCEDURE pay(delay int) LANGUAGE plpgsql AS $$DECLARE own int; next int; BEGIN {body} END$$")
        slow = pool.submit(pay, cluster, 2)
        time.sleep(0.7)
        pay(cluster, 0)
        slow.result()
        places = [place for (place,) in must(admin, "SELECT place FROM entries ORDER BY id")]
        print(form, places)
        wrong += [form] * (places != ["1", "2"])
verdict(wrong and f"the later id has the earlier place with {' and '.join(wrong)}")
