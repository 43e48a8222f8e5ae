# Large responses through a proxy

**Problem.** Large reads and lists through a proxy were [up to 49% slower](release-comparison.md) than in `237f258`, which held each response as a whole.
Each had a goroutine, a failed attempt in a batch, and three buffers that grew by doubling.

**Roofline.** Per byte, a rack proxy must receive, decrypt, encrypt and send. Those were 55 to 75% of both builds' profiles, so parity is about the best result.

**Decision.** A separate call runs on the poller and receives into chunks of 248 KiB. Only a longer response gets a goroutine.
If its upstream fails, a Range is repeated at the first response's revision. The proxy skips what the client has, and checks the length and a checksum.

## Each change

All runs had TLS and auth, on a machine with several cores of steal. Equal builds differed by 15% between runs.

| Change | Result |
|---|---|
| Calls on the poller, fixed chunks | 1 MiB reads reached `237f258`. Lists and 64 KiB reads through a rack proxy stayed 10 to 34% below it |
| A client with eight large responses in a row skips the batch | 64 KiB reads 3,300 to 5,600 a second (medians of three). **Lists: no gain**, and 10% more CPU |
| 2 MiB of upstream input per flush instead of 256 KiB, as in `237f258` | Lists 123 to 101 µs, in separate series |
| The output buffer grows to 256 KiB at the second large message | Copying into it fell from 14 to 8% of the profile |
| Responses from 16 KiB, not 48 KiB, are written without that copy | Lists through host proxies 15,800 to 24,400 a second; direct 46,800 and 47,300 (medians of four) |
| 48 separate calls per connection instead of 16 | The same lists 24,400 to 30,300 |
| 6 per connection, so that buffers stay in the cache | No gain |

The wrong guess was that the goroutines caused the loss. Most of it was small socket writes and too few calls in flight.

## Result

[proxies.py](experiments/one-machine/proxies.py), three alternating runs. Thousands a second, new / `237f258`.

| | Rack proxy | Host proxies |
|---|---|---|
| `range`, 100 keys | 11.4, 12.4, 12.0 / 9.8, 11.2, 12.5 | 32, 32, 30 / 22, 14, 23 |
| `get`, 64 KiB | 7.0, 6.8, 7.3 / 7.5, 6.1, 8.0 | 14.5, 18.1, 17.2 / 16.4, 18.4, 16.4 |
| `get`, 1 MiB | 0.40, 0.40, 0.41 / 0.35, 0.29, 0.36 | 1.03, 1.02, 1.05 / 0.50, 1.07, 1.20 |
| `lock` | 0.21, 0.23, 0.22 / 0.17, 0.20, 0.21 | 0.23, 0.20, 0.27 / 0.22, 0.25, 0.20 |

For the lock, a stream with fewer than four unanswered requests is no longer paced. The pacer could hold an Unlock behind the previous holder's next Lock.

## One socket write for several lists

On an idle machine, `a167c5f` still served only 16,600 lists a second through a one-core rack proxy, against 23,400. Each response from 16 KiB had its own `sendto`,
and system calls took 50% of the proxy's profile, against 31%. With TLS, the ciphertext of a response below 48 KiB now waits for the flush, up to 192 KiB per connection.

| Medians of six alternating runs on a busy machine | Thousand lists a second | Proxy CPU per list, µs |
|---|---|---|
| `237f258` | 11.1 | 65 |
| Before | 11.8 | 79 |
| **Shared writes** | 16.4 | 58 |

Restoring the threshold of 48 KiB with TLS gained nothing (10.4 against 12.1 thousand, four runs), presumably because it restores the copy too.
