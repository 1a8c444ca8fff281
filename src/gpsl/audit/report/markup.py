"""Builds HTML and SVG as an element tree, so that all text is escaped when the tree is serialized."""

from collections.abc import Iterable, Sequence
from xml.etree.ElementTree import Element

Content = Element | str

_MAX_OPEN_ROWS = 30


def create_element(tag: str, *children: Content, **attributes: str | float) -> Element:
    """In an attribute's name, a trailing underscore is removed and the others become hyphens."""
    element = Element(tag)
    for name, value in attributes.items():
        element.set(name.rstrip("_").replace("_", "-"), value if isinstance(value, str) else f"{value:.1f}")
    for child in children:
        if isinstance(child, Element):
            element.append(child)
        elif len(element):
            element[-1].tail = (element[-1].tail or "") + child
        else:
            element.text = (element.text or "") + child
    return element


def create_table(
    headers: Sequence[str], rows: Iterable[Sequence[Content | int]], text_columns: Sequence[int] = (0,)
) -> Element:
    """Columns outside `text_columns` hold numbers and are aligned to the right."""

    def create_row(tag: str, cells: Sequence[Content | int]) -> Element:
        row = create_element("tr")
        for column, cell in enumerate(cells):
            row.append(create_element(tag, f"{cell:,}" if isinstance(cell, int) else cell))
            if column in text_columns:
                row[-1].set("class", "text")
        return row

    body = create_element("tbody", *(create_row("td", cells) for cells in rows))
    return create_element("table", create_element("thead", create_row("th", headers)), body)


def create_details(title: str, table: Element) -> Element:
    """Return `table` under its title and row count. A long table is collapsed."""
    row_count = len(table.findall("tbody/tr"))
    details = create_element("details", create_element("summary", f"{title} ({row_count:,})"), table)
    if row_count <= _MAX_OPEN_ROWS:
        details.set("open", "")
    return details


def create_note(text: str) -> Element:
    return create_element("p", text, class_="note")
