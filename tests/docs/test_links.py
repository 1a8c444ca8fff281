"""Every relative link, and every page that the code names, exists."""

import re

from tests.docs.pages import REPOSITORY_ROOT, list_anchors, list_links, list_pages

INDEX_PATH = REPOSITORY_ROOT / "docs" / "README.md"
CODE_PATTERNS = ("src/**/*.py", "tests/**/*.py", "benchmarks/**/*.py", "benchmarks/run", "deploy/*")


def is_resolved(page, link):
    relative_path, _, anchor = link.partition("#")
    target = (page.parent / relative_path).resolve() if relative_path else page
    return target.exists() and (not anchor or anchor in list_anchors(target))


def test_broken_path_or_anchor_is_not_resolved(tmp_path):
    page = tmp_path / "page.md"
    page.write_text(
        "# `gpsl run`: Don't\n\n[a](#gpsl-run-dont) [b](#other) [c](none.md) [d](https://example.org)"
    )
    assert [is_resolved(page, link) for link in list_links(page)] == [True, False, False]


def test_every_relative_link_resolves():
    broken_links = [
        f"{page.relative_to(REPOSITORY_ROOT)}: {link}"
        for page in list_pages()
        for link in list_links(page)
        if not is_resolved(page, link)
    ]
    assert not broken_links, "\n".join(broken_links)


def test_index_links_every_page_of_the_manual():
    linked_pages = {(INDEX_PATH.parent / link.partition("#")[0]).resolve() for link in list_links(INDEX_PATH)}
    assert set(INDEX_PATH.parent.rglob("*.md")) - linked_pages == {INDEX_PATH}


def test_every_page_that_the_code_names_exists():
    missing_pages = [
        f"{path.relative_to(REPOSITORY_ROOT)}: {name}"
        for pattern in CODE_PATTERNS
        for path in REPOSITORY_ROOT.glob(pattern)
        if path.is_file()
        for name in re.findall(r"\bdocs/[\w/-]+\.md", path.read_text(encoding="utf-8"))
        if not (REPOSITORY_ROOT / name).exists()
    ]
    assert not missing_pages, "\n".join(missing_pages)


def test_no_page_has_a_merge_conflict_marker():
    pages = [
        page for page in list_pages() if re.search("^(<{7}|>{7}) ", page.read_text("utf-8"), re.MULTILINE)
    ]
    assert not pages
