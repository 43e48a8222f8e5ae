# Peer transport

## Problem

Every write and every read round crosses the peer connections twice, so their latency is in every request. They also
decide how soon a dead leader is noticed, and how soon a healed partition carries traffic again.

Figures are from a shared 32-core AMD EPYC VM, over loopback.

## Who writes the socket

`go test ./internal/peer -bench RoundTrip` sends a 200-byte frame and its echo. Three alternating runs on 8 cores:

| Design | Round trip |
|---|---|
| A writer goroutine per connection (`experiments/peer-writer-goroutine.patch`) | 54.7, 56.6, 56.9 µs |
| **The sender makes one non-blocking write; a goroutine starts only for what the kernel refuses** | 45.3, 48.5, 46.5 µs |

The gain is 9 µs per round trip, about one goroutine wake-up per hop. The cost is that the leader pays for its
writes one after another, instead of on several cores. The queue lies below TLS, so both paths are the same code.

A full queue closes the connection instead of dropping a frame. Raft then sees loss only together with a
"new connection" report, and can resend at once.

## One connection for both directions

The first plan had one connection per direction. A shared one lets a replica with a stale membership answer a new
member whose address it does not know, and lets TCP acknowledgements ride on responses (not measured separately).
When both sides dial at once, both connections stay open and both sides send on the one that the lower ID dialed.
Closing the duplicate would need a protocol to tell it from the first connection of a restarted peer.

## Dead connections

| Option | Outcome |
|---|---|
| Leave it to TCP | Retransmission backoff doubles, so after a 13 s partition the next attempt can be 12 s away |
| `TCP_USER_TIMEOUT` | Misses a relay that acknowledges and discards |
| A read deadline | Resets a timer per read, and closes every connection when this process wakes from a pause |
| **Ping when idle; close after ten ticks without input; give each dial half a timeout** | Chosen |

With all peer traffic dropped by nftables for 1.5, 2.2, 3.1, 3.35, 7.3 and 13.2 s, a replica served a linearizable read
60, 333, 474, 284, 555 and 75 ms after the heal. The spread is the phase of the 500 ms dial timeout.

A peer is reported down only when its connection closed and a redial was refused. How soon the kernel closes a killed
process's sockets turned out to matter more than anything here: see [memory settings](memory-settings.md).
