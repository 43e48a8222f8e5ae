# A gRPC transport on epoll

## Problem

A host sends about 115 requests per second, so nearly every request is a packet of its own. A replica must serve 68,000 of
them per second on three cores: 44 µs each, for everything. grpc-go alone takes 41 to 62 µs for an echo call, and 37 KB for an
idle connection with two streams. The load generator and the proxy need an equally cheap client.

## Design

- Pollers read all connections with epoll and run handlers as callbacks. A call has no goroutine, context or allocation.
- Any goroutine appends frames to a connection's pooled buffer. The one that flushes the `Batch` writes the socket.
- An idle connection holds no buffer. Only an incomplete frame or message is copied out of the poller's buffer.
- crypto/tls runs over memory after a handshake on a goroutine. It resumes after a temporary error, which stands for "would block".
- Generated services are adapted onto the callbacks, with a goroutine per call.

## Method

`experiments/transport` runs an echo server process on 3 cores and a client on 5 others, over loopback, on an AMD EPYC VM.
Figures are the server's CPU per call, kernel included, from three alternating runs of 1.5 s at commit 2c34c46. Unless noted:
64-byte messages, 600 connections, one outstanding call each, our client. The VM was shared and the hypervisor took CPU
time from it, so even the bare echo had a p99 of 1.4 to 2.6 ms at 68,000 calls/s. The comparisons use CPU and medians.

    cd journal/experiments/transport && go build -o /tmp/transport . && taskset -c 3-7 /tmp/transport -threads 5 -server native

## Against the floor and grpc-go

| µs per call | TCP echo on epoll | Native | grpc-go |
|---|---|---|---|
| Saturated | 10.7, 9.0, 10.1 | 11.9, 11.3, 11.7 | 62, 55, 52 |
| 68,000 calls/s, Poisson arrivals | 21.0, 22.1, 20.8 | 27.5, 27.1, 27.2 | 41, 43, 42 (at its limit) |
| Pipelined: 30 connections, 64 calls each | | 0.71, 0.77, 0.71 | 20, 30, 30 |
| TLS | | 15.6, 16.1, 13.8 | 47, 57, 58 |
| grpc-go client with deadlines (client-bound for native) | | 20.8, 20.6, 19.2 | 56, 64, 60 |
| 16 B | | 13.1, 12.5, 12.4 | 56, 54, 51 |
| 16 KiB, 60 connections | | 16, 20, 19 | 114, 110, 119 |
| 1 MiB, 10 connections | | 851, 888, 847 | 1,861, 1,604, 1,675 |
| Allocations per small call | 0 | 0; 2 with TLS | 56 |
| Heap and stacks per idle connection with two streams (3,000 connections, one run) | | 2.9 KB; 8.9 KB with TLS | 37 KB; 76 KB with TLS |

When saturated, our client takes 14.6 to 15.7 µs per call, the echo client 11.6 to 13.1 µs, and grpc-go's 62 to 74 µs.

The protocol costs 0.7 µs. The rest is the kernel, cache misses and, below saturation, waking threads: the bare echo's cost
doubles at a quarter of its capacity.

## How a poller waits

This is how the pollers of clients and of the proxy wait. A replica's pollers keep their threads: see threading.md.

"Probe" is the round trip to an ordinary goroutine in the server that echoes on its own socket, as a Raft peer's reader would.

| Saturated | µs per call | Probe p50, ms | µs per call at 68,000/s |
|---|---|---|---|
| **Epoll descriptor in Go's network poller, parking after every iteration** | 11.9, 11.3, 11.7 | 0.61, 0.57, 0.57 | 27.5, 27.1, 27.2 |
| Blocking `epoll_wait` | 14.7, 12.4, 12.5 | 9.3, 9.1, 10.4 | 26.6, 27.0, 26.1 |
| Goroutine per connection, same protocol code | 16.6, 17.1, 17.8 | 3.7, 3.6, 4.0 | 27.5, 26.9, 27.6 |

Go polls the network only when a processor has nothing to run, or every 10 ms. Three pollers that never park therefore delay
every other socket by 10 ms. Parking through the network poller makes each iteration give the others a turn. With a goroutine
per connection, the probe queues behind all 600 connections. Below saturation the three designs cost the same.

These variants, also in `experiments/transport/wait-modes.patch`, were tried in one or two runs at 68,000 calls/s, beside 25.4
and 27.3 µs for the chosen design:

| Variant | µs per call | Remark |
|---|---|---|
| Hide the epoll descriptor from Go while the poller runs | 25.8, 27.9 | We expected spurious wake-ups of idle threads to matter. They did not |
| Poll again for up to 200 µs before parking | 25.7 | Doubles the saturated probe's p50 |
| Wait on a timerfd for 250 µs while busy | 25.5, 25.8 | Adds 240 µs to the median |
| One poller instead of three | 17.9, 18.2 | Near its limit, so it rarely sleeps; median of 3 to 4 ms |

## Other changes

- **Holding the ACK of grpc-go's bandwidth probe.** With grpc-go clients at 30,000 calls/s, the server takes 30.9, 28.1 and
  31.2 µs per call instead of 42.5, 44.4 and 43.3. The client saves 12 to 18 µs too. The ACK is sent after 32 KiB of
  responses, so bulk transfers still grow their window, and otherwise within 3 s.
- **Our own HPACK table.** The first plan was to cache whole request header blocks. That cannot work for calls with a deadline:
  grpc-go inserts each `grpc-timeout` into the dynamic table, so all indexes shift with every call. The decoder instead stores
  classified fields, and a timeout as a number. Huffman decoding and all encoding of requests remain x/net's, and the
  decoder is fuzzed against x/net's. Its gain was not measured separately.
- **Inline stream slots before the map.** Five replicas under the fleet load at rate 0.6 took 46.6, 45.8 and 45.4 µs per
  request instead of 46.4, 47.2 and 47.1.
- **CUBIC instead of this kernel's BBR** gained nothing in the same test (46.8, 45.6, 46.4) and was dropped.

## A lost wake-up that a timer hid

Pollers first woke every 50 ms for timers, which cost an idle proxy 0.017 cores. While removing that we found that it also hid a bug.
Go waits for an edge on the epoll descriptor, and `EPOLL_CTL_MOD` raises none for a socket that is still on the ready list. The
remainder of a write over 512 KiB could wait for the next unrelated event. The poller now signals its eventfd whenever it leaves work behind.

## Known costs

- gzip requests are inflated on the poller. One read of highly compressible requests can delay its other connections.
- A message above the frame size is copied twice in user space, and three times if flow control holds it back.
- crypto/tls keeps its input buffer after a large record, so such a connection stays above the idle figure.
- Connections are assigned to pollers round-robin and never move. One connection uses at most one core for reading.
