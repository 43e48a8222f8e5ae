# One wrong password made all logins of its user wait for bcrypt

**Found by** a reader (a model) of [password-proof](password-proof.md). A test then reproduced it.

**Symptom.** After one login with a user's token and a wrong password, that replica ignored the proofs of all the user's tokens until it restarted. After a restart, the user's clients then waited for bcrypt, and could lose their sessions.

**Cause.** The guard against fast guessing with a stolen token was kept per user, and never ended.

**Fix.** It is kept per token, and ends once bcrypt has checked that wrong password. A thief who waits for the answer pays one hash per guess, as without a token. One who cancels has disabled only that token.
The entry is keyed by the token's claims, because several strings decode to one token. A later guess does not replace it, or a guess whose check is cached would end it for free.

**Cost.** A thief of many tokens gets one fast guess with each. Clients of one user that logged in at the same log time have the same token, and share its guard.

**Tests.** `TestWrongPasswordWithTokenDoesNotMakeUserWaitForBcrypt`, `TestWrongGuessDisablesProofOfItsTokenUntilBcryptHasCheckedIt`.
