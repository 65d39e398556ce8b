"""The dashboard and the alert rules, in a real Prometheus that scrapes a cluster over TLS."""

import json
import math
import urllib.parse
import urllib.request
from typing import Any

from support import BINARY, PACKAGING, PORT, Case, eventually, run


def ask(path: str, **parameters: str) -> Any:
    url = f"http://127.0.0.1:{PORT + 50}/api/v1/{path}?{urllib.parse.urlencode(parameters)}"
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as answer:
        return json.load(answer)["data"]


class Monitoring(Case):
    def start_prometheus(self) -> None:
        job = {
            "job_name": "shardline",
            "scheme": "https",
            "tls_config": {"ca_file": str(self.certs / "ca.pem")},
            "authorization": {"credentials_file": str(self.certs / "monitor.token")},
            "static_configs": [{"targets": [f"127.0.0.1:{PORT + 4000 + node}" for node in range(3)]}],
        }
        config = self.scratch / "prometheus.yml"
        config.write_text(json.dumps({
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(PACKAGING / "alerts.yml")],
            "scrape_configs": [job],
        }))
        self.spawn(
            "prometheus", f"--config.file={config}", f"--storage.tsdb.path={self.scratch / 'series'}",
            f"--web.listen-address=127.0.0.1:{PORT + 50}",
        )

    def test_every_panel_has_figures_and_a_held_lock_sets_off_its_alert(self) -> None:
        run(BINARY, "certs", "--dir", self.certs)
        self.start_cluster(3)
        self.start_prometheus()
        run(BINARY, "backup", f"127.0.0.1:{PORT}", "--continuous", "--to", self.scratch / "archive", "--certs", self.certs)
        self.sql("CREATE TABLE seats AS SELECT generate_series(1, 50) AS n, 0 AS sold")
        psql = ["psql", "-X", "-h", "127.0.0.1", "-p", PORT, "-U", "shardline"]
        self.spawn(*psql, "-c", "BEGIN", "-c", "UPDATE seats SET sold = 1 WHERE n = 1", "-c", "SELECT pg_sleep(600)")
        eventually(lambda: self.sql("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1")
        self.spawn(*psql, "-c", "UPDATE seats SET sold = 2 WHERE n = 1")

        panels = json.loads((PACKAGING / "grafana.json").read_text())["panels"]
        empty = {target["expr"] for panel in panels for target in panel.get("targets", [])}

        def all_have_figures() -> None:
            self.sql("CREATE TEMPORARY TABLE quick AS SELECT 1 AS n; SELECT pg_sleep(0.05)")
            self.spawn(*psql, "-c", "SET statement_timeout = 50", "-c", "DELETE FROM seats WHERE n = 1").wait()
            for query in list(empty):
                result = ask("query", query=query.replace("$job", "shardline").replace("$__rate_interval", "1m"))["result"]
                if any(math.isfinite(float(series["value"][1])) for series in result):
                    empty.remove(query)
            assert not empty, empty

        eventually(all_have_figures)

        def only_that_alert_fires() -> None:
            [group] = ask("rules")["groups"]
            assert all(rule["health"] == "ok" for rule in group["rules"]), group
            assert [rule["name"] for rule in group["rules"] if rule["state"] == "firing"] == ["ShardlineLockHeldLong"]

        eventually(only_that_alert_fires)
