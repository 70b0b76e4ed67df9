"""Manifests and listings as pandas, Spark, Hadoop and web servers lay them out."""

import gzip
import json
from contextlib import closing

import pytest
from pyroaring import BitMap

from headrace.errors import ManifestError
from headrace.pipeline.readers import read_manifest
from headrace.protocol.messages.source import ManifestSource
from headrace.sources.listing import list_files
from headrace.sources.manifest import open_manifest
from headrace.storage.backends.bucket import locate_object
from headrace.storage.store import open_store
from tests.support.expected_failures import build_xfail_param
from tests.support.http_server import LoopbackServer
from tests.support.manifests import read_unique_rows


def read_rows(directory, texts_by_path, pattern="m.csv"):
    for path, text in texts_by_path.items():
        (directory / path).parent.mkdir(parents=True, exist_ok=True)
        (directory / path).write_text(text)
    rows = read_unique_rows(ManifestSource([f"{directory}/{pattern}"], "id"), directory)
    assert all(row.pop("input_id") == row["id"] for row in rows)
    return rows


def read_versions(pattern, directory, version_column=None):
    source = ManifestSource([str(pattern)], "id", version_column=version_column)
    with closing(open_manifest(source, directory)) as manifest:
        return manifest.read_versions(BitMap(range(manifest.input_count))).tolist()


@pytest.mark.parametrize(
    ("text", "expected_languages"),
    [
        (",id,language\n0,a,en\n1,b,id\n", ["en", "id"]),
        (",id,language\n0,a,id\n1,b,en\n", ["id", "en"]),
        ("Dubs\n,,id,language\n0,0,a,ID\n0,1,b,en\n", ["ID", "en"]),
        ("ID,,\nid,language,\na,en,\nb,id,\n", ["en", "id"]),
        ("id,language\na,en\n\ufeffid,language\nb,fr\n", ["en", "fr"]),
        ('"id" ,"language" \n"a" ,"x, y" \nb,"""q"" ,\n"" r" \n', ["x, y", '"q" ,\n" r']),
        ('id,language\na,5" \nb,"x"" ,y"\n', ['5"', 'x" ,y']),
    ],
    ids=["index", "first-row", "two-indexes", "title", "joined", "padding", "no-padding"],
)
def test_csv_rows_follow_the_real_header(tmp_path, text, expected_languages):
    expected_rows = [
        {"id": i, "language": v} for i, v in zip("ab", expected_languages, strict=True)
    ]

    assert read_rows(tmp_path, {"m.csv": text}) == expected_rows


def test_row_with_a_value_after_the_last_name_is_not_the_header(tmp_path):
    with pytest.raises(ManifestError, match="row 2: expected 2 fields"):
        read_rows(tmp_path, {"m.csv": "id,language,\na,en,note\nb,id,note\n"})


def test_ambiguous_header_is_refused(tmp_path):
    with pytest.raises(ManifestError, match="row 1 or row 2 could be the header"):
        read_rows(tmp_path, {"m.csv": "id,language,\na,id,note\nb,en,\n"})


@pytest.mark.parametrize("text", ['"length\n(s)",id\n1,a\n', 'id\t"length\n(s)"\na\t1\n'])
def test_header_may_have_a_line_break(tmp_path, text):
    assert read_rows(tmp_path, {"m.csv": text}) == [{"id": "a", "length\n(s)": "1"}]


def test_json_value_replaces_its_partition_value(tmp_path):
    stored_rows = [{"id": "a", "date": "2024-05-01T10:30"}, {"id": "b"}]
    expected_rows = [stored_rows[0], {"id": "b", "date": "2024-05-01"}]
    texts = {
        "m/date=2024-05-01/0.jsonl": "\n".join(map(json.dumps, stored_rows)),
        "plain.jsonl": "\n".join(map(json.dumps, expected_rows)),
    }

    assert read_rows(tmp_path, texts, "m") == expected_rows
    assert read_versions(tmp_path / "m", tmp_path) == read_versions(
        tmp_path / "plain.jsonl", tmp_path
    )


def test_json_version_column_replaces_its_partition_value(tmp_path):
    rows = [{"id": "a", "date": "2024-05-01T10:30"}, {"id": "b", "date": "2024-05-01T11:30"}]
    read_rows(tmp_path, {"m/date=2024-05-01/0.jsonl": "\n".join(map(json.dumps, rows))}, "m")

    assert len(set(read_versions(tmp_path / "m", tmp_path, "date"))) == 2


def test_glob_skips_what_spark_writes_beside_its_output(tmp_path):
    texts = {
        "week=1/0.csv": "id\na\n",
        "week=1/_SUCCESS": "",
        "week=1/_temporary/0/0.csv": "id\nuncommitted\n",
    }

    assert read_rows(tmp_path, texts, "week=*/**") == [{"id": "a", "week": 1}]


