# A lost segment forked the log of two archivers

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** The store lost its newest segment. From then on `archive restore` refused the end of the archive, while both archivers reported a lag below 1 s.

**Cause.** The second archiver reused the lost name for a segment with another end, and each archiver continued its own chain. The archivers' check accepted overlapping segments, and the reader did not.

**Fix.** Both chains hold the same committed entries, so the reader accepts an overlap if the positions agree. An archiver that lists one continues from the archive's last segment, which joins the chains.

**Rejected.** Comparing the predecessor after each write: an archiver that is behind can reuse the name of any earlier segment.

**What remains.** A reader starts at the last segment whose name is not above its index. If only an earlier, longer one holds that index, it refuses and names the missing segment. For the newest base the archiver applies the same rule, and writes another base.

**Test.** `TestOverlappingSegmentsRestore`.
