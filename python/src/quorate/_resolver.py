"""Spreads the connections to a host name over its addresses. grpcio would use only the first one that accepts a connection."""

from __future__ import annotations

import contextlib
import os
import socket

from ._context import jitter, start_thread

_PROXY_VARIABLES = ("grpc_proxy", "https_proxy", "http_proxy")


class Resolver:
    def __init__(self) -> None:
        self._addresses: dict[str, list[str]] = {}

    def choose_address(self, endpoint: str) -> str:
        """Return one of the addresses that the previous lookup has found, or else endpoint, and start the next lookup."""
        # grpcio leaves the name to an HTTP proxy, or matches it against no_proxy.
        if endpoint.startswith("unix:") or any(map(os.environ.get, _PROXY_VARIABLES)):
            return endpoint
        addresses = self._addresses.get(endpoint, [])
        start_thread(lambda: self._look_up_addresses(endpoint))
        return jitter.choice(addresses) if len(addresses) > 1 else endpoint

    def _look_up_addresses(self, endpoint: str) -> None:
        host, _, port = endpoint.rpartition(":")
        addresses = []
        with contextlib.suppress(OSError, UnicodeError):
            for family, *_, address in socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM):
                addresses.append(f"[{address[0]}]:{port}" if family == socket.AF_INET6 else f"{address[0]}:{port}")
        self._addresses[endpoint] = addresses
