import { WINDOW_SECONDS, drawChart } from './chart.js';
import { createElement, formatCompact, formatInteger } from './dom.js';

const STATE_INTERVAL_MS = 1000;
const LOCKS_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 5000;
// etcd's API answers a request without a user with 400.
const LOGIN_STATUS_CODES = [400, 401, 403];
const WRITE_METHODS = ['Put', 'DeleteRange', 'Txn', 'LeaseGrant', 'LeaseRevoke'];

// The token is kept in memory only, so a reload signs out.
let token = '';
let previousState = null;
let intervals = [];

const getElement = (id) => document.getElementById(id);
const createCell = (className, ...children) => createElement('td', { class: className }, ...children);
const sumCounts = (counts) => counts.reduce((sum, count) => sum + count, 0);

async function fetchJSON(path, options = {}) {
  const headers = token ? { Authorization: token } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), ...options });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { statusCode: response.status });
  return response.json();
}

function showStatus(text, isGood) {
  Object.assign(getElement('status'), { textContent: text, className: isGood ? 'good' : 'bad' });
}

function showTable(id, rows, note) {
  getElement(id).replaceChildren(...rows.map((cells) => createElement('tr', {}, ...cells)));
  getElement(`${id}-note`).textContent = note;
}

function describeRowCount(shownCount, totalCount) {
  if (totalCount === 0) return 'None.';
  return shownCount < totalCount ? `Showing ${shownCount} of ${formatInteger(totalCount)}.` : '';
}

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

function measureInterval(before, after) {
  const seconds = after.uptimeSeconds - before.uptimeSeconds;
  const getCounts = (names) => after.latencies.fsync.map((_, index) =>
    sumCounts(names.map((name) => after.latencies[name][index] - before.latencies[name][index])));
  const getRate = (field) => (after[field] - before[field]) / seconds;
  const getQuantile = (counts, quantile) => estimateQuantile(counts, after.firstBucketSeconds, quantile);
  const [reads, writes, syncs] = [['Range'], WRITE_METHODS, ['fsync']].map(getCounts);
  return {
    time: after.uptimeSeconds,
    rates: {
      Reads: sumCounts(reads) / seconds,
      Writes: sumCounts(writes) / seconds,
      Renewals: getRate('renewalCount'),
      'Watch events': getRate('eventCount'),
      Errors: getRate('failureCount'),
    },
    latencies: {
      'Read p99': getQuantile(reads, 0.99),
      'Write p99': getQuantile(writes, 0.99),
      'Write p50': getQuantile(writes, 0.5),
      'fsync p99': getQuantile(syncs, 0.99),
    },
  };
}

function showCharts(state) {
  if (previousState === null || state.uptimeSeconds <= previousState.uptimeSeconds) {
    // The replica has restarted, or this is the first state.
    intervals = [];
  } else {
    intervals = [...intervals, measureInterval(previousState, state)].filter(({ time }) => state.uptimeSeconds - time <= WINDOW_SECONDS);
    drawChart(getElement('rate-chart'), intervals.map(({ time, rates }) => ({ time, values: rates })));
    drawChart(getElement('latency-chart'), intervals.map(({ time, latencies }) => ({ time, values: latencies })));
  }
  previousState = state;
}

function showSummary(state) {
  const figures = {
    Leader: state.members.find((member) => member.isLeader)?.name ?? 'none',
    Term: formatInteger(state.term),
    Revision: formatInteger(state.revision),
    Keys: formatInteger(state.keyCount),
    Data: `${formatCompact(Math.round(state.liveBytes / 2 ** 13) / 2 ** 7)} MiB`,
    Leases: formatInteger(state.leaseCount),
    'Watchers here': formatInteger(state.watcherCount),
  };
  getElement('summary').replaceChildren(...Object.entries(figures).map(([name, value]) =>
    createElement('div', {}, createElement('dt', {}, name), createElement('dd', {}, value))));
}

