"""The links of the manual and the journal lead somewhere."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
PAGES = sorted([*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md"), *ROOT.glob("journal/**/*.md")])
LINK_PATTERN = re.compile(r'\]\((?![a-z]+:)([^)\s#]*)(?:#([^)\s]+))?(?: "(\w+)")?\)')


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)$", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def is_valid_link(page, name, anchor, test_name):
    if not (target := page.parent / name if name else page).exists():
        return False
    has_test = not test_name or f"def {test_name}(" in target.read_text()
    return has_test and (not anchor or anchor in list_anchors(target))


def test_links_have_their_file_heading_and_test():
    links = [(page, *link) for page in PAGES for link in LINK_PATTERN.findall(read_prose(page))]

    assert links
    assert [link for link in links if not is_valid_link(*link)] == []


@pytest.mark.parametrize("directory", ["src", "benchmarks"])
def test_pages_that_the_code_names_exist(directory):
    pattern = re.compile(r"(?<![\w/])(?:docs|journal)/[\w/-]+\.md")
    sources = (ROOT / directory).glob("**/*.py")
    names = {name for path in sources for name in pattern.findall(path.read_text())}

    assert [name for name in names if not (ROOT / name).exists()] == []
