"""The sidecars that the stages have read for an attempt, on their way to its writer."""

from headrace.protocol.messages.parts import SIDECAR_BYTES, Sidecars

# A link's id with 0, or a writer's executor id with the mask of one table.
Destination = tuple[int, int]


class SidecarLog:
    """Each destination gets each entry once, no later than the rows that may depend on it."""

    def __init__(self) -> None:
        self._entries = bytearray()
        # Rows that return from a peer bring this worker's entries back.
        self._known_entries: set[bytes] = set()
        self._sent_offsets: dict[Destination, int] = {}

    def add_entries(self, sidecars: Sidecars) -> None:
        for offset in range(0, len(sidecars), SIDECAR_BYTES):
            if (entry := sidecars[offset : offset + SIDECAR_BYTES]) not in self._known_entries:
                self._known_entries.add(entry)
                self._entries += entry

    def take_entries(self, destination: Destination) -> Sidecars:
        """Return those that `destination` has not had."""
        offset = self._sent_offsets.get(destination, 0)
        self._sent_offsets[destination] = len(self._entries)
        return bytes(self._entries[offset:])
