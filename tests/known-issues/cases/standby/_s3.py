"""A small S3 server in memory, on loopback. It checks no signature."""
import hashlib
import html
import os
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from harness import PORT

PLACE = "s3://bucket"
os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_SESSION_TOKEN="", NO_PROXY="127.0.0.1")
os.environ["AWS_ENDPOINT_URL"] = os.environ["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{PORT + 18}"


def error(status, code):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


def tag(body):
    return f'"{hashlib.md5(body).hexdigest()}"'


class Store:
    """`with Store() as s3`. `s3.hook(method, key, body)` may give a reply in its place. `s3.pace(n)` is called for each n bytes that arrive."""

    def __init__(self):
        self.objects, self.hook, self.pace, self.has_conditions = {}, lambda *_: None, lambda _: None, True
        self.pace_out = lambda _: None

    def answer(self, method, key, query, headers, body):
        if method == "PUT":
            if self.has_conditions and headers.get("If-None-Match") == "*" and key in self.objects:
                return error(412, "PreconditionFailed")
            self.objects[key] = body
            return 200, b"", {"ETag": tag(body)}
        if method == "POST":
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            for it in keys:
                self.objects.pop(html.unescape(it), None)
            return 200, f"<DeleteResult>{''.join(f'<Deleted><Key>{it}</Key></Deleted>' for it in keys)}</DeleteResult>".encode(), {}
        if not key:
            prefix, items = query.get("prefix", ""), {}
            for name, stored in sorted(self.objects.copy().items()):
                folder, slash, _ = name[len(prefix):].partition("/")
                if name.startswith(prefix) and slash and "delimiter" in query:
                    items[folder] = f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
                elif name.startswith(prefix):
                    items[name] = (f"<Contents><Key>{name}</Key><Size>{len(stored)}</Size><ETag>{tag(stored)}</ETag>"
                                   "<LastModified>2027-01-01T00:00:00Z</LastModified></Contents>")
            return 200, f"<ListBucketResult>{''.join(items.values())}</ListBucketResult>".encode(), {}
        if (body := self.objects.get(key)) is None:
            return error(404, "NoSuchKey")
        extra = {"ETag": tag(body), "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if "Range" not in headers:
            return 200, body, extra
        first, last = map(int, re.findall(r"\d+", headers["Range"]))
        if first >= len(body):
            return error(416, "InvalidRange")
        last = min(last, len(body) - 1)
        return 206, body[first:last + 1], {**extra, "Content-Range": f"bytes {first}-{last}/{len(body)}"}

    def __enter__(store):
        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm, log_message = "HTTP/1.1", True, lambda *_: None

            def serve(self):
                url, body, length = urlsplit(self.path), bytearray(), int(self.headers.get("Content-Length", 0))
                while len(body) < length:
                    if not (more := self.rfile.read(min(length - len(body), 16384))):
                        raise ConnectionError
                    body += more
                    store.pace(len(more))
                key, body = unquote(url.path)[len("/bucket/"):], bytes(body)
                status, body, extra = (store.hook(self.command, key, body)
                                       or store.answer(self.command, key, dict(parse_qsl(url.query)), self.headers, body))
                self.send_response(status)
                for header in {**extra, "Content-Length": len(body)}.items():
                    self.send_header(*header)
                self.end_headers()
                for at in range(0, len(body), 16384):
                    store.pace_out(self.wfile.write(body[at:at + 16384]))

            do_GET = do_PUT = do_POST = serve

        class Server(ThreadingHTTPServer):
            request_queue_size, handle_error = 1024, lambda *_: None

        store.server = Server(("127.0.0.1", PORT + 18), Handler)
        threading.Thread(target=store.server.serve_forever, daemon=True).start()
        return store

    def __exit__(self, *_):
        self.server.shutdown()
