"""Endpoints and TLS files."""

from __future__ import annotations

import contextlib
import os
import pathlib
import re
import ssl
from collections.abc import Iterable

import grpc

FilePath = str | os.PathLike[str]

_ENDPOINT_PATTERN = re.compile(r"(?:(https?)://)?(\[[0-9a-f:.]+\]|[\w.-]+)(?::([0-9]{1,5}))?/?", re.IGNORECASE)
_BOUNDARY_PATTERN = re.compile(rb"\s*(-----(?:BEGIN|END) [A-Z0-9 ]+-----)\s*")


def parse_endpoints(endpoints: str | Iterable[str]) -> tuple[list[str], bool]:
    """Return the HOST:PORT and unix:PATH addresses, and whether they have the https scheme."""
    addresses, schemes = [], set()
    for endpoint in (endpoints if isinstance(endpoints, str) else ",".join(endpoints)).replace(",", " ").split():
        if endpoint.startswith("unix:") and (path := endpoint.removeprefix("unix:").removeprefix("//")):
            addresses.append("unix:" + path)
        elif (match := _ENDPOINT_PATTERN.fullmatch(endpoint)) and 0 < (port := int(match[3] or 2379)) < 1 << 16:
            addresses.append(f"{match[2]}:{port}")
            schemes.add((match[1] or "").lower())
        else:
            raise ValueError(
                f"endpoint {endpoint!r} is invalid, expected HOST, HOST:PORT, an http or https URL, or unix:PATH"
            )
    if not addresses:
        raise ValueError("endpoints is empty, expected HOST:PORT[,HOST:PORT...]")
    if {"http", "https"} <= schemes:
        raise ValueError("endpoints mixes http and https")
    return addresses, "https" in schemes


def _read_pem(path: FilePath | None) -> bytes | None:
    """Put each boundary on a line of its own. TLS libraries skip a block after a byte order mark or no newline."""
    if path is None:
        return None
    content = _BOUNDARY_PATTERN.sub(rb"\n\1\n", pathlib.Path(path).read_bytes().replace(b"\xef\xbb\xbf", b""))
    return b"".join(line.strip() + b"\n" for line in content.splitlines() if line.strip())


class TLSFiles:
    """Reads the files for each connection, so that a rotation needs no restart."""

    def __init__(self, ca_file: FilePath | None, cert_file: FilePath | None, key_file: FilePath | None) -> None:
        if (cert_file is None) != (key_file is None):
            raise ValueError("cert_file and key_file must be given together")
        self._ca_file, self._cert_file, self._key_file = ca_file, cert_file, key_file
        self._credentials = self._read_credentials()

    def load_credentials(self) -> grpc.ChannelCredentials:
        """Return the last valid credentials while the files are invalid, as in the middle of a rotation."""
        with contextlib.suppress(OSError, ValueError):
            self._credentials = self._read_credentials()
        return self._credentials

    def _read_credentials(self) -> grpc.ChannelCredentials:
        authorities, key, chain = _read_pem(self._ca_file), _read_pem(self._key_file), _read_pem(self._cert_file)
        # grpcio would report invalid content only as a failure to connect.
        validator, parameters = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), f"ca_file {self._ca_file}"
        try:
            if authorities is not None:
                validator.load_verify_locations(cadata=authorities.decode("ascii", "ignore"))
            if self._cert_file is not None:
                parameters = f"cert_file {self._cert_file} and key_file {self._key_file}"
                validator.load_cert_chain(self._cert_file, self._key_file, password="")
        except (ssl.SSLError, ValueError) as error:
            raise ValueError(f"load {parameters}: {error}") from None
        return grpc.ssl_channel_credentials(authorities, key, chain)
