"""Draws stack samples as an SVG image without scripts. Each frame has a tooltip."""

import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from xml.etree import ElementTree

from headrace.client.output import escape_control_characters

_WIDTH, _ROW_HEIGHT, _MARGIN = 1200, 18, 10
_HEADING_HEIGHT = 36
_CHARACTER_WIDTH = 7.3
_MIN_FRAME_WIDTH = 0.2


@dataclass(slots=True)
class _Frame:
    sample_count: int = 0
    callees: defaultdict[str, "_Frame"] = field(default_factory=lambda: defaultdict(_Frame))


def render_flame_graph(title: str, stacks: Iterable[tuple[tuple[str, ...], int]]) -> bytes:
    """Return an image in which each frame is as wide as its samples, and below its caller."""
    root = _Frame()
    for stack, count in stacks:
        frame = root
        frame.sample_count += count
        for name in stack:
            frame = frame.callees[name]
            frame.sample_count += count

    image = ElementTree.Element("svg", xmlns="http://www.w3.org/2000/svg")
    _add_element(image, "rect", width="100%", height="100%", fill="white")
    _add_element(image, "text", title, x=_MARGIN, y=_HEADING_HEIGHT // 2 + 4)
    scale = (_WIDTH - 2 * _MARGIN) / root.sample_count
    pending, height = [("all", root, float(_MARGIN), _HEADING_HEIGHT)], 0
    while pending:
        name, frame, x, y = pending.pop()
        if (width := scale * frame.sample_count) < _MIN_FRAME_WIDTH:
            continue
        share = frame.sample_count / root.sample_count
        group = _add_element(image, "g")
        _add_element(group, "title", f"{name}: {frame.sample_count:,} samples, {share:.1%}")
        color = f"hsl({10 + zlib.crc32(name.partition(' ')[0].encode()) % 45}, 90%, 72%)"
        box = {"x": f"{x:.1f}", "y": y, "width": f"{width:.1f}", "height": _ROW_HEIGHT}
        _add_element(group, "rect", "", **box, fill=color, stroke="white")
        if (length := int((width - 6) / _CHARACTER_WIDTH)) >= 3:
            label = name if len(name) <= length else f"{name[: length - 1]}…"
            _add_element(group, "text", label, x=f"{x + 3:.1f}", y=y + _ROW_HEIGHT - 5)
        height = max(height, y + _ROW_HEIGHT + _MARGIN)
        for callee_name, callee in sorted(frame.callees.items()):
            pending.append((callee_name, callee, x, y + _ROW_HEIGHT))
            x += scale * callee.sample_count
    image.attrib |= {"width": str(_WIDTH), "height": str(height), "style": "font: 12px monospace"}
    document: bytes = ElementTree.tostring(image, "utf-8", xml_declaration=True)
    return document


def _add_element(
    parent: ElementTree.Element, tag: str, text: str = "", /, **attributes: object
) -> ElementTree.Element:
    element = ElementTree.SubElement(parent, tag, {k: str(v) for k, v in attributes.items()})
    element.text = escape_control_characters(text)
    return element
