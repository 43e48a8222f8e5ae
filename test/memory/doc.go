// Package memory fills the quota with each kind of state, and compares the memory with docs/configuration.md.
//
// One test measures the live heap of a state machine, and so checks the sizes that the quota counts. The others measure
// the peak of replicas and of a standby. They are too slow for CI, and run with a memory limit:
//
//	go test ./test/memory -run Formula -timeout 2h -limit-mib 1024
//
// To make that a hard limit, add -wrapper with a command that runs its arguments in a new cgroup of that size.
package memory
