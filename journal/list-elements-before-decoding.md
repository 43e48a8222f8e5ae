# Long lists were decoded before they were counted

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** Four JSON requests of 8 MiB with 2.8 million empty names, without credentials, took a proxy past 256 MiB. `AcquireAll` with two million empty resources occupied the pollers, so other clients' renewals took 8 to 20 s. `BindLease` with two million processes took a replica to 902 MiB.

**Cause.** Generated decoders allocate for each element, and the limits were checked on the decoded request. The gateway counted only braces, which a list of strings lacks.

**Fix.** `wire.CheckFieldCount` precedes the generated decoder of `AcquireAll` and of every generated handler, and stops at the 4,097th field. The gateway also counts commas, refuses over 262,144, and reserves memory for them. That costs one more `bytes.Count` per JSON request.

**Test.** `TestLongListsAreRefusedBeforeDecoding`.

**A mistake in the first version.** The check of `AcquireAll` was in the decoder that apply shares. A request with 5,000 unknown fields that a replica of 0.5 had proposed was then refused by an upgraded one, which diverged, as a second tester showed. It now runs only before the proposal (`TestLoggedGroupWithManyUnknownFieldsApplies`).
