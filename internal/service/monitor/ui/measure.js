const READ_METHODS = ['Range'];
const WRITE_METHODS = ['Put', 'DeleteRange', 'Txn', 'LeaseGrant', 'LeaseRevoke'];
const COUNTERS_BY_SERIES = { Reads: READ_METHODS, Writes: WRITE_METHODS, Renewals: ['renewals'], 'Watch events': ['events'], Errors: ['failures'] };

const sumCounts = (counts) => counts.reduce((sum, count) => sum + count, 0);

// Returns the quantile in milliseconds, interpolated within its bucket, or null without samples.
function estimateQuantile(counts, firstBucketSeconds, quantile) {
  let rank = quantile * sumCounts(counts);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const upperBound = 1000 * firstBucketSeconds * 2 ** index;
      const lowerBound = index === 0 ? 0 : upperBound / 2;
      return lowerBound + ((upperBound - lowerBound) * rank) / count;
    }
    rank -= count;
  }
  return null;
}

export function measureLatencies(before, after) {
  const getCounts = (names) => after.latencies.fsync.map((_, index) =>
    sumCounts(names.map((name) => after.latencies[name][index] - before.latencies[name][index])));
  const getQuantile = (names, quantile) => estimateQuantile(getCounts(names), after.firstBucketSeconds, quantile);
  return {
    'Read p99': getQuantile(READ_METHODS, 0.99),
    'Write p99': getQuantile(WRITE_METHODS, 0.99),
    'Write p50': getQuantile(WRITE_METHODS, 0.5),
    'fsync p99': getQuantile(['fsync'], 0.99),
  };
}

// Sums the rates of the members that reported both times. A counter that has decreased belongs to a restarted replica.
export function measureRates(membersBefore, membersAfter) {
  const getRate = (name) => sumCounts(membersAfter.map(({ id, details: after }) => {
    const before = membersBefore.find((member) => member.id === id)?.details;
    if (!before || !after || after.uptimeSeconds <= before.uptimeSeconds) return 0;
    return Math.max(after.operationCounts[name] - before.operationCounts[name], 0) / (after.uptimeSeconds - before.uptimeSeconds);
  }));
  return Object.fromEntries(Object.entries(COUNTERS_BY_SERIES).map(([series, names]) => [series, sumCounts(names.map(getRate))]));
}
