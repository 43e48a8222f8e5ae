// Package sessionsim runs a proxy's batchrpc.Session against replicated state machines, over a seeded
// network that delays, reorders and loses copies of writes, and checks that each is executed exactly once.
package sessionsim
