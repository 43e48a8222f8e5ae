import { createChart } from './chart.js';
import { createElement, formatCompact, formatInteger, getElement, updateChildren } from './dom.js';
import { measureLatencies, measureRates } from './measure.js';

const STATE_INTERVAL_MS = 1000;
const LOCKS_INTERVAL_MS = 2000;
const AGE_INTERVAL_MS = 250;
const REQUEST_TIMEOUT_MS = 5000;
const USAGE_TIMEOUT_MS = 65000;
const STALE_AGE_MS = 3000;
// etcd's API answers a request without a user with 400.
const LOGIN_STATUS_CODES = [400, 401, 403];
const CLASS_BY_STATE = { healthy: 'good', degraded: 'warning', unavailable: 'bad' };

// The token is kept in memory only, so a reload signs out.
let token = '';
let verdict = null;
let refreshTime = 0;
let expandedLockID = '';

const addRateSample = createChart(getElement('rate-chart'), measureRates);
const addLatencySample = createChart(getElement('latency-chart'), measureLatencies);
const createCell = (className, ...children) => createElement('td', { class: className }, ...children);
const showContent = (id, ...nodes) => updateChildren(getElement(id), ...nodes);

async function fetchJSON(path, options = {}) {
  const headers = token ? { Authorization: token } : {};
  const response = await fetch(path, { headers, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS), ...options });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { statusCode: response.status });
  return response.json();
}

function showTable(id, rows) {
  showContent(id, ...rows.map((cells) => createElement('tr', {}, ...cells)));
}

// The rows of these tables come and go, so a table is not updated while a part of it is selected.
function showChangingTable(id, rows, totalCount) {
  const isSelected = !getSelection().isCollapsed && getSelection().containsNode(getElement(id), true);
  if (!isSelected) showTable(id, rows);
  showContent(`${id}-note`, isSelected ? 'Not updated while text is selected.' : describeRowCount(rows.length, totalCount));
}

function describeRowCount(shownCount, totalCount) {
  if (totalCount === 0) return 'None.';
  return shownCount < totalCount ? `Showing ${shownCount} of ${formatInteger(totalCount)}.` : '';
}

function showVerdict() {
  if (verdict === null) return;
  const ageMs = performance.now() - refreshTime;
  const isStale = document.body.classList.toggle('stale', ageMs > STALE_AGE_MS);
  getElement('health').className = isStale ? '' : CLASS_BY_STATE[verdict.state];
  showContent('status', isStale ? 'unknown' : verdict.state);
  showContent('status-summary', isStale ? `This replica does not answer: open another one's page. The data is ${Math.floor(ageMs / 1000)} s old.` : verdict.summary);
  showContent('problems', ...verdict.problems.concat(verdict.warnings ?? []).map(({ description, action }) =>
    createElement('li', {}, createElement('b', {}, description), createElement('div', {}, `Action: ${action}`))));
}

function showSummary(state) {
  const figures = {
    Term: formatInteger(state.term),
    Revision: formatInteger(state.revision),
    Keys: formatInteger(state.keyCount),
    Data: `${formatCompact(Math.round(state.liveBytes / 2 ** 13) / 2 ** 7)} MiB`,
    Leases: formatInteger(state.leaseCount),
    'Watchers here': formatInteger(state.watcherCount),
  };
  showContent('summary', ...Object.entries(figures).map(([name, value]) =>
    createElement('div', {}, createElement('dt', {}, name), createElement('dd', {}, value))));
}

function createMemberStateCell(member) {
  if (!member.isReachable) return createCell('bad', 'unreachable');
  if (member.problem) return createCell('bad', 'not serving');
  if (member.dataBytes > member.quotaBytes) return createCell('bad', 'over the quota');
  return member.details ? createCell('good', 'serving') : createCell('', 'connected');
}

function describeRole(member) {
  if (member.spare_delay_seconds) return 'spare';
  return member.isLearner ? 'learner' : 'follower';
}

function showCluster({ members }) {
  const self = members.find((member) => member.isSelf);
  const highestIndex = Math.max(...members.map((member) => member.details?.appliedIndex ?? 0));
  getElement('cluster').hidden = members.length === 0;
  getElement('login-unavailable').hidden = !self?.problem;
  showContent('replica-name', self?.name ?? '');
  showTable('members', members.map((member) => [
    createCell('', member.name),
    createCell('', member.isLeader ? createElement('b', {}, 'leader') : describeRole(member), member.replaced ? ` (replaced ${member.replaced})` : ''),
    createMemberStateCell(member),
    createCell('code', createElement('a', { href: `//${member.clientAddress}/ui/` }, member.clientAddress)),
    createCell('code', member.id),
    createCell('number', member.details ? formatInteger(highestIndex - member.details.appliedIndex) : '–'),
  ]));
  if (self?.details) addRateSample(self.details.uptimeSeconds, members);
}

