// Package largeread runs the reads that are too costly for a poller: in time slices, on a share of the cores, and
// within the output budget.
//
// It applies these limits.
//
// A read is large above 512 keys or 128 KiB. Large reads run beside other requests, in rotation among clients, and stop
// when canceled. Those that have started finish first, and the others wait, also for memory.
//
// Concurrent identical Range calls share one evaluation. Each is still linearizable, and needs its own permission. They
// are answered a few at a time, and one that has waited for four fifths of the time to its deadline is refused. A proxy
// sends identical lists with the same credentials upstream once.
//
// A large response is sent in parts, all of one revision. It fails if its client does not read it within 30 s plus 1 s
// per 4 MiB (per 1 MiB over JSON), or with `output memory limit` if its revision is compacted and cannot be retained. A
// JSON body is then truncated, and its connection closed.
//
// A write whose response is dropped fails with Unavailable and `quorate: the request was applied`. Do not repeat it.
//
// A second backup is served only if both images together are within --quota. Otherwise it is refused, unless the first
// has not been read for 10 s, which then ends with Unavailable.
package largeread
