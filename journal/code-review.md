# Reading the finished tree

A model that had not written the code read the client-facing packages, the replica and most of the transport, and typed the commands of the manual.

## Bugs

Each has a test, and all but that of `get` were seen to fail before the fix; that bug was seen by hand.

| Bug | Fix | Option not taken |
|---|---|---|
| The token cache is not keyed by the signing key. A token that was made with a leaked key and a future version survived the key's replacement | A token above the state's version is invalid. A lagging replica takes a barrier for it | Clearing the cache at a key change: the check is on the path of every request, and open streams would keep the forged version |
| The gateway sends `Authorization` under two names. Through a proxy, 34 KiB of it made the replica close the connection that all workers share | The proxy refuses more than 32 KiB of metadata | A larger limit on the replica only moves the boundary |
| A diverged replica exited with 1, so systemd would restart it, and it would serve its wrong state until the next hash comparison | Exit code 78 | Deleting the data directory by itself destroys the evidence |
| `quorate tls` overwrote a CA's key if the certificate had been moved away | It refuses | |
| Through a proxy, an expired token could join the upstream stream that it had opened while valid | Probes return the log time, and an expired token gets a stream of its own, which the replica refuses | |
| `quorate get` exited with 0 when its output could not be written, and `put --lease ""` wrote a key that never expires | Errors | |

A first attempt at the header bug used random non-ASCII bytes and showed nothing: the gateway drops the second copy of such a value.

The manual's `docker run` could not have worked after its own installation steps, because user 65532 cannot read `/etc/quorate`. A chroot showed that.

## Duplicates

A scan listed 82 pairs of similar lines. Nearly all are import blocks, field switches of codecs and command definitions. The load generator's decoder
repeats that of `wire` on purpose. The duplicates that mattered were found by reading: two root checks, and a second barrier in `HashKV`.

`deadcode` reported nothing, because it assumes that reflection can reach exported methods. Counting the uses of each exported
identifier with `go/types` found two unused methods.

## Tests on a busy machine

Seven suites ran at once, started on two cores. Two cases of the load generator's checker test failed: their fixed second or five held too few answers.
They now measure until the violation appears. The proxy's failover test assumed that the first replica in use is the preferred one, which is false if that one answers slowly.

## A second search for code to remove

`deadcode`, a scan for clones and reading about 25,000 of the 65,200 lines removed about 750. Of those, 550 only moved: the simulated file system and witness are now in `test/memfs`.
The rest were a second JSON encoder, a second TLS loader, a handwritten version service and sleep loops. A JSON `get` takes 72 µs (60-78), and took 75 (71-80).
A much smaller product needs fewer features or slower hot paths.
