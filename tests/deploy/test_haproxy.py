"""The sample configuration, in a real HAProxy."""

import re
import subprocess

from support import BINARY, PACKAGING, PORT, Case, eventually, run


class Proxy(Case):
    def start_proxy(self, options: str = "") -> subprocess.Popen[bytes]:
        text = (PACKAGING / "haproxy.cfg").read_text().replace("    default-server ", f"    default-server {options} ")
        text = text.replace("bind :5432", f"bind 127.0.0.1:{PORT + 50}").replace("/etc/shardline/certs", str(self.certs))
        text = re.sub(r"db(\d):5433 port 9433", lambda it: f"127.0.0.1:{PORT + int(it[1]) - 1} port {PORT + int(it[1]) + 3999}", text)
        (self.scratch / "haproxy.cfg").write_text(text)
        return self.spawn("/usr/sbin/haproxy", "-db", "-f", self.scratch / "haproxy.cfg")

    def ask_through_proxy(self, statement: str) -> str:
        url = f"postgresql://shardline@127.0.0.1:{PORT + 50}/shardline?sslmode=verify-full&sslrootcert={self.certs}/ca.pem"
        return run("psql", "-XAt", url, "-c", statement).strip()

    def test_clients_are_spread_and_kept_from_a_node_that_is_to_restart(self) -> None:
        run(BINARY, "certs", "--dir", self.certs)
        self.start_cluster(3)
        self.start_proxy()

        def nodes_reached() -> set[int]:
            return {int(self.ask_through_proxy("SELECT inet_server_port()")) - PORT for _ in range(9)}

        eventually(lambda: nodes_reached() == {0, 1, 2})
        # The node still listens, and would refuse each login.
        self.cluster("restart", "--node", 1, "--prepare")
        eventually(lambda: nodes_reached() == {0, 2})
        self.cluster("stop", "--node", 1)
        self.cluster("restart", "--node", 1)
        eventually(lambda: nodes_reached() == {0, 1, 2})

    def test_the_rules_go_by_the_address_that_the_proxy_gives(self) -> None:
        run(BINARY, "certs", "--dir", self.certs)
        # Clients come from 127.0.0.1, and the proxy from 127.0.0.2.
        (self.scratch / "hba.conf").write_text("hostssl all all 127.0.0.1/32 trust\n")
        self.start_cluster(3, "--proxy-protocol", "127.0.0.2", "--hba-file", self.scratch / "hba.conf")
        for option in ("send-proxy", "send-proxy-v2"):
            proxy = self.start_proxy(f"{option} source 127.0.0.2")
            eventually(lambda: self.ask_through_proxy("SELECT inet_client_addr()") == "127.0.0.1")
            # By now the checks of health, which carry no header, would have taken the nodes out.
            self.assertEqual(self.ask_through_proxy("SELECT 1 FROM pg_sleep(3)"), self.ask_through_proxy("SELECT 1"))
            proxy.kill()
            proxy.wait()
