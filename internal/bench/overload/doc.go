// Package overload has the workloads whose clients behave like applications: each worker is
// an unmodified etcd Go client with a concurrency.Session, a deadline on every call, and retries.
//
// Their workers behave like applications. Each is an unmodified etcd Go client with a concurrency.Session (--ttl, 10
// s). It sends gets and 20% puts of 1,000 keys with a deadline (--timeout, 2 s), and repeats a failed one --retries (1)
// times after 20-120 ms. A worker without a host proxy connects to every endpoint. requests/s is the goodput, and
// latencies are those of successful attempts.
//
//	bin/quorate-bench run-local --topology deployed --server-cores 0 -- burst --burst-factor 10
//	bin/quorate-bench run-local --topology deployed --proxies 0 -- bulk --hosts 30 --writers-per-host 32
//
// The workloads are:
//
//   - `burst`: A closed loop measures the peak for 3 s, unless --peak states it. Then come half of the peak for 3 s,
//     --burst-factor (3) times the peak for --burst-duration (25 s), and half again.
//   - `bulk`: --writers-per-host (4) further clients repeat a transaction of --puts (100) random values of --value-size
//     (1,000), beside 300 requests/s of the workers. They have their own bulk_write, bulk_bytes and bulk_failures.
//   - `herd`: 6,000 workers list --keys (10,000) at once, beside 300 requests/s to those keys. Each retries, with a
//     deadline of 5 s, until it has its checked list. `scenario` is the time until then, and a worker without a list is
//     an error. With five direct endpoints and 20,000 descriptors, pass `--processes 2`.
//
// `burst` prints each phase's goodput and the time until every second is normal: nothing fails, 80% of the offered rate
// is served, and the p99 is within 250 ms or twice that before the burst. If its goodput exceeds the peak, raise
// --peak-concurrency. etcd's client costs the generator about 100 µs per request.
package overload
