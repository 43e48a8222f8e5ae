"""Checks the test server with gRPC's C core. Arguments: address [certificate path]."""

import os
import pathlib
import queue
import sys
import time

import grpc

OPTIONS = [("grpc.max_receive_message_length", -1), ("grpc.enable_http_proxy", 0)]
if len(sys.argv) > 2:
    credentials = grpc.ssl_channel_credentials(pathlib.Path(sys.argv[2]).read_bytes())
    channel = grpc.secure_channel(sys.argv[1], credentials, OPTIONS)
else:
    channel = grpc.insecure_channel(sys.argv[1], OPTIONS)


def call_method(name, request, timeout=30, **options):
    return channel.unary_unary("/test/" + name)(request, timeout=timeout, **options)


def expect_error(expected_code, operation):
    try:
        operation()
    except grpc.RpcError as error:
        assert error.code() == expected_code, error
        return error
    raise AssertionError(f"call succeeded, expected {expected_code}")


def open_stream():
    requests = queue.Queue()
    requests.put(b"first")
    responses = channel.stream_stream("/test/Stream")(iter(requests.get, None))
    assert next(responses) == b"first"
    return responses


payloads = [os.urandom(size) for size in (0, 1, 16379, 16380, 65531, 3 << 20)]
for payload in payloads:
    assert call_method("Echo", payload) == payload
assert call_method("Echo", b"a" * 100000, compression=grpc.Compression.Gzip) == b"a" * 100000
assert list(channel.stream_stream("/test/Stream")(iter(payloads))) == payloads

requests = [os.urandom(index * 50) for index in range(500)]
futures = [channel.unary_unary("/test/Echo").future(request, timeout=30) for request in requests]
assert [future.result() for future in futures] == requests

assert call_method("GetMetadata", b"token", metadata=[("token", "value")]) == b"value"
assert call_method("GetMetadata", b"key-bin", metadata=[("key-bin", b"\x00\xff")]) == b"\x00\xff"

assert expect_error(grpc.StatusCode.NOT_FOUND, lambda: call_method("Fail", "100% é".encode())).details() == "100% é"
expect_error(grpc.StatusCode.UNIMPLEMENTED, lambda: call_method("Absent", b""))
expect_error(grpc.StatusCode.RESOURCE_EXHAUSTED, lambda: call_method("Echo", bytes(5 << 20)))
expect_error(grpc.StatusCode.DEADLINE_EXCEEDED, lambda: call_method("Ignore", b"", timeout=0.5))

open_stream().cancel()
while call_method("CountStreams", b"") != b"0":
    time.sleep(0.01)

stream = open_stream()
call_method("ShutDown", b"")
expect_error(grpc.StatusCode.UNAVAILABLE, lambda: next(stream))
print("passed")
