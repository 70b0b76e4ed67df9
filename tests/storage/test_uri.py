from pathlib import Path

import pytest

from headrace.errors import ConfigurationError
from headrace.storage.uri import join_uri, normalize_uri, redact_input_id, redact_text


@pytest.mark.parametrize(
    ("uri", "expected"),
    [
        (Path("clips"), str(Path.cwd() / "clips")),
        ("/clips/100%20.mp4", "/clips/100%20.mp4"),
        ("file:///clips/a%20b.mp4", "/clips/a b.mp4"),
        ("file://localhost/clips/", "/clips"),
        ("S3://bucket/Key", "s3://bucket/Key"),
        ("https://host/a//b/../c?x=%2f", "https://host/a//b/../c?x=%2f"),
    ],
)
def test_normalize_uri(uri, expected):
    assert normalize_uri(uri) == expected


@pytest.mark.parametrize("uri", ["", "s3://", "file://host/path", "ftp://user:secret@host/?secret"])
def test_unsupported_uri_is_refused_without_its_secrets(uri):
    with pytest.raises(ConfigurationError) as failure:
        normalize_uri(uri)
    assert "secret" not in str(failure.value)


@pytest.mark.parametrize(
    ("base", "relative", "expected"),
    [
        ("/data/lists", "../clips/a", "/data/clips/a"),
        ("s3://bucket", "a", "s3://bucket/a"),
        ("s3://bucket/lists/", "../clips/a", "s3://bucket/clips/a"),
        ("s3://bucket/lists", "/data/a", "/data/a"),
        ("https://host/lists?key=1", "12:00.mp4?key=2", "https://host/lists/12:00.mp4?key=2"),
        ("/data", "s3://bucket/a", "s3://bucket/a"),
    ],
)
def test_join_uri(base, relative, expected):
    assert join_uri(base, relative) == expected


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("GET https://host/a?sig=x&y=z: 403", "GET https://host/a?[redacted]: 403"),
        ("open('http://u:p@ss@host/a b?sig=x')", "open('http://host/a b?[redacted]')"),
        ("http://a/?x=1 and http://u@b/?y=2", "http://a/?[redacted] and http://b/?[redacted]"),
        ("is user@host valid?", "is user@host valid?"),
        ("token=cluster-secret", "token=[redacted]"),
    ],
)
def test_redact_text(monkeypatch, text, expected):
    monkeypatch.setenv("HEADRACE_TOKEN", "cluster-secret")

    assert redact_text(text) == expected


@pytest.mark.parametrize(
    ("input_id", "expected"),
    [
        ("https://host/image?id=1003&author=b", "https://host/image?id=1003&author=b"),
        ("https://u:p@host/a?sig=x&id=1", "https://host/a?sig=[redacted]&id=1"),
        ("https://host/a?X-Amz-Signature=x", "https://host/a?X-Amz-Signature=[redacted]"),
        ("/a?api_key=x&access_token=y", "/a?api_key=[redacted]&access_token=[redacted]"),
        ("https://host/a?t=cluster-secret", "https://host/a?t=[redacted]"),
        ("/a?ex=1&hm=0a1b2c3d4e5f6a7b", "/a?ex=1&hm=[redacted]"),
        ("/a?photo_id=0a1b2c3d4e5f6a7b", "/a?photo_id=0a1b2c3d4e5f6a7b"),
        ("/a?b=1&amp;Signature=x#token=y", "/a?b=1&amp;Signature=[redacted]#token=[redacted]"),
        ("/a?url=b%3Fsig%3Dx", "/a?url=[redacted]"),
    ],
)
def test_input_id_loses_only_its_credentials(monkeypatch, input_id, expected):
    monkeypatch.setenv("HEADRACE_TOKEN", "cluster-secret")

    assert redact_input_id(input_id) == expected


@pytest.mark.parametrize("value", ["3f9a1c", "Zk3_q-Xa", "qWeRtY", "eyJhbGci.eyJzdWIi.SflKxwRJ"])
def test_signature_with_an_unusual_name_is_redacted(value):
    assert redact_input_id(f"https://host/a?s={value}&w=64") == "https://host/a?s=[redacted]&w=64"


@pytest.mark.parametrize(
    "value", ["summer_holiday_2024_beach.mp4", "DCIM%2FIMG_20240101_120000.JPG", "1080p", "large"]
)
def test_file_names_and_words_stay_in_an_input_id(value):
    assert redact_input_id(f"https://host/get?file={value}") == f"https://host/get?file={value}"


def test_short_keys_stay_in_an_input_id_unless_they_name_a_session():
    url = "https://host/watch?v=dQw4w9WgXcQ&sku=AB1234&name=img_0001&PHPSESSID="
    assert redact_input_id(f"{url}a1b2c3") == f"{url}[redacted]"


@pytest.mark.parametrize("name", ["pw", "passphrase", "passcode", "loginpas"])
def test_short_password_is_redacted_and_a_long_path_stays(name):
    url = f"https://host/get?path=/clips/2024/000123&name=holiday_photo_000123&{name}="
    assert redact_input_id(f"{url}Hunter2!x") == f"{url}[redacted]"


@pytest.mark.parametrize(
    "name", ["clips", "clips/a", "clips/*.mp4", "clips/**/*.mp4", "clips/{a,b}/*"]
)
@pytest.mark.parametrize("is_link", [True, False])
def test_parent_of_a_link_is_resolved_only_if_it_has_other_files(tmp_path, name, is_link):
    for directory in ["disk/lists", "disk/clips"]:
        (tmp_path / directory).mkdir(parents=True)
    (tmp_path / "lists").symlink_to("disk/lists")
    (tmp_path / "clips").symlink_to("disk/clips") if is_link else (tmp_path / "clips").mkdir()

    expected_path = tmp_path / name if is_link else tmp_path / "disk" / name
    assert normalize_uri(f"{tmp_path}/lists/../{name}") == str(expected_path)
