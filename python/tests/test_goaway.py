"""Calls that reach a server just as it shuts down."""

import contextlib
import functools
import socket
from collections.abc import AsyncIterator

import pytest
from conftest import HOST, TIMEOUT

from quorate import _etcd_pb2 as pb
from quorate._cluster import Cluster
from quorate._context import Context
from quorate._link import RANGE_METHOD, Link
from quorate._resolver import Resolver
from quorate._runtime import get_runtime, start_thread
from quorate.errors import RequestError

# The order of grpcio's operations varies. About 40% of the streams have the one that leaves a read pending.
CALL_COUNT = 50
PREFACE_BYTES, FRAME_HEADER_BYTES = 24, 9
HEADERS_FRAME_TYPE = 1
SETTINGS_FRAME = bytes.fromhex("000000 04 00 00000000")
# The last stream ID is 0, so grpcio retries each call transparently.
GOAWAY_FRAME = bytes.fromhex("000008 07 00 00000000 00000000 00000000")


def refuse_first_call(listener: socket.socket) -> None:
    """Accept one connection, close listener, and answer HEADERS with GOAWAY."""
    with listener:
        connection, _ = listener.accept()
    with contextlib.suppress(OSError), connection, connection.makefile("rb") as reader:
        reader.read(PREFACE_BYTES)
        connection.sendall(SETTINGS_FRAME)
        while len(header := reader.read(FRAME_HEADER_BYTES)) == FRAME_HEADER_BYTES:
            reader.read(int.from_bytes(header[:3], "big"))
            if header[3] == HEADERS_FRAME_TYPE:
                connection.sendall(GOAWAY_FRAME)


@pytest.mark.parametrize("is_stream", [True, False])
def test_call_ends_if_transparent_retry_cannot_connect(is_stream: bool) -> None:
    async def generate_requests(_: Context) -> AsyncIterator[pb.WatchRequest]:
        yield pb.WatchRequest()

    async def run_call(context: Context) -> None:
        listener = socket.create_server((HOST, 0))
        link = Link(f"{HOST}:{listener.getsockname()[1]}", Resolver(lambda _: None), None, Cluster(context), context)
        start_thread(functools.partial(refuse_first_call, listener))
        if is_stream:
            await link.run_watch_stream(context, generate_requests, lambda _: None, ())
        else:
            await link.call_method(context, RANGE_METHOD, pb.RangeRequest(), pb.RangeResponse, ())

    for _ in range(CALL_COUNT):
        with pytest.raises(RequestError) as failure:
            get_runtime().run_call(Context(), run_call, timeout=TIMEOUT)
        assert failure.value.code == "UNAVAILABLE"
