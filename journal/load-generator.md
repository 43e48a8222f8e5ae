# The load generator

**Problem.** `fleet` is 344,000 requests and 290,000 deliveries a second over 3,000 connections, with every
answer checked, and its lock target is a p99 of 3 ms from the scheduled send time. The stock client needs at
least 55 µs of CPU per request, which is 19 cores. The plan was to fit in 7.

**Result.** The plan was missed: the generator needs 17 to 21 µs per request when saturated, which is all of 6 or 7
cores. It should get 12, so that its send lag stays low. Two thirds of its time is the kernel.

## Where the time goes

`perf` on the generator at scale 0.25 on 3 cores, which gives a shard as many hosts as scale 1 does on 12:

| Part | Share |
|---|---|
| `sendto`. On loopback it also runs the server's TCP receive path and wakes the server | 45% |
| `epoll_pwait`, much of it idle polling | 13% |
| `recvfrom`, including the ACKs that it sends | 10% |
| HTTP/2 in `internal/rpc` | about 12% |
| Drawing requests, decoding and every check | about 9% |

A bare TCP echo client on the same loop takes 9 µs per request when saturated. A host sends a request every 9 ms,
so writes cannot be combined without delaying them, and the generator does not.

## Structure

A shard is one goroutine with its own epoll instance, timers, random source and histograms. It sends what is due,
then polls. Nothing crosses threads except a few atomics and the per-lock history.

| Change | Gain |
|---|---|
| Lean client on the shard's own loop, instead of the stock client | Closed-loop `get`: 6 instead of 55 µs per request |
| Short calls in 8 inline slots, instead of the stream map | Generator 25.2 → 24.7 µs, servers 47.1 → 45.8 µs (medians of 3, rate 0.6, a busy machine). The map was 5% of the profile, so the gain is half of what it promised |
| `TCP_CONGESTION=cubic` on both sides, because the kernel's default is BBR | None: 24.7 → 24.8 µs and 45.8 → 46.4 µs. Not kept |
| Polling instead of short sleeps, huge pages, and up to 128 sends between polls when behind | On 3 saturated cores: 93,000, 121,000, 98,000 → 171,000, 138,000, 170,000 requests/s, or 28 → 17 µs. These were measured only together, and together with the inline slots and later changes to the transport's poller |
| Also polling for 200 µs after each response, for closed loops | `get` 96,000 (95,000-114,000) → 113,000 (106,000-113,000) a second, `echo` unchanged. Inside the noise, so not kept |

The first pacer slept on a `timerfd` through Go's network poller, because `time.Sleep` rounds up to 1 ms in an idle
process. It was replaced before it was measured, once the transport let a caller run the epoll loop. A timed sleep
costs 35 µs on this VM and a wake-up 20 µs for the waker, so waits under 200 µs are now spent polling.

Polling broke the first `echo` client. Its reader goroutines needed processors that the pacers never gave up, and
it showed a p50 of 6 ms. It now runs on the pacer's loop too. The stock and JSON clients have goroutines of their
own, so with them the pacer uses `time.Sleep`.

The global put delivers 60,000 events at once. A shard needs about 5 ms for its part, in which its requests are late
and its responses wait. Real hosts would take 20 events each in parallel, so this makes `fleet`'s p99 pessimistic.
Deferring the checks to idle time could remove about a third of the burst, going by the profile, and was not built.

## Checks without a global history

Recording everything for a linearizability search does not fit this rate, and several processes share no memory.
So each check uses a constant amount of state:

- **Values** carry a checksum seeded with their key, and their scheduled send time.
- **Freshness** uses two lower bounds taken before the send: the highest revision seen anywhere, and the key's.
- **Configuration watches** use etcd's `version`: a key's next event must have the next version.
- **Lock watches** cannot, because a lock's version is always 1, and a missing put-delete pair leaves puts and deletes
  alternating. So every delivery and every fenced release makes a claim, "nothing changed between p and r", into a short
  history per lock. A change inside a claimed interval is a gap or a second holder, whichever arrives first.
- **Broadcast** decodes each event once per shard, appends its bytes to a log, and compares every other delivery with
  that log by `memcmp`. It does not depend on where messages begin and end.
- **Expiry** is seen through a presence key per lease. A late deletion may be only a late delivery, so the violation needs
  a linearizable read that still finds the key.

## Shards that shared a core

On a quiet host, some seconds of `fleet` had a `send_lag` p99 of 2 to 7 ms, and every latency rose with it. The polling shards were
ordinary goroutines, which the runtime preempts every 10 ms, and the kernel often queued one behind another. With 12 shards on 13 cores they waited for a core
for 1.3 s in 5 s; bound to cores (`--pin-shards`), for 0.16 s. One run each, with 0.2 and 0 core of steal. In a bound run of 45 s, six iterations took over 1.3 ms.
Part of the improvement in the fleet's p99s is therefore the instrument's, and applies to every system that it measures.

## Wrong guesses

- The first check of the Lock service required the Lock response's revision to be at least the previous Unlock's. etcd
  passed, and Quorate failed 904 times: it returns the waiter's create revision, the fencing token, which is older. The
  check was testing etcd's implementation. It now requires that tokens and unlock revisions both grow in the order in which
  Lock calls return, and a test shows that a lock without exclusion fails it.
- A separate "token exceeds the previous holder's" check could not be made to fail by itself. The check on write revisions
  implies it, so it was removed.
- With etcd's leader frozen, all 30 hosts of a small run reconnected instead of 10. I blamed a probe that hung on a live
  follower, and made probes overlap. The count stayed the same, and only the frozen member's hosts had errors. The likely
  cause, not confirmed, is that etcd's followers end keepalive streams with `Unavailable` when forwarding times out.
- Setup calls went round-robin to a frozen endpoint and waited 10 s each, which made a 7 s run take 58 s. They now skip
  endpoints that the probes found frozen.
