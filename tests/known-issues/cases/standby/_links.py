"""A store that treats each node differently. It knows them by their access keys."""
import re
import threading
import time

from _s3 import Store, error


def keys(prefix):
    return lambda node: {"AWS_ACCESS_KEY_ID": f"{prefix}{node}"}


class Links(Store):
    """`faults[name]` is "403", "503", "silent", or the bytes a second of each request."""

    def __init__(self):
        super().__init__()
        self.faults, self.asker, self.pace_out = {}, threading.local(), self.slow

    def slow(self, size):
        if isinstance(rate := self.faults.get(self.asker.name), int):
            time.sleep(size / rate)

    def answer(self, method, key, query, headers, body):
        name = self.asker.name = re.search(r"Credential=(\w+)", headers["Authorization"])[1]
        while self.faults.get(name) == "silent":
            time.sleep(0.1)
        if (fault := self.faults.get(name)) in ("403", "503"):
            return error(int(fault), {"403": "AccessDenied", "503": "SlowDown"}[fault])
        self.slow(len(body))
        return super().answer(method, key, query, headers, body)
