"""Locks through etcd's grpc-proxy, which sometimes answers concurrent creations of watches out of order."""

import collections
import contextlib
import itertools
import queue
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import grpc
import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, find_free_address, wait_until

import quorate
from quorate import _etcd_pb2 as pb
from quorate import _watch
from quorate._context import Context, read_clock
from quorate._link import Link
from quorate._renewer import Lease, _RenewalStream
from quorate._resolver import Resolver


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


class StaleRenewalRelay(grpc.GenericRpcHandler):  # type: ignore[misc]
    """Acknowledges renewals without forwarding them. To a client, a delayed response of an earlier renewal is the same."""

    def __init__(self, upstream: grpc.Channel, ttl: int) -> None:
        self.upstream, self.ttl = upstream, ttl

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def relay_call(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
            if details.method.endswith("/LeaseKeepAlive"):
                for request in map(pb.LeaseRequest.FromString, requests):
                    yield pb.LeaseResponse(lease_id=request.lease_id, ttl=self.ttl if request.lease_id else 0).SerializeToString()
            else:
                yield from self.upstream.stream_stream(details.method)(requests, wait_for_ready=True)

        return grpc.stream_stream_rpc_method_handler(relay_call)


def test_session_through_grpc_proxy_counts_only_executed_renewals(deployment: Deployment) -> None:
    deployment.start_replica()
    ttl, channel = 15, deployment.enter_context(grpc.insecure_channel(deployment.address))
    server = grpc.server(ThreadPoolExecutor(16), [StaleRenewalRelay(channel, ttl)])
    server.add_insecure_port(relay_address := find_free_address())
    server.start()
    deployment.callback(lambda: server.stop(None).wait())

    def open_session(upstream: str) -> quorate.Session:
        address = find_free_address()
        deployment.start_program(f"etcd grpc-proxy start --endpoints {upstream} --listen-addr {address}")
        return deployment.enter_context(quorate.Client(address, ttl=ttl, request_timeout=TIMEOUT)).open_session()

    healthy, stale = open_session(deployment.address), open_session(relay_address)
    assert stale.wait_until_ended(0.9 * ttl)
    assert not healthy.wait_until_ended(1)


def start_grpc_proxy(deployment: Deployment, upstream: str) -> str:
    address = find_free_address()
    deployment.start_program(f"etcd grpc-proxy start --endpoints {upstream} --listen-addr {address}")
    return address


def start_relay(deployment: Deployment, relay: grpc.GenericRpcHandler) -> str:
    server = grpc.server(ThreadPoolExecutor(128), [relay])
    server.add_insecure_port(address := find_free_address())
    server.start()
    deployment.callback(lambda: server.stop(None).wait())
    return address


class RoutingRelay(grpc.GenericRpcHandler):  # type: ignore[misc]
    """Forwards renewals to renewal_upstream and other calls to upstream, as a load balancer can. It delays LeaseTimeToLive by 0.3 s."""

    def __init__(self, upstream: grpc.Channel, renewal_upstream: grpc.Channel) -> None:
        self.upstream, self.renewal_upstream = upstream, renewal_upstream

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def relay_call(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
            if details.method.endswith("/LeaseTimeToLive"):
                time.sleep(0.3)
            channel = self.renewal_upstream if details.method.endswith("/LeaseKeepAlive") else self.upstream
            yield from channel.stream_stream(details.method)(requests, wait_for_ready=True)

        return grpc.stream_stream_rpc_method_handler(relay_call)


def test_session_detects_grpc_proxy_beside_quorate(deployment: Deployment) -> None:
    deployment.start_replica()
    ttl, channel = 6, deployment.enter_context(grpc.insecure_channel(deployment.address))
    # A reported TTL of 3 s makes grpc-proxy answer every 1.5 s at most.
    proxy_address = start_grpc_proxy(deployment, start_relay(deployment, StaleRenewalRelay(channel, 3)))
    proxy_channel = deployment.enter_context(grpc.insecure_channel(proxy_address))
    with quorate.Client(start_relay(deployment, RoutingRelay(channel, proxy_channel)), ttl=ttl, request_timeout=TIMEOUT) as client:
        assert client.open_session().wait_until_ended(0.9 * ttl)


def test_short_and_many_sessions_last_behind_grpc_proxy(deployment: Deployment) -> None:
    deployment.start_replica()
    address = start_grpc_proxy(deployment, deployment.address)
    channel = deployment.enter_context(grpc.insecure_channel(address))
    distant_address = start_relay(deployment, RoutingRelay(channel, channel))
    sessions = []
    for endpoint, ttl, session_count in ((distant_address, 10, 40), (address, 9, 1), (address, 5, 1), (address, 3, 1)):
        client = deployment.enter_context(quorate.Client(endpoint, ttl=ttl, request_timeout=TIMEOUT))
        sessions += [(ttl, client.open_session()) for _ in range(session_count)]
    time.sleep(9)
    assert not {ttl for ttl, session in sessions if not session.is_valid()}


class SlowProbeRelay(grpc.GenericRpcHandler):  # type: ignore[misc]
    """Blocks a stream that starts with a renewal of lease 0. etcd and Quorate's proxy do so until earlier writes are applied."""

    def __init__(self, upstream: grpc.Channel) -> None:
        self.upstream = upstream

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def relay_call(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
            if (request := next(requests, b"")) or not details.method.endswith("/LeaseKeepAlive"):
                yield from self.upstream.stream_stream(details.method)(itertools.chain([request], requests), wait_for_ready=True)
            else:
                list(requests)

        return grpc.stream_stream_rpc_method_handler(relay_call)


def test_sessions_last_with_unanswered_probe(deployment: Deployment) -> None:
    deployment.start_replica()
    ttl, channel = 8, deployment.enter_context(grpc.insecure_channel(deployment.address))
    with quorate.Client(start_relay(deployment, SlowProbeRelay(channel)), ttl=ttl, request_timeout=TIMEOUT) as client:
        sessions = [client.open_session() for _ in range(70)]
        assert not sessions[-1].wait_until_ended(0.8 * ttl)
        assert all(session.is_valid() for session in sessions)


class RejectingRelay(RoutingRelay):
    """Rejects the first stream of renewals, which isolates its leases."""

    has_rejected = False

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        if self.has_rejected or not details.method.endswith("/LeaseKeepAlive"):
            return super().service(details)
        self.has_rejected = True
        return grpc.stream_stream_rpc_method_handler(lambda _, call: call.abort(grpc.StatusCode.PERMISSION_DENIED, "denied"))


def test_isolated_lease_lasts_behind_grpc_proxy(deployment: Deployment) -> None:
    deployment.start_replica()
    ttl, channel = 10, deployment.enter_context(grpc.insecure_channel(start_grpc_proxy(deployment, deployment.address)))
    with quorate.Client(start_relay(deployment, RejectingRelay(channel, channel)), ttl=ttl, request_timeout=TIMEOUT) as client:
        assert not client.open_session().wait_until_ended(0.75 * ttl)


def test_client_logs_in_through_grpc_proxy(deployment: Deployment) -> None:
    deployment.start_replica()
    address = start_grpc_proxy(deployment, deployment.address)
    with quorate.Client(address, username="root", password="password", request_timeout=TIMEOUT) as client:
        client.put_key("job", "before")
        for arguments in ("user add root:password", "role add root", "user grant-role root root", "auth enable"):
            deployment.run_program(f"etcdctl --endpoints {deployment.address} --command-timeout {TIMEOUT}s {arguments}")
        client.put_key("job", "after")
    with quorate.Client(address, request_timeout=TIMEOUT) as anonymous, pytest.raises(quorate.RequestError, match="user name is empty"):
        anonymous.put_key("job", "denied")


class LateResponseRelay(RoutingRelay):
    """Withholds the responses to all renewals but that of lease 0. Behind a second grpc-proxy, they can be too late."""

    def service(self, details: grpc.HandlerCallDetails) -> grpc.RpcMethodHandler:
        def relay_call(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
            for response in self.upstream.stream_stream(details.method)(requests, wait_for_ready=True):
                if not details.method.endswith("/LeaseKeepAlive") or pb.LeaseResponse.FromString(response).lease_id == 0:
                    yield response

        return grpc.stream_stream_rpc_method_handler(relay_call)


def test_session_lasts_with_late_responses_of_grpc_proxy(deployment: Deployment) -> None:
    deployment.start_replica()
    ttl, channel = 10, deployment.enter_context(grpc.insecure_channel(start_grpc_proxy(deployment, deployment.address)))
    with quorate.Client(start_relay(deployment, LateResponseRelay(channel, channel)), ttl=ttl, request_timeout=TIMEOUT) as client:
        assert not client.open_session().wait_until_ended(0.75 * ttl)


def test_waiter_keeps_its_watches_behind_grpc_proxy(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    deployment.start_replica()
    open_stream = mock.Mock(wraps=_watch.open_watch_stream)
    monkeypatch.setattr(_watch, "open_watch_stream", open_stream)
    with quorate.Client(start_grpc_proxy(deployment, deployment.address), ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        with client.acquire_lock("job"):
            waiter = ThreadPoolExecutor(1).submit(client.acquire_lock, "job", TIMEOUT)
            wait_until(lambda: open_stream.call_count >= 2)
            time.sleep(1)
            # A waiter watches its predecessor and the key NAME, on each link that the client uses.
            assert max(collections.Counter(call.args[0] for call in open_stream.call_args_list).values()) <= 2
        waiter.result()


def test_bypass_of_probe_is_not_limited_by_its_period(deployment: Deployment) -> None:
    deployment.start_replica()
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        grants = [pb.LeaseResponse(lease_id=client.open_session().lease_id, ttl=LONG_TTL) for _ in range(150)]
        link = deployment.enter_context(contextlib.closing(Link(deployment.address, Resolver(), None, Context())))
        stream, send_time = _RenewalStream(link, []), read_clock() - LONG_TTL / 4
        stream.unanswered = {grant.lease_id: (Lease(grant, send_time, Context()), send_time) for grant in grants}
        stream.bypass_probe()
        wait_until(lambda: all(lease.send_time > send_time for lease, _ in stream.unanswered.values()))
