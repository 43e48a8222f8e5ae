# The deliveries of a starved host

**Problem.** [The hold of events](calls-behind-events.md) during a write's confirmation cost a starved machine a quarter of its deliveries. The cause had not been traced.

All runs are of [backlog.sh](experiments/fan-out/backlog.sh) `machine`, in which 20 host proxies, their rack proxy, a generator and a spinner share one core. They must make 8 million deliveries a second.

## Causes

1. **A cursor inside a block.** After a hold, a watcher's stream takes a few KiB, so its cursor stops inside a block of the feed. Only a cursor at the start could share that block's page.
   Any other sorted the block by key, encoded its events again, copied the following blocks twice, and decoded all that for checkpoints. Reading pages took 13% of the core with the hold, and 8% without.
2. **A watcher that is over 4 MiB behind** fetches its events, while the feed still delivers them to a log that evicts them unused. Decompression then took a fifth of the host proxies' time.
3. The copy of each event into each worker's output took 5% of the core, with or without the hold.

## Changes

| Change | Its own gain |
|---|---|
| A cursor inside a block of 32 KiB or more gets a suffix of the block's page. The block's summary and checkpoints share one decoding pass | Old and new side by side on one starved core, one run: 98 and 87 ns of host proxy per delivery |
| A part of 16 KiB or more goes to a Unix socket with `sendmsg`, without a copy | Side by side without starvation, one run: 0.31 and 0.26 cores. Both changes, two runs: 0.48 and 0.39, 0.43 and 0.37 |
| A rack proxy honors a host's request for gaps on any link, not only a congested one | In deep starvation, side by side: 0.29 and 0.23 cores, and 0.28 and 0.23. See the last row below |

A replica still honors that request only on a congested link, because its live events are shared by all feeds and its pages are not.

The table has million deliveries a second. The Intel host's speed varied by a factor of two, so its column has only the runs of one series in which the healthy generator's CPU time was 0.30 to 0.32 cores.
The AMD columns are from three alternating runs on 32 cores, each with two instances of every variant at once. The first two runs of each build had 4 to 6 cores of steal.

| Build | Intel | AMD with steal | AMD, quiet |
|---|---|---|---|
| Before | 5.2, 5.8 | 2.0, 1.9, 2.9, 3.1 | 4.9, 4.0 |
| Before, without the hold | 7.4, 7.3, 7.0 | 2.9, 2.6, 3.9, 4.0 | 7.5, 5.1 |
| The first two changes | 6.6, 7.3, 7.4, 7.6 | 3.0, 2.9, 3.3, 3.1 | 8.0, 4.3 |
| Those, without the hold | | 3.8, 3.8, 3.6, 4.3 | 8.3, 8.0 |
| **All three** | 8.0, 7.2, 5.5 | 3.2, 3.3, 3.8, 3.7 | 7.3, 5.9 |

The last row also had the third change in its replica, which has only rack proxies as clients here. In mild starvation that change shows no gain.

**A mildly starved host has regained most of the quarter, and a deeply starved one about half.** Beside the same code without the hold, the hold still costs a tenth to a fifth. It keeps the starved machine's write p99 at 0.6 to 1.4 s instead of 2 to 5.
In deep starvation the generator gets about the spinner's share of the core, so less work in the proxies hardly helps it. Presumably the rest is the PINGs: writes that finish sooner share fewer of them. That was not traced.

**Without starvation,** in `--topology deployed -- broadcast --hosts 150 --direct-share 0.95` for 6 s on the AMD machine, the first two changes took a host proxy from 73, 73 and 62 ns per delivery to 70, 65 and 54.
Only the third pair had no steal. Its delivery p99 was 85 and 80 ms.

**Wrong guess:** that two builds side by side on the starved core would show the gain in deliveries. Both generators get the same share of it, so such a pair compares only the proxies' CPU time.

**Tests.** feed: `TestCursorInsideLargeBlockReadsItsEventsWithoutCopy`. rpc: `TestVectoredPartsOnUnixSocketFormMessages`, `TestVectoredPartsRespectStreamWindow`. The seeds of test/watchsim check the events around gaps through both tiers; no test fails without the third change.
