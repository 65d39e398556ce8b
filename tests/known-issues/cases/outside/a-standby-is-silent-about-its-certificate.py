"""A standby's certificate has five days left. Its nodes must warn, and have the metric that the alert reads."""
import os
import ssl
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from _s3 import cluster, need
from harness import BINARY, PORT, Cluster, verdict

with tempfile.TemporaryDirectory() as folder, cluster(1) as source:
    certs = Path(folder, "certs")
    subprocess.run([BINARY, "certs", "--dir", certs, "--days", "5"], check=True, capture_output=True)
    need("backup", source, "--to", f"{folder}/archive", "--continuous")
    with Cluster(1, ["--certs", certs], ["--cores", "2"], port=PORT + 5) as c:
        if not os.environ.get("CONTROL"):
            need("standby", c, "--from", f"{folder}/archive", "--certs", certs)
        c.kill(0)
        known = len(c.log(0))
        c.control("restart", "--node", 0, "--timeout", 5)
        time.sleep(3)
        request = urllib.request.Request(f"https://127.0.0.1:{PORT + 4005}/metrics", headers={"Authorization": f"Bearer {(certs / 'monitor.token').read_text().strip()}"})
        page = urllib.request.urlopen(request, context=ssl.create_default_context(cafile=certs / "ca.pem")).read()
        has_metric, warns = b"certificate_expiry" in page, "certificate" in c.log(0)[known:]
        verdict(not (has_metric and warns) and f"has the metric: {has_metric}; warns: {warns}")
