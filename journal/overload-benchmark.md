# Measuring and testing overload

No workload had sessions, deadlines or retries, and no test overloaded a cluster. `5c152d4` therefore passed its suite although a burst could end every lease.

## Design

| Question | Choice | Rejected |
|---|---|---|
| The client | `burst` and `bulk` use etcd's Go client whole, with `concurrency.Session` | Deadlines in `fleet`. Its renewals do not wait for responses, and it does not end a session on its own clock as etcd's client does |
| The peak | A closed loop at the start of each run, or `--peak` | A ramp of offered rates, which is itself an overload, and from which `5c152d4` does not recover |
| A small server in tests | A child process that reads the server's CPU clock and sends SIGSTOP and SIGCONT | A cgroup, which needs root and differs between versions 1 and 2 |
| Delay in the fault suite | Two TUN devices, joined by the test's process | netem, which the test machine's kernel lacks |

## Wrong guesses

- **That a closed loop finds the peak.** Batches grow with the backlog, so with two requests per worker the burst's goodput was up to three times the "peak". Eight or more come closer. Compare absolute goodput too.
- **That a test can calibrate itself.** Under a limit of 1% the measured peak was 0, and under 2-6% five times the peak took the client 8 cores. The tests now offer fixed rates. One uses a link of 30 KB/s, which is overloaded on any machine.
- **That the median shows a small put's wait behind large ones.** A closed loop sends few puts while they are slow. The test weights each delay by itself.
- A quota of a few percent also stretches each garbage collection and TLS handshake to many periods. Such runs show whether leases survive, and say little about latency.

## The tests on `5c152d4`

One run, on a machine that other test suites shared.

| `test/overload` | Result |
|---|---|
| A rack proxy has 2% of a core | 160 of 160 sessions lost; no recovery in 60 s |
| The link to a rack proxy has 30 KB/s | 80 of 80 lost; no recovery in 60 s |
| Replicas have 3.5%, direct | 1 of 160 lost |
| Replicas have 3.5%, behind proxies | Passed |
| Another worker's expensive transactions | The first small put is refused |
| Another worker's 32 puts of 1 MiB | A small put waits for 13 of them |
