# A Go client lost locks at the limit of open calls

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** Through a proxy of 256 MiB, about 3,800 of 5,000 locks were granted, and 265 of those ended with `ErrLeaseUnconfirmed`.

**Cause.** Each lock had two watch streams and a renewal stream. The watches filled the connection's share, so renewals were refused. A refused watch could also hide a broken lock.

**Fix.** A connection has one stream for all renewals and one for all watches of lock keys, per auth token. After a rejection, which ends a stream, each affected lease is renewed on its own until that succeeds.

**Cost.** A failed stream restarts all its watches. Speed was not measured.

**Test.** `TestLibraryHoldsMoreLocksThanStreamLimit`.
