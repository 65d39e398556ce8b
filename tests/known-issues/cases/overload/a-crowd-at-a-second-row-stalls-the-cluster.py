"""Each payment debits a rider's wallet, and then pays one of four busy accounts, which passes a fee on to another. 3,000 patient clients send them.
Six other clients update a table of their own. With CONTROL=1 the crowd is of 64 clients."""

import itertools
import random
import threading
import time

from _crowd import CONTROL, crowd
from harness import Cluster, must, verdict

with Cluster(3, start=["--partitions", 32], flags=["--cores", 1]) as cluster:
    must(
        cluster.connect(),
        "CREATE TABLE accounts (id bigint PRIMARY KEY, balance bigint)",
        "INSERT INTO accounts SELECT g, 0 FROM generate_series(0, 20000) g",
        "CREATE TABLE other (id int PRIMARY KEY, n bigint)",
        "INSERT INTO other SELECT g, 0 FROM generate_series(0, 1000) g",
        "CREATE TABLE entries (id bigserial, account bigint, request bigint, balance bigint, PRIMARY KEY (account, request))",
        """CREATE FUNCTION post(request bigint, account bigint, amount bigint) RETURNS void LANGUAGE plpgsql AS $$ DECLARE after bigint; BEGIN
            UPDATE accounts SET balance = balance + amount WHERE id = account RETURNING balance INTO after;
            INSERT INTO entries (account, request, balance) VALUES (account, request, after); END $$""",
        """CREATE FUNCTION pay(request bigint, rider bigint, merchant bigint, agency bigint) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
             PERFORM post(request, rider, -10); PERFORM post(request, merchant, 9); PERFORM post(request, agency, 1); END $$""",
    )
    requests, served, others, is_over = itertools.count(), [], [], False

    def pay(connection, number, turn):
        began = time.time()
        result = connection.run(f"SELECT pay{(next(requests), random.randrange(100, 20000), *random.sample(range(4), 2))}")
        served.append((time.time(), time.time() - began, result.code))
        return result

    def other(connection):
        while not is_over:
            began = time.time()
            code = connection.run(f"UPDATE other SET n = n + 1 WHERE id = {random.randrange(1000)}").code
            others.append((time.time(), time.time() - began, code))
            time.sleep(0.01)

    def measure(clients, seconds):
        """The rates of payments and of the others' updates, after the first three seconds."""
        served.clear()
        codes = crowd(cluster, clients, seconds, pay, pause=1)
        start = min(at - took for at, took, _ in served)
        rates = [sum(start + 3 < at < start + seconds and not code for at, _, code in it) / (seconds - 3) for it in (served, others)]
        print(
            f"{clients} clients: {rates[0]:.0f} payments and {rates[1]:.0f} other updates a second; answers {codes}; the slowest took {max(it[1] for it in served):.1f} s; "
            f"{sum(at > start and bool(code) for at, _, code in others)} other updates were refused"
        )
        return rates

    for number in range(6):
        threading.Thread(target=other, args=[cluster.connect(number % 3)], daemon=True).start()
    calm, crowded = measure(32, 6), measure(64 if CONTROL else 3000, 15)
    is_over = True
    print("failovers:", sum(cluster.log(node).count("failing over") for node in range(3)))
shares = [after / before for before, after in zip(calm, crowded)]
verdict(
    shares[0] < 0.35
    and "under the crowd, payments ran at {:.0f}% of their rate, and unrelated updates at {:.0f}%".format(*tuple(100 * it for it in shares))
)
