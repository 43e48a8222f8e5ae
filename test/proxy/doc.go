// Package proxy tests the forwarding, failover, routing and identity of real proxy processes, in one and two tiers.
package proxy
