"""Checks the relative links of the manual, and the source files' references to its pages."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2].resolve()
DOCS = ROOT / "docs"
PAGES = [*ROOT.glob("*.md"), *DOCS.rglob("*.md")]


def read_prose(page):
    """Return the text of `page` without its fenced code, whose comments look like headings."""
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.M | re.S)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.M)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(page):
    """Return the path and the anchor of each relative link in `page`."""
    links = re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor) for path, anchor in links]


def list_broken_links(page):
    return [
        f"{page} links to {path}#{anchor}"
        for path, anchor in list_links(page)
        if not path.exists() or (anchor and anchor not in list_anchors(path))
    ]


def test_missing_files_and_anchors_are_detected(tmp_path):
    page = tmp_path / "page.md"
    page.write_text("# A `b`?\n```sh\n# comment\n```\n[1](#a-b) [2](#comment) [3](missing.md)\n")
    assert len(list_broken_links(page)) == 2


def test_relative_links_resolve():
    broken_links = [link for page in PAGES for link in list_broken_links(page)]
    assert not broken_links, "\n".join(broken_links)


def test_each_index_links_to_every_page_of_its_directory():
    for directory in (DOCS, DOCS / "internals"):
        index = directory / "README.md"
        linked_paths = {path for path, _ in list_links(index)}
        assert set(directory.glob("*.md")) - linked_paths == {index}


def test_pages_named_in_source_files_exist():
    references = {
        reference
        for directory in ("src", "verification", "benchmarks")
        for path in (ROOT / directory).rglob("*.py")
        for reference in re.findall(r"\bdocs/[\w/-]+\.md", path.read_text())
    }
    assert references
    assert [reference for reference in references if not (ROOT / reference).exists()] == []
