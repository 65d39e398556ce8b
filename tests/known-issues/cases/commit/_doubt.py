"""Makes a client's request end in 08007, and asks for its outcome as docs/clients.md says."""
import re
import signal
import time

from wire import fields


def error_of(connection):
    """The fields of the error that ends the request under way, if any."""
    error = {}
    while (message := connection.receive())[0] != b"Z":
        error = fields(message[1]) if message[0] == b"E" else error
    return error


def in_outage(cluster, connection, sql=None):
    """Pauses every node but node 0, which has this connection, until the request has been answered."""
    for node in range(1, cluster.nodes):
        cluster.signal(node, signal.SIGSTOP)
    if sql:
        connection.send(b"Q", sql.encode() + b"\0")
    error = error_of(connection)
    for node in range(1, cluster.nodes):
        cluster.signal(node, signal.SIGCONT)
    time.sleep(3)
    return error


def outcome_of(connection, error):
    """`committed`, `aborted`, None if it is forgotten, or `no id`."""
    if error.get("C") != "08007":
        return "aborted" if error else "committed"
    if not (question := re.search(r"shardline_outcome\('\w+'\)", " ".join(error.values()))):
        return "no id"
    for _ in range(100):
        if not (answer := connection.run("SELECT " + question[0])).code:
            return answer.rows[0][0]
        time.sleep(0.2)
    raise RuntimeError(answer)
