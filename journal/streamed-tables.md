# A snapshot or backup of a long queue killed the replica

**Found by** testers (models) that wrote none of the code. A backup of 1.18 million items with IDs of 200 bytes made the kernel kill a replica of 2 GiB.

**Cause.** Each image encoded all tables into growing slices, and copied those into its metadata. Reading the code showed three more: a restored store kept that whole metadata alive through its bitmaps, a follower without room for a snapshot still read its metadata into memory, and the size of a stream says little about the memory of its locks.

**Fix.** `kv.Tables` is encoded twice from the capture: once for the lengths, and once in parts of 1 MiB as it is written. The bytes are the same, so no version is needed. A stream that has not sent large tables after a second moves them to the disk, because the capture keeps every entry that apply replaces meanwhile. A follower copies large metadata to its file in parts. From cluster version 6 the sender states the size of its state, and otherwise the receiver assumes small keys.

Loading still reads the metadata in one piece. Decoding it in parts would need a stream in every decoder and an image that can be used only once, so the quota counts that copy instead.

**Cost.** The second pass over the tables, outside of apply.

**Tests.** `TestQuotaBoundsHeapOfEachKindOfState`, `TestTablesAreSavedAndSentAsStartOfMetadata`, `TestStalledStreamEncodesItsTablesToDisk`, `TestReceiverDecidesByAccountedBytes`.
