# A Python lock that an Enum member named had two holders

**Found by** a tester (a model) that wrote none of the code. `0f4185e` has it too.

**Symptom.** On Python 3.11, with a member of a `(str, Enum)` class as the name, `etcdctl lock` was granted beside the holder, and the token decreased in 20 of 49 hand-overs.

**Cause.** f-strings built the contender's key from the member's name, and concatenation built the queue's prefix from its value.

**Fix.** Each method that takes a name first converts it to a plain `str`.

**Cost.** One encoding and decoding for each name.

**Test.** `test_lock_name_is_value_of_enum_member`.
