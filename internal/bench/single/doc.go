// Package single holds the workloads that time one operation at a time.
//
//   - `put`. One request: Overwrites a key. Throughput is: requests.
//   - `get`, `range`. One request: Reads 1 or --range-keys (100) keys, linearizably. Throughput is: requests.
//   - `txn`. One request: Puts if the mod revision is the last one seen, else gets. Throughput is: requests;
//     `acquisitions` are the swaps that succeeded.
//   - `add`. One request: Adds 1 to one counter. Throughput is: requests.
//   - `keepalive`. One request: Renews a lease, on a stream per lease. Throughput is: requests.
//   - watch-catch-up. One request: Watches --events (20,000) past revisions to their end. Throughput is: deliveries.
//   - `lock`. One request: Lock or Unlock of etcd's Lock service on one name, with --clients (1,000) waiters.
//     Throughput is: acquisitions.
//   - `echo`. One request: Exchanges --value-size bytes over bare TCP with `quorate-bench echo-server`. Throughput is:
//     requests.
//
// They run a closed loop of --clients requests over --connections (100). --requests-per-second makes them open-loop.
// --value-size (256), --keys (100,000) and --hot-keys shape the data.
//
// `echo` is the lower bound for any request-response protocol. This measures it with the fleet's connections and rate:
//
//	bin/quorate-bench run-local --system echo=echo-server -- echo --connections 3000 --requests-per-second 340000
//
// The server runs one epoll loop per core. `--system 'echo=echo-server --goroutines'` uses a goroutine per connection.
package single
