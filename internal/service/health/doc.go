// Package health derives one verdict from the members' reports, for `quorate status`, /ui and the metrics.
//
// # Verdicts
//
// `quorate status`, the page and the metric cluster_health give the same verdict. The first two name an action for each
// problem, the most urgent first.
//
//   - `healthy`. Meaning: Every member serves, and nothing below applies. Exit code of `status`: 0.
//   - `degraded`. Meaning: A member is unreachable or does not serve, uses over 80% of its quota, has a certificate
//     that has expired or is near its expiry, cannot load its changed TLS files, or has seen evidence of a rollback.
//     Exit code of `status`: 2.
//   - `unavailable`. Meaning: No majority of the voters serves and is within its quota. Exit code of `status`: 1.
//
// The failure tolerance is the number of further voters that may fail or reboot. A certificate is near its expiry when
// under 30 days and under a fifth of its lifetime remain. Only the replicas' certificates and CAs are checked, not
// those of clients or proxies. They are the ones in use, even if the files have changed. Of several CAs in a file, the
// one that signed the replica's certificate counts, or else the one that expires last.
//
// Warnings leave the verdict and the exit code as they are. They count down a restore delay, and name a member that a
// majority finds slow, and each --zone without which the serving voters would be no majority. If any member has a zone,
// the table of `status` has a ZONE column.
//
// The verdict is that of its observer: `status` asks each member's client port, and a replica asks each peer port. A
// replica also reports a peer that refuses new connections.
package health
