// Package watchsim runs the watch engine and the proxy's feed client in a deterministic simulation: replicas
// with real stores, rack proxies, host proxies and clients, on one goroutine with simulated time and streams.
// The clients check every response against an independent model of the history.
//
// It has two replicas, two rack proxies and two host proxies. A seed selects small buffer limits, the order of all
// tasks, stalled and broken streams, lagging replicas, snapshot installations, compactions, revocations and token
// expiry. Clients check every response against a model of the history. At the end every watch must be complete, and no
// memory or timer may remain.
//
//	go test ./test/watchsim -run RandomSchedules -seed 1 -seeds 10000
package watchsim
