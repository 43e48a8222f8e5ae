# A small replica dropped JSON responses of 4 to 8 MiB

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** On an idle replica with `--memory-limit=128MiB`, JSON ranges of 4.5 to 8 MB always failed with 503, while those of 4 and 9 MB succeeded. `0f4185e` did the same.
Transactions failed too. Calls through a proxy did not.

**Cause.** An idle replica built up to 8 MiB as one message. The gateway reserves all of it, but a client may hold only half of the output budget, here 4 MiB.

**Fix.** A response above a quarter of the budget is sent in parts. All these sizes then succeeded at 128, 192 and 256 MiB.

**Cost.** Below a memory limit of 512 MiB, more responses take two evaluations, also over gRPC.
The transfer timeout then applies to them: at 256 MiB, a read of 7.8 MB at 150 KB/s fails after 45 s, which `0f4185e` completed in 53 s.

**Test.** `TestJSONResponsesOfAllSizesFitMinimumMemoryLimit`.
