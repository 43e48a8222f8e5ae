# The guard signaled a reused group ID after its last descendant

**Found by** a developer (a model) that repeated the tests on saturated cores.

**Symptom.** Under `hidepid`, an unrelated group with a [reused ID](lock-descendants.md#an-id-that-is-reused-during-a-scan) got SIGTERM although no process had outlived the command.

**Cause.** The guard learns of the command's exit and of the absence of descendants in two events. A schedule or a timer between them made it signal every group that it remembered.

**Fix.** After the command's exit, the guard signals only while `waitid` reports a child. A subreaper without children has no descendant.

**Test.** `TestLockCommandSparesLeaderlessGroupWithReusedID` failed in 2 of 256 runs before, and in none of 256 after.
