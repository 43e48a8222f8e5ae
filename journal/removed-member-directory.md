# A restore accepted the directory of a removed member

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `snapshot restore` of a removed member's directory succeeded without `--accept-data-loss`, and lacked every write since the removal.

**Cause.** The disk was intact and matched its witness, and nothing else counted as evidence of an old one.

**Fix.** A replica that learns of its removal saves that in the file `removed` as such evidence. Its log would not do: a member that was down hears of its removal from a peer, and never gets the entry.
A directory whose replica never learned of it, or ran release 0.5 then, is as undetectable as any old one.

**Failed attempt.** The first fix saved the removal in `floor`, with the other evidence of lost data. A tester found that one start with a matching witness cleared it. Another field there would not survive a start of release 0.5.

**Cost.** None.

**Test.** e2e: `TestRestoreRefusesDirectoryOfRemovedMember`.
