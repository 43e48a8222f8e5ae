// Package proxysim runs both tiers of proxies, with their routing, flow control, sessions and call path, against
// the replicas' state machine. Time, the network, the scheduler and consensus are simulated, and a seed determines a run.
package proxysim
