# Observers of release 0.4 report a waiting candidate as the leader

**Found by** a tester (a model) that wrote none of the code. **Not fixed.**

**Symptom.** A try-lock holds the name, and a candidate of 0.5 or later waits for it. `elect --observe` of 0.4 prints that candidate.

**Cause.** That release knows a waiter only by its wait marker, and `Acquire` stores a state instead.

| Option | Why not |
|---|---|
| Omit waiting contenders from its reads | It reads once, and then adds each contender from the events of a plain watch, which no server can tell from other watches |
| Let apply write a marker for each waiting first contender | That changes apply, so it would act only from cluster version 6, and not during the upgrade from 0.4. Every watcher of the prefix would get its events for good |
| Let the new packages write markers | The candidates of 0.5 are released |

So `docs/upgrade.md` gives an order: observers first.

**Tests.** upgrade: `TestObserverThatIsUpgradedFirstReportsNoWaitingCandidate` checks that order, and `TestKnownIssueObserverOfPreviousReleaseReportsWaitingCandidate` the other.
