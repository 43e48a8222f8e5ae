// Package broadcast is the workload in which every stream receives every change.
//
// It offers the following load.
//
// Every stream watches one prefix, which changes --changes-per-second (20,000) times a second.
//
//	# Direct: 100 hosts of 20 streams.
//	bin/quorate-bench run-local -- broadcast --hosts 100
//	# Through 100 host proxies and a rack proxy, with a connection per stream.
//	bin/quorate-bench run-local --topology deployed -- broadcast --hosts 100
//	# One fortieth of 3,000 hosts. The other hosts' puts go straight to the replicas.
//	bin/quorate-bench run-local --topology deployed -- broadcast --hosts 75 --direct-share 0.975
//
// To keep the cost per message constant, a message's events are timed in at most four groups, each with the delay of
// its first event.
package broadcast
