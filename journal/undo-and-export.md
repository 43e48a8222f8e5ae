# Undoing a change, and returning to etcd

## Undo

| Option | Why not |
|---|---|
| A command in the log | One entry could write gigabytes, and it would need a cluster version |
| Compare the old state with the current one | It cannot tell the mistake from a later, deliberate delete |
| Invert the events of the revision | A watch delivers a revision whole, so memory limits the size |
| **Compare the states before and after the revisions in pages, and watch only the later changes** | Chosen. Memory holds only the names of keys that changed later |

The values go to a temporary file during the preview, because the first writes can push the rest out of the history. Each write is conditional on `mod_revision`. That cannot see a key that is created and
deleted again while the writes are in progress, which is then restored. On one replica on loopback, a million keys of 256 bytes took 12.6 s, with an equal checksum.

A delete of more than `--history-size` is compacted before anyone can undo it. Delaying that would exceed the replicas' memory.

The serving replica writes the audit line, because it knows the host. Logging in apply would survive that replica's death, but would repeat old lines at each replay.

## Export

`etcdctl make-mirror` restarts the revisions, so fencing tokens would repeat, and copies lock keys without their leases. `snapshot export` instead writes the buckets that `import` reads.
etcd takes its revision from the last compaction, so no key is needed to raise it. A million keys took 6.8 s.
