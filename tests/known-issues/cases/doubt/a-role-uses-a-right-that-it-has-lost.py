"""A statement that begins after its role lost a right must have no effect that needs it.

One link is slow for 0.1 s, so one node hears the outcome late. CONTROL=1 leaves the delay out, and lets the outcome arrive. BARE=1 reads no table.
"""
import os
import time

from _slow_link import cluster, commit_with_late_outcome
from harness import PORT, Connection, must, verdict

SLOT = "SELECT pg_create_logical_replication_slot('s@', 'pgoutput')"
SLOTS = "SELECT count(*) FROM pg_replication_slots WHERE slot_name = 's@'"
SEQUENCE = "CREATE SEQUENCE q@; GRANT ALL ON q@ TO u@"
# The set-up, the change, the call, and a query that shows its effect. @ is the trial's number.
CASES = {
    "drop a slot": (["ALTER ROLE u@ REPLICATION", SLOT], "ALTER ROLE u@ NOREPLICATION", "pg_drop_replication_slot('s@')", SLOTS),
    "make a slot": (["ALTER ROLE u@ REPLICATION"], "ALTER ROLE u@ NOREPLICATION", SLOT[7:], SLOTS),
    "end a session": (["ALTER ROLE u@ SUPERUSER"], "ALTER ROLE u@ NOSUPERUSER", "pg_terminate_backend(PID)", "SELECT 1"),
    "end a group's session": (["GRANT watcher TO u@"], "REVOKE watcher FROM u@", "pg_terminate_backend(PID)", "SELECT 1"),
    "setval": ([SEQUENCE], "REVOKE ALL ON q@ FROM u@", "setval('q@', 77)", "SELECT last_value FROM q@"),
    "nextval": ([SEQUENCE], "REVOKE ALL ON q@ FROM u@", "nextval('q@')", "SELECT is_called FROM q@"),
}
problems, trial = [], 0
with cluster() as (m, changer, late, ids):
    admin = m.connect(changer)
    must(admin, "CREATE TABLE anchor (id int PRIMARY KEY)", f"INSERT INTO anchor VALUES ({ids[0]})",
         "GRANT SELECT ON anchor TO public", "CREATE ROLE watcher LOGIN PASSWORD 'test'")
    fill = lambda text: text.replace("@", str(trial))
    source = "" if os.environ.get("BARE", "1") else f" FROM anchor WHERE id = {ids[0]}"
    for name, (setup, change, call, effect) in CASES.items():
        used = []
        for _ in range(12):
            trial += 1
            must(admin, *map(fill, ["CREATE ROLE u@ LOGIN PASSWORD 'test'", *setup]))
            user, other = (Connection(PORT + late, role, "shardline", "test") for role in (fill("u@"), "watcher"))
            (pid,), = must(other, "SELECT pg_backend_pid()")
            look = lambda other=other, call=call, effect=effect: repr((other if "PID" in call else admin).run(fill(effect)))
            before = look()
            must(admin, "BEGIN", fill(change))
            if os.environ.get("CONTROL"):
                must(admin, "COMMIT")
                time.sleep(0.1)
            else:
                commit_with_late_outcome(admin, (changer, late))
            answer = user.run(fill(f"SELECT {call.replace('PID', pid)}{source}"))
            time.sleep(0.4)
            if look() != before:
                used.append(answer)
            admin.run(fill("SELECT pg_drop_replication_slot('s@')"))
        if used:
            problems.append(f"{name}: {len(used)} of 12 took effect, and the first was answered {used[0]}")
verdict("\n".join(problems))
