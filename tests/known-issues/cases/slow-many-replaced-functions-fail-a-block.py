"""A statement that changes of schema have run again three times should hold off the next, and end.

Seen: if it calls many functions in turn, and all are being replaced, its block gets 40001.
"""
import threading

from harness import *

NAMES = [f"f{number}" for number in range(14)]


def definition(name, version):
    return f"CREATE OR REPLACE FUNCTION {name}() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN {version}; END'"


def replace(connection, name):
    version = 0
    while not done.wait(0.1):
        version += 1
        connection.run(definition(name, version))


with Cluster(3) as c:
    client, done = c.connect(), threading.Event()
    loops = "".join(f"FOR i IN 1..60000 LOOP s := {name}(); END LOOP; " for name in NAMES)
    must(client, "CREATE TABLE t (id int PRIMARY KEY, n int)", "INSERT INTO t VALUES (2, 0), (9, 0)", *[definition(name, 0) for name in NAMES],
         f"CREATE FUNCTION chain(a int) RETURNS int LANGUAGE plpgsql AS 'DECLARE s int; BEGIN UPDATE t SET n = n + 1 WHERE id = a; {loops} RETURN 1; END'")
    threads = [threading.Thread(target=replace, args=(c.connect(number % 3), name), daemon=True) for number, name in enumerate(NAMES)]
    for thread in threads:
        thread.start()
    must(client, "BEGIN", "UPDATE t SET n = n + 1 WHERE id = 9")
    result = client.run("SELECT chain(2)")
    client.run("ROLLBACK")
    done.set()
    for thread in threads:
        thread.join()
verdict(result.code and f"the call got {result}")
