// Package proxysim runs both tiers of proxies, with their routing, flow control, sessions and call path, against
// the replicas' state machine. Time, the network, the scheduler and consensus are simulated, and a seed determines a run.
//
// It runs the production call path, sessions, channels, flow control and routing of two host proxies, behind two rack
// proxies in most runs. Three replicas apply one log to the production state machine. Consensus, the replicas' request
// handlers, the pollers and HTTP/2 are models, and there is no auth. Eight workers send puts and every kind of read,
// cancel some, and keep a lease of 5 s.
//
//	go test ./test/proxysim -seeds 5000
//	go test ./test/proxysim -run RandomSeeds -first-seed 42 -seeds 1 -trace-run -v   # replay a seed
//
// A run has these faults:
//
//   - One at a time, for up to 8 s: A killed, paused or cut-off replica or rack proxy; 50 ms of delay; 3% loss;
//     overload of a link, the rack proxies or the cluster; no quorum; no replica; repeated restores.
//   - During those: Pauses of any process; a host proxy's restart, with its last requests delayed; connection resets; a
//     lagging replica; bursts; ended sessions.
//   - Throughout: Responses out of order; refused copies.
//
// The checkers require:
//
//   - exactly once: No put is executed twice, also across a restore.
//   - order: No put is executed after a later one of its worker, or after one that its host sent once it had ended or
//     been canceled.
//   - outcome: A response matches the execution, and a refused put has none. A read after a cancellation shows the
//     put's final outcome.
//   - cancellation: A canceled put is not sent again.
//   - linearizability: No read is stale. A serializable one sees its proxy's writes.
//   - expiry, isolation: A renewal is acknowledged only after its commit, and no lease of a living worker ends.
//   - availability, latency: A call fails only with a refusal, its proxy, its session or a long loss of the quorum.
//     While its host has a healthy path with spare capacity, it ends within 3 s.
//   - liveness: After the faults every call ends, and new calls of every kind succeed.
package proxysim
