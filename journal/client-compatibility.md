# Testing real clients, the JSON gateway and request metrics

## Kubernetes' storage suite

The suite in `pkg/storage/testing` is a library whose callers reach into private fields of the `etcd3` store. Calling it from our
own module would mean rewriting about 70 wrappers and dropping those that need the fields. Instead the test copies the module,
replaces the one file that starts etcd, and runs Kubernetes' own package: 509 tests and subtests, with a new five-replica cluster
wherever they start a server.

It found one difference. Quorate's history stores each event's previous value, so it could deliver `prev_kv` for an event at the
compaction revision, which etcd cannot. That looked like a free improvement, but `TestWatch/WatchFromZero` relies on the omission
to get an error. A watcher that starts there now gets no `prev_kv`; one that keeps up still does.

## The JSON gateway

It is etcd's generated grpc-gateway code on an in-process connection, where etcd dials itself over a socket. With
`quorate-bench compare --repeats 3 -- get --client json --clients 200 --keys 10000 --duration 2s`, and the same for `put`, on five
replicas with three cores each of a busy 32-core AMD EPYC VM (median and range):

| | Quorate, requests/s | p99 | etcd 3.7.4, requests/s | p99 |
|---|---|---|---|---|
| get | 61,055 (54,231-63,538) | 13.5 ms | 33,519 (33,281-34,651) | 16.2 ms |
| put | 38,115 (35,615-39,170) | 13.6 ms | 12,711 (12,598-13,654) | 31.4 ms |

It is not the main protocol, so it was not tuned. Two behaviors of the generated code needed a wrapper:

- It writes a stream message and its newline separately. Above net/http's buffer size they become two chunks, and etcd3gw parses
  each chunk as a document. The wrapper writes once per flush.
- It stops reading at an invalid stream request and sends no error, so a typo in a watch hangs. The wrapper decodes a complete body first.

## Request metrics

A pooled decorator around the raw unary handlers sees every outcome, refusals included, without a line in the handlers. It reads
the clock twice and does two atomic additions on one of 16 shards: 96 ns per request on one core, and no allocation
(`BenchmarkMeasuredCall`). The sum is kept in microseconds, because nanoseconds overflow within months at 300,000 requests/s.

The page's lock table first used a keys-only `Range`, which would have listed nothing: as in etcd 3.7, that omits the leases.
It scans the store directly, after a barrier and with a bound.
