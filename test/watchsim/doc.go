// Package watchsim runs the watch engine and the proxy's feed client in a deterministic simulation: replicas
// with real stores, rack proxies, host proxies and clients, on one goroutine with simulated time and streams.
// The clients check every response against an independent model of the history.
package watchsim
