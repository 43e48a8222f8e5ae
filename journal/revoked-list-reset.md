# A list that lost its permission ended with `Internal`

**Found by** one failure of `TestConcurrentListsAreCurrentAndAuthorized` on a loaded machine, and then by reading.

**How it showed.** A user's role was revoked during a large list, which ended with `RST_STREAM` and `INTERNAL_ERROR` instead of `permission denied`. No key was disclosed.

**Cause.** A response in parts is evaluated twice, and each evaluation checks the permission. Its length is sent between them. The rest was padded, so that a status can follow, only after `ResourceExhausted`. That test's lists are sent in parts only while memory is scarce, as when its clients are slow.

**Fix.** Every error of the second evaluation is padded, unless the call has ended.

**Cost.** Such a list receives its whole length in zeros.

**Test.** `TestListInPartsReportsRevokedPermission` failed in 6 of 6 runs without the fix.
