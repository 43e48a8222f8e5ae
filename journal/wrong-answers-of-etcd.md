# Wrong answers that were copied from etcd

`test/differential` required the responses of etcd 3.7.4, so Quorate had copied etcd's bugs on purpose. Two were reported by users of real clients. The rest come from reading each comment in `wire`, `state` and `service` that cites etcd as its reason.

| Behavior of etcd | Harm | Decision |
|---|---|---|
| A `keys_only` read omits the lease; 3.4 returned it | Vitess recognizes a lock by its lease, and its try-lock hangs | Return it |
| With a sort target but no sort order, the limit applies in key order first | `--sort-by CREATE --limit 1` is not the oldest key | Sort, then limit |
| A compare ignores an operand in the field of another target, and compares with 0 | The JSON fence `{"key": K, "create_revision": 7}` lacks `"target": "CREATE"`, so it holds exactly when the lock is gone | Refuse it. An operand of 0 stays valid, since nothing is ignored |
| An unknown target is equal, and an unknown result is true | A fence always holds | Refuse it |
| `count` ignores the revision filters | None: etcd's API documents it | Keep |
| Nested compares see the state before the transaction | None: it is the documented model | Keep |
| A value compare of an absent key is false, even with `!=` | It fails closed | Keep |
| A put may overlap a delete without an upper bound, or in a later nested transaction | None: the writes apply in order, and both are events | Keep |

None of this needs a cluster version. Responses are not replicated state, and a stored one is a cache. The compares are refused before they are proposed, so entries of earlier releases apply as they did.
The same holds for the stored response of a conditional write, which was classified as that of a put or delete: a failed try-lock's response, with the holder's value, was repeated without credentials.

**Test.** The differential test sends etcd an equivalent request that it answers correctly: with the values, which the test then removes, and with the sort order. Its generator no longer draws the refused compares;
`TestMalformedFenceIsRefused` shows that etcd accepts each of them, and that every replica and the proxy refuse it.
