"""A real MinIO server on loopback, with dummy credentials."""

import hashlib
import hmac
import os
import socket
import subprocess
import time
import uuid
from contextlib import closing
from http.client import HTTPConnection

ACCESS_KEY = "dummy-access-key"
SECRET_KEY = "dummy-secret-key"
REGION = "us-east-1"
STARTUP_TIMEOUT_S = 60


class MinioServer:
    def __init__(self, executable, directory):
        # A bound socket that does not listen keeps other processes from being assigned the port.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._reservation.getsockname()[1]}"
        self.endpoint = f"http://{self.address}"
        log_path = directory / "minio.log"
        with log_path.open("wb") as log:
            self._process = subprocess.Popen(
                [executable, "server", "--quiet", "--address", self.address, directory / "data"],
                env={
                    "HOME": str(directory),
                    "PATH": os.defpath,
                    "MINIO_ROOT_USER": ACCESS_KEY,
                    "MINIO_ROOT_PASSWORD": SECRET_KEY,
                    "MINIO_BROWSER": "off",
                    "MINIO_CALLHOME_ENABLE": "off",
                    "MINIO_UPDATE": "off",
                },
                stdout=log,
                stderr=log,
            )
        deadline_s = time.monotonic() + STARTUP_TIMEOUT_S
        while not self._is_ready():
            if self._process.poll() is not None or time.monotonic() > deadline_s:
                self.close()
                raise RuntimeError(f"MinIO did not start: {log_path.read_text()}")
            time.sleep(0.05)

    @property
    def environment(self):
        """The variables that point an S3 client at this server."""
        return {
            "AWS_ENDPOINT_URL": self.endpoint,
            "AWS_ACCESS_KEY_ID": ACCESS_KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
            "AWS_REGION": REGION,
            "AWS_ALLOW_HTTP": "true",
        }

    def create_bucket(self):
        """Return the s3:// URI of a new empty bucket."""
        name = f"test-{uuid.uuid4().hex}"
        status = self._send_signed_request("PUT", f"/{name}")
        assert status == 200, f"creating bucket {name} returned HTTP {status}"
        return f"s3://{name}"

    def close(self):
        self._process.kill()
        self._process.wait()
        self._reservation.close()

    def _is_ready(self):
        try:
            return self._send_signed_request("GET", "/") == 200
        except OSError:
            return False

    def _send_signed_request(self, method, path):
        """Send a request without a body, with Signature Version 4; obstore has no bucket API."""
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        body_hash = hashlib.sha256().hexdigest()
        headers = {"host": self.address, "x-amz-content-sha256": body_hash, "x-amz-date": timestamp}
        header_names = ";".join(headers)
        header_lines = [f"{name}:{value}" for name, value in headers.items()]
        request = "\n".join([method, path, "", *header_lines, "", header_names, body_hash])
        scope = f"{timestamp[:8]}/{REGION}/s3/aws4_request"
        request_hash = hashlib.sha256(request.encode()).hexdigest()
        digest = f"AWS4{SECRET_KEY}".encode()
        for message in (
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{request_hash}",
        ):
            digest = hmac.digest(digest, message.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, "
            f"SignedHeaders={header_names}, Signature={digest.hex()}"
        )
        with closing(HTTPConnection(self.address, timeout=30)) as connection:
            connection.request(method, path, headers=headers)
            return connection.getresponse().status