@pytest.mark.parametrize("headers", [{"Content-Encoding": "gzip"}, {}])
def test_gzipped_manifest_is_decompressed_once(tmp_path, headers):
    body = gzip.compress(b"id\na\n")
    with closing(LoopbackServer(lambda call: call.send_body(body, headers=headers))) as server:
        rows = read_unique_rows(ManifestSource([f"{server.endpoint}/m.csv.gz"], "id"), tmp_path)

    assert rows == [{"id": "a", "input_id": "a"}]


@pytest.mark.parametrize("pattern", ["clips", "clips/", "clips/**", "{clips,clips}"])
def test_azure_directory_markers_are_no_files(az_uri, pattern):
    bucket, _ = locate_object(az_uri)
    for key in ["clips", "clips/week1", "clips/week2"]:
        bucket.client.put(key, b"", attributes={"hdi_isfolder": "true"})
    contents = {"clips/empty": b"", "clips/week1/0.mp4": b"clip"}
    for key, content in contents.items():
        bucket.client.put(key, content)

    assert set(list_files(f"{az_uri}/{pattern}")) == {f"{az_uri}/{key}" for key in contents}


def test_empty_object_with_the_name_of_a_prefix_is_no_file(az_uri):
    contents = {"clips": b"", "clips/a": b"", "clips/a/0.mp4": b"clip", "clips/b*": b""}
    for key, content in contents.items():
        open_store(az_uri).put(key, content)

    assert list_files(f"{az_uri}/clips") == [f"{az_uri}/clips/a/0.mp4", f"{az_uri}/clips/b*"]


@pytest.mark.parametrize(
    ("text", "expected_ids"),
    [
        ("id,tags\na,cat\nb,music|id|live\n", ["a", "b"]),
        ("id\ttags\na\tmusic, id, live\nb\tnews, sport, live\n", ["a", "b"]),
        ("id\na\nb;id;c\n", ["a", "b;id;c"]),
        ("ID\nname;id\nx;a\ny;b\n", ["a", "b"]),
    ],
    ids=["csv", "tsv", "one-column", "title"],
)
def test_value_with_another_separator_is_not_the_header(tmp_path, text, expected_ids):
    assert [row["id"] for row in read_rows(tmp_path, {"m.csv": text})] == expected_ids


@pytest.mark.parametrize(
    ("pattern", "path", "expected_path"),
    [
        ("current/m.csv", "../clips/a", "v2/clips/a"),
        ("current/../lists/m.csv", "a", "v2/lists/a"),
        ("alias/lists/m.csv", "../clips/a", "alias/clips/a"),
        ("current/m.csv", "../other/a", "other/a"),
    ],
    ids=["link", "link-in-pattern", "same-directory", "only-without-link"],
)
def test_parent_of_a_link_is_that_of_its_target(tmp_path, pattern, path, expected_path):
    for directory in ["clips", "other", "v2/clips"]:
        (tmp_path / directory).mkdir(parents=True)
    (tmp_path / "current").symlink_to("v2/lists")
    (tmp_path / "alias").symlink_to("v2")
    read_rows(tmp_path, {"v2/lists/m.csv": f"id,uri\na,{path}\n"}, "v2/lists/m.csv")

    (row,) = read_unique_rows(read_manifest(f"{tmp_path}/{pattern}").source, tmp_path)

    assert row["uri"] == f"{tmp_path}/{expected_path}"


@pytest.mark.parametrize(
    "first_file",
    [
        "id,start\na,1\n",
        "id,start\r\na,1\r\n\r\n",
        "Clips\n\nid,start\na,1\n",
        "ID\na\n",
        "id;start\na;1\n",
        "a,1,2\n",
        "a,1\nb,2\nc,3\n",
    ],
    ids=["narrower", "empty-row", "title", "one-column", "separator", "sorted", "no-header"],
)
def test_rows_above_a_header_are_not_skipped_as_titles(tmp_path, first_file):
    with pytest.raises(ManifestError, match=r"is a header, but row \d above it"):
        read_rows(tmp_path, {"m.csv": first_file + "id,start,end\nz,3,4\n"})


@pytest.mark.parametrize(
    "titles", ["Clips\n", "Clips,,\nWeek,12,\n", "Clips, week 12, final\n,,\n", "ID\n\n"]
)
def test_titles_above_a_header_are_skipped(tmp_path, titles):
    rows = read_rows(tmp_path, {"m.csv": titles + "id,start,end\nz,3,4\n"})

    assert rows == [{"id": "z", "start": "3", "end": "4"}]


@pytest.mark.parametrize("row_count", [1, 5000])
@pytest.mark.parametrize("header", ["id,end,start", "start,end,ID", "id,start,stop", "x,id,end"])
def test_repeated_header_with_other_columns_is_refused(tmp_path, header, row_count):
    text = "id,start,end\n" + "a,1,2\n" * row_count + f"{header}\nb,4,3\n"

    with pytest.raises(ManifestError, match=f"row {row_count + 2} is a header with other columns"):
        read_rows(tmp_path, {"m.csv": text})


