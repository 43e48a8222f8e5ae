// Package watch serves etcd's Watch streams, and the feeds of proxies, from a revision-ordered history.
// A replica and a proxy run the same Hub over different Backends.
//
// Each poller has a shard, which owns the streams that the poller accepted. A watcher is a cursor and has no queue:
//
//   - A live watcher is at its shard's position. In each round the shard scans the new events once, matches them
//     through an index of ranges, and encodes them once for each group of watchers with the same Selector.
//   - A lagging watcher reads the pages of its own range until it has caught up. A watcher lags if it starts at an old
//     revision, if its stream is full, or if the scan meets a gap: events that are too large or too many to buffer.
//
// A feed is the stream on which a proxy subscribes to ranges. It carries each matching event once.
//
// # Design
//
// All watchers share one history in revision order. A watcher is a cursor into it and has no queue, so apply only
// signals. Each poller has a shard, which serves the streams of its connections, and a few feeds of other pollers, in
// quanta of bounded cost:
//
//   - In a round the shard scans the new events once, matches them through an index of ranges, and encodes them once
//     per range.
//   - A watcher that is behind, or whose stream is full, reads pages of its own range. The store finds their events
//     through the keys' version chains or a block index, so catch-up costs in proportion to the matching events.
//   - A response that exceeds its stream's window is sent in parts, from a cursor inside the revision.
//   - A busy shard pauses between rounds. A grant or mark ends the pause of each shard that has a watch of exactly that
//     key.
//
// A proxy runs the same engine over the short log of its feed, the one upstream stream that carries the events of all
// its ranges. After a short failover the upstream replays the feed. Other events that the feed omits are recorded as
// gaps, and watchers fetch them in pages.
//
// The leader compacts the history through the log when it exceeds --history-size. Under load, apply reclaims the
// compacted records in proportion to the new writes.
//
// # How a watch ends
//
//   - Its next revision was compacted. The client receives: `canceled`, with compact_revision. What to do: Read the
//     keys again, and watch from the next revision.
//   - It is behind by --watch-stall-timeout (30 s), even if it still reads. The client receives: The same, with the
//     reason `resync required`. compact_revision is the first undelivered revision. What to do: The same, or watch from
//     compact_revision.
//   - A permission was revoked, a password changed, or auth was enabled. The client receives: Unavailable on the
//     stream, before any later event. What to do: Open a new stream. Only the forbidden watches are refused. etcd's Go
//     client does this itself.
//   - It is refused behind etcd's grpc-proxy, which creates and resumes all watches with its first client's token. The
//     client receives: `canceled`, with the first undelivered revision as compact_revision. grpc-proxy relays no other
//     error. What to do: Read the keys again, which reports a loss of your own access, and watch from the next
//     revision.
//   - Its replica or proxy stops or has no quorum, or the stream does not read while memory is exhausted. The client
//     receives: Unavailable, or a closed connection. What to do: Resume, on any replica or proxy.
//   - A revision was compacted while the stream was reading its response. The client receives: Unavailable or Internal.
//     What to do: Resume. The watch is then reported as compacted.
//
// A response with compact_revision reports no position: its header.revision is 0, or 2^63 - 2 behind grpc-proxy. A
// server takes for grpc-proxy any watch from grpc-go that has only prev_kv and progress_notify set, and lacks the
// client-api-version metadata of etcd's Go client. From grpc-go 1.71 on, its program must also have registered a
// compressor, as etcd's has.
//
// If a stream ends inside a response, grpc-go reports Internal instead of Unavailable. That is a known issue: resume
// after either.
//
// For a watch from an old revision, the timeout starts again each time that its lag in revisions reaches a new minimum.
// A response that has started is finished before a cut-off.
//
// An open stream outlives the expiry of its token, and can still create watches.
//
// # Progress
//
// A progress request gets one response for all watches of its stream, once all of them have caught up. A stream without
// watches gets none. If a watch starts in the future, the response also waits until the revision before that start
// exists, or that watch is canceled. etcd drops a request that would have to wait.
//
// # Limits
//
//   - Watches per connection: 65,536.
//   - Subscriptions (distinct pairs of range and token) of one proxy: 262,144 at a replica, half of that at another
//     proxy.
//   - Watches and subscriptions per process: 4,096 per MiB of the output budget: 2,097,152 at its largest, and at least
//     65,536. A replica allows at most 512 per MiB of its --memory-limit above 96 MiB.
//   - Unanswered requests: 64 MiB per core that serves clients. Streams that read may also use 512 B for each watch
//     that the process could still create. Past it, streams that do not read end with Unavailable, then the heaviest.
//   - `key` plus range_end: 3 MiB.
//   - Events of one revision for a watch without `fragment`: 2 GiB.
//
// Every 512 bytes of a range count as one more watch. A refusal names its limit. A process with very many watches
// creates further ones more slowly.
//
// # Memory
//
// A stream that stops reading holds about 2 KiB, and its connection about 128 KiB. All further buffers count toward the
// output budget. While that is exhausted, delivery slows down, and a connection whose socket stays full for a second is
// closed. Its client can resume elsewhere.
//
// Over JSON, a stream that stops reading holds about 100 KiB. Each response is one HTTP chunk, for which all JSON
// streams together may use a quarter of the budget, at twice the size of their documents. A response that does not fit
// arrives in several chunks. With the User-Agent of Python's `requests`, which python3-etcd3gw sends, a watch gets one
// chunk, padded with spaces. A client that does not read such a large chunk within 30 s plus 1 s per MiB loses its
// connection. An Observe or Snapshot stream has only 1 s for each chunk of a message above 128 KiB that does not fit.
//
// # Delay
//
// Under light load an event is sent at once. A busy process collects events to send them together: for up to about 25
// ms, or 60 ms under broadcast load. A saturated one serves requests first, which can add 200 ms. A lock's grant or
// mark is not collected: it is sent at once to the watches of exactly that key, with the earlier events of their
// streams. The events of a large delete wait for its completion. Other watches do not. On a link that the events
// exceed, the client's responses overtake them.
//
// A proxy with one core that is busy with calls spreads small updates to other proxies over 25 ms, except grants and marks.
//
// A proxy with one core slows the creation and catch-up of watches while its sockets wait over 100 ms to be read.
//
// quorate_watch_max_delay_seconds is the age of the oldest revision that some watch of the process has not passed.
//
// # Through proxies
//
// A proxy has one upstream stream, its feed. The feed carries each event once, however many users and ranges match it.
// A replica authorizes every new watch with its caller's token, and again when the proxy changes its upstream. A signed
// proof then waives only the token's expiry. A revocation travels on the feed, ahead of later events.
//
// A proxy of release 0.4 passes on no contender's state (field 20850). A proxy that has used one as its upstream omits
// it from large responses until it restarts. The upstream compresses the feed where that is worthwhile, unless the
// proxy has `--compression none`. A proxy fetches what its --history-size does not hold: old revisions, large values,
// and whatever it missed in a failover or while it was too slow.
package watch
