"""Spreads the connections to a host name over its addresses. grpcio would use only the first reachable one."""

from __future__ import annotations

import contextlib
import os
import socket
from collections.abc import Callable

from ._context import jitter

_PROXY_VARIABLES = ("grpc_proxy", "https_proxy", "http_proxy")


class Resolver:
    def __init__(self, run_in_background: Callable[[Callable[[], None]], None]) -> None:
        self._run_in_background = run_in_background
        self._pending_endpoints: set[str] = set()
        self._addresses: dict[str, list[str]] = {}

    def choose_address(self, endpoint: str) -> str:
        """Return an address that the previous lookup has found, or else endpoint, and start the next lookup."""
        # grpcio leaves the name to an HTTP proxy, or matches it against no_proxy.
        if endpoint.startswith("unix:") or any(map(os.environ.get, _PROXY_VARIABLES)):
            return endpoint
        addresses = self._addresses.get(endpoint, [])
        if endpoint not in self._pending_endpoints:
            self._pending_endpoints.add(endpoint)
            self._run_in_background(lambda: self._look_up_addresses(endpoint))
        return jitter.choice(addresses) if len(addresses) > 1 else endpoint

    def _look_up_addresses(self, endpoint: str) -> None:
        host, _, port = endpoint.rpartition(":")
        addresses = []
        with contextlib.suppress(OSError, UnicodeError):
            for family, *_, address in socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM):
                addresses.append(f"[{address[0]}]:{port}" if family == socket.AF_INET6 else f"{address[0]}:{port}")
        self._addresses[endpoint] = addresses
        self._pending_endpoints.discard(endpoint)
