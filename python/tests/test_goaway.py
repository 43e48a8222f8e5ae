"""Calls that reach a server just as it shuts down."""

import contextlib
import functools
import itertools
import socket

import pytest
from conftest import HOST, TIMEOUT

from quorate import _etcd_pb2 as pb
from quorate._context import Context, start_thread
from quorate._link import RANGE_METHOD, Link
from quorate._resolver import Resolver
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
    error_codes: list[str] = []

    def run_call(link: Link) -> None:
        try:
            if is_stream:
                next(link.open_stream(Context(), "/etcdserverpb.Watch/Watch", iter([pb.WatchRequest()]), pb.WatchResponse, ()))
            else:
                link.call_method(Context(), RANGE_METHOD, pb.RangeRequest(), pb.RangeResponse, (), itertools.repeat(TIMEOUT))
        except RequestError as error:
            error_codes.append(error.code)

    close_threads = []
    for call_index in range(CALL_COUNT):
        listener = socket.create_server((HOST, 0))
        link = Link(f"{HOST}:{listener.getsockname()[1]}", Resolver(), None, Context())
        start_thread(functools.partial(refuse_first_call, listener))
        start_thread(functools.partial(run_call, link)).join(TIMEOUT)
        assert error_codes[call_index:] == ["UNAVAILABLE"]
        close_threads.append(start_thread(link.close))
    for thread in close_threads:
        thread.join(TIMEOUT)
        assert not thread.is_alive()
