// Package memory fills the quota with each kind of state, and compares the memory with docs/configuration.md.
//
// One test measures the live heap of a state machine, and so checks the sizes that the quota counts. The other measures
// the peak of replica processes. By default it runs a few kinds under the smallest limit. For all kinds and another limit:
//
//	go test ./test/memory -run Replicas -timeout 2h -limit-mib 1024
package memory