@pytest.mark.parametrize(
    "header", ["id , start_s ", "ID,Start S", '\ufeff"id","start_s"', "id,start_s,,"]
)
def test_repeated_header_in_another_spelling_is_no_input(tmp_path, header):
    rows = read_rows(tmp_path, {"m.csv": f"id,start_s\na,1\n{header}\nb,2\n"})

    assert rows == [{"id": "a", "start_s": "1"}, {"id": "b", "start_s": "2"}]


def test_values_may_equal_column_names(tmp_path):
    text = "id,language,type,text\na,id,text,halo\nid,1,2.5,\n"

    assert [row["id"] for row in read_rows(tmp_path, {"m.csv": text})] == ["a", "id"]


@pytest.mark.parametrize(
    ("name", "line"), [("m.txt", "/clips/{}\r\n"), ("m.jsonl", '{{"uri": "/clips/{}"}}\n')]
)
def test_joined_files_may_each_have_a_byte_order_mark(tmp_path, name, line):
    (tmp_path / name).write_text("".join(f"\ufeff{line.format(index)}" for index in range(2)))

    rows = read_unique_rows(ManifestSource([str(tmp_path / name)]), tmp_path)

    assert [row["uri"] for row in rows] == ["/clips/0", "/clips/1"]


@pytest.mark.parametrize(
    "comments",
    [
        "# Exported 2027-01-10, by Anna\n",
        "# Created on Sunday\n# id_count=1, label_count=1\n",
        '"# Exported",today\n',
        "## Source, /data/clips\n#\n" * 8,
    ],
)
@pytest.mark.parametrize("id_column", ["id", "# YTID"])
def test_comments_above_a_header_are_skipped(tmp_path, comments, id_column):
    (tmp_path / "m.csv").write_text(f"{comments}{id_column}, uri\n#1, /a\n")

    rows = read_unique_rows(ManifestSource([f"{tmp_path}/m.csv"], id_column), tmp_path)

    assert [(row["input_id"], row["uri"]) for row in rows] == [("#1", "/a")]


@pytest.mark.parametrize(
    "first_file",
    [
        "#1,a\n",
        "1,a\n# Second week\n",
        "clip,\n" * 6,
        "a.mp4\n\n" * 6,
        "key;url\n" + "1;a.mp4\n" * 5,
        "/data/a.mp4\n",
        "key;url\n1;s3://clips/a.mp4\n\n",
        "Cat,https://example.com/1.jpg\n\n",
        "Cat,https://example.com/watch?v=1\n\n",
        "Cat,https://example.com/1\nDog,https://example.com/2\n\n",
        "Source,https://example.com/clips\n",
        "Question: why\n" * 7,
        build_xfail_param("a.mp4\n", reason="it looks like a title", raises=pytest.fail.Exception),
    ],
)
def test_file_without_the_key_columns_is_not_skipped_as_titles(tmp_path, first_file):
    with pytest.raises(ManifestError, match=r"is a header, but row \d above it"):
        read_rows(tmp_path, {"m.csv": first_file + "id,uri\nz,z.mp4\n"})


@pytest.mark.parametrize(
    "header",
    [
        "id,url,h,w",
        "key,URI,h,w",
        "id,path,,",
        "url,id,h,w",
        "ID,Link,H,W",
        build_xfail_param("k,url,h,w", reason="it looks like a row", raises=pytest.fail.Exception),
    ],
)
def test_repeated_header_with_renamed_columns_is_refused(tmp_path, header):
    with pytest.raises(ManifestError, match="row 3 is a header with other columns"):
        read_rows(tmp_path, {"m.csv": f"id,uri,width,height\na,a,4,3\n{header}\nb,b,3,4\n"})


@pytest.mark.parametrize("delimiter", ",\t")
def test_byte_order_mark_is_removed_only_at_the_start_of_a_row(tmp_path, delimiter):
    text = 'id,text\na,"one\n\ufefftwo"\n\ufeff"id",text\nb,x\n'.replace(",", delimiter)

    rows = read_rows(tmp_path, {"m.csv": text})

    assert rows == [{"id": "a", "text": "one\n\ufefftwo"}, {"id": "b", "text": "x"}]


