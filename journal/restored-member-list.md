# A restore left etcd's Go clients without an endpoint

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a restore, up to 18% of the running clients with `AutoSyncInterval` had no endpoint, for good.

**Cause.** Restored members have names, and publish their client addresses up to 100 ms after the cluster serves. Every `Sync` that had waited was answered in that time, with a list without URLs.

**Fix.** For a named member without an address, `MemberList` takes the one from its hello, or the answering replica's own. Refusing the call until all have published would let one dead member block it.

**Cost.** None.

**Test.** e2e: `TestMemberListOfRestoredClusterHasClientURL`.
