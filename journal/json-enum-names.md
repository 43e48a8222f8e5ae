# A misspelled enum name inverted a JSON compare

**Found by** a tester (a model) that wrote none of the code.

**How it showed.** A transaction with `"result":"NOT_EQUALS"` was evaluated as `EQUAL`, and overwrote the key that it was to protect.

**Cause.** etcd's methods ignore unknown fields, and protojson's `DiscardUnknown` also drops unknown enum names.

**Fix.** A request is first decoded strictly. Only if that fails is it decoded again without its unknown fields, and searched for unknown names. A request with an unknown field is therefore parsed three times. That made nested lists in an unknown field take six times the memory, as a second tester found, so lists now count as elements.

**Test.** `TestUnknownEnumNameIsRefusedAndUnknownFieldIgnored`.
