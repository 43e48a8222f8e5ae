// Package fleet is the main workload: workers that hold leases, take locks, read and watch, with every answer checked.
//
// It offers the following load.
//
// At `--scale 1`, about 344,000 requests and 290,000 watch deliveries a second:
//
//   - Population: 3,000 hosts of 20 workers, one connection per host. Each worker has a lease, a presence key, a
//     keepalive stream and a watch stream. 20 workers die and 20 start each second.
//   - Data: 8 million records of 64 B to 1 KiB, 2 GB in all; 500 rewrites/s.
//   - Renewals: TTL 10 s, renewed every 3 s: 20,000/s.
//   - Locks: 8,000 try-locks. 12,000 attempts/s, 2,000 of them on 16 hot locks. Hold times are exponential with a mean
//     of 100 ms. A release is a delete fenced by the token.
//   - Configuration: 10 keys per prefix. Puts per second: 1,900 to a host's prefix (20 watchers), 100 to a pool's
//     (600), 1 to the global one (60,000).
//   - Reads: 300,000/s, linearizable: 50% locks, 30% configuration, 20% records, Zipf 0.99 within each. 1 in 1,000
//     lists 20 records.
//   - Watches: Each stream watches its host, its pool, the global prefix and one lock.
//
// These flags change it:
//
//   - `--scale S`: Multiplies the population, the data and the rates. The global put stays at 1/s, because its fan-out
//     grows.
//   - `--rate R`: Multiplies only the request rates. Hold times and the renewal interval are divided by R. Below 1, so
//     is the TTL.
//   - `--data-scale D`: Sets the number of records separately: 0.1 is 200 MB.
//   - --connection-per-worker: 60,000 connections. With 20,000 descriptors per process, use at least 4 processes.
//   - `--read-factor F`, `--rewrite-factor F`: Multiply the reads and the record rewrites. `--read-factor 0.1
//     --rewrite-factor 100` makes three requests in four writes.
//   - `--list-fraction F`, `--list-keys N`: The fraction of reads that list records, and their length.
//   - `--skew S`: The Zipf exponent. 0 is uniform.
//   - `--record-size B`, `--key-padding B`: A fixed record size, and bytes added to every key.
//   - `--latency-allowance T`: Adds T to each limit of the objective. Between machines, --echo-endpoints measures it.
//
// The objective is met when the p99 is at most 5 ms for reads, 10 ms for writes and 50 ms from a write to its watchers,
// each p99.9 is at most 100 ms, and nothing failed: no error, refusal, dropped request, watch cut-off, lost lease or
// violation. Above `--scale 1` the deliveries of the global put are reported as global_watch, with a p99 of at most 500
// ms.
//
// `--scenario NAME` adds one disturbance, --scenario-delay (5 s) into the measurement. Its size follows --scale, and
// its duration is the `scenario` row of the summary. It must end within --duration.
//
//   - mass-expiry. What happens: 20,000 extra leases are renewed at once and abandoned. Read: expiry_delay.
//   - `reconnect`. What happens: Every second host moves to another endpoint: 30,000 streams resume. Read:
//     watch_resume.
//   - stalled-streams. What happens: 600 streams on the lock prefix accept nothing for --stall-duration (40 s). Each
//     must end with an explicit cut-off. Read: stalled_cutoffs, server RSS.
//   - `list`, list-stream. What happens: One Range, or one RangeStream, reads a million records. Read: the other
//     latencies.
//   - range-delete. What happens: One request deletes a million keys. Read: the other latencies.
package fleet
