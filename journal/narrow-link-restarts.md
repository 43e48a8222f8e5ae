# Large reads restarted for ever on a narrow link

**Found by** a tester (a model) that wrote none of the code, in Python. A test then showed it for Go's `Get` and `Watch`, and for Python's cache.

**Symptom.** A read of 5 MB over 8 Mbit/s, which takes 5.4 s, never finished.

**Cause.** The client's probe waited behind its own response. It took the server for silent, moved, and started the read again.

**Fix.** A call that one move has canceled is not canceled by the next. Only gRPC's pings end it, for which any received data counts. The read now takes 7.2 to 7.7 s.

**Rejected.** Doubling the timeout at each restart would take four restarts for that read. grpcio does not show whether a call is receiving data.

**Cost.** If the second server of a read freezes too, the calls on that connection wait up to 15 s.

**Tests.** `TestLargeResponsesArriveOverNarrowLink`, `test_large_responses_arrive_over_narrow_link`.
