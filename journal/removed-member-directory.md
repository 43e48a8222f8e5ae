# A restore accepted the directory of a removed member

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `snapshot restore` of a removed member's directory succeeded without `--accept-data-loss`, and lacked every write since the removal.

**Cause.** The disk was intact and matched its witness, and nothing else counted as evidence of an old one.

**Fix.** A replica that learns of its removal saves that in `floor` as such evidence. Its log would not do: a member that was down hears of its removal from a peer, and never gets the entry.
A directory whose replica never learned of it, or ran release 0.5 then, is as undetectable as any old one.

**Cost.** None.

**Test.** e2e: `TestRestoreRefusesDirectoryOfRemovedMember`.
