# Leases under overload

A saturated server charged its own backlog to the workers ([reconnect-storms](reconnect-storms.md), [starved-proxy](starved-proxy.md)).
A replica or rack proxy whose clients wait now reports overload through the log. For 10 s of log time, renewals promise up to three times the TTL, at most 30 s, and a renewable lease outlasts its deadline by up to 20 s.
