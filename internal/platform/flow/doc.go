// Package flow keeps excess work from being sent, and queues it fairly. Time is an input. See journal/flow-control.md.
//
// It is one part of how a server behaves under overload. This is the whole behavior, by bottleneck.
//
// A refusal is ResourceExhausted with `etcdserver: too many requests`. The request was not executed: retry it after a
// random, growing delay. There is nothing to configure. Lease renewals, and clients that use less than their share, are
// served first.
//
//   - A proxy: It sends upstream only what is answered promptly. Further calls wait, and are refused if the excess
//     lasts (from 8 KiB only at half of their deadline, or ahead of a smaller call of their client), when their deadline is near (5 s without one), or past 16,384 calls of one client
//     or its share of the memory. Deletes, lease grants and revocations keep waiting, and so do all calls during an election.
//   - A replica or proxy that is too slow for its direct clients, or behind a full link: It refuses KV calls and logins
//     that have waited long; a login gets Unavailable. It also lowers the HTTP/2 stream limit of a slow connection that
//     renews leases, so that further calls wait in the client. KV responses wait until the client has acknowledged
//     that. If several such connections congest a link, their calls are paced, and can wait for 4 s. If large messages
//     are stuck in a connection's link, its requests, responses and watch events travel in small parts, which renewals
//     overtake. Clients of gRPC's C-core, such as Python's, get no lower stream limit.
//   - A client's watch events exceed its link: They wait in the server, and its responses overtake them. Events keep at
//     least a quarter of the link.
//   - A replica or proxy with a burst of new connections: Their TLS handshakes wait, so that established connections
//     and consensus keep their share of the CPU.
//   - A replica or proxy with a burst of Lock or election calls: It works on 64 at a time per core, 128 at least, not
//     counting those that wait for a lock. Unlock, and in a proxy also Lock and Campaign, count as writes instead.
//     Further calls wait, connections in rotation and releases first. They are refused after a third of their deadline
//     or 6 s, and at once if the excess lasts. The error is Unavailable if the cluster has answered nothing meanwhile.
//   - A replica with changes of a role that has thousands of holders, or of a user or role above 1 MiB: Each such
//     change stops other writes while it is applied. So they wait for each other, and after each for three times its
//     duration, at most 3 s.
//   - A replica with too many pending requests: It refuses those of the heaviest client first. It holds about 120,000
//     reads, 128 incomplete large deletes, and 32 to 96 MiB of writes. One client may have a quarter of those bytes,
//     and a proxy half. A write counts at least 512 B, and a costly one more.
//
// # Congested links
//
// A server tells links apart by the client's address. It groups the connections that renew leases by host and by subnet
// (/24 for IPv4, /64 for IPv6), and paces the narrowest congested group that has at least eight. Otherwise the group is
// all of them. A connection that meets neither a queue nor heavy loss is released.
//
// # Bursts of large writes
//
// A burst waits, and small requests overtake it. A connection has about 8 MiB of requests above 256 KiB in progress,
// and the others wait in the client. With the largest output budget, about 1,000 can wait per connection, and
// proportionally fewer with a smaller one. A write is refused past that, or when four fifths of the time to its
// deadline have passed.
package flow
