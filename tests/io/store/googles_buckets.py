"""A stand-in for Google's buckets on the loopback, which is moto's S3 server behind a translator.

The XML interface that obstore uses is S3's, but for the differences below.
journal/googles-buckets.md gives their sources, and says why no emulator of Google's own is used.
"""

import itertools
import json
import logging
import math
import os
import threading
import time
from collections import Counter

from moto.server import create_backend_app
from werkzeug.serving import make_server
from werkzeug.test import run_wsgi_app
from werkzeug.wrappers import Request, Response


class Google:
    """It has one bucket, "ocean", and sets this process's variables so that obstore comes to it
    and asks nobody for credentials. Use it only in a network namespace."""

    def __init__(self):
        logging.getLogger("werkzeug").setLevel(logging.ERROR)
        self._s3 = create_backend_app("s3")
        self._lock, self._numbers = threading.Lock(), itertools.count(1)
        self.generations, self._written = {}, {}
        self.statuses, self.cacheable = Counter(), set()
        server = make_server("127.0.0.1", 0, Request.application(self._answer), threaded=True)
        self._ask_s3(Request.from_values("/ocean", method="PUT"))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        account = dict.fromkeys(("client_email", "private_key", "private_key_id"), "")
        account |= {"gcs_base_url": f"http://127.0.0.1:{server.port}", "disable_oauth": True}
        os.environ["GOOGLE_SERVICE_ACCOUNT_KEY"] = json.dumps(account)

    def _ask_s3(self, request):
        headers = {k: x for k, x in request.headers if k.lower() in ("range", "cache-control")}
        headers["Authorization"] = "AWS4-HMAC-SHA256 Credential=x/0/us-east-1/s3/aws4_request"
        parts = {"method": request.method, "query_string": request.query_string.decode()}
        own = Request.from_values(request.path, headers=headers, data=request.get_data(), **parts)
        return Response(*run_wsgi_app(self._s3, own.environ, buffered=True))

    def _answer(self, request):
        request.get_data()
        with self._lock:
            response = self._refusal(request) or self._serve(request)
            self.statuses[response.status_code] += 1
        return response

    def _refusal(self, request):
        name, wanted = request.path, request.headers.get("x-goog-if-generation-match")
        if request.method == "DELETE" and name not in self.generations:
            return Response(status=404)
        is_recent = time.monotonic() - self._written.get(name, -math.inf) < 1
        if request.method in ("PUT", "DELETE") and is_recent:
            return Response(status=429)
        if wanted and int(wanted) != self.generations.get(name, 0):
            return Response(status=412)
        return None

    def _serve(self, request):
        name, response = request.path, self._ask_s3(request)
        if request.method == "PUT":
            self.generations[name], self._written[name] = next(self._numbers), time.monotonic()
            if request.headers.get("Cache-Control") != "no-store":
                self.cacheable.add(name)
        elif request.method == "DELETE":
            del self.generations[name]
            self._written[name] = time.monotonic()
        if name in self.generations:
            response.headers["x-goog-generation"] = self.generations[name]
        return response
