"""The cluster token and the TLS policy of one process."""

import hmac
import os
from dataclasses import dataclass, field
from typing import Self

from headrace.errors import ConfigurationError

TOKEN_VARIABLE = "HEADRACE_TOKEN"
FORCE_TLS_VARIABLE = "HEADRACE_FORCE_TLS"


@dataclass(frozen=True)
class Security:
    """What a process needs to authenticate and encrypt its connections."""

    token: str = field(repr=False)
    # Encrypt connections that leave the host.
    use_tls: bool = True
    # With `use_tls`, encrypt loopback connections too. Off by default because it costs CPU and
    # protects nothing (journal/transport.md). Turn it on to test or measure TLS on one machine.
    force_tls: bool = field(default_factory=lambda: os.environ.get(FORCE_TLS_VARIABLE) == "1")

    def __post_init__(self) -> None:
        if not self.token:
            raise ConfigurationError(
                f"the cluster token is not set: give every process the same {TOKEN_VARIABLE}, "
                "such as the output of `openssl rand -hex 32`"
            )

    @classmethod
    def from_environment(cls, use_tls: bool = True) -> Self:
        """Read the token from HEADRACE_TOKEN, or raise `ConfigurationError`."""
        return cls(read_token(), use_tls)

    def derive_key(self, context: bytes) -> bytes:
        """Return 32 bytes that only a holder of the token can compute for `context`."""
        return hmac.digest(os.fsencode(self.token), context, "sha256")


def read_token() -> str:
    """Return HEADRACE_TOKEN without surrounding whitespace, or "" if it is not set."""
    return os.environ.get(TOKEN_VARIABLE, "").strip()