@pytest.mark.parametrize(
    ("text", "expected_ids"),
    [
        pytest.param(
            "id,language,type,text\na,id,text,halo\nid,en,word,x\n",
            ["a", "id"],
            marks=pytest.mark.xfail(
                reason="it looks like a joined file", raises=ManifestError, strict=True
            ),
        ),
        pytest.param(
            "id,lang,duration\na01,en,47\nxKqWz,id,unknown\n",
            ["a01", "xKqWz"],
            marks=pytest.mark.xfail(
                reason="it looks like a header with moved keys", raises=ManifestError, strict=True
            ),
        ),
        ("id,name\nid,Indonesian\nen,English\n", ["id", "en"]),
        ("id,type,count\nthe,article,9\nid,noun,5\n", ["the", "id"]),
        ("id,language,score\nclip1,en,3\nclip2,id,NA\n", ["clip1", "clip2"]),
        ("Report\nAccount: 1\nPeriod: May\nZone:,UTC\nOwner: B\nFilter: no\n\nid,x\na,1\n", ["a"]),
        ("id,name\nIA,Iowa\nID,Idaho\n", ["IA", "ID"]),
        ("#key=value\n" * 6 + "id,uri\na,a.mp4\n", ["a"]),
        ("Source,https://example.com/clips\n\nid,uri\na,a.mp4\n", ["a"]),
    ],
)
def test_single_file_that_resembles_joined_files_is_read(tmp_path, text, expected_ids):
    assert [row["id"] for row in read_rows(tmp_path, {"m.csv": text})] == expected_ids


@pytest.mark.parametrize(
    "text",
    [
        "id,label\na,cat\nid,caption\nb,A dog\n",
        "id,label\nclip1,Cat\nid,Caption\nclip2,Dog\n",
        "id,label\na,Cat\nID,Caption\nb,Dog\nID,Caption\nc,Fox\n",
        "id,width\nIA,640\nID,Height\nIL,480\n",
        "id,uri\n1,a.mp4\nurl,id\nb.mp4,2\n",
    ],
)
def test_header_that_differs_from_the_values_of_its_columns_is_refused(tmp_path, text):
    with pytest.raises(ManifestError, match="row 3 is a header with other columns"):
        read_rows(tmp_path, {"m.csv": text})


@pytest.mark.parametrize("row_count", [1, 5000])
@pytest.mark.parametrize(
    ("line", "is_header"),
    [
        ("key,url,h,w", True),
        ("Video Link,clip_name,,", True),
        ("none,NA,NA,NA", False),
        ("cat,cat.mp4,wide,tall", False),
        ("b,file,4,3", False),
    ],
)
def test_later_header_without_a_known_name_is_refused(tmp_path, row_count, line, is_header):
    rows = "".join(f"{index},clips/{index}.mp4,4,3\n" for index in range(row_count))
    texts_by_path = {"m.csv": f"id,uri,width,height\n{rows}{line}\nz,z.mp4,3,4\n"}

    if is_header:
        with pytest.raises(ManifestError, match=f"row {row_count + 2} is a header with other"):
            read_rows(tmp_path, texts_by_path)
    else:
        assert len(read_rows(tmp_path, texts_by_path)) == row_count + 2


@pytest.mark.parametrize(
    ("keys", "value", "name"),
    [
        (["dQw4w9WgXcQ", "kJQPxkiwwFk", "9bZkp7q19f0"], "Music", "Uploader"),
        (["anna", "bo", "carla"], "Music", "Uploader"),
        (["anna", "bo", "carla"], "d41d8cd9", "md5"),
    ],
)
def test_later_header_is_refused_although_a_key_resembles_its_name(tmp_path, keys, value, name):
    rows = "".join(f"{key},{value}\n" for key in keys)

    with pytest.raises(ManifestError, match="row 5 is a header with other columns"):
        read_rows(tmp_path, {"m.csv": f"id,label\n{rows}id,{name}\nz,{value}\n"})


@pytest.mark.parametrize(
    "text",
    [
        "id,label\nanna,cat\nid,0\nbo,dog\n",
        "id,2023\nanna,7\nid,2024\nbo,5\n",
        "id,width\nclip1,640\nid,0\nclip2,5\n",
        ",id,width\n0,clip1,640\n,id,0\n0,clip2,5\n",
        *(
            build_xfail_param(text, reason="it looks like a row", raises=pytest.fail.Exception)
            for text in [
                "id,count\nanna,7\nid,0\nbo,5\n",
                "id,name\nen,English\nid,Region\nfr,EU\n",
            ]
        ),
    ],
)
def test_later_header_that_renames_only_other_columns_is_refused(tmp_path, text):
    with pytest.raises(ManifestError, match="row 3 is a header with other columns"):
        read_rows(tmp_path, {"m.csv": text})


@pytest.mark.parametrize(
    "text",
    [
        "id,count\nthe,9\nid,5\n",
        "id,count\nthe,9\nID,5\n",
        "id,2023\nde,84\nid,281\n",
        "id,label\nclip1,cat\nid,\n",
    ],
)
def test_id_that_equals_its_column_name_is_read_beside_numbers(tmp_path, text):
    assert len(read_rows(tmp_path, {"m.csv": text})) == 2
