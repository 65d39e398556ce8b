"""The sample configuration, in a real HAProxy."""

import re

from support import BINARY, PACKAGING, PORT, Case, eventually, run


class Proxy(Case):
    def test_clients_are_spread_and_kept_from_a_node_that_is_to_restart(self) -> None:
        run(BINARY, "certs", "--dir", self.certs)
        self.start_cluster(3)
        text = (PACKAGING / "haproxy.cfg").read_text()
        text = text.replace("bind :5432", f"bind 127.0.0.1:{PORT + 50}").replace("/etc/shardline/certs", str(self.certs))
        text = re.sub(r"db(\d):5433 port 9433", lambda it: f"127.0.0.1:{PORT + int(it[1]) - 1} port {PORT + int(it[1]) + 3999}", text)
        (self.scratch / "haproxy.cfg").write_text(text)
        self.spawn("/usr/sbin/haproxy", "-db", "-f", self.scratch / "haproxy.cfg")

        def nodes_reached() -> set[int]:
            url = f"postgresql://shardline@127.0.0.1:{PORT + 50}/shardline?sslmode=verify-full&sslrootcert={self.certs}/ca.pem"
            return {int(run("psql", "-XAt", url, "-c", "SELECT inet_server_port()")) - PORT for _ in range(9)}

        eventually(lambda: nodes_reached() == {0, 1, 2})
        # The node still listens, and would refuse each login.
        self.cluster("restart", "--node", 1, "--prepare")
        eventually(lambda: nodes_reached() == {0, 2})
        self.cluster("stop", "--node", 1)
        self.cluster("restart", "--node", 1)
        eventually(lambda: nodes_reached() == {0, 1, 2})
