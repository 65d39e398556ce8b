"""A payment updates a hot row, then adds a timed entry, and then stores that entry's time in the row.
The time is read under the row's lock, so the row's time must never go back. CONTROL=1 leaves out the index on the entries' time.
GUARD=1 adds a CHECK that says so, which must refuse no payment."""
import os
import threading
import time

from harness import Cluster, must, verdict

PAY = """CREATE FUNCTION pay(entry bigint, card int) RETURNS timestamptz LANGUAGE plpgsql AS $$
DECLARE t timestamptz;
BEGIN
  UPDATE cards SET balance = balance - 1 WHERE id = card;
  UPDATE operators SET balance = balance + 1, last_entry = entry WHERE id = 1;
  INSERT INTO entries VALUES (entry) RETURNING at INTO t;
  UPDATE operators SET before_at = last_at, last_at = t, went_back = went_back + (t < last_at)::int WHERE id = 1;
  RETURN t;
END $$"""
results = []


def pay(client, number):
    for n in range(200):
        results.append(client.run(f"SELECT pay({number * 200 + n}, {number * 200 + n})"))


with Cluster(3, start=["--partitions", 12], flags=["--cores", 1]) as c:
    admin = c.connect()
    guard = ", CHECK (last_at >= before_at)" if os.environ.get("GUARD") else ""
    must(admin, f"CREATE TABLE operators (id int PRIMARY KEY, balance int, last_entry bigint, before_at timestamptz, last_at timestamptz, went_back int{guard})")
    must(admin, "INSERT INTO operators VALUES (1, 0, 0, now(), now(), 0)")
    must(admin, "CREATE TABLE cards (id int PRIMARY KEY, balance int)", "INSERT INTO cards SELECT generate_series(0, 4799), 10")
    must(admin, "CREATE TABLE entries (id bigint PRIMARY KEY, at timestamptz DEFAULT clock_timestamp())", PAY)
    if not os.environ.get("CONTROL"):
        must(admin, "CREATE INDEX ON entries (at)")
    time.sleep(0.5)
    threads = [threading.Thread(target=pay, args=[c.connect(n % 3), n]) for n in range(24)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    went_back = int(must(admin, "SELECT went_back FROM operators")[0][0])
failed = [result for result in results if result.code]
verdict(failed and f"{len(failed)} of {len(results)} payments failed: {failed[0]}" or went_back and f"the row's time went back in {went_back} of {len(results)} payments")
