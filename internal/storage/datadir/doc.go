// Package datadir locks a replica's data directory and stores the replica's identity in it.
//
// # Layout and size
//
//   - identity.json: Cluster ID, member ID, name, the membership at the time of joining, and the promised cluster
//     version.
//   - `floor`: The commit bound, each member's latest verification without a witness, and whether this disk has lost
//     data. Keep it if you move wal/ elsewhere.
//   - seen-clusters.json: The clusters that a replica without an identity has seen. It forms no new cluster while one
//     of them may exist.
//   - witness-path: The path of the witness of the last run.
//   - `diverged`: Present after the state differed from a majority's. The replica then refuses to start.
//   - `removed`: Present after the member has learned of its removal. A restore then takes the directory for an old one.
//   - wal/: Log segments.
//   - snapshot/: The latest snapshot. Some of its files are hard links to log segments; a copy need not preserve the
//     links.
//
// Reserve 16 times --snapshot-log-size plus 192 MiB for the WAL on every replica, and at least 320 MiB. That is
// 2.2 GiB by default. The WAL usually stays within the larger of 320 MiB and four times the setting plus 192 MiB, because
// writes slow down if a snapshot cannot keep up. A leader uses the rest for the log that is written while it rebuilds a
// replica, or the size of the keys and history, up to 512 MiB, if that is larger. If that does not suffice, the
// transfer starts again and the leader logs `sending a snapshot` once more: raise the setting or lower the load.
//
// Values of 2 KiB or more are written once, and snapshot/ can then take about twice the size of the keys and history.
// They are written twice with a memory limit below 512 MiB, or if wal/ is on another file system.
//
// Files that fail their checksum are renamed to *.damaged, and the other replicas repair the loss. Quorate never
// removes them.
package datadir
