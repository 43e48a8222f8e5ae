"""Workers on plain grpcio, and on this package, while `quorate proxy --replace` runs."""

import queue
import threading
from concurrent import futures

import grpc
from conftest import TIMEOUT, WORKER_TLS_FLAGS, Deployment, wait_until

import quorate
from quorate import _etcd_pb2 as pb

KEY = b"jobs/replaced"
PUT_REQUEST = bytes([0x0A, len(KEY)]) + KEY


def test_replacement_fails_no_call_and_ends_no_watch(secured_deployment: Deployment) -> None:
    endpoint = f"unix:{secured_deployment.directory}/replaced"
    upstream_flags = f"--endpoints {secured_deployment.address} {WORKER_TLS_FLAGS}"
    command_line = f"quorate proxy --replace --listen {endpoint} --lend-identity {upstream_flags}"
    proxies = [secured_deployment.start_program(command_line)]
    stopped = threading.Event()
    with (
        quorate.Client(endpoint, request_timeout=TIMEOUT) as client,
        futures.ThreadPoolExecutor() as executor,
        grpc.insecure_channel(endpoint) as channel,
    ):
        requests: queue.Queue[bytes] = queue.Queue()
        requests.put(pb.WatchRequest(creation=pb.WatchCreation(key=KEY)).SerializeToString())
        watch: grpc.StreamStreamMultiCallable[bytes, bytes] = channel.stream_stream("/etcdserverpb.Watch/Watch")
        put: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary("/etcdserverpb.KV/Put")
        responses = watch(iter(requests.get, b""), timeout=5 * TIMEOUT)
        next(responses)

        def write_until_stopped(uses_package: bool) -> int:
            write_count = 0
            while not stopped.is_set():
                if uses_package:
                    client.run_transaction(quorate.Put(KEY.decode(), ""))
                else:
                    put(PUT_REQUEST, timeout=TIMEOUT)
                write_count += 1
            return write_count

        writers = [executor.submit(write_until_stopped, uses_package) for uses_package in (False, False, True)]
        try:
            for _ in range(5):
                proxies.append(secured_deployment.start_program(command_line))
            # The first proxy still serves the watch. The others replace each other in any order.
            wait_until(lambda: [proxy.poll() for proxy in proxies].count(0) == len(proxies) - 2)
        finally:
            stopped.set()
        missing_count = sum(writer.result() for writer in writers)
        while missing_count > 0:
            missing_count -= len(pb.WatchResponse.FromString(next(responses)).events)
        assert missing_count == 0
        requests.put(b"")
    assert proxies[0].wait(TIMEOUT) == 0
