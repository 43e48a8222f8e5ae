// Package session holds the sessions through which proxies number their writes. Apply executes only
// a session's next number, and keeps the outcomes that the proxy may request again.
//
// The sessions and their next numbers are replicated state. The outcomes are a cache: they
// influence no later command, and a missing one is reported as unknown.
//
// # Protocol
//
// A session makes a proxy's writes execute exactly once. It is replicated state.
//
//  1. The first proxy registers a session through the log, with the credentials of its first write. A session of its
//     previous run ends at the next write of any user who has used the new one.
//  2. A write that leaves its queue takes a position among all calls, and gets a number once its client is confirmed to
//     be still waiting. Apply executes only a session's next number. A repeated number gets the stored outcome, and a
//     later one is refused.
//  3. After a failover the proxy sends all unanswered writes again. Each write names the first unanswered number, which
//     releases the earlier outcomes.
//  4. A read names the number of the latest unanswered write that can change its result. The replica runs it once its
//     barrier has passed and that number is applied.
//
// A write that its client canceled, or that an upstream refuses, still uses its number, as a no-op: an earlier copy may
// have been executed, and only apply knows. The outcomes are a cache that affects no later command. A missing one is
// reported as unknown. One with large scans holds their positions in the history, not their results.
//
// # Secrets
//
// Each write has its session's secret. An archive copies the log and the table, so from cluster version 5 both hold
// only the result of HashSecret: the replica that proposes a write verifies the secret and replaces it. The entry that
// raises the version ends all earlier sessions.
//
// # Sessions of clients
//
// A client package that is connected to a replica opens one session for each concurrent write, as package
// writesessionpb describes. These sessions have their own limits, no name and no order among each other.
//
// # Limits
//
// Proxies and clients have one pool each. From cluster version 6, a user gets at most half of a pool, and in a full one
// the user with the most sessions loses one to a user with fewer.
package session
