# Extending auth tokens

## Problem

python3-etcd3 logs in once. On etcd each use extends its token; a signed Quorate token ended after 24 h, and the worker with it.
A `Lock` call that waited past its token's expiry also failed, and could then not delete its own key.

## Options

| Option | Verdict |
|---|---|
| Remember the last use in each replica's memory, as etcd does | No write, but a proxy spreads one client over replicas, so the token fails at the first failover or restart |
| Tokens that never expire | A leaked idle token stays valid until the password changes |
| Commit every use | One write per request |
| **Commit a new expiry at the first use in the second half of the lifetime** | One write per token per 12 h: 1.4 a second for 60,000 tokens |

Only the last was built. A token in the first half of its signed lifetime takes no lookup. The cost is that only a token used
at least every half lifetime is certain to last. Expired entries are equivalent to none, so replicas remove them at any time, and the state hash omits the table.

A waiting `Lock` call uses its token through a private method that returns the remaining lifetime, and repeats that after a quarter
of it. A fixed period would have to suit the shortest `--auth-token-ttl`, which a proxy does not know.

## Surprise

Two tests waited for an expiry by polling with the token, which now keeps it alive. They leave it idle instead.
