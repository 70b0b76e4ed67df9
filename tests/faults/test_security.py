"""Invalid connections to the cluster's own listeners during a job, and secrets in its output."""

import socket
from contextlib import ExitStack, closing, suppress
from urllib.parse import urlsplit

import pytest

import headrace as hr
from headrace.errors import AuthenticationError
from headrace.protocol.messages.peer import ReturnCredit, Transfer
from headrace.protocol.transport.address import parse_address
from headrace.protocol.transport.framing import HEADER, NO_PAYLOAD, encode_frame
from headrace.protocol.transport.handshake import Handshake
from headrace.protocol.transport.security import Security
from tests.support.fault_cluster import TIMEOUT_S
from tests.support.http_server import LoopbackServer

SIGNATURE = "dummy-url-signature"


def authenticate_socket(sock, token):
    Handshake(sock, Security(token), is_server=False).run_blocking()


@pytest.mark.slow
def test_invalid_connections_are_dropped_and_the_job_continues(cluster):
    cluster.add_worker("fetch,decode")
    consumer = cluster.add_worker("embed,write")
    cluster.start_job()
    garbage = cluster.random.randbytes(1000)
    invalid_frames = [
        HEADER.pack(2**32 - 1, NO_PAYLOAD),
        HEADER.pack(len(garbage), NO_PAYLOAD) + garbage,
        encode_frame(Transfer(0, [], {}), 2**60),
        encode_frame(ReturnCredit(0)),
    ]
    cases = [(False, data) for data in (b"", b"HEADRACE", b"GET / HTTP/1.1\r\n\r\n", garbage)]
    cases += [(True, data) for data in invalid_frames]

    with ExitStack() as cleanup:
        sockets = []
        for node in (cluster.coordinator, consumer):
            with pytest.raises(AuthenticationError, match="different cluster token"):
                hr.Client(node.address, token="wrong-token").get_cluster_status()
            for is_authenticated, data in cases * 10:
                sock = socket.create_connection(parse_address(node.address), TIMEOUT_S)
                sockets.append(cleanup.enter_context(sock))
                if is_authenticated:
                    authenticate_socket(sock, cluster.token)
                sock.sendall(data)
        cluster.wait_for_progress()
        for sock in sockets:
            with suppress(ConnectionResetError):
                while sock.recv(4096):
                    pass
    cluster.finish_job()


@pytest.mark.slow
def test_signed_url_queries_and_the_token_appear_in_no_log_or_error(cluster):
    def serve_input(request):
        name = urlsplit(request.path).path.lstrip("/")
        # Like S3, the server echoes the signature in the body of an error.
        is_valid = name != "None"
        request.send_body((name if is_valid else request.path).encode(), 200 if is_valid else 403)

    cluster.corrupt_inputs(100)
    cluster.add_worker()
    for node in cluster.nodes:
        node.command.append("--log-level=debug")
    with closing(LoopbackServer(serve_input)) as server:
        cluster.submit_job(uri_template=f"{server.endpoint}/{{}}?signature={SIGNATURE}")
        status = cluster.finish_job()

    outputs = [status, cluster.job.get_logs(), cluster.reader.error_entries]
    outputs += [node.read_log() for node in cluster.nodes]
    outputs += [path.read_bytes() for path in cluster.coordinator.directory.glob("state/*/*")]
    assert "403" in cluster.reader.error_entries[0]["message"]
    assert SIGNATURE not in str(outputs)
    assert cluster.token not in str(outputs)
