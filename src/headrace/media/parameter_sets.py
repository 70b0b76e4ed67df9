"""Whether decoding can start at any keyframe without the parameters of the packets before it."""

from typing import Any

import av

from headrace.media.bitstream import HeaderParser, PacketData, PacketHeaders


class ParameterTracker:
    """Follows the parameter sets of a stream's packets, from its first packet on.

    Attributes:
        has_independent_keyframes: The sequence parameters never change, and each keyframe repeats
            the picture parameters that have changed before it.
    """

    def __init__(self, decoder: Any) -> None:
        self.has_independent_keyframes = True
        self._parser = HeaderParser(decoder)
        self._codec_record: bytes = decoder.extradata or b""
        self._first_headers: PacketHeaders | None = None
        self._changed_ids: set[int] = set()

    def inspect_packet(self, packet: "av.Packet[Any]") -> PacketHeaders:
        """Record a demuxed `packet`, with which the container may send a new codec record."""
        if packet.has_sidedata("new_extradata"):
            record = bytes(packet.get_sidedata("new_extradata"))
            self.has_independent_keyframes &= record == self._codec_record
        return self.inspect_data(memoryview(packet), packet.is_keyframe)

    def inspect_data(self, data: PacketData, is_keyframe: bool) -> PacketHeaders:
        """Record the packet that starts with `data`, and return its headers."""
        headers = self._parser.parse_headers(data)
        # Every plan decodes the first packet, whose sets replace those of the codec record.
        first_headers = self._first_headers = self._first_headers or headers
        if (units := headers.sequence_parameters) and first_headers.sequence_parameters:
            self.has_independent_keyframes &= set(units) == set(first_headers.sequence_parameters)
        elif units:
            self.has_independent_keyframes &= all(unit in self._codec_record for unit in units)
        for set_id, unit in headers.picture_parameters.items():
            if unit not in first_headers.picture_parameters.get(set_id, self._codec_record):
                self._changed_ids.add(set_id)
        if is_keyframe and not self._changed_ids <= headers.picture_parameters.keys():
            self.has_independent_keyframes = False
        return headers

    def skip_packets(self) -> None:
        """Record a gap. A stream that stores its sets in packets may have changed them there."""
        if self._first_headers:
            self._changed_ids |= self._first_headers.picture_parameters.keys()
