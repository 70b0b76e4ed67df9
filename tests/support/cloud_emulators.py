"""Emulators of Azure Blob Storage and Google Cloud Storage on loopback, with dummy credentials."""

import base64
import email.utils
import hmac
import json
import os
import socket
import subprocess
import time
import uuid
from contextlib import closing, suppress
from http.client import HTTPConnection
from urllib.parse import parse_qs, quote, unquote

from tests.support.http_server import LoopbackServer

STARTUP_TIMEOUT_S = 60
AZURE_ACCOUNT = "dummyaccount"
AZURE_KEY = base64.b64encode(b"dummy-account-key").decode()


class _EmulatorProcess:
    """Runs `command`, in which "{port}" stands for a free port."""

    def __init__(self, command, directory, **environment):
        # A bound socket that does not listen keeps other processes from being assigned the port.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        port = self._reservation.getsockname()[1]
        self.address = f"127.0.0.1:{port}"
        with (directory / "emulator.log").open("wb") as log:
            self._process = subprocess.Popen(
                [argument.format(port=port) for argument in command],
                cwd=directory,
                env={"PATH": os.environ["PATH"], "HOME": str(directory), **environment},
                stdout=log,
                stderr=log,
            )
        deadline_s = time.monotonic() + STARTUP_TIMEOUT_S
        while self._process.poll() is None and time.monotonic() < deadline_s:
            with suppress(OSError):
                self.send_request("GET", "/")
                return
            time.sleep(0.05)
        self.close()
        raise RuntimeError(
            f"{command[0]} did not start: {(directory / 'emulator.log').read_text()}"
        )

    def send_request(self, method, path, body=None, headers=None):
        """Return the status, the headers and the body of the response."""
        with closing(HTTPConnection(self.address, timeout=30)) as connection:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.headers, response.read()

    def close(self):
        self._process.kill()
        self._process.wait()
        self._reservation.close()


