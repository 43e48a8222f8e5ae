# A restore or an import accepted state that was known to be wrong

**Found by** a tester (a model) that read the code and wrote none of it.

| Symptom | Cause | Fix | Test (backup) |
|---|---|---|---|
| `snapshot restore` copied the directory of a replica whose state differed from the majority's | Only `serve` read the file `diverged` | It is refused without `--accept-data-loss` | `TestRestoreRefusesDirectoryOfDivergedReplica` |
| An import succeeded, but its result could not be loaded | etcd tolerates a key whose lease it has lost, and a replica does not | The import fails and names the key | `TestImportRefusesKeyWhoseLeaseIsMissing` |

Neither fix has a cost for other input.
