# Direct clients lost their locks once all their endpoints had been replaced

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** `member replace` moved three members in turn. The cluster served throughout, but `quorate lock` exited with 76.

**Cause.** Proxies learn the members, but both packages kept their initial endpoints.

**Fix.** A client that is connected to a replica opens one `WatchMembers` stream, on which that sends the members' addresses after each change. Searches and late renewals also use the new ones. No connection is opened for them in advance beyond the usual spare.

| Question | Rejected | Chosen |
|---|---|---|
| How the client hears of a change | Polling: a script replaces three members within seconds, and such a rate would add to every worker's renewals. A field in `Renew`: idle clients send none | A stream, which is silent between changes |
| Who may dial members | Every client. Those behind a proxy or a load balancer would bypass it | One whose link's endpoint is literally a member's advertised address |
| Which members | All. A client that was given one replica on purpose would move to the others | Those that join or become voters after its first list |
| Endpoints that have left | Forgetting them. A restored cluster may return there | They stay, and are tried last |
| Following a restored cluster | Counting learned addresses, whose silence would outvote the endpoints | Only endpoints count, as before |

**Limits.** An endpoint that is another name of a member teaches nothing, nor does a replica of release 0.5. A new process needs a valid endpoint, including a `quorate put` under `lock`, and the guard's own client after `lock` has been killed. The archiver and etcd's clients are unchanged.

**Cost.** One idle stream per direct client, which makes an otherwise idle client send gRPC's ping every 10 s. A replica with such streams compares its membership every 20 ms. The memory for 600,000 streams was not measured.

**Tests.** `TestDirectLockOutlastsReplacementOfAllEndpoints`, `TestClientLearnsOnlyMembersThatItsEndpointsCouldNotList`, and Python's `test_lock_outlasts_replacement_of_all_endpoints`.
