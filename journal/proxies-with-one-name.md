# A failover failed a write after another proxy of the machine had started

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Two proxies listened on one port at two addresses of one machine. After the second had started, the first one's next put failed with an unknown outcome if the leader froze at that time: 13 of 15 rounds. The put was not executed.

**Cause.** Both have one name, so the second [fences](proxy-restart-order.md) the first one's session, which ends at its next write. That write starts over only if it was sent once. After a failover, an earlier copy might have been executed before the session ended, and the replicas no longer knew.

**Fix.** A replica remembers at which number the last 1,024 fenced sessions ended. Its answer says that no copy of a later number was executed, and the proxy then sends that write in a new session. The record influences no command, so it needs no cluster version, and a rack proxy of 0.5 passes the answer on.

**Rejected.** A name that includes the IP address or the network namespace would end the order across a replaced container, and containers with one wildcard address would still share it.

**What remains.** The outcome is unknown if a failover loses the response of an executed write just as a later one ends the session, or if the answering replica has the session's end only from a snapshot.

**Cost.** At most 40 KiB per replica, and nothing on the path of a write.

**Tests.** `TestFailoverFailsNoWriteAfterStartOfProxyWithSameName`, `TestFencedSessionTellsWhichWritesWereNeverExecuted`.
