# An idle client stopped learning members once its replica had restarted

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A Go or Python client without a lock or a watch saw a rolling restart, and then the replacement of all members. Each later call failed.

**Cause.** The [stream of members](moved-members.md) ends with its connection, and only a request started the search for another. A removed replica's last list also ended the following.

**Fix.** The end of the stream starts a search after a random delay of up to 5 s, and then every 5 to 10 s until the client has a link again. A removed replica's list no longer ends that.

**Limit.** The client is still cut off if all members that it knows leave before that search. A search at once would send all idle clients of a replica to the others at the moment of a failover.

**Cost.** Idle clients reconnect by themselves, and keep dialing through an outage. It was not measured at scale.

**Tests.** `TestIdleClientFollowsMembersAfterItsReplicaHasLeft`, and Python's `test_idle_client_follows_members_after_its_replica_has_left`.