function createMemberStateCell(member) {
  if (member.isSelf) return createCell('', 'this replica');
  if (!member.isConnected) return createCell('bad', 'unreachable');
  if (member.isHealthy === null) return createCell('good', 'connected');
  return member.isHealthy ? createCell('good', 'healthy') : createCell('bad', 'not responding or catching up');
}

function showMembers(members) {
  const self = members.find((member) => member.isSelf);
  getElement('replica-name').textContent = self?.name ?? '';
  showTable('members', members.map((member) => [
    createCell('', member.name),
    createCell('', member.isLeader ? createElement('b', {}, 'leader') : member.isLearner ? 'learner' : 'follower'),
    createMemberStateCell(member),
    createCell('code', createElement('a', { href: `//${member.clientAddress}/ui/` }, member.clientAddress)),
    createCell('code', member.id),
    createCell('number', member.lagEntries === null ? '–' : formatInteger(member.lagEntries)),
  ]), self?.isLeader ? '' : 'The page of the leader shows the lag of each replica.');
}

function showWatchers(state) {
  showTable('watchers', state.laggingWatchers.map((watcher) => [
    createCell('code', watcher.key),
    createCell('code', watcher.end),
    watcher.isStalled ? createCell('bad', 'stalled') : createCell('', 'catching up'),
    createCell('number', watcher.connectionID),
    createCell('number', formatInteger(watcher.revisionCount)),
  ]), describeRowCount(state.laggingWatchers.length, state.laggingCount));
}

async function refreshState() {
  let state;
  try {
    state = await fetchJSON('state');
  } catch (error) {
    const needsLogin = LOGIN_STATUS_CODES.includes(error.statusCode);
    getElement('login').hidden = !needsLogin;
    getElement('dashboard').hidden ||= needsLogin;
    showStatus(needsLogin ? error.message : `No answer from the replica, the data is out of date: ${error.message}`, false);
    return;
  }
  getElement('login').hidden = true;
  getElement('dashboard').hidden = false;
  showStatus(state.problem ? `Not serving: ${state.problem}` : `Serving, version ${state.version}`, !state.problem);
  showSummary(state);
  showCharts(state);
  showMembers(state.members);
  showWatchers(state);
}

async function refreshLocks() {
  if (getElement('dashboard').hidden) return;
  try {
    const result = await fetchJSON(`locks?prefix=${encodeURIComponent(getElement('lock-prefix').value)}`);
    const partialNote = result.isPartial ? ` Only the first ${formatInteger(result.maxKeyCount)} keys were read: enter a longer prefix.` : '';
    showTable('locks', result.locks.map((lock) => [
      createCell('code', lock.name),
      createCell('', lock.isQueued ? 'queue' : 'key'),
      createCell('code', lock.lease),
      createCell('code', lock.value),
      createCell('number', lock.fencingToken),
      createCell('number', formatInteger(lock.waiterCount)),
    ]), describeRowCount(result.locks.length, result.lockCount) + partialNote);
  } catch (error) {
    showTable('locks', [], `The locks cannot be read: ${error.message}`);
  }
}

async function submitLogin(event) {
  event.preventDefault();
  const body = JSON.stringify(Object.fromEntries(new FormData(event.target)));
  try {
    ({ token } = await fetchJSON('/v3/auth/authenticate', { method: 'POST', headers: {}, body }));
    getElement('login-error').textContent = '';
    event.target.reset();
  } catch (error) {
    getElement('login-error').textContent = error.statusCode === 400 ? 'The user or the password is wrong.' : `Sign-in failed: ${error.message}`;
  }
}

// A hidden tab sends no requests.
async function repeatRefresh(refresh, intervalMs) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

getElement('login').addEventListener('submit', submitLogin);
repeatRefresh(refreshState, STATE_INTERVAL_MS);
repeatRefresh(refreshLocks, LOCKS_INTERVAL_MS);
