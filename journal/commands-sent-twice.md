# Which commands can be sent twice

**Problem.** [`Proclaim` without an epoch](command-without-epoch.md) and `Arrive` were each taken for harmless when late, and were not. This list, made by reading the senders, says what stops a second or late copy of each command. A new command needs a number, an epoch or a revision, or must never be sent again.

| Sender | Commands that it sends again | What stops the other copy |
|---|---|---|
| Proxy | `Put`, `DeleteRange`, `Txn`, `Compact`, `LeaseGrant`, `LeaseRevoke`, and every command in `batchrpc/commands.go` | The number in its write session |
| Proxy | Changes of users, roles and members, and the other calls on a stream of their own | It repeats them only after a refusal that proves that they were not executed |
| Proxy, replica | `LockCalls.Join`, `LockCalls.Leave` | The call's number in its process |
| Proxy, replica | `Locks.Withdraw` | The key's revision |
| Proxy | `Bindings.Update` | The binding's ID |
| Packages | `Put`, `DeleteRange`, `Txn`, `Add` | The number in a write session |
| Packages | `Acquire`, `AcquireAll`, `AcquireAny`, `Release`, `Proclaim`, `Transfer`, `Claim`, `Complete` | The lease's epoch, which starts at 1 |
| Packages | `RaiseEpoch` | It only raises |
| Packages | `Submit`, `Arrive` | `since_revision`. `Arrive` has it from cluster version 6 |
| Packages | `BindLease` | A lease keeps its first binding |
| Go package | `LeaseGrant` without an ID | Nothing. The second lease has no keys, and expires |
| All | Renewals | Nothing. A further one only extends the lease |
| CLI | The Go package's. It sends `Break` once | `Break` also names the token |

A client's own later call is a separate matter. A proxy [confirms](write-order.md) each change before it sends it, except a command with an epoch above 0.
