"""Reads the repository's Markdown files."""

import functools
import re
from collections import Counter
from pathlib import Path

from markdown_it import MarkdownIt

REPOSITORY_ROOT = Path(__file__).parents[2]
DOCUMENTED_DIRECTORIES = ("benchmarks", "docs", "examples", "experiments", "journal")


def list_pages():
    nested_pages = (
        path for name in DOCUMENTED_DIRECTORIES for path in (REPOSITORY_ROOT / name).rglob("*.md")
    )
    return sorted([*REPOSITORY_ROOT.glob("*.md"), *nested_pages])


@functools.cache
def parse_page(path):
    return MarkdownIt("commonmark").enable("table").parse(path.read_text(encoding="utf-8"))


def list_links(path):
    """Return the targets of the links and images that have no URL scheme."""
    children = (child for token in parse_page(path) for child in token.children or ())
    targets = (child.attrGet("href") or child.attrGet("src") for child in children)
    return [target for target in targets if target and not re.match("[a-z]+:", target)]


def list_anchors(path):
    """Return the anchors that GitHub derives from the headings."""
    tokens, counts, anchors = parse_page(path), Counter(), []
    for index, token in enumerate(tokens):
        if token.type == "heading_open":
            text = "".join(child.content for child in tokens[index + 1].children)
            anchor = re.sub(r"[^\w\- ]", "", text.lower()).replace(" ", "-")
            anchors.append(f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor)
            counts[anchor] += 1
    return anchors


def list_code_blocks(path, language):
    return [token.content for token in parse_page(path) if token.type == "fence" and token.info == language]


def write_named_files(path, output_directory):
    """Write each Python or TOML block whose first line is a comment with its file name."""
    for block in list_code_blocks(path, "python") + list_code_blocks(path, "toml"):
        if match := re.match(r"# (\w+\.(?:py|toml))\n", block):
            (output_directory / match[1]).write_text(block)
