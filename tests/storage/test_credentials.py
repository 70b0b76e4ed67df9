"""Requests for temporary S3 credentials, against a mock that also stands for instance metadata."""

import json

import pytest

from headrace.storage.failures import StoreAccessError, retry_while_unavailable
from headrace.storage.store import open_store

CREDENTIALS = {
    **dict.fromkeys(["AccessKeyId", "SecretAccessKey", "Token"], "dummy"),
    "Expiration": "2099-01-01T00:00:00Z",
}


@pytest.fixture
def responses(start_http_server, monkeypatch, tmp_path):
    """The statuses and bodies that the credential service sends before it succeeds."""
    responses = []

    def send_credentials(request):
        status, body = responses.pop() if responses else (200, json.dumps(CREDENTIALS))
        request.send_body(body.encode(), status)

    endpoint = start_http_server(send_credentials)
    (tmp_path / "token").write_text("dummy")
    monkeypatch.setenv(
        "AWS_ENDPOINT_URL", start_http_server(lambda request: request.send_body(b"a"))
    )
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    monkeypatch.setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", endpoint)
    monkeypatch.setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", f"{endpoint}/role")
    monkeypatch.setenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", str(tmp_path / "token"))
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.delenv(name, raising=False)
    return responses


@pytest.mark.parametrize(
    ("status", "code"), [(400, "Throttling"), (400, "IDPCommunicationError"), (404, ""), (503, "")]
)
def test_failed_credential_request_is_retried(responses, status, code):
    responses.append((status, f"<Error><Code>{code}</Code></Error>"))

    assert retry_while_unavailable(lambda: open_store("s3://clips").read("key")) == b"a"
    assert not responses


def test_incomplete_credential_source_does_not_enable_instance_metadata(responses, monkeypatch):
    monkeypatch.delenv("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE")
    responses.append((404, ""))

    with pytest.raises(StoreAccessError, match="needs AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"):
        open_store("s3://clips").read("key")
    assert responses
