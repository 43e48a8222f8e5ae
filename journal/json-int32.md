# A large JSON claim or listing ended a proxy or a replica

**Found by** three testers (models) that wrote none of the code, independently.

**How it showed.** `POST /v3/coordination/claim` of an item above 32 KiB returned truncated JSON, although the item was claimed. Above 248 KiB it ended a proxy. A listing of a lock with a group ended each busy replica that it reached.

**Cause.** Responses above 32 KiB use the streaming transcoder, which was written for etcd's messages and panicked on any other kind of field. The Coordination service added `int32` fields and a packed list. A response in parts is converted outside `net/http`, where nothing recovers a panic. The transcoder's test covered only the KV methods.

**Fix.** The transcoder converts 32-bit integers, packed lists, a false `bool` with presence, and enum numbers without a name (which was a nil dereference). Anything else is an error of that call. It adds two comparisons per field, which were not timed. No format changed.

**Tests.** `TestEveryServedMessagePassesGateway` sets every field of every request and response of every served method, at a small and a large size, so a new kind of field fails it. `TestLargeJobAndListingArriveAsJSON` uses real processes.
