"""Three wrong passwords must lock a role out, also while partition 0's rebuild waits for room. CONTROL=1 kills no node."""

import time

from _machines import CONTROL, Machines, roles
from harness import must, verdict


def log_in(m, node, password):
    try:
        m.connect(node, user="ann", password=password).close()
        return "admitted"
    except ConnectionError as error:
        return str(error)


with Machines(3, partitions=3, flags=["--memory-limit", "250MiB"]) as m:
    primary, backup, _ = roles(m)
    client = m.connect(primary)
    must(
        client,
        "CREATE USER ann PASSWORD 'right'",
        "ALTER ROLE ann SET shardline.failed_login_attempts = 3",
        "CREATE TABLE t (id int PRIMARY KEY, n int, v text)",
    )
    rows = refusals = 0
    while refusals < 10:
        if client.run(f"INSERT INTO t SELECT i, 0, repeat('x', 2000) FROM generate_series({rows}, {rows + 199}) i").code:
            refusals += 1
            time.sleep(0.2)
        else:
            rows += 200
    if not CONTROL:
        m.kill(backup)
    end, refused = time.time() + 20, 0
    while time.time() < end and refused < 300:
        for key in range(30):
            result = client.run(f"UPDATE t SET v = repeat(chr(97 + (n + 1) % 26), 2000), n = n + 1 WHERE id = {key}")
            refused += "rebuild" in (result.detail or "")
    answers = [log_in(m, primary, f"guess {it}") for it in range(50)]
    last = log_in(m, primary, "right")
    print(rows, "rows;", refused, "updates refused;", {it: answers.count(it) for it in answers}, "then", last)
    verdict(last == "admitted" and "after 50 wrong passwords, with a limit of 3, the right one was admitted")
