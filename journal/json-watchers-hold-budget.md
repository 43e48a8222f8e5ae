# Stalled JSON watchers held the output budget

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** 100 JSON watchers stopped reading, and their key received values of 1 MB. From then on other clients' large puts got HTTP 429, and their large reads failed, indefinitely.

**Cause.** To send a response as one chunk, the gateway reserved eight times its size, and then blocked in a write without a deadline. `Observe` and `Snapshot` streams, and the responses of the Auth, Lock and Election services, were not charged at all.

**Fix.** A deadline alone would let slow readers hold the budget, so all chunks together get a quarter of it. A reserved chunk also has a transfer deadline.
A chunk is built from segments and copied once, which needs twice its size instead of eight times. So a proxy of 256 MiB sends the largest value in one chunk, which it used to split.
All four streaming methods use this path, and the large unary responses of those services are transcoded as the client reads them.

**Cost.** Watchers that read promptly can find that quarter full, and then get a large response in several chunks. Waiting for it was rejected, because slow watchers would then delay the others.

**Tests.** `TestStalledStreamsLeaveBudgetToOtherCalls` and `TestLargestValueIsOneChunkUnderSmallBudget` in `gateway`.
