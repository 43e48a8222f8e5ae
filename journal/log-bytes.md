# Bytes per write in the log

The leader sends each command four times. A counter on the test machines put that at 450 B per write, but it counted tunneled packets more than twice.
The leader's own count at the fleet's rate was about 200 B, with 6% of that in message headers.

## Where they go

167,558 commands from a `fleet` run, aggregated, with TLS and auth: 41% renewals, 31% lock attempts, 22% releases and 6% puts. Mean bytes per command:

| Part | As submitted | Least needed |
|---|---|---|
| Length and kind | 2.6 | 1 |
| Session, secret and number | 8.4 | Under 1 |
| User and credential version | 17.6 | 1.5, for one of 3,000 |
| Key | 16.0 | 1.2 |
| Value | 16.7 | 14; they are random |
| Lease | 7.1 | 5.7, or 1.5 as an index of all leases |
| Condition | 3.1 | 0.5 |
| All | 72 | 20 to 25 |

## Options

| Design | Verdict |
|---|---|
| Indexes that are local to an entry | The plan, and wrong: an entry has 10 to 130 commands of 3,000 users and 60,000 leases, so almost none repeats. Only sessions do |
| Indexes in the replicated state | About 10 B less than the chosen design, but a proposal would depend on state that can change before it commits. Not built |
| Verify a session's secret in the proposer, and omit it | 5 B less with a session per host, for a shared lock per write. Not built |
| Each field as its difference from the previous command, expanded to the original bytes | Expanding and then decoding took 17% of the apply loop |
| **The same, decoded directly** | Chosen. S2 still follows if it saves a quarter |

Bytes per command, with S2 alone → packed:

| Commands per entry | 4 | 12 | 40 | 130 |
|---|---|---|---|---|
| `fleet`, six sessions | 72 → 48 | 68 → 40 | 45 → 37 | 43 → 37 |
| The same commands with 3,000 sessions | 72 → 53 | 70 → 47 | 55 → 45 | 48 → 44 |
| Uniform keys of 32 random digits, 16 random bytes, host names as users | 93 → 69 | 66 → 64 | 63 → 62 | 61 → 62 |
| Uniform keys, 1 KiB of random bytes | 1,072 → 1,051 | 1,072 → 1,047 | 1,072 → 1,045 | 1,072 → 1,045 |
| JSON of 230 B | **123 → 149** | 88 → 85 | 76 → 73 | 71 → 69 |

The first version shared only prefixes, and lost the third row, 79 against 61: host names differ at their start, and S2 no longer saved a quarter.
The loss in the last row is that of entries which packing takes below the 1 KiB at which S2 starts.

## Cost

Packing takes the consensus loop about 110 ns per fleet command, where S2 took 80, or nothing for a small entry. With JSON both run: 300 ns instead of 165.
Apply takes 660 to 680 ns per fleet command including the unpacking, against 640 to 675 plus about 50 for S2 (`BenchmarkWriteMix`, idle machine, the two quiet rounds of three).
