# A waiting JSON `Lock` held the memory of the largest body

**Found by** a model that read the code and wrote none of it.

**Symptom.** A chunked `Lock` with a body of 32 KiB or more held 128 MiB of the output budget, or a quarter of a smaller one, for as long as it waited. `Observe` releases its body, and was not affected.

**Cause.** A body of unknown length is reserved at the limit of 8 MiB, 16 times, and a unary call kept that reservation until its end.

**Fix.** Once the body has been read, the reservation shrinks to that of its length.

**Cost.** None.

**Test.** `TestWaitingChunkedCallHoldsMemoryOfItsOwnLength`.
