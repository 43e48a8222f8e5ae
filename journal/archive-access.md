# The shipped deployments could not use their archive

**Found by** a tester (a model) that wrote none of the code. The last two rows were found by reading, and no kubelet or container runtime has run their fixes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The standby's user could not read a directory archive | Files had the mode 0600 | The group of the archive's root gets its permissions for the objects too. A private root stays private | `TestObjectsHaveGroupPermissionsOfRoot` |
| A bucket with Object Lock refused every upload | No checksum | `Content-MD5` | `TestUploadsHaveChecksumForObjectLock` |
| A rollout never reached the Kubernetes standby | No pod is ready before the promotion | That site probes `/livez`. `OnDelete` would have needed a manual step, and left drains blocked | `TestAPIServerAcceptsArchiverAndStandby` |
| `undo` failed in the image | It had no `/tmp` | The image and the replicas' pods have one | None |

**Cost.** An MD5 of each upload.

**Later find.** Another such tester found that the group still could not read an archive that release 0.5 had created, or one written under the umask 077. The store now adds the group's permissions after it creates a file. A starting archiver adds them to existing objects too, but only if the directory has the setgid bit, so that an upgrade does not expose an archive that nobody chose to share. Tests: `TestGroupPermissionsIgnoreUmask`, `TestArchiverSharesExistingObjectsWithGroup`.
