# Large deletes were missing from the audit log

**Found by** two testers (models) that wrote none of the code, on `0f4185e`.

**Symptom.** No process logged a delete of 120 keys that committed after its call had timed out or its leader had died, or that was a lease's revocation. `undo` then had no revision.

**Cause.** Only the completion of the original call logged the line. A revocation counted no keys.

**Fix.** A replica that applies such a delete without a waiting call logs it too, with the command's user. A revocation counts its keys.
Logging only on the leader would miss a delete that a follower applies before it is elected.

The first fix logged nothing during a replay, and a tester suspected a gap. With SIGKILL up to 4 ms after the request, a single replica had no line for 6 of 56 deletes: it had saved the commit index, and not yet applied the entry or written the line.
Three replicas missed none of 34 with the leader killed, and none of 25 with all killed. A replay now logs its large deletes with `replayed=true`.

**Cost.** One line per replica for each large delete, instead of one in all, and one more at each start until a snapshot covers it.

**Tests.** e2e: `EveryLargeDeleteIsInAuditLog`, `ReplayedLargeDeleteIsInAuditLog`; fsm: `ReplayedEntriesAreAuditedButNotCounted`.
