package audit

// checkAccess checks that valid credentials are never refused, and that revoked ones read, write, renew and watch nothing.
func checkAccess(history *History, changes keyChanges, report reportFunc) {
	for _, denial := range history.Denials {
		report("valid credentials were refused: %s", denial)
	}
	for _, grant := range history.Grants {
		writeRevisions := map[string]int64{}
		for _, change := range changes[grant.Key] {
			writeRevisions[change.Value] = change.Revision
		}
		for _, attempt := range grant.Attempts {
			var writeRevision int64
			if attempt.Kind == Put {
				writeRevision = writeRevisions[attempt.Value]
			}
			switch isEffective := attempt.IsAllowed || writeRevision != 0; {
			case isEffective && attempt.IsAnonymous:
				report("%+v on %q succeeded without an identity", attempt, grant.Key)
			case isEffective && (attempt.Start > grant.RevokeEnd || writeRevision > grant.RevokedRevision):
				report("%+v on %q succeeded after the %s, acknowledged at %v", attempt, grant.Key, grant.Revocation, grant.RevokeEnd)
			case isEffective && attempt.IsDenied:
				report("%+v on %q was denied, but has revision %d", attempt, grant.Key, writeRevision)
			case attempt.IsDenied && !attempt.IsAnonymous && attempt.End < grant.RevokeStart:
				report("%+v on %q was denied before the %s, sent at %v", attempt, grant.Key, grant.Revocation, grant.RevokeStart)
			}
		}
		if grant.LastDeliveredRevision >= grant.RevokedRevision {
			report("a watch of %q delivered revision %d, but the %s precedes revision %d", grant.Key, grant.LastDeliveredRevision, grant.Revocation, grant.RevokedRevision)
		}
	}
}
