// Package server assembles one replica process: data directory, peer transport, replica and client port.
//
// # Memory
//
// All data is in memory. With the default sizes, a full replica refuses puts and stays under --memory-limit. Its peak
// is at most
//
//	1.29 × (quota + history size) + 4 × snapshot log size + output budget + 256 MiB + 16 KiB per connection
//
// The default quota is half of the limit, or the largest for which the sum, without the connections, is 90% of the
// limit. Incomplete requests can take as much again as the output budget, from the other 10%. Watches are not in the
// sum, and can take twice the output budget.
//
// The quota counts all tables. The 256 MiB cover the program, the queues of the log, 16 MiB of write sessions, and the
// amounts by which workers can exceed the quota and a burst the history size.
//
// A rebuild and a backup use the spare memory up to 90% of the limit, and what does not fit goes to the data directory.
// Leave room there for a second copy of the data.
//
//   - A replica that receives a snapshot without room for it beside its former state saves it, closes its client port,
//     and loads it as at a start.
//   - A replica that sends a snapshot or a backup moves the unsent data that is overwritten meanwhile to the disk.
//
// Puts that are pending when the quota is reached still apply. Each replica admits 1/32 of its memory limit of them, at
// least 32 and at most 96 MiB.
//
// A start applies a log of over four times the snapshot log size in parts, and answers no peer meanwhile. It rebuilds
// the history of the previous run, so before you lower --memory-limit, run the cluster with a --history-size that fits
// the new limit.
//
// A replica logs its values at the start. Each one checks the quota for its own clients, so on unequal machines give
// all of them the smallest one's --memory-limit. `quorate dev` divides the machine's memory among its replicas.
//
// A replica tunes the garbage collector to 40 MiB below 90% of that limit, unless GOGC or GOMEMLIMIT is set.
// Below 512 MiB the factor of the sum is 2.5. Such a replica saves snapshots at full speed, and uses at most
// one core per 32 MiB.
//
// Keep transparent huge pages at `always` or `madvise` (/sys/kernel/mm/transparent_hugepage/enabled). The kernel frees
// a killed process's memory before it closes its sockets, so with `never` a large leader's death is noticed later. On a
// `madvise` kernel, a replica's virtual size includes --quota and --history-size from the start, up to 9 GiB or twice
// its data.
//
// # CPU quotas
//
// A replica, and a proxy with several --cores, reads the lowest CPU quota of its cgroup and that cgroup's visible
// ancestors once a second. A change needs no restart.
//
//   - Lock and election calls: 64 per core of the quota, at least 128.
//   - Large reads: Three quarters of its cores, at least one.
//   - TLS handshakes; JSON transcoding: Half of its cores each, at least one.
//   - Password hashes: A quarter of its cores, at least one.
//
// If the quota is at most half of the cores at the start, GOMAXPROCS becomes the quota, rounded up, plus three. That
// includes a start with a quota of one core or less. A process that exhausts its quota pauses until the next period,
// and a leader with such pauses can be replaced as slow. So below two cores, large reads and JSON transcoding wait
// while the process uses over 80% of its quota. Each can always use a third of it.
package server
