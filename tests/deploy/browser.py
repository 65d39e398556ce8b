"""A headless Chromium with one page, driven over its debugging pipe."""

import json
import os
import shlex
import socket
import subprocess
from pathlib import Path
from typing import Any

FLAGS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--no-proxy-server", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--remote-debugging-pipe",
    # It does not start as root otherwise.
    *(["--no-sandbox"] if os.geteuid() == 0 else []),
]


class Browser:
    def __init__(self, profile: Path) -> None:
        self.pipe, far = socket.socketpair()
        # It reads descriptor 3, and writes 4.
        command = f"exec chromium {' '.join(FLAGS)} --user-data-dir={shlex.quote(str(profile))} 3<&0 4>&0 </dev/null"
        with far:
            self.process = subprocess.Popen(["sh", "-c", command], stdin=far, stderr=subprocess.DEVNULL)
        self.received, self.number, self.session = b"", 0, {}
        page = self.call("Target.createTarget", url="about:blank")
        self.session = self.call("Target.attachToTarget", flatten=True, **page)

    def close(self) -> None:
        self.pipe.close()
        self.process.wait()

    def call(self, method: str, **parameters: object) -> Any:
        self.number += 1
        self.pipe.sendall(json.dumps({"id": self.number, "method": method, "params": parameters, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.received:
                more = self.pipe.recv(1 << 20)
                assert more, "the browser has ended"
                self.received += more
            message, self.received = self.received.split(b"\0", 1)
            if (answer := json.loads(message)).get("id") == self.number:
                assert "result" in answer, answer
                return answer["result"]

    def resize(self, width: int, height: int) -> None:
        self.call("Emulation.setDeviceMetricsOverride", width=width, height=height, deviceScaleFactor=1, mobile=False)

    def evaluate(self, expression: str) -> Any:
        answer = self.call("Runtime.evaluate", expression=expression, returnByValue=True, awaitPromise=True)
        assert "exceptionDetails" not in answer, answer
        return answer["result"].get("value")

    def text(self, element: str) -> str:
        return self.evaluate(f"document.getElementById('{element}').innerText")
