# One password guesser behind a proxy blocked the logins of other hosts

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** One worker kept 8 wrong logins in flight, each with another user name. Four workers on another host of the same rack proxy did not log in within 30 s.

**Cause.** The queue for bcrypt counted attempts by connection, host and user. Behind a rack proxy the first two are the same for all, and a user with several waiting logins ranked below each new name.
A login that timed out in the queue counted as failed, so each retry ranked lower.

**Fix.** Attempts also count for each prefix of the client's path: its host proxy's connection and its own. A sender can invent only the later IDs, which cannot lower the counts of the earlier ones.
They count for the reported origin too, but only among the clients of one connection, because a guesser could name another host. A login that is canceled before its hash does not count,
and a user counts only its failures.

**A first attempt** used the path alone. A second tester (a model) showed that a guesser with a new connection for each guess still blocked the direct clients of its proxy.

**On the same host.** A guesser with a new connection and name for each guess differs in nothing from a new client on the same host. Those logins alternate between the oldest and the newest,
but there a user with a recent wrong password ranks below every guess. So every eighth hash goes to the oldest waiter, whatever its rank.

**Cost.** Three more counters per login. A guesser can take an eighth of the hashes from correct logins.

**Tests.** api: `WrongPasswordsBehindProxyDelayNoOtherHost`, `ReconnectingGuesserBehindProxyStarvesNoLogin`, `GuesserOnSameHostDoesNotStarveUserAfterOneWrongPassword`.
