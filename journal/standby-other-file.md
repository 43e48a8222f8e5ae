# A stray file turned the standby's site into an empty cluster

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** With an empty `.keep` in its data directory, the standby logged that the directory held a cluster. The second site formed an empty one, and a proxy with `--standby-endpoints` granted locks from it.

**Cause.** "Not empty" was taken for "promoted". A replica ignores other files, so it bootstrapped.

**Fix.** `--standby-of` is ignored only if the directory has an identity with a cluster ID. Any other content ends the process with the file's name.
A promotion checks again before it changes the state: a file that had appeared since the start used to end the standby, and its state with it.

**Cost.** A promoted member whose identity file is lost starts only without `--standby-of`, as its error says.

**Test.** `TestStandbyRefusesDirectoryWithOtherFile`.
