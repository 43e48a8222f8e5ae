package wire

// SpareField is a bool in a Member, which marks a learner that may replace a dead voter.
const SpareField = 20842

// IsSpareMember returns the SpareField among the fields of a Member.
func IsSpareMember(fields []byte) bool { return findVarint(fields, SpareField) != 0 }

// KeepsRedundancyField is a bool in a MemberRemoveRequest, which sets raft.MembershipChange.KeepsRedundancy.
const KeepsRedundancyField = 20851

// DecodeKeepsRedundancy returns the KeepsRedundancyField among the fields of a MemberRemoveRequest.
func DecodeKeepsRedundancy(fields []byte) bool { return findVarint(fields, KeepsRedundancyField) != 0 }
