import json
import time


def audit_lines(cluster):
    """Those of all nodes."""
    time.sleep(1)
    return [json.loads(line) for file in cluster.dir.glob("node-*/audit/*") for line in file.read_text().splitlines()]
