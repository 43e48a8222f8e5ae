package wire

// SpareField is a bool in a Member, which marks a learner that may replace a dead voter.
const SpareField = 20842

// IsSpareMember returns the SpareField among the fields of a Member.
func IsSpareMember(fields []byte) bool { return findVarint(fields, SpareField) != 0 }
