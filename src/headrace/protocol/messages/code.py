"""The messages that carry a job's local modules and large stages to a worker."""

from msgspec import Struct


class FetchModules(Struct, tag=True):
    """Precedes a `StartRun` whose archive is to be fetched from the worker at `address`."""

    job_id: str
    address: str


class GetModules(Struct, tag=True, array_like=True):
    """Ask a worker for a job's archive. The reply is `bytes`, and empty if it has none."""

    job_id: str


class GetOriginalModules(Struct, tag=True):
    """The same for the coordinator, whose messages are maps where those of peers are arrays."""

    job_id: str


class FactoryChunk(Struct, tag=True):
    """A part of the factory of a stage in the next `StartRun`, where that factory is empty."""

    name: str
    offset: int
    data: bytes
