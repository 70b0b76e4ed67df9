"""Whether decoding can start at any keyframe without the parameters of the packets before it."""

from collections import ChainMap
from functools import cached_property
from typing import Any

import av

from headrace.media.validation.bitstream import (
    HeaderParser,
    PacketData,
    PacketHeaders,
)
from headrace.media.validation.order_counts import (
    ORDER_COUNT_CODECS,
    OrderCount,
    may_have_fields,
    parse_order_count,
)


class ParameterTracker:
    """Follows the parameter sets of a stream's packets, from its first packet on.

    Attributes:
        has_independent_keyframes: The sequence parameters and the orientation never change, and
            each keyframe repeats the picture parameters that have changed before it.
        has_one_frame_per_packet: No packet may be a single field, and none without a picture
            precedes another picture.
    """

    def __init__(self, decoder: Any) -> None:
        self.has_independent_keyframes = self.has_one_frame_per_packet = True
        self._has_empty_packet = False
        self._codec_name = decoder.name
        self._parser = HeaderParser(decoder)
        self._codec_record: bytes = decoder.extradata or b""
        self._first_headers: PacketHeaders | None = None
        self._changed_ids: set[int] = set()

    def inspect_packet(self, packet: "av.Packet[Any]") -> PacketHeaders:
        """Record a demuxed `packet`, with which the container may send a new codec record."""
        if packet.has_sidedata("new_extradata"):
            record = bytes(packet.get_sidedata("new_extradata"))
            self.has_independent_keyframes &= record == self._codec_record
        return self.inspect_data(memoryview(packet), packet.is_keyframe, packet.is_discard)

    def inspect_data(
        self, data: PacketData, is_keyframe: bool, is_discarded: bool
    ) -> PacketHeaders:
        """Record the next packet, which starts with `data`."""
        headers = self._parser.parse_headers(data)
        self._check_picture_count(data, headers)
        # Every plan decodes the first packet, whose sets replace those of the codec record.
        first_headers = self._first_headers = self._first_headers or headers
        if (units := headers.sequence_parameters) and first_headers.sequence_parameters:
            self.has_independent_keyframes &= set(units) == set(first_headers.sequence_parameters)
        elif units:
            self.has_independent_keyframes &= all(unit in self._codec_record for unit in units)
        self.has_independent_keyframes &= headers.orientations in ([], first_headers.orientations)
        # An orientation takes effect only with its frame, which an edit list may hide.
        self.has_independent_keyframes &= not (is_discarded and headers.orientations)
        for set_id, unit in headers.picture_parameters.items():
            if unit not in first_headers.picture_parameters.get(set_id, self._codec_record):
                self._changed_ids.add(set_id)
        if is_keyframe and not self._changed_ids <= headers.picture_parameters.keys():
            self.has_independent_keyframes = False
        return headers

    def _check_picture_count(self, data: PacketData, headers: PacketHeaders) -> None:
        if self._first_headers is None and self._codec_name == "h264":
            units = headers.sequence_parameters or self._record_headers.sequence_parameters
            self.has_one_frame_per_packet = not any(map(may_have_fields, units))
        if headers.slice_type is None:
            self._has_empty_packet |= self._parser.has_only_metadata(data)
        elif self._has_empty_packet:
            self.has_one_frame_per_packet = False

    def parse_order_count(self, headers: PacketHeaders) -> OrderCount | None:
        """Return the counter of an inspected packet with `headers`, if the codec has one."""
        if self._codec_name not in ORDER_COUNT_CODECS:
            return None
        all_sets = [self._record_headers, self._first_headers or headers, headers]
        sets = headers._replace(
            sequence_parameters=[unit for item in all_sets for unit in item.sequence_parameters],
            picture_parameters=dict(
                ChainMap(*(item.picture_parameters for item in all_sets[::-1]))
            ),
        )
        return parse_order_count(self._codec_name, headers, sets)

    def is_field(self, headers: PacketHeaders) -> bool:
        """Return whether an inspected packet with `headers` starts with an H.264 field picture."""
        count = self.parse_order_count(headers)
        return count is not None and count.is_field

    @cached_property
    def _record_headers(self) -> PacketHeaders:
        return self._parser.parse_record()
