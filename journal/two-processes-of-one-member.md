# Two processes of one member

## Problem

Two testers (models) that wrote none of the code found a split brain in three ways. A hung machine was replaced under its DNS name, and resumed. A machine
booted again after `member update` had moved its member. A replacement started with the `--cluster` entry of a member that still ran. Each time two processes
counted as one member on the two sides of a partition: an acknowledged write was lost, and two workers got one lock with one token.

Peers already told a member of its later verifications ([witness-binding.md](witness-binding.md)), but only a process that relied on its witness reacted.
One that peers had verified was assumed to be the latest run. No simulation ran two processes of one member.

## Fix

| Part | Effect |
|---|---|
| Each process knows the *generation* (term and index) of its own verification, and becomes unverified when it hears of a later one | Safety, whatever the addresses. A verification is saved by a majority without the member, or by all voters, so every later quorum holds a node that reports it |
| A superseded verification is ignored, and a later term in a generation is adopted | Without the first, the process verifies itself again at once. Without the second, a failed campaign would leave it unverified for the rest of its leader's term |
| A voter grants one request per term, not one candidate ID | A verified process and its unverified replacement could both win a term |
| A process that has confirmed a read, and hears that another was verified, exits | The former process never counts again. Otherwise the two would take the verification from each other |
| A peer that sees two processes keeps the one that answers at the member's address | A former machine that reboots does not displace its replacement |
| An empty replica dials its own address before it adopts an ID | A wrong `--cluster` entry waits, and says why |

One seed in 9,000 showed a side effect: late responses of a process that had ended made the leader start verifications, each of which cost the live process its own.
The leader now ignores another incarnation's response to a message that is older than the latest answered one.

In 2 of 34 runs of the DNS case the replacement was gone, and in the one whose log was kept the former process had won. By reading, a peer's dial to the paused process completed when that resumed, and displaced the replacement's connection.
The former process had also been paused before it announced its count of verifications, so both had the same count. Dialed connections are now checked too, a count grows with the index of its
verification, and the leader records it as soon as the replacement counts.

A tester found that this count harmed members that had not saved it: `trust-disk` refused a current disk, and a follower of `0f4185e` lost its witness at its upgrade.
A member now recognizes the leader's count of its own catch-up, and the leader records none for an earlier release.

Rejected: comparing addresses in the hello misses the shared DNS name. A process that checks its own address finds itself in a Kubernetes pod, whose `/etc/hosts` holds its name.
Exiting at any later generation would end a healthy replica after a failed campaign that had seen it unverified.

A *new* process on the former machine is an old disk, which the fault model allows to return. It is refused while the replacement answers at the address. If the replacement is down,
a majority without the member verifies it, and it is then the replacement.

## Cost

No format changes; the hello has one optional field. A peer that reconnects while its former connection looks alive waits for one more handshake.

## Tests

`TestFormerProcessCountsTowardNoMajority` (3 and 5 replicas, with and without a witness), `TestFormerProcessIsNotVerifiedAgain` and `TestSeedsWithTwoProcessesOfOneMember` in `test/sim`;
four roots of `TestExhaustiveSearch`; `TestVoterGrantsOneProcessOfMemberPerTerm`; `TestProcessAtMemberAddressDisplacesAnother` and `TestEmptyReplicaDoesNotAdoptIDOfRunningMember`.
Mutations cover them. The search and the schedule fail with the former rule. The 300 random runs did so for two of three versions of the code, so no mutation relies on them.

## A former process of an earlier release

The fix above needs the former process to run this release, and a tester lost writes with one of `0f4185e`. Such a process stores the later verification and goes on claiming to be verified.
Once it has caught up, its messages are those of the replacement after a rollback, which must count. Its peers now make two checks.

| Check | Covers |
|---|---|
| Peers record the incarnation of each process of an earlier release. Whoever starts a verification marks the member's other incarnations as superseded, and their messages are ignored | Every process that an upgraded peer has seen, from the moment at which the replacement counts, and across restarts of the peers |
| A peer refuses the hello of an earlier release whose log ends before the member's latest completed catch-up | A process that hung before the upgrade. It also never saves the later verification, so its witness does not count after a restart |

