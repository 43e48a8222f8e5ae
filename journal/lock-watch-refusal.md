# A waiting `Lock` reported every refused watch as a missing permission

**Found by** a tester (a model) that wrote none of the code, who saw it once with an expired token.

**Symptom.** `Lock` failed with `PermissionDenied` and the text of another status. A client does not log in again after that code, nor retry as after an overload. The limit of watches showed it in every run.

**Cause.** The lock service took every cancellation of its queue's watch for a denial.

**Fix.** It converts the reason with the function of the Go package, which keeps token errors and overload apart.

**Cost.** None.

**Tests.** e2e: `LockAtWatchLimitIsRefusedAsOverload`; outcome: `CancelReasonKeepsTokenError`.
