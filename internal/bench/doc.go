// Package bench holds the load generator behind quorate-bench, and its tests against real replicas.
//
//	command    the command line
//	fleet, locks, broadcast, overload, single    the workloads and their checks
//	driver     pacing, connections, failover and the measurement window
//	codec      requests, responses and self-verifying values
//	report     histograms, results, merging and text output
//	local      clusters on chosen cores of this machine
//	echo, procfs, sample    the TCP baseline, process usage and key distributions
package bench
