"""Locks through etcd's grpc-proxy, which sometimes answers concurrent creations of watches out of order."""

import contextlib
import itertools
import queue
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc
from conftest import LONG_TTL, TIMEOUT, Deployment, find_free_address

import quorate


class ReorderingRelay(grpc.GenericRpcHandler):  # type: ignore[misc]
    """Forwards all calls, and sends the first response of a watch stream a second late."""

    def __init__(self, upstream: grpc.Channel) -> None:
        self.upstream, self.released = upstream, threading.Event()

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def relay_call(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
            responses: Iterator[bytes] = self.upstream.stream_stream(details.method)(requests, wait_for_ready=True)
            return self.delay_first_response(responses) if details.method.endswith("/Watch") else responses

        return grpc.stream_stream_rpc_method_handler(relay_call)

    def delay_first_response(self, responses: Iterator[bytes]) -> Iterator[bytes]:
        output: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()

        def release_response(response: bytes) -> None:
            output.put(response)
            self.released.set()

        def copy_responses() -> None:
            with contextlib.suppress(grpc.RpcError, StopIteration):
                threading.Timer(1, release_response, [next(responses)]).start()
                for response in responses:
                    output.put(response)
            output.put(None)

        threading.Thread(target=copy_responses, daemon=True).start()
        return iter(output.get, None)


def test_locks_through_grpc_proxy_watch_their_own_keys(deployment: Deployment) -> None:
    deployment.start_replica()
    proxy_address, relay_address = find_free_address(), find_free_address()
    deployment.start_program(f"etcd grpc-proxy start --endpoints {deployment.address} --listen-addr {proxy_address}")
    relay = ReorderingRelay(deployment.enter_context(grpc.insecure_channel(proxy_address)))
    server = grpc.server(ThreadPoolExecutor(16), [relay])
    server.add_insecure_port(relay_address)
    server.start()
    deployment.callback(server.stop, 0)
    with quorate.Client(relay_address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        locks = [client.acquire_lock(name) for name in ("first", "second", "third")]
        assert relay.released.wait(TIMEOUT)
        for lock in locks:
            assert not lock.wait_until_ended(0)
            client.delete_key(lock.key)
            assert lock.wait_until_ended(TIMEOUT)


class WithholdingRelay(grpc.GenericRpcHandler):  # type: ignore[misc]
    """Forwards etcd's methods. grpc-proxy holds a renewal for up to half a TTL, and this holds the first until it is repeated."""

    def __init__(self, upstream: grpc.Channel) -> None:
        self.upstream = upstream

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler | None:
        def relay_call(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
            withheld = list(itertools.islice(requests, 2 if details.method.endswith("/LeaseKeepAlive") else 0))
            yield from self.upstream.stream_stream(details.method)(itertools.chain(withheld, requests), wait_for_ready=True)

        return grpc.stream_stream_rpc_method_handler(relay_call) if details.method.startswith("/etcdserverpb.") else None


def test_session_repeats_late_renewal_to_etcd(deployment: Deployment) -> None:
    deployment.start_replica()
    server = grpc.server(ThreadPoolExecutor(16), [WithholdingRelay(deployment.enter_context(grpc.insecure_channel(deployment.address)))])
    server.add_insecure_port(relay_address := find_free_address())
    server.start()
    deployment.callback(lambda: server.stop(None).wait())
    with quorate.Client(relay_address, ttl=12, request_timeout=TIMEOUT) as client:
        assert not client.open_session().wait_until_ended(9)
