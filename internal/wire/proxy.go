package wire

// ProbeMethod is a unary method whose request is empty or a HistoryClaim. A replica answers it after a
// read barrier, with a batchrpc.Status. Like /readyz, it needs no user.
const ProbeMethod = "/quorate.v1.Proxy/Probe"

// ProxiedMetadataKey marks a call that a proxy forwards. A replica
// does not take such a call's user from the connection's certificate.
const ProxiedMetadataKey = "quorate-proxied"

// WatchMembersMethod is a stream of a replica that takes no request. Its responses are a MemberListResponse with the ID,
// IsLearner and the client address, without a scheme, of each member: one at once, and one after each change.
// Like ProbeMethod, which has the same addresses, it needs no user.
const WatchMembersMethod = "/quorate.v1.Proxy/WatchMembers"
