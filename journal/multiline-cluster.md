# A line break in `--cluster` started separate clusters

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** `QUORATE_CLUSTER` had one member per line, as a YAML block scalar gives, and each replica listed itself first.
Three clusters of one started without an error, and two of them granted the same lock.

**Cause.** `--cluster` was a pflag `stringSlice`, which parses one CSV record and drops the rest. The product's own parser,
which splits at any white space, never saw the other lines. `--allowed-hosts` and four list flags of `quorate-bench` had the same type.

**Fix.** All of them are a `netaddr.ListFlag`, which splits at commas and white space. It ignores double quotes, because the CSV parser removed them.
A value of only separators is an error, since an empty `--cluster` means a cluster of one.
That at first included `""`, so `QUORATE_ALLOWED_HOSTS=""` in Docker's environment file stopped the server, as a second tester found. It is one empty element again (`TestQuotedEmptyListIsAccepted`).

**Cost.** None. Clusters that were started this way stay separate, because `--cluster` is used only while the data directory is empty.

**Tests.** `TestListFlagsKeepEveryElement`, `TestClusterFlagRefusesOnlySeparators` and `TestNoFlagIsStringSlice` in `internal/cli`.
