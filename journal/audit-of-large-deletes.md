# Large deletes were missing from the audit log

**Found by** two testers (models) that wrote none of the code, on `0f4185e`.

**Symptom.** No process logged a delete of 120 keys that committed after its call had timed out or its leader had died, or that was a lease's revocation. `undo` then had no revision.

**Cause.** Only the completion of the original call logged the line. A revocation counted no keys.

**Fix.** A replica that applies such a delete without a waiting call logs it too, with the command's user. It does not while it replays its log. A revocation counts its keys.
Logging only on the leader would miss a delete that a follower applies before it is elected.

**Cost.** One line per replica for each large delete, instead of one in all.

**Tests.** e2e: `EveryLargeDeleteIsInAuditLog`; fsm: `ReplayedEntriesAreNeitherAuditedNorCounted`.
