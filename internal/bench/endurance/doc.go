// Package endurance is the fleet workload with a million workers and a schedule of faults.
//
// It runs the following schedule.
//
// `fleet` with 1,000,000 workers on 25,000 hosts and 5,000 worker starts a second, in the `aggregated` topology, for 30
// minutes with faults. --scale shrinks it.
//
//	sudo bin/quorate-bench run-local --proxies 4 -- endurance --scale 0.02 --duration 3m  # result, logs and SVG plot in ./endurance
//
// Each fault starts at a part of --duration:
//
//   - 10%. Fault: restart-replicas. What happens: One at a time: SIGTERM, start, wait for /readyz.
//   - 25%. Fault: restart-proxies. What happens: Each process restarts its proxies one at a time, in the same way. Give
//     each process at least two.
//   - 35%. Fault: `backup`. What happens: Process 0 reads a backup and discards it.
//   - 45%. Fault: destroy-replica. What happens: A follower is killed, and starts again with an empty data directory.
//   - 60%. Fault: freeze-leader. What happens: SIGSTOP for --fault-duration (12 s).
//   - 72%. Fault: stall-disk. What happens: The leader's file system is frozen for as long. run-local mounts a loop
//     file system for each replica, so it needs root.
//   - 85%. Fault: lose-hosts. What happens: A third of the hosts close their connections and abandon their leases. The
//     others take over their requests.
//
// A process starts a fault when its previous one has ended, and measures until its last one has. A fault that fails, or
// that Ctrl-C prevents, makes the exit code 1.
//
// A bad second is one in which over 0.1% of the scheduled requests fail or take over 250 ms, whenever they end. The
// summary gives them by fault. The objective is at most 5 bad seconds, no leases_lost, no locks_lost and no violation.
// The plot is stored beside the --json file.
//
// With 20,000 descriptors per process, the full size needs several --processes. On several machines, pass
// `--fault-command PROGRAM` to process 0. It runs `PROGRAM FAULT SECONDS` locally for restart-replicas,
// destroy-replica, freeze-leader and stall-disk. Your program injects the fault, and exits with 0 when all replicas are
// ready again.
package endurance
