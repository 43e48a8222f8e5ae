# Three wrong answers of the command line

**Found by** a tester (a model) that wrote none of the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `add --by 0100` added 64, and `--by 08` was refused | pflag parses integers with base 0 | Every integer flag of every command drops leading zeros. They are wrapped in one place, so a new flag cannot miss it | `TestIntegerFlagsAreDecimal` |
| Through a host proxy's socket, `status` called a healthy TLS cluster unavailable, and advised `member replace` | It dials each member with the caller's TLS flags, and counted its own failure as a dead member | Before that verdict it tries a linearizable call through the endpoint. If that succeeds, it gives no verdict, and names what it needs. `top` names it too | `TestStatusThroughSocketDoesNotCallHealthyClusterUnavailable` |
| `undo` exited with 0 although it kept every key | Only a plan without any key counted as nothing to do | It exits with 2, as the manual says | The repeated undo in `test/clients/undo_test.go`, which had expected 0 |

**Cost.** Without a quorum, `status` takes up to 2 s longer.
