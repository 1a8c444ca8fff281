"""Inline SVG charts. Colors come from the CSS classes of the page."""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple, Self
from xml.etree.ElementTree import Element

from gpsl.audit.report.markup import create_element

Point = tuple[float, float]

_HEIGHT = 260
_LEFT, _RIGHT, _TOP, _BOTTOM = 62, 16, 12, 42
_BAND_WIDTH, _BAND_MAX_DEVIATION = 240, 5
CONFIDENCE_BANDS = {"outer-band": 3.29, "inner-band": 1.96}
"""The standard deviations of the 99.9% and 95% bands, by CSS class."""


class Axis(NamedTuple):
    label: str
    ticks: list[float]
    """The first and the last tick are the limits."""
    is_logarithmic: bool = False

    @classmethod
    def from_range(cls, label: str, low: float, high: float) -> Self:
        width = high - low if high - low > 1e-6 * abs(high) else abs(high) or 1
        magnitude = 10.0 ** math.floor(math.log10(width / 6))
        interval = next(magnitude * factor for factor in (1, 2, 5, 10) if magnitude * factor >= width / 6)
        first = math.floor(low / interval)
        last = max(first + 1, math.ceil(high / interval))
        return cls(label, [index * interval for index in range(first, last + 1)])

    @classmethod
    def from_logarithmic_range(cls, label: str, low: float, high: float) -> Self:
        first = math.floor(math.log10(low))
        last = max(first + 1, math.ceil(math.log10(high)))
        return cls(label, [10.0**exponent for exponent in range(first, last + 1)], True)

    def get_fraction(self, value: float) -> float:
        """Return where `value` lies between the limits. A value outside them is clamped."""
        low, high = self.ticks[0], self.ticks[-1]
        value = min(max(value, low), high)
        if self.is_logarithmic:
            return math.log(value / low) / math.log(high / low)
        return (value - low) / (high - low)


class Chart:
    def __init__(self, title: str, x_axis: Axis, y_axis: Axis, width: int = 520) -> None:
        self._x_axis, self._y_axis, self._width = x_axis, y_axis, width
        self._svg = create_element("svg", viewBox=f"0 0 {width} {_HEIGHT}", role="img", aria_label=title)
        self.figure = create_element("figure", create_element("figcaption", title), self._svg)
        for tick in y_axis.ticks:
            self.add_line([(x_axis.ticks[0], tick), (x_axis.ticks[-1], tick)], "grid")
            self._add_text(f"{tick:,.9g}", x=_LEFT - 7, y=self._locate((0, tick))[1] + 4, text_anchor="end")
        for tick in x_axis.ticks:
            anchor = "end" if tick == x_axis.ticks[-1] else "middle"
            self._add_text(f"{tick:,.9g}", x=self._locate((tick, 0))[0], y=_HEIGHT - 26, text_anchor=anchor)
        self._add_text(x_axis.label, x=(_LEFT + width - _RIGHT) / 2, y=_HEIGHT - 6, text_anchor="middle")
        middle = (_TOP + _HEIGHT - _BOTTOM) / 2
        self._add_text(y_axis.label, x=-middle, y=12, transform="rotate(-90)", text_anchor="middle")

    def add_line(self, points: Iterable[Point], css_class: str = "series") -> None:
        self._svg.append(create_element("polyline", points=self._format_points(points), class_=css_class))

    def add_band(self, lower: Sequence[Point], upper: Sequence[Point], css_class: str) -> None:
        points = self._format_points([*lower, *reversed(upper)])
        self._svg.append(create_element("polygon", points=points, class_=css_class))

    def add_point(self, point: Point, tooltip: str, css_class: str = "point") -> None:
        x, y = self._locate(point)
        title = create_element("title", tooltip)
        self._svg.append(create_element("circle", title, cx=x, cy=y, r=2.6, class_=css_class))

    def add_marker(self, x: float, tooltip: str) -> None:
        self.add_line([(x, self._y_axis.ticks[0]), (x, self._y_axis.ticks[-1])], "marker")
        self._svg[-1].append(create_element("title", tooltip))

    def _add_text(self, text: str, **attributes: str | float) -> None:
        self._svg.append(create_element("text", text, **attributes))

    def _locate(self, point: Point) -> Point:
        return (
            _LEFT + self._x_axis.get_fraction(point[0]) * (self._width - _LEFT - _RIGHT),
            _HEIGHT - _BOTTOM - self._y_axis.get_fraction(point[1]) * (_HEIGHT - _TOP - _BOTTOM),
        )

    def _format_points(self, points: Iterable[Point]) -> str:
        return " ".join(f"{x:.1f},{y:.1f}" for x, y in map(self._locate, points))


def create_deviation_bar(standard_deviations: float, css_class: str) -> Element:
    """Show one deviation from the expected count within its confidence bands."""
    middle, scale = _BAND_WIDTH / 2, (_BAND_WIDTH / 2 - 5) / _BAND_MAX_DEVIATION
    bands = [
        create_element("rect", x=middle - limit * scale, y=2, width=2 * limit * scale, height=12, class_=name)
        for name, limit in CONFIDENCE_BANDS.items()
    ]
    clamped = min(max(standard_deviations, -_BAND_MAX_DEVIATION), _BAND_MAX_DEVIATION)
    return create_element(
        "svg",
        *bands,
        create_element("line", x1=middle, x2=middle, y1=0, y2=16, class_="reference"),
        create_element("circle", cx=middle + clamped * scale, cy=8, r=3.5, class_=css_class),
        viewBox=f"0 0 {_BAND_WIDTH} 16",
        class_="bar",
        role="img",
        aria_label=f"{standard_deviations:+.1f} standard deviations",
    )
