# A voter that had rejected a PreVote split the next election

**Found by** the simulator, when an unrelated change shifted its random numbers.

**Symptom.** `TestSlowSyncsDoNotSplitVotes` needed a second term, and 100 ms more, to replace a stopped leader.

**Cause.** A voter that grants a PreVote postpones its own campaign. One that had not yet noticed the leader's end rejected the PreVote and postponed nothing.
It then won a PreVote of its own while the first candidate was still saving its vote.

**Fix.** While a voter postpones its campaign for a pre-candidate, it also rejects the PreVotes of others. That lasts one heartbeat interval, once per term.

**Rejected.** Postponing after a rejection too would delay every failover in which the first pre-candidate is early.

**Test.** sim: `TestSlowSyncsDoNotSplitVotes`, unchanged.
