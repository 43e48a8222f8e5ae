# A standby never read a repaired base again

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** After a damaged base was copied back, a standby without a state waited for a newer base for ever. One that was blocked by a bad segment advised `--accept-data-loss`, although the repaired archive had all writes.

**Cause.** The set of bad bases had only names, and was never emptied. A promotion also tried no base behind a gap, and interrupted the loading of one.

**Fix.** The set has each object's version. A request for a promotion empties it, because a copy can keep the size and the modification time. A blocked standby tries the newer bases before it refuses, and names the damaged one.

**Cost.** Each refused promotion reads the damaged bases again. With `--accept-data-loss`, a blocked standby still loads no base, so that a failed store cannot delay it.

**Tests.** archive: `TestStandbyLoadsItsOnlyBaseAfterRepair`, `TestBlockedStandbyKeepsItsStateUntilNewerBaseIsRepaired`.
