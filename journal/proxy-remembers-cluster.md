# A restarted proxy followed an empty cluster

**Found by** a tester (a model) that wrote none of the code. [restore-history.md](restore-history.md) had rejected a saved cluster.

**Symptom.** An empty cluster took the address of a proxy's upstream. The running proxy refused it, but after a restart it granted a held lock again, with the same token.

**Cause.** Only `--cluster-id` outlived the process, and it was off by default.

**Fix.** The proxy writes its cluster to a file in `--state-dir` before it uses the first upstream of that cluster, and again when it follows a restore. `--replace` also passes the IDs on the control socket, because the successor may have another working directory. Release 0.5 reads those bytes as requests to wait, so both directions work.

The file also has the last value of `--cluster-id`. A new value is the explicit step to another cluster. An unchanged one means "this cluster or its restores", so the saved ID wins.

| Place of the file | Result |
|---|---|
| Beside the session file | Lost at a reboot, which is when disks get lost too. Kept as the fallback for an unwritable default, as under the units and manifests of 0.5 |
| Below `$HOME` | The units hide it, and the image has none. State that nobody sees would also refuse every later throwaway cluster of that user |
| `quorate-proxy` in the working directory | Chosen. It is where a replica keeps `quorate-data`, and `deploy/` sets an absolute path |

**Cost.** One synced write before the first call in a new cluster, on the first poller. A proxy at the address of a deliberately recreated cluster needs `--cluster-id` once. A new pod of a rack proxy has no file: a Deployment has no volume per pod, so only its flag and its hosts' files protect it. A proxy of 0.5 passes no ID to its successor.

**Tests.** `TestRestartedProxyRefusesEmptyClusterByDefault`, `TestProxyKeepsItsClusterAcrossRestartsAndRestores`, `TestSuccessorInheritsClusterOfReplacedProxy`. `TestUnrelatedClusterIsFollowedOnlyOnRequest` expected a plain restart to follow, and now passes the flag.
