package wire

// ProbeMethod is a unary method whose request is empty or a HistoryClaim. A replica answers it after a
// read barrier, with a batchrpc.Status. Like /readyz, it needs no user.
const ProbeMethod = "/quorate.v1.Proxy/Probe"

// ProxiedMetadataKey marks a call that a proxy forwards. A replica
// does not take such a call's user from the connection's certificate.
const ProxiedMetadataKey = "quorate-proxied"
