# A transfer was executed twice

**Found by** a tester (a model) that wrote none of the code, by reading the Python package. The Go package had it too.

**How it showed.** The response to a transfer was lost, and the successor transferred the lock or job back to the same session before the first holder had resolved it. The first holder repeated its command, so the lock went to the successor's lease again, where nobody waited for it.

**Cause.** Both packages took the key on their own lease for proof that the transfer was not applied. A transfer keeps the token, so the command cannot tell the two tenures apart.

**Fix.** As for a proclamation, they repeat the command only if no version of the key since the first attempt has the successor's lease. The CLI uses the Go package. The move to a lease of the lock's own is still repeated, because no other client has that lease.

**Cost.** One read after an unanswered transfer, and a watch if the key has changed. If that history is compacted, the outcome is unknown.

**Tests.** `TestUnansweredTransferIsNotRepeatedAfterReturn`, `test_unanswered_transfer_is_not_repeated_after_return`.
