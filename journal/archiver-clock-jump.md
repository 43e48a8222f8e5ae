# One jump of the archiver's clock had lasting effects

**Found by** a tester (a model) that wrote none of the code.

**Symptom.** A clock that was ahead for 2 s made every restore to the next hour stop at the jump. With two days, the archiver deleted all but one base, made no further one, and showed no lag.

**Cause.** Single readings of the wall clock ordered the heads, dated the entries, and decided the retention and the next base.

**Fix.**

- The archiver measures in boot time, and converts with the offset that most clocks agree on: its own and the replicas', which the probes return. Another offset must win for 30 s.
  A tie keeps the present offset. At the start, it goes to the earliest time that follows the archive's, so one replica outvotes an archiver that has booted with a wrong clock.
- A base's age starts at what both the present clock and the archive's previous head confirm, and grows by boot time alone. A base from the future is due.
- A follower orders completion times by index. A restore refuses a time that the bases or the following entries pass twice, and one that a step has skipped.
- The standby's lag is the higher of the wall age and the boot time since its state advanced.

Distrusting every difference between the wall and the boot clock was rejected: a clock that is corrected after a boot would stay wrong until a restart. So was a median, which follows replicas whose clocks all differ.

**Cost.** After a real correction of the clocks, the labels follow 30 s late. An archiver's downtime does not count toward the retention. If most clocks are wrong alike, so are the labels, and a restart then takes ages from them.

**Tests.** `TestLabelClockFollowsOnlyLastingMajority`, `TestRetentionTakesNoAgeFromWrongClock`, `TestBaseFromFutureIsDue`, `TestTimeThatBasesPassTwiceIsRefused`, `TestStandbyLagIsNoLowerThanAnyClockShows`, `TestRestoresToTimesAndPromotionsEqualRecordAfterFaults`.