function showWatchers(state) {
  showChangingTable('watchers', state.laggingWatchers.map((watcher) => [
    createCell('code key', watcher.key),
    createCell('code key', watcher.end),
    watcher.isStalled ? createCell('bad', 'stalled') : createCell('', 'catching up'),
    createCell('number', watcher.connectionID),
    createCell('number', formatInteger(watcher.revisionCount)),
  ]), state.laggingCount);
}

async function refreshDashboard() {
  const hasToken = token !== '';
  try {
    const state = await fetchJSON('state');
    getElement('login').hidden = true;
    showContent('version', state.version);
    showSummary(state);
    addLatencySample(state.uptimeSeconds, state);
    showWatchers(state);
  } catch (error) {
    if (!LOGIN_STATUS_CODES.includes(error.statusCode)) throw error;
    getElement('login').hidden = false;
    showContent('login-refusal', error.statusCode === 403
      ? 'This user lacks the root role. Sign in as one that has it, or use `quorate locks` and `quorate du` for your own prefixes.'
      : hasToken ? error.message : '');
  }
  getElement('dashboard').hidden = !getElement('login').hidden;
}

async function refreshPage() {
  try {
    const cluster = await fetchJSON('cluster');
    showCluster(cluster);
    if (cluster.members.length > 0) await refreshDashboard();
    else getElement('dashboard').hidden = getElement('login').hidden = true;
    [verdict, refreshTime] = [cluster.verdict, performance.now()];
    showVerdict();
  } catch (error) {
    // showVerdict marks the page as stale unless a later refresh succeeds.
    console.warn(error);
  }
}

function createContenderLine({ value, lease, notes }) {
  return createElement('div', {}, [value || `lease ${lease}`, ...(notes ?? []).map((note) => `[${note}]`)].join(' '));
}

// createContendersCell has a button that expands the lock with id, if it has more than contenders.
function createContendersCell(id, contenders, totalCount) {
  const lines = contenders.map(createContenderLine);
  if (totalCount > contenders.length) lines.push(createElement('button', { 'data-lock': id }, `Show all ${formatInteger(totalCount)}`));
  return createCell('code key', ...lines);
}

function createLockCells(lock) {
  const holders = lock.holder ? [lock.holder, ...lock.otherHolders] : [];
  const createLines = (getText) => holders.map((holder) => createElement('div', {}, getText(holder)));
  return [
    createCell('code key', lock.name),
    createCell('', lock.kind === 'jobs' ? `jobs, ${formatInteger(lock.waitingItemCount)} waiting` : lock.kind),
    createContendersCell(lock.id, holders, lock.holder ? 1 + lock.otherHolderCount : 0),
    createCell('code', ...createLines((holder) => holder.lease)),
    createCell('number', ...createLines((holder) => holder.token)),
    createContendersCell(lock.id, lock.waiters, lock.waiterCount),
  ];
}

function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(Math.abs(byteCount), 1)) / 10), 3);
  return `${Number((byteCount / 1024 ** exponent).toFixed(1))} ${['B', 'KiB', 'MiB', 'GiB'][exponent]}`;
}

// A measurement scans the store, so it runs only on request.
async function measureUsage(event) {
  event.preventDefault();
  getElement('measure').disabled = true;
  showContent('usage-note', 'Measuring…');
  let tables = {};
  try {
    tables = await fetchJSON(`usage?prefix=${encodeURIComponent(getElement('usage-prefix').value)}`, { method: 'POST', signal: AbortSignal.timeout(USAGE_TIMEOUT_MS) });
    showContent('usage-note', `Measured at ${new Date().toLocaleTimeString()}. Requests are those of this replica; quorate top adds up all replicas.`);
  } catch (error) {
    showContent('usage-note', `The measurement failed: ${error.message}`);
  }
  for (const name of ['user', 'host', 'prefix', 'storage']) {
    showTable(`usage-by-${name}`, (tables[name] ?? []).map((row) => [
      createCell('code key', row.name || '(none)'),
      createCell('number', formatInteger(Math.round(row.count))),
      createCell('number', `${row.isEstimated ? '~' : ''}${formatBytes(row.bytes)}`),
      ...(name === 'storage' ? [createCell('number', formatBytes(row.growthBytesPerSecond))] : []),
    ]));
    getElement(`usage-by-${name}`).closest('section').hidden = false;
  }
  getElement('measure').disabled = false;
}

async function refreshLocks() {
  if (getElement('dashboard').hidden) return;
  try {
    const result = await fetchJSON(`locks?prefix=${encodeURIComponent(getElement('lock-prefix').value)}&expand=${expandedLockID}`);
    showChangingTable('locks', result.locks.map(createLockCells), result.lockCount);
  } catch (error) {
    showTable('locks', []);
    showContent('locks-note', `The locks cannot be read: ${error.message}`);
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
getElement('usage').addEventListener('submit', measureUsage);
getElement('locks').addEventListener('click', ({ target }) => {
  if (!target.dataset.lock) return;
  expandedLockID = target.dataset.lock;
  refreshLocks();
});
setInterval(showVerdict, AGE_INTERVAL_MS);
repeatRefresh(refreshPage, STATE_INTERVAL_MS);
repeatRefresh(refreshLocks, LOCKS_INTERVAL_MS);