class AzureEmulator:
    """Azurite."""

    def __init__(self, executable, directory):
        options = "--blobHost 127.0.0.1 --blobPort {port} --silent --inMemoryPersistence"
        command = [executable, *options.split(), "--disableTelemetry", "--skipApiVersionCheck"]
        accounts = f"{AZURE_ACCOUNT}:{AZURE_KEY}"
        self._process = _EmulatorProcess(command, directory, AZURITE_ACCOUNTS=accounts)
        self.endpoint = f"http://{self._process.address}"

    @staticmethod
    def build_environment(endpoint):
        """Return the variables that point a client at `endpoint`."""
        credentials = f"AccountName={AZURE_ACCOUNT};AccountKey={AZURE_KEY}"
        value = f"{credentials};BlobEndpoint={endpoint}/{AZURE_ACCOUNT}"
        return {"AZURE_STORAGE_CONNECTION_STRING": value}

    def create_bucket(self):
        """Return the URI of a new container. obstore has no API for this."""
        name = f"test-{uuid.uuid4().hex}"
        self._send_put(name, "restype=container", b"", {})
        return f"az://{name}"

    def put_object(self, bucket_uri, key, content):
        """Write an object whose `key` obstore may refuse."""
        path = quote(f"{bucket_uri.removeprefix('az://')}/{key}")
        self._send_put(path, "timeout=30", content, {"x-ms-blob-type": "BlockBlob"})

    def _send_put(self, path, parameter, content, headers):
        path = f"/{AZURE_ACCOUNT}/{path}"
        headers |= {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
        lines = ["PUT", "", "", str(len(content) or ""), *[""] * 8, *map(":".join, headers.items())]
        text = "\n".join([*lines, f"/{AZURE_ACCOUNT}{path}", parameter.replace("=", ":")])
        signature = hmac.digest(base64.b64decode(AZURE_KEY), text.encode(), "sha256")
        headers["Authorization"] = (
            f"SharedKey {AZURE_ACCOUNT}:{base64.b64encode(signature).decode()}"
        )
        status, _, body = self._process.send_request("PUT", f"{path}?{parameter}", content, headers)
        assert status == 201, body

    def close(self):
        self._process.close()


class GcsEmulator:
    """fake-gcs-server, which stores the objects and enforces `ifGenerationMatch`.

    obstore uses the XML API, of which the emulator has only downloads and listings. A server in
    front of it translates writes to the JSON API, and errors to XML.
    """

    def __init__(self, executable, directory):
        options = "-host 127.0.0.1 -port {port} -scheme http -backend memory -log-level error"
        command = [executable, *options.split(), "-public-host", "127.0.0.1:{port}"]
        self._process = _EmulatorProcess(command, directory)
        self._bucket_names = set()
        self._parts = {}
        self._server = LoopbackServer(self._handle_request)
        self.endpoint = self._server.endpoint

    @staticmethod
    def build_environment(endpoint):
        """Return the variables that point a client at `endpoint`."""
        return {"STORAGE_EMULATOR_HOST": endpoint}

    def create_bucket(self):
        name = f"test-{uuid.uuid4().hex}"
        status, _, body = self._process.send_request(
            "POST", "/storage/v1/b", json.dumps({"name": name})
        )
        assert status == 200, body
        self._bucket_names.add(name)
        return f"gs://{name}"

    def close(self):
        self._server.close()
        self._process.close()

    def _handle_request(self, request):
        content = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        path, _, query_text = request.path.partition("?")
        query = {name: value for name, (value,) in parse_qs(query_text, True).items()}
        bucket, _, key = unquote(path[1:]).partition("/")
        if bucket not in self._bucket_names:
            request.send_body(b"<Error><Code>NoSuchBucket</Code></Error>", 404)
        elif request.command in ("GET", "HEAD"):
            headers = {"Range": request.headers["Range"]} if "Range" in request.headers else {}
            status, headers, body = self._process.send_request("GET", request.path, None, headers)
            if request.headers.get("If-Match", headers["ETag"]) != headers["ETag"]:
                status = 412
            names = ("ETag", "Last-Modified", "Content-Range", "X-Goog-Generation")
            _send_result(request, status, body, {name: headers[name] for name in names})
        elif "uploads" in query:
            body = f"<Result><UploadId>{uuid.uuid4().hex}</UploadId></Result>"
            request.send_body(body.encode())
        elif "partNumber" in query:
            self._parts.setdefault(query["uploadId"], {})[int(query["partNumber"])] = content
            request.send_body(b"", headers={"ETag": query["partNumber"]})
        elif request.command == "DELETE":
            target = f"/storage/v1/b/{bucket}/o/{quote(key, '')}"
            status = 204 if "uploadId" in query else self._process.send_request("DELETE", target)[0]
            _send_result(request, status, b"", {})
        else:
            if "uploadId" in query:
                content = b"".join(
                    part for _, part in sorted(self._parts[query["uploadId"]].items())
                )
            self._upload_object(request, bucket, key, content)

    def _upload_object(self, request, bucket, key, content):
        target = f"/upload/storage/v1/b/{bucket}/o?uploadType=multipart"
        metadata = json.dumps({"name": key}).encode()
        if generation := request.headers["x-goog-if-generation-match"]:
            target += f"&ifGenerationMatch={generation}"
        # The emulator checks conditions only for this type of upload.
        boundary = uuid.uuid4().hex.encode()
        parts = [b"--%b\r\n\r\n%b\r\n" % (boundary, part) for part in (metadata, content)]
        headers = {"Content-Type": f"multipart/related; boundary={boundary.decode()}"}
        payload = b"".join([*parts, b"--%b--" % boundary])
        status, _, body = self._process.send_request("POST", target, payload, headers)
        etag = json.loads(body).get("etag")
        body = f"<Result><ETag>{etag}</ETag></Result>".encode() * (request.command == "POST")
        _send_result(request, status, body, {"ETag": etag})


def _send_result(request, status, body, headers):
    if code := {404: "NoSuchKey", 412: "PreconditionFailed"}.get(status):
        body, headers = f"<Error><Code>{code}</Code></Error>".encode(), {}
    request.send_body(body, status, headers)
