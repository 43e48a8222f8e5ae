# Carrying the Coordination service

Apply decides who holds a lock. The remaining work is to bring a command to it exactly once, and the grant back to
its waiter, through up to two proxies, of which some may still run release 0.4.

All figures are from `quorate-bench queued-locks --lock-client lean`, with mutual TLS and auth. Three replicas, the
proxies and the generator shared four cores of a busy machine, so they understate throughput and are noisy.

## Commands

A command is a write like `Put`, so it uses that path: proposal groups, the proxy's session, and admission. One table,
`batchrpc.commands`, has what differs. Its index is the command's kind in the log, which is also its kind in a batch.
A second set of numbers, as etcd's writes have, would have needed three tables.

| Question | Choice | Rejected |
|---|---|---|
| The upstream does not know the kind | The stream sends a no-op with the write's number, and replaces its outcome with `REASON_UPGRADE_NOT_FINALIZED` | Refusing at arrival. A write can move to an older upstream after it has its number, which must leave no gap |
| The local cluster version is 4 | Refuse only after a read barrier | Refusing at once fails the first call after `upgrade finalize` on a follower that lags |
| Status details in the log | A flag in the code's byte, from cluster version 5. The one refusal that version 4 can log has none, and gets them back when it is answered | Release 0.4 would replay the flag as an invalid code |
| `Renew` below version 5 | It works | A refusal needs a kind of its own, and protects nothing |
| `ListContenders` in a proxy | A forwarded call | Batching. It follows only a loss or an unknown outcome |
| JSON | One handler for all methods, from the descriptor. It refuses unknown fields | etcd's mapping ignores them, which would turn a misspelled `only_if_free` into a wait |

## The contender's state in events

The first guess was that release 0.4 would skip the unknown field, and that only the delta encoding needed a switch.
But a proxy sends a large response in parts: it measures it once, and may then read the same events from its log, where it
encodes them again without the field, or from a fetch, where it passes them on. The length would no longer match. So a feed gets the
field only if it asks, and the upstream removes it from updates, pages and measurements otherwise.

The same applies to a proxy of 0.5 that moves between upstream proxies of both releases. The order of an upgrade excludes that.

## A grant ends the pause between rounds

Above 2,000 deliveries a second a shard pauses for 2 to 50 ms between rounds, in each tier, and delays its socket writes.

| Option | Drawback |
|---|---|
| Waiters set `quorate-low-latency` | Their stream is shared, so all its watches lose the pacing. A feed cannot set it for one range |
| Every grant ends every shard's pause | 1,000 grants a second would end the pacing of broadcasts everywhere |
| **Every grant makes a pausing shard search the new revisions for a key that it watches** | Those revisions are scanned twice. Only a watch of the single key counts, because a prefix can have thousands |

Handover in ms, with 600 locks, 7 waiters each and a hold of 100 ms (about 5,800 grants/s), in three alternating runs:

| | Paced p50 | Paced p99 | Flushed p50 | Flushed p99 |
|---|---|---|---|---|
| Direct | 1.7, 1.6, 2.0 | 12, 8, 26 | 1.5, 1.4, 1.4 | 8, 7, 10 |
| Two tiers | 7.6, 6.9, 6.6 | 20, 27, 13 | 2.3, 2.7, 3.3 | 13, 12, 12 |

It costs packets: the proxies' CPU per grant rose from 108-125 µs to 131-146 µs. Directly the gain is small, probably because
the cancellation of each finished waiter's watch already ends the pause.

## A watch for each acquisition

- A stream kept its watchers sorted, so each cancellation moved up to 60,000 pointers. It now swaps in the last one, and has a map above 16 watchers.
- A waiter's start revision precedes its subscription, so each tier fetched a page that was always empty. The reply to a subscription of one key
  now says since when that key is unchanged. With 1,000 locks (9,400 grants/s) the proxies' CPU per grant fell from 108-113 µs to 101-103 µs.
  The replicas' did not change measurably (139-147 against 147-152 µs), although the fetches had looked large in a saturated profile.

With 8,000 locks the four cores are saturated: 33,000-36,000 grants/s directly, at 84-91 µs over all replicas, and 16,000-19,000 through two tiers.
The pollers take 26-27 µs of that, for two calls, two watch requests and an event, and no function stands out. Most of the rest is apply, on each replica.
After apply had become cheaper, one run gave 47,000 at 69 µs directly, and 20,000 through two tiers. 59,000 waiters joined on one stream in 0.8 s and 1.4 s.

Saturated proxies queue the creation of watches behind commands. A grant then precedes its subscription and needs the fetch after all, and the p99 of a handover reached 2 s.
