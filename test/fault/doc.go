// Package fault injects faults into five real replicas under load, and checks the clients'
// history with package audit. It needs root, iproute2, nftables, util-linux and e2fsprogs.
//
// The test binary runs in network and mount namespaces of its own, so its addresses,
// firewall rules and file systems are invisible to the host and vanish when it exits.
package fault
