# Documented operations that failed as written

**Found by** testers (models) that wrote none of the code.

| Symptom | Cause | Fix | Test (e2e) |
|---|---|---|---|
| 6 of 40 backups failed while one endpoint waited to join | etcd's client repeats only unary calls | `snapshot save` repeats a refused call until the first response, for `--timeout` and until each endpoint has been tried. The first fix lacked the latter, and a cut-off replica refuses only after 7 s | `TestBackupSkipsEndpointThatWaitsToJoin`; cli: `TestBackupTriesEveryEndpointAfterTimeout` |
| `snapshot save` replaced a pipe or a link such as `/dev/stdout` with a file, and exited with 0 | It renames its result into place | It refuses a path that exists and is no regular file | `TestBackupReplacesOnlyRegularFile` |
| A second `member replace` failed if the first was interrupted after the removal | The name then belongs to the new member | Given the name, it reports that nothing is left to replace, and exits with 0. The first fix also accepted any unknown ID or address, and so a mistyped one | `TestCompletedReplaceCanBeRepeatedAndItsAddressReused` |
| The restore steps failed for the service's user | Root owns the parent of the renamed directory | The manual has the step that creates it | |
| A replica and a host proxy on one machine could not both read their certificates | Both steps installed `ca.crt` in `/etc/quorate` | The proxy has a directory of its own | |
| The DaemonSet's rollout stalls beside a proxy of `5c152d4` | That release has no handover | The manual gives the settings for that one rollout | |

**Cost.** A symbolic link as the path of a backup is refused, where it used to be replaced. `member replace` with a member's own address is no longer an error.
