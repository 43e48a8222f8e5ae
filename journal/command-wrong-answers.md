# Wrong answers of the command line

**Found by** a tester (a model) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `add --by 0100` added 64, and `--by 08` was refused | pflag parses integers with base 0 | Every integer flag of every command drops leading zeros. They are wrapped in one place, so a new flag cannot miss it | `TestIntegerFlagsAreDecimal` |
| Through a host proxy's socket, `status` called a healthy TLS cluster unavailable, and advised `member replace` | It dials each member with the caller's TLS flags, and counted its own failure as a dead member | Before that verdict it tries a linearizable call through the endpoint. If that succeeds, it gives no verdict, and names what it needs. `top` names it too | `TestStatusThroughSocketDoesNotCallHealthyClusterUnavailable` |
| `undo` exited with 0 although it kept every key | Only a plan without any key counted as nothing to do | It exits with 2, as the manual says | The repeated undo in `test/clients/undo_test.go`, which had expected 0 |

**Cost.** Without a quorum, `status` takes up to 2 s longer.

## Two more, from a later tester (a model)

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| In a loop over a file of passwords, the second `user add` set a fragment of another line | A buffered reader took 144 bytes from the shared descriptor | It reads one byte at a time | `TestEachUserCommandReadsOnlyItsLineOfPasswords` |
| A timed-out `role add`, `user add` or `member add` did not say that it may have been applied | Only the Go package's calls had that error | The interceptor of etcd's client records a write that reached a connection without a definite answer | `TestUnansweredAdministrativeWriteMayHaveBeenApplied` |

## Four more, from the first testers

| How it showed | Cause | Fix |
|---|---|---|
| `user passwd` printed `password changed` for a user of `--no-password`, and set none | Apply ignores the hash, as etcd does | The replica refuses it before the proposal |
| `grant-permission write` after `read` removed the read permission without a word | A role has one permission per range, as in etcd | The output names the replaced one. Merging them would leave no way to narrow a permission |
| `dev` never became ready on the directory of a cluster of another size | The further replicas are no members | It refuses, and names the size. It starts an erased directory without the former witnesses, for whose members it would wait |
| `locks` printed 4 GB for one long key | Every row was padded to it | Every table leaves a row with over 1 KiB of cells unaligned |

The tests are `TestCommandsRefuseOrNameWhatHasNoEffect` and `TestLongLockNamePadsNoOtherRow`.
