# A million workers did not recover from a frozen leader

**How it showed.** The first `endurance` run at full size, on five replicas and 30 load machines of 8 cores, 8 minutes. The leader's freeze was replaced within 0.4 s,
but the load never recovered: 405 bad seconds, 87 million refusals and 717,000 lost leases. A second run with only that fault had not recovered 50 s later, and gave the profiles.

## The loop

1. The workers renew 333,000 leases a second. A replica holds 196,000 pending renewals, so a pause of 0.6 s fills it, and it refuses the rest.
2. A proxy passed the refusal on, which ends the worker's keepalive stream. The worker opens another and repeats all its unanswered renewals.
3. Each new stream asked for a renewal token: a unary call with a barrier, a goroutine and a signature. Those took 0.6 to 1.5 cores of each follower.
4. A refusal was converted, compared as a protobuf message and encoded, which cost more than proposing the renewal. The leader refused 700,000 a second.

Apply was 60% busy before the fault, so little was left to clear a backlog. A third of that was the expiry heap: a renewal leaves its entry alone,
so each live lease reached the top once per TTL and sank through ten levels of cache misses.

## Changes

| Change | Its own effect |
|---|---|
| A proxy keeps a refused renewal. It sends two again for each renewal that ends, and one every 20 ms | No stream ends. Retries follow the upstream's rate of service. Before, those that got no verdict were each repeated every 20 ms |
| The streams of one connection and token share a request for a renewal token | One request for a host's 40 workers after a reconnection |
| The refusal is encoded once | Removes 4 s of the 12.6 s that refusals took in the profile, and the comparison's 5 |
| Each entry that sinks also refreshes 32 entries of a sweep from the heap's leaves | `BenchmarkRenewalsWithExpiry`, a million leases: 6.4-7.4% of a core before, 0.9% after |

Rejected:

- **A larger capacity.** It moves the threshold and keeps the loop.
- **Answering "try again" instead of the refusal.** A proxy of 0.4 repeats each such renewal 50 times a second.
- **A cache of renewal tokens.** A stream that is opened with an expired token would get one.
- **A timing wheel.** It needs a second structure with removal, where the sweep is 15 lines and changes no order.

With these and the [feed's own upstream](endurance.md#large-feeds-moved-with-the-reads), the same freeze cost a load machine without steal four seconds with a p99 above 250 ms, and no lease.
The replicas used 9.7 cores instead of 15.0. The changes were not run apart at this size. In one run a mistake froze two replicas while a third was being rebuilt:
5 s after those 12 s without a quorum the load was normal, and only the four most starved load machines had lost leases.

Not built: merging the repeated renewals of one stream. etcd's client repeats an unanswered one twice a second, so a stall multiplies its load by six. The generator does not.

Wrong guess: that the tokens' expiry after five minutes, which fell in the same minute, started it.
