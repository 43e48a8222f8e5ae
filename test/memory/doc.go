// Package memory fills the quota with each kind of state, and compares the memory with docs/configuration.md.
//
// One test measures the live heap of a state machine, and so checks the sizes that the quota counts. The other measures
// the peak of replica processes. It is too slow for CI, and runs with a memory limit:
//
//	go test ./test/memory -run Replicas -timeout 2h -limit-mib 1024
package memory
