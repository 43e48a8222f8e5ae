# One password guesser behind a proxy blocked the logins of other hosts

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** One worker kept 8 wrong logins in flight, each with another user name. Four workers on another host of the same rack proxy did not log in within 30 s.

**Cause.** The queue for bcrypt counted attempts by connection, host and user. Behind a rack proxy the first two are the same for all, and a user with several waiting logins ranked below each new name.
A login that timed out in the queue counted as failed, so each retry ranked lower.

**Fix.** Attempts also count for each prefix of the client's path: its host proxy's connection and its own. A sender can invent only the later IDs, which cannot lower the counts of the earlier ones.
A login that is canceled before its hash does not count. The reported origin is not used, because a guesser could name another host.

**What remains.** A guesser that opens a connection for each guess differs in nothing from a new client of the same user on the same host. Those logins alternate between the oldest and the newest.

**Cost.** Two more counters per login.

**Test.** api: `WrongPasswordsBehindProxyDelayNoOtherHost`.
