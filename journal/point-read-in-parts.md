# A point read that was sent in parts mixed two versions

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** While the output budget was in use, 22 to 59 of 7,500 reads of a 200 KiB key returned the key with `count` 0, and about 350 failed with `Internal`.

**Cause.** Such a response is evaluated twice, to measure it and to send it. The path for one key opened no view, so a write between the passes changed the length.

**Fix.** A streamed response takes the general path, whose view lasts through both passes. Other reads pay one comparison.

**Test.** fsm: `StreamedPointReadHasOneVersion`.
