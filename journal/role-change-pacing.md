# Changes of a widely held role made other clients time out

**Found by** a tester (a model) that wrote none of the code. The journal had noted the cost before.

**How it showed.** 30 permissions were granted at once to a role with 30,000 holders. 46 to 265 calls of other clients exceeded their deadline of 2 s, and once a new leader was elected.

**Cause.** Apply rebuilds every holder of a changed role. Each replica admitted four such changes, so twelve followed each other in the log.

**Fix.** A replica admits one change of 1 MiB or more at a time, and then pauses for three times its duration, at most 3 s. The duration includes the wait behind other replicas' changes, so the pauses grow with their number.
In the same case no call timed out, and the slowest renewal took 645 ms.

**Cost.** A series of such changes on one replica takes up to four times as long. One change still stops other writes for a time that grows with the number of holders.

**Test.** `TestLargeAuthChangesAreSerialAndLeavePauses`, which fails without the pause.
