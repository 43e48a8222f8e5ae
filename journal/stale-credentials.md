# A replica that was behind accepted revoked certificates and expired tokens

**Found by** a tester (a model) that wrote none of the code, on `0f4185e`.

**Symptom.** After a restart or a pause of a follower, a revoked certificate wrote and read current data through it. An expired token wrote too, and became valid on
every replica again. A follower that had missed `auth enable` refused a valid certificate with `user name is empty`.

**Cause.** Apply sees only a name and a credential version. The proposer alone checked expiry and revocation, against its own state, however old.
It did not check the connection's certificate without auth, beside a token, or on a proxy's stream, and left those to a timer that closes connections.
A use of a token proposed an extension, which apply grants even to an expired token.

**Fix.**

- `identifyWriter` serves direct writes, batched writes and renewals. A caller with a token or a certificate waits for a read barrier unless a periodic one that started
  within the last 2 s has succeeded. The clock is read after the request arrives: `IsAvailable` stays true across a pause.
- `resolveCaller` first checks the connection's certificate, also for batches and feeds. An open watch and a keepalive stream check it at each auth change.
- An extension takes a barrier and checks the expiry again.
- A certificate's command names its user even while auth seems disabled, so apply decides. That needs no bound on the age.

**Options that lost.** A fingerprint and an expiry in each command would be exact, but would protect no cluster before it is finalized, and add 40 bytes to each write.
A bound of 1 s would add a barrier to every renewal of an overloaded replica whose commits take that long; 2 s is what the manual promises for a revocation.

**Cost.** Two clock reads per direct write or renewal, and per batch. One lookup of the fingerprint per call. On a replica that is over 2 s behind, a barrier before each write.
The user's name in the log for clients with certificates while auth is disabled. It protects once every replica runs this release.

**Tests.** test/proxy: `LaggingFollowerRefusesRevokedCertificate`, `LaggingFollowerNeitherAcceptsNorExtendsExpiredToken`, `FollowerThatMissedAuthEnableAcceptsCertificate`.
