"""The image, run as the StatefulSets say: their arguments, environment, probes and hook.

Bubblewrap stands in for the kubelet. The pods share the loopback address, so each has its own ports.
"""

import json
import re
import signal
import subprocess
from pathlib import Path
from typing import Any

import yaml
from support import BINARY, PACKAGING, PORT, Case, eventually, run

DOMAIN = "nodes.shardline.svc"
ZONES = "abc"


class Pod:
    def __init__(self, case: Case, image: Path, stateful_set: Any) -> None:
        self.case, self.name = case, stateful_set["metadata"]["name"] + "-0"
        template = stateful_set["spec"]["template"]
        [self.container] = template["spec"]["containers"]
        zone = template["metadata"]["labels"]["zone"]
        self.port = PORT + ZONES.index(zone)
        fields = {"metadata.name": self.name, "metadata.labels['zone']": zone}
        self.env = {it["name"]: it.get("value") or fields[it["valueFrom"]["fieldRef"]["fieldPath"]] for it in self.container["env"]}
        self.config = json.loads((image / "config.json").read_text())["process"]
        self.sandbox: list[object] = ["bwrap", "--die-with-parent", "--ro-bind", image / "rootfs", "/", "--ro-bind", "/proc", "/proc", "--dev", "/dev", "--clearenv"]
        for mount in self.container["volumeMounts"]:
            volume = case.certs if mount["name"] == "certs" else case.scratch / self.name / mount["name"]
            volume.mkdir(parents=True, exist_ok=True)
            self.sandbox += ["--ro-bind" if mount.get("readOnly") else "--bind", volume, mount["mountPath"]]
        for name, value in [*(it.split("=", 1) for it in self.config["env"]), *self.env.items()]:
            self.sandbox += ["--setenv", name, value]

    def on_loopback(self, word: str) -> str:
        word = re.sub(r"\$\((\w+)\)", lambda it: self.env[it[1]], word)
        word = re.sub(rf"(shardline-(.)-0\.{DOMAIN}):7433", lambda it: f"{it[1]}:{PORT + 2000 + ZONES.index(it[2])}", word)
        return word.replace("0.0.0.0", "127.0.0.1").replace("localhost:9433", f"localhost:{self.port + 4000}")

    def start(self) -> subprocess.Popen[bytes]:
        words = map(self.on_loopback, self.config["args"] + self.container["args"])
        return self.case.spawn(*self.sandbox, *words, f"--port={self.port}", "--cores=1")

    def execute(self, *words: str) -> str:
        return run(*self.sandbox, *map(self.on_loopback, words))

    def probe(self, kind: str) -> None:
        get = self.container[kind]["httpGet"]
        run("curl", "-fsSk", "--noproxy", "*", f"{get['scheme']}://127.0.0.1:{self.port + 4000}{get['path']}")


class Image(Case):
    def unpack(self) -> Path:
        archive = run(PACKAGING / "image", BINARY, self.scratch).strip()
        layout, image = self.scratch / "layout", self.scratch / "image"
        layout.mkdir()
        run("tar", "--extract", "--file", archive, "--directory", layout)
        run("umoci", "unpack", "--rootless", "--image", f"{layout}:{run(BINARY, '--version').split()[1]}", image)
        for folder in ["proc", "dev", "etc/shardline/certs"]:
            (image / "rootfs" / folder).mkdir(parents=True)
        names = " ".join(f"shardline-{zone}-0.{DOMAIN}" for zone in ZONES)
        (image / "rootfs/etc/hosts").write_text(f"127.0.0.1 localhost {names}\n")
        return image

    def test_three_pods_form_a_cluster_and_one_is_replaced(self) -> None:
        run(BINARY, "certs", "--dir", self.certs, "--host", f"*.{DOMAIN},sql.shardline.svc")
        (self.certs / "ca.key").unlink()
        for secret in self.certs.iterdir():
            secret.chmod(0o440)
        items, image = yaml.safe_load((PACKAGING / "kubernetes.yaml").read_text())["items"], self.unpack()
        pods = [Pod(self, image, it) for it in items if it["kind"] == "StatefulSet"]
        assert pods[0].container["image"] == f"shardline:{run(BINARY, '--version').split()[1]}"
        processes = [pod.start() for pod in pods]
        eventually(lambda: pods[0].probe("livenessProbe"))
        self.assertRaises(AssertionError, pods[0].probe, "readinessProbe")

        def cluster(*words: str) -> str:
            return pods[0].execute("shardline", "cluster", *words, "--address", "localhost:9433")

        cluster("init", "--nodes", "3", "--partitions", "12")
        self.sql("CREATE TABLE t AS SELECT generate_series(1, 100) AS n")
        eventually(lambda: "would survive the loss of any zone" in cluster("status"))

        pods[1].execute(*pods[1].container["lifecycle"]["preStop"]["exec"]["command"])
        self.assertRaises(AssertionError, pods[1].probe, "readinessProbe")
        processes[1].send_signal(signal.SIGTERM)
        processes[1].wait()
        self.sql("INSERT INTO t SELECT generate_series(101, 200)")
        pods[1].start()
        eventually(lambda: pods[1].probe("readinessProbe"))
        cluster("wait")
        assert self.sql("SELECT count(*) FROM t", pods[1].port) == "200"
