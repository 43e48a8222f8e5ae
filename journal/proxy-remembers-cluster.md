# A restarted proxy followed an empty cluster

**Found by** a tester (a model) that wrote none of the code. [restore-history.md](restore-history.md) had rejected a saved cluster.

**Symptom.** An empty cluster took the address of a proxy's upstream. The running proxy refused it, but after a restart it granted a held lock again, with the same token.

**Cause.** Only `--cluster-id` outlived the process, and it was off by default.

**Fix.** The proxy writes its cluster to a file in `--state-dir` before it uses the first upstream of that cluster, and again when it follows a restore. `--replace` also passes the IDs on the control socket, because the successor may have another working directory. Release 0.5 reads those bytes as requests to wait, so both directions work.

The file also has the last value of `--cluster-id`. A new value is the explicit step to another cluster. An unchanged one means "this cluster or its restores", so the saved ID wins.

| Place of the file | Result |
|---|---|
| Beside the session file | Lost at a reboot, which is when disks get lost too. Kept as the fallback for an unwritable directory, as under the units and manifests of 0.5 |
| Below `$HOME` | The units hide it, and the image has none. State that nobody sees would also refuse every later throwaway cluster of that user |
| `quorate-proxy` in the working directory | Chosen. It is where a replica keeps `quorate-data`, and `deploy/` sets an absolute path |

**Cost.** One synced write before the first call in a new cluster, on the first poller. A proxy at the address of a deliberately recreated cluster needs `--cluster-id` once. A new pod of a rack proxy has no file: a Deployment has no volume per pod, so only its flag and its hosts' files protect it. A proxy of 0.5 passes no ID to its successor.

**Tests.** `TestRestartedProxyRefusesEmptyClusterByDefault`, `TestProxyKeepsItsClusterAcrossRestartsAndRestores`, `TestSuccessorInheritsClusterOfReplacedProxy`. `TestUnrelatedClusterIsFollowedOnlyOnRequest` expected a plain restart to follow, and now passes the flag.

## Bugs of that fix

A tester (a model) that wrote none of the code showed the first four, and found the others by reading.

| Symptom | Cause | Fix |
|---|---|---|
| After its directory became read-only, a restarted proxy followed an empty cluster | It read only the file that it could write | It reads both. The fallback file is written only after a failure, and removed by each durable write, so it is the newer one |
| After a failed `--replace` for another cluster, the old proxy's restart refused its own | The successor saved at its first upstream | Only the process that serves the address writes. That also stops a lingering predecessor |
| With `--cluster-id A`, a proxy that had followed a restore refused A, and a second restore of A | The saved ID always won | A starting process accepts those once they have the saved cluster's addresses, and none accepts connections for it |
| A restarted host refused its only running rack proxy after a restore | A rack without a file, or after two restores, reports no move from the host's cluster | Without `--cluster-id`, a starting host follows a proxy of a restored cluster if all other addresses are gone |
| The image did not start as another user | An unwritable explicit directory was fatal | It is a warning, unless the directory cannot be created |
| A restart forgot a move to the standby site | The site was not saved | It is saved. Otherwise the third fix would accept the first site's former cluster when that returns |
| Another user's file at the fallback path stopped every start (shown by a later tester, a model) | Its owner was an error, also beside an intact durable file | It counts as absent (`TestFallbackFileOfOtherUserIsIgnored`) |
| Any change of `--endpoints` forgot that move | It could have been a swap of the lists, and only one list was saved | Both are saved. The site stays while `--standby-endpoints` keeps one of its addresses, and `--endpoints` gets none of them |
| After a failback, a proxy refused the cluster for ever (shown by a later tester, a model) | The empty replicas of its former site, a standby again, accepted connections and so counted as survivors. A change of `--endpoints` had hidden that until the previous fix | A replica whose `Status` says that it waits to join a cluster counts like one that refuses connections (`TestProxyLeavesSiteWhoseReplicasWaitForCluster`). That costs one call after a refused probe. Reverting the previous fix was rejected, because its bug could give a lock two holders |

A host still waits if its other rack proxy is frozen, or if it has `--cluster-id`: the running rack could belong to a copy, beside the real cluster.
No timeout separates the two, because a rack can be frozen for longer while its cluster grants locks to other hosts. Release 0.5 served there because it followed any cluster (`TestKnownIssueStartingHostWaitsForFrozenRackBesideNewOne`).
The host sees the same in both cases, and `TestStartingHostFollowsRackBesideFrozenOneOnlyIfThatRackHasMoved` requires it to wait. So this is a limit of the design.

**Tests.** Those of `internal/proxy/cluster_memory_test.go`, `TestRestartedProxyLeavesAbandonedRestoreOnlyAsConfigured`, `TestStartingHostFollowsItsLastRackWithoutSavedState`.
