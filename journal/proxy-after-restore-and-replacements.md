# Proxies refused a restored cluster for good

**Found by** testers (models) that wrote none of the code.

**Symptom.** A proxy answered `expected X, which may still run` without end, in three cases. Spares had replaced two of its three `--endpoints` before a restore. Or they did so afterwards, and the proxy restarted with the first `--cluster-id`. Or such a host proxy restarted while one of its two rack proxies was frozen.

**Cause.** The rule for leaving a cluster needed most of the configured addresses, dead ones included. And each process made that decision again, although an earlier one had made it.

**Fix.** Most of the last known members suffice too. The [saved state](proxy-remembers-cluster.md) has the decision, the former cluster that a rack reports to its hosts, and the members, so a restore while the proxy is down is followed as well. A host that has not reached its cluster since its start follows one rack that has left that cluster.

**Failed attempt.** That last rule first applied only without saved state. A host that was stopped just after the restore, before its next probe, then still hung beside the frozen rack.

**Rejected.** Leaving dead addresses out of the count: during an outage of the real cluster, one restored copy at one address would then be a majority.

**What remains.** A proxy without saved state, with an outdated `--cluster-id` and mostly dead `--endpoints`, sees just that situation. It refuses, and its error names the flag's new value.

**Tests.** `TestRestoreOnDiscoveredMembersIsFollowed`, `TestStartingHostFollowsRackBesideFrozenOneOnlyIfThatRackHasMoved`, `TestRestartedProxyReachesMembersThatItHasDiscovered`.