The records have the form of verifications, so `5c152d4` and `0f4185e` save and share them, and no format changes. This release's incarnations end with four fixed bytes.
Rejected: accepting only the verified incarnation refuses a rollback. Withholding the later verification inside the core races with a change of the connection.

**Cost.** In a mixed cluster, an earlier release on an old or damaged disk cannot catch up until it is upgraded or its data directory is emptied; its log says so. If a replacement
is abandoned halfway, the former process must be restarted. Up to 64 records per member stay for ever, and later processes get none.

**Tests.** `TestReplacedProcessOfEarlierReleaseCountsTowardNoMajority` runs the binaries of all three releases; without the checks, each of its six cases committed a write.
Also `TestSupersededLegacyProcessCountsTowardNoMajority`, `TestLegacyProcessCountsAfterRollbackOfReplacement` and `TestEarlierReleaseOnSupersededDiskIsRefused`.

## A former process that no upgraded peer has seen

A tester broke both checks, with all three releases. The replacement had joined before the upgrade, or in a unanimous election, so no catch-up was recorded as complete and the hello was accepted.
The former process then got a fresh record, and counted. The same gap let a recorded one save the later verification, and count after a restart.

Refusing every log behind an incomplete verification would refuse a replica that reconnects during its own catch-up. But that replica says in each message that it is unverified, and the former process never does.
So the transport *quarantines* a connection whose hello is behind the member's latest verification of any kind. It drops the peer's messages until one is unverified, and until then sends it no entries and no snapshot,
so that its log stays behind across restarts. After a timeout it closes the connection, in case the peer has caught up through another.
That timeout first started with a dropped message. A follower of `237f258` sends none to other followers, so a tester saw the next election take 2 s longer.

A leader of `237f258` records no verification. A member that starts without one therefore records a *log floor*: a committed entry that it has saved, at or after the end of its recovered log. It is shared like the records above.

**Cost.** In a mixed cluster, upgraded peers also ignore an earlier release that `trust-disk` verified, while stopped, after a failed catch-up or election. Upgrade it; their log says so.

**Tests.** `TestUnseenProcessOfEarlierReleaseCountsTowardNoMajority`, whose six cases each committed a write before, `TestQuarantineOfIdleConnectionEndsAfterCatchUp` and `TestEarlierReleaseBehindVerificationGetsNoEntriesUntilItIsUnverified`.

## A quarantine of a replica that had just caught up

A tester (a model) that wrote none of the code saw an upgraded leader ignore the probes of a healthy replica of `0f4185e` for 1 s, and advise to stop it.
The leader had started the verification between the hellos of two connections. The replica caught up through the first, and was verified before it sent a message on the second.

**Fix.** If the peer has a connection that is not quarantined, a dropped message closes the quarantined ones at once, without the warning, and the next hello decides. That happens once per timeout.
Nothing is accepted that was refused before. Rejected: trusting an incarnation that was once unverified, because that process can have been replaced since.

**Test.** `TestQuarantineEndsBeforeTimeoutAfterCatchUpOnOtherConnection`.

## What remains

- The former process and a peer of an earlier release are a majority of three without any upgraded replica. No new code runs there.
- The former process can get the verification and its entry from a leader of an earlier release, or through a connection from before the verification. After a restart it has a new incarnation, a witness, that entry and that verification.
  So has the replacement after a rollback, on the disk that it had at that entry. A peer that has been cut off since then gets the same bytes from both, so it must count both or neither.
  Counting neither would make every restart of an earlier release need all other voters, and would not close the first case. `TestKnownIssueLegacyProcessCountsAfterRestartOnFormerMachine` shows it.
- A connection is checked at its hello only. Closing it at each later verification was rejected, because a unanimous election would lose its own votes.
  By reading, closing it at a superseded message would add nothing: a leader ignores that process's rejections, and so does not go back to the entries that it lacks.
