# A restart ended the sessions of password users

**Symptom.** All replicas restarted within 2 s, under 750 of etcd's Go clients with a password each. 454 sessions ended.

**Cause.** That client calls `Authenticate` before it opens any stream, also with a valid token. A restarted replica has no cached digests, and one slot checks about 20 passwords a second.
The client ends its session by itself one TTL after the last answer.

**Fix.** The client sends its previous token with that call. A token now holds a MAC of the user, the bcrypt hash and the password, under the signing key. Any replica checks the password against it in microseconds.
The token may have expired, because a keepalive stream outlives it, but it must not be revoked.

| Option | Result |
|---|---|
| Defer expiry after a restart | Not built: the client gives up on its own clock |
| Save or replicate the cached digests | Not built: a stolen disk or backup would allow guessing at the speed of SHA-256 |
| Accept a valid token in place of the password | Not built: applications use `Authenticate` to check passwords |
| Answer at once, and check the password later | Not built: the token would be valid before the check |
| **A proof in the token** | 0 of 3,000 sessions with a TTL of 10 s ended, with three replicas of `GOMAXPROCS=2` that shared four cores with the clients (one run) |

**Security.** Nothing new is on disk. A token alone reveals nothing of the password. Its thief could guess online without bcrypt, so a wrong guess [suspends that token's proof](password-proof-lockout.md).
Whoever has both a token and a data directory can guess that user's password offline without bcrypt. A data directory alone already gives root's access.
A proof is never added to the cached digests, or one that was forged with a leaked key would outlast `revoke tokens`.

**The offline guess cannot be closed here.** A restarted replica has its disk, the token and the password, and must decide quickly. Whoever has the disk and the token can run the same check on a guess.
These were rejected by reasoning:

| Option | Verdict |
|---|---|
| A key that only the replicas' memory holds | It is lost when all restart, which is the case that the proof exists for |
| A key from each replica's TLS key | Another replica could not check it after a failover, and a cluster may have no TLS |
| A common key file outside the data directory | It would work, but it is a new secret that operators must distribute, so no default could have it |
| A slower proof, such as PBKDF2 | A guess costs what a login costs. At 1 ms it is still about 50 times faster than bcrypt, and 60,000 logins take a minute of CPU |
| A proof of a few bits | It would accept some wrong passwords |

**A first design** used a new token format. A proxy of 0.4 cannot read the name in it, and would have shared one read fence among all users. So the proof is a flag and a suffix of the name.

**Cost.** 22 more characters per token. A client that has no token yet, or one from before cluster version 5, still needs bcrypt.

**The cached digests allowed guessing without bcrypt.** A cached password was answered at once, and a wrong one waited in the queue, where it could be canceled.
With a timeout of 30 ms, 40 callers found the 4,000th guess in 3.2 s. Now each pair of a user and a connection's host gets one new guess at the cache. Until bcrypt has checked that or a later guess,
its correct password waits in the queue too, though it needs no hash there. So a host makes at most two guesses per hash, and the same run found nothing.
A limit per user alone was not built: any guesser could then slow all logins of a fleet. A guesser behind a proxy still slows the first logins of that user through that proxy.

**Tests.** `TestCanceledGuessMakesCachedPasswordOfItsHostWait`, `TestPasswordClientRenewsAfterRestartWithoutBcrypt`, `TestPasswordProofHoldsOnlyForItsUserPasswordAndKey`, `TestWrongGuessDisablesProofOfItsTokenUntilBcryptHasCheckedIt`.
