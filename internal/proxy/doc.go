// Package proxy is the tier between workers and replicas, on each host or in each rack. It serves the whole API.
// It sends requests upstream in batches, numbers writes so that a failover repeats none, fans each upstream watch
// out to all watchers of its range, and leaves a failed upstream. It stores only the identity of its cluster, and never
// answers a read itself.
//
// It follows these rules, which docs/proxy.md summarizes.
//
// # Calls
//
//   - Range, read-only Txn, LeaseKeepAlive, Renew: Sent in batches, and sent again after a failover. Nothing is cached.
//     A serializable read sees the writes that this proxy has acknowledged.
//   - Put, DeleteRange, Txn, Compact, LeaseGrant, LeaseRevoke: Sent in batches to the leader, and executed exactly
//     once.
//   - Acquire, Release, Proclaim, Transfer, Break, RaiseEpoch: The same. Through an upstream of release 0.4 they fail
//     with REASON_UPGRADE_NOT_FINALIZED.
//   - ListContenders: Forwarded one by one, after the proxy's earlier writes.
//   - A large read: Passed on as the client reads it, from an upstream connection that carries no writes. It is always
//     linearizable. A worker's connection has 48 at a time; further ones wait. Lease queries without keys and token
//     renewals have 256 of their own.
//   - Wait, Lock, Election: Run in the first proxy, on the calls above.
//   - Watch: One upstream stream carries each event once, whoever subscribes. A replica authorizes every new watch.
//     That stream has a connection of its own, so no call waits behind its events.
//   - Watch from an old revision: Served from the recent events in memory, or fetched in pages.
//   - MemberList: Has the proxy's own URL as each member's client URL, so a client that synchronizes its endpoints
//     stays. `quorate member list` shows the replicas'.
//   - All others: Forwarded one by one, with their metadata, flow control and cancellation. Changes to users and
//     members, and streams that have started, fail with Unavailable if the connection fails.
//   - HTTP: The JSON API, /readyz (200 if a read barrier succeeds on the replica), /livez and /metrics.
//
// A forwarded or relayed call with more than 32 KiB of metadata fails with ResourceExhausted. So does a connection's
// 257th open RangeStream or Snapshot. A proxy's output budget is a tenth of its heap limit, and at most 512 MiB. That
// limit is 80% of the machine's or the cgroup's memory, or GOMEMLIMIT. Incomplete requests, waiting reads and waiting
// writes may each take as much as the budget, so hundreds of concurrent 1 MiB writes can take a proxy to its heap
// limit, or to about 2 GiB. Give it at least 256 MiB. With several cores or a TLS listener, it keeps up to
// 256 MiB of garbage within that limit.
//
// # Writes
//
// The first proxy that a write reaches has a session in the cluster, and numbers its writes. The replicas execute only
// a session's next number, and keep each outcome until the proxy has it. After a failover the proxy sends its
// unanswered writes again. So:
//
//   - The death, freeze or isolation of a replica or a rack proxy costs the workers time, and no error but those of the
//     list below.
//   - A write that has returned or timed out never takes effect after a later write through the same proxy, under the
//     conditions below.
//   - A write whose client has given up is not sent again. A read follows the proxy's earlier writes of its keys and
//     other conflicting writes, so the next read of that key shows the write's outcome.
//
// For the calls of one user, both orders hold across a kill, restart or replacement with the same --listen on the same
// machine, also in a new container. For that, a process precedes the first read of a user who has not written with a
// LeaseRevoke of lease 0. It changes nothing, but the replicas count it, and log it if its token is invalid.
//
// Between users they hold if the new process finds the session file of the former. That is PATH.session beside
// unix:PATH on a tmpfs such as /run. Otherwise it is in /dev/shm, where a new container does not find it. If the former
// process had unanswered writes, the first reads and writes wait for one commit.
//
// A write takes its position among the proxy's calls, and is sent only if its client is then confirmed to be still
// waiting. Later calls wait for that; renewals do not.
//
//   - Unix socket. Confirmation: The client answers two PINGs without canceling the call. With HTTP/1.1, the connection
//     is still open. Both orders hold: However long the write or its cancellation is delayed.
//   - TCP. Confirmation: The input that has arrived holds no cancellation. Both orders hold: If the proxy had sent the
//     write on, or its cancellation had arrived, before the later call arrived.
//
// Over TCP, guard a write with a compare if a late copy could do harm. The condition for TCP also applies on a Unix
// socket behind an intermediary that answers PINGs itself, and to a
// library that reports a timeout before it queues the cancellation.
//
// On a Unix socket, a frozen writer delays the other workers by 40 ms and a slow one by up to 1 s, or up to
// 3 s if its PINGs take over 0.5 s twice. It holds its share
// of the window for 100 ms. A write whose client is silent for 3 s fails with `there is no connection available`, and
// is not executed. The events of a worker that is behind its watches pause while it answers the PINGs.
//
// Calls on users, roles and members have no numbers. A proxy sends them one at a time, which orders them among
// themselves unless the upstream connection fails. A read barrier precedes each change, so it avoids a frozen upstream.
// One that freezes during the change delays the later ones for up to 15 s.
//
// The cluster keeps 65,536 write sessions, one per proxy, and at most 32,768 of one user. A proxy that gets none
// refuses its writes with ResourceExhausted, unexecuted.
//
// A write fails with Unavailable, and may have been executed, if:
//
//   - The first proxy dies.
//   - No replica has a quorum: 5 s.
//   - Its response was lost in a failover and cannot be built again. The error starts with `quorate: the request was
//     applied`: The revision is compacted. Also if the response has a range or a previous value, and the credentials
//     have ended meanwhile.
//   - Its response was lost, and the unanswered outcomes exceed their limit: 1 MiB per proxy, 32 MiB per user, 64 MiB
//     in all.
//   - Its connection fails while the proxy's session ends: 10 minutes without a write.
//   - Its response was lost while a later write ended the session, which another proxy of the machine with the same port
//     or socket path had fenced by its start.
//
// If an upstream fails in the middle of a write's large response, the client's stream is reset. gRPC for Go reports
// Internal, without the text `quorate: the request was applied`.
//
// # Reads and earlier writes
//
// A Range or a read-only Txn runs on the replica as soon as the latest conflicting write is applied there. That adds
// less than one commit. If the write takes 30 ms longer than the read, or the writes are already late, or an upstream
// runs release 0.4, the read waits for its response. So do large reads and all other kinds.
//
// Write, also in a Txn:
//
//   - A put: Those of its key, ranges that include it or KEY/, and keys of the next item's forms.
//   - A put or delete of a key that has the form of a contender (NAME/1f, without a leading zero) or a queue item
//     (NAME/items/ID): All.
//   - A delete of one key, or a Txn with several writes: Those of its keys, all ranges, and keys of those forms.
//   - A range delete, LeaseRevoke, or a command of the Coordination service: All.
//
// A put that removes a try-lock's lease can also grant a group, under any names. So a range follows every put without
// a lease or ignore_lease if it is large, is part of a Txn, or has a limit, a filter or count_only. Any other range is
// read again after those puts if its response has a key of those forms.
//
// A read at a past revision, and any call other than Range and Txn, follows all earlier writes. To learn a write's
// outcome, read its key: the header revision of another read proves nothing.
//
// # Routing
//
// A proxy uses every address of each name in --endpoints. From a replica it also learns the advertised client addresses
// of all members. It keeps the last known addresses while a name does not resolve.
//
//   - Reads and watches: One upstream, selected by latency and load. A second one stays connected as a standby, and
//     takes reads that are late.
//   - Writes and renewals: The leader, or the upstream of the reads if that is a proxy or the leader is unreachable.
//     Renewals bypass the queue of the writes.
//
// With --zone, reads and watches use an upstream with the same --zone while one is healthy. About every
// --rebalance-interval, and more often under load, the proxy tries another upstream, and moves if that evens out the
// load. The log line `using upstream` gives the reason for each move.
//
// A proxy with 2,000 or more reads a second sends its batched reads to the leader, which saves a round trip, if the
// replicas are at least 1 ms apart, the leader is in its --zone, the cluster's whole load fits the leader (about
// 110,000 reads a second per core), there are at most five voters, and the read mode is not lease. Watches and large
// reads stay on its usual upstream. The log line `changed the route of reads` reports that.
//
// # Another cluster
//
// A proxy belongs to the cluster of --cluster-id, or else to the first that answers. It changes only to one that was
// restored from its own, and only if most of --endpoints or most of the last known members lead to the new one, its own
// does not answer, and the new one has more of the known addresses than still accept connections for its own. Half of
// --endpoints suffice if they are proxies that have made the same change. One such proxy suffices for a process that has
// not reached its own cluster in 2 s since its start. Without --cluster-id, so does any proxy of a restored cluster, if no other
// address accepts connections for its own. A waiting call or an open stream that names another cluster, as those of
// Quorate's packages then do, is refused.
//
// It refuses any other cluster, and its own after a rollback. Its calls then fail with Unavailable, and their text and
// its log give the reason. That protects etcd's clients too, which check nothing themselves.
//
// Before it uses a cluster, a proxy saves its ID in --state-dir, in a file that is named after the listener's address.
// The next process starts from there, or from the ID that --replace passes to it. It also keeps the saved members and site, unless
// --endpoints has changed. A new value of --cluster-id replaces the saved cluster. With an unchanged one, a process that
// has not reached the saved cluster also accepts the named one or another restore of it, by the rules above, at the
// same site, and only if no known address accepts connections for the saved one. If the directory is not writable,
// changes go to a file beside the session file, which lasts until a reboot. A successor writes only once it takes over.
//
// # Failures
//
//   - The upstream dies or shuts down: The proxy moves to its standby at once, and resumes each watch by revision.
//   - The upstream is frozen or cut off: The proxy moves within about 100 ms. If the leader has failed, requests wait
//     for the election.
//   - Only one connection to the upstream goes silent: The proxy moves within about 3 s, or 5 s if its packets are
//     dropped. A large request adds up to 0.7 s.
//   - A rack proxy is cut off from the replicas: Its hosts repeat late reads on their standby at once, and renewals
//     after 0.5 s. They move within about 2 s.
//   - The upstream is much slower than the standby: Reads use the standby at once. The proxy moves within a second or
//     two.
//   - The proxy has over 1,250 subscriptions, each a range and a token: Its watches do not move with its reads. They
//     leave a frozen upstream after about 0.4 s plus 32 µs per subscription, and one that is slow, leads or is in
//     another zone after about 10 s.
//   - A link loses packets: A loss costs about 20 ms from Linux 6.15 on. With an older kernel it can cost 200 ms, until
//     the proxy has moved.
//   - All upstreams are slow, or the proxy itself is paused: It stays.
//   - The proxy moves during a large response: A Range continues on the next upstream, unless its revision has been
//     compacted. A Txn, a write's response, a RangeStream or a Snapshot stays on its connection, and fails if that
//     closes, accepts no more bytes, or is silent for 15 s. A read-only Txn then continues elsewhere if no key has
//     changed.
//   - A frozen upstream continues after the proxy has left it: It drops the renewals that the proxy abandoned, so they
//     extend no dead worker's lease. Those that it had already proposed can still commit.
//   - No replica has a quorum for 5 s: Calls and streams fail with Unavailable, or `no leader` if they require one.
//     Serializable reads continue. A JSON watch gets the error and stays open. The proxy tries again at least about
//     once a second.
//   - A worker stops reading, or reads too slowly: A watch that is behind by --watch-stall-timeout is cut off, with
//     compact_revision set to the first undelivered revision. Other workers are not delayed.
//   - The proxy falls behind its upstream: It fetches the events that it missed.
//   - A proxy on a TCP port gets SIGTERM: /readyz fails, and it asks its clients to move, 2,000 streams a second and
//     all within 15 s. It then finishes its calls, for up to 5 s.
//   - The proxy is killed: Workers reconnect and resume. Their leases live on if it returns within the TTL, so run it
//     under a supervisor.
//
// The upstream advances the proxy's revision at every compaction, and within 0.5 s per tier of any write. So a failover
// reports an idle watch as compacted only if later revisions are compacted before it ends. A worker needs
// progress_notify for the same protection when the proxy restarts. Under overload, excess calls wait and are refused in
// their first proxy.
//
// A renewal that an overloaded replica refuses does not end its keepalive stream. The proxy keeps it, and retries in
// proportion to what the replica serves (journal/renewal-collapse.md).
//
// # Reads without a quorum
//
// From 2 s into an outage, a proxy sends each serializable Range or Txn to any endpoint that has its cluster and the
// writes that it has acknowledged. The response may have 4 MiB. The read fails like any other if it follows a write
// whose outcome is unknown, if its user has made no read or write through this process, or if the replica runs release
// 0.4. A range of a lock's contenders can precede the grant of a group that such a put of another name causes.
//
// # Replacement
//
// To upgrade or reconfigure a proxy, start the new one as the same user, with the same --listen and --replace. Without
// a running proxy the flag changes nothing.
//
// Once the new proxy has reached the cluster, it takes over the listeners. If it cannot within 10 s, it exits with the
// reason and the old one stays. New calls then wait until the old proxy's writes have their outcomes, usually under 50
// ms. Writes keep their order, and no call fails, with these exceptions. On an idle HTTP/1.1 connection, the next call
// is not executed and gets status 307, which leads to the new proxy. A client that follows no redirect must repeat it.
//
// The old proxy waits up to 2 s for the requests of slow HTTP/2 clients and new connections, and 20 ms for the body of
// a request over HTTP/1.1. It waits up to 20 s for its writes, or 5 s if it has no upstream or is frozen. A write that
// outlasts these waits is refused, unless it precedes the new proxy's calls. New reads and writes wait meanwhile. New
// connections and renewals wait for at most 250 ms.
//
//   - Watch and keepalive streams of etcd's Go client, of Quorate's Go and Python packages, and of other proxies: In
//     the new proxy. A watch first gets a progress notice, which has no events.
//   - Streams of other clients, such as plain `grpcio` or JSON; waiting Lock and Campaign calls; Observe: In the old
//     proxy, so a waiter keeps its position.
//
// The old proxy exits after its last call. SIGTERM ends those that remain with Unavailable. Under a supervisor that
// would restart it, such as a kubelet, give `--linger DURATION`: it then waits for SIGTERM, and after that for up to
// that long.
//
// The two processes meet on the socket PATH.ctl beside unix:PATH. With a TCP port they must share a network namespace.
// A proxy of a release without this flag must be restarted instead.
//
// # Identity
//
// The listener follows the rules of a replica. File permissions control a Unix socket.
//
// By default the proxy's certificate lets it connect, but gives its workers no identity: with auth enabled, each worker
// sends a token. With --lend-identity, clients of the Unix socket that send no token act as the user named by the
// certificate, with no password and no expiry to handle. Calls of a further proxy or gateway on that socket get no
// identity. The proxy exchanges its certificate for a token, and renews that by itself. For that it must reach a
// replica's advertised client address, also from behind a rack proxy. While the certificate names no user, those
// clients get `permission denied` and /readyz answers 503. The socket must be a file, because an abstract one has no
// permissions.
//
// A rack proxy sees its hosts' tokens and data. Any client that can connect can learn the members' client addresses.
package proxy
