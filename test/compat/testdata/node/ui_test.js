// Usage: node ui_test.js LEADER_URL LEADER_NAME MARKUP FOLLOWER_URL WAITER_KEY JOINING_URL LEADER_PID FOLLOWER_PID FOLLOWER_PID
// The cluster has one dead replica, and MARKUP is part of a lock's name and of a stalled watcher's key.
const assert = require('node:assert/strict');
const { test } = require('node:test');
const { openPage } = require('./page.js');

const [baseURL, leaderName, markup, followerURL, waiterKey, joiningURL, ...processIDs] = process.argv.slice(2);
const [leaderPID, ...followerPIDs] = processIDs.map(Number);
const key = Buffer.from(`${markup}/load`).toString('base64');

// Reads go to another replica than the page's, whose rates cover the cluster.
async function callAPI(path, request, url = followerURL) {
  const response = await fetch(`${url}/v3/${path}`, { method: 'POST', body: JSON.stringify(request) });
  assert.equal(response.status, 200, await response.text());
}

async function runLoad(signal) {
  while (!signal.aborted) {
    await Promise.all([callAPI('kv/put', { key }, baseURL), callAPI('kv/range', { key }), callAPI('kv/range', { key })]);
  }
}

async function submitLogin(page, user, password) {
  await page.getByLabel('User').fill(user);
  await page.getByLabel('Password').fill(password);
  await page.getByRole('button', { name: 'Sign in' }).click();
}

test('the page shows the cluster and requires the root role', async (context) => {
  const { page, waitForText } = await openPage(context);

  const stopLoad = new AbortController();
  context.after(() => stopLoad.abort());
  const load = runLoad(stopLoad.signal);
  await page.goto(`${baseURL}/ui`);
  await waitForText('#watchers tr', markup);
  await waitForText('#watchers tr', 'stalled');
  await waitForText('#members tr', new RegExp(`^${leaderName}leader`));
  await waitForText('#members tr', 'unreachable');
  assert.equal(await page.locator('#members tr').count(), 5);
  await waitForText('#locks tr', markup);
  await waitForText('#locks tr', /^schedulerqueue<b>host-1<\/b>.*<b>host-2<\/b><b>host-3<\/b>$/);
  assert.equal(await page.locator('img, #locks b').count(), 0);
  await waitForText('#rate-chart li', /Reads [1-9]/);
  await waitForText('#latency-chart li', /Write p99 \d/);
  await page.locator('#rate-chart path[d*="L"]').first().waitFor({ state: 'attached' });
  if (process.env.UI_SCREENSHOT) {
    await waitForText('#rate-chart text', /2[1-9] s ago/);
    await page.screenshot({ path: process.env.UI_SCREENSHOT, fullPage: true });
  }
  await page.getByRole('button', { name: 'Measure' }).click();
  await waitForText('#usage-by-prefix tr', `${markup}/`);
  await waitForText('#usage-by-host tr', /^127\./);
  await waitForText('#usage-by-storage tr', /^config\/11 MiB/);
  assert.equal(await page.locator('img').count(), 0);
  stopLoad.abort();
  await load;

  await waitForText('#health.warning', /degraded.*tolerates 1 more failure/s);

  const waitForRefreshes = async () => {
    for (let count = 0; count < 2; count++) await page.waitForResponse(/ui\/locks/);
  };
  await page.locator('#members a').first().focus();
  await waitForRefreshes();
  assert.equal(await page.evaluate(() => document.activeElement.tagName), 'A');
  for (const cell of [page.locator('#members td').nth(4), page.locator('#locks td').nth(3)]) {
    await cell.selectText();
    await waitForRefreshes();
    assert.equal(await page.evaluate(() => getSelection().toString()), await cell.textContent());
  }
  await page.evaluate(() => getSelection().removeAllRanges());

  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  assert.ok((await page.locator('#members tr').first().boundingBox()).height < 40, 'a row of the members wraps');
  if (process.env.UI_SCREENSHOT) await page.screenshot({ path: `${process.env.UI_SCREENSHOT}.phone.png`, fullPage: true });

  await page.getByLabel('Key prefix').fill('jobs/');
  await page.locator('#locks tr', { hasText: 'scheduler' }).waitFor({ state: 'detached' });
  await page.getByLabel('Key prefix').fill(waiterKey);
  await waitForText('#locks tr', /^schedulerqueue<b>host-1/);

  // More locks than the page shows have a longer queue than the lock whose name is their prefix.
  for (let lease = 1; lease <= 9; lease++) {
    await callAPI('lease/grant', { ID: lease, TTL: 600 });
    const names = Array.from({ length: 60 }, (_, index) => (index ? `queue-${index}` : 'queue')).slice(lease === 9 ? 1 : 0);
    await callAPI('kv/txn', { success: names.map((name) => ({ request_put: { key: btoa(`${name}/${lease}`), lease } })) });
  }
  await page.getByLabel('Key prefix').fill('queue');
  await waitForText('#locks tr:first-child', /^queuequeue.*lease 8$/);
  await page.getByRole('button', { name: 'Show all 8' }).first().click();
  await waitForText('#locks tr', /lease 9$/);

  for (const name of ['root', 'worker']) {
    await callAPI('auth/role/add', { name });
    await callAPI('auth/user/add', { name, password: name });
    await callAPI('auth/user/grant', { user: name, role: name });
  }
  await callAPI('auth/enable', {});
  await page.locator('#dashboard').waitFor({ state: 'hidden' });
  assert.equal((await fetch(`${baseURL}/ui/usage`, { method: 'POST' })).status, 400);
  await submitLogin(page, 'root', 'wrong');
  await waitForText('#login-error', 'wrong');
  await submitLogin(page, 'worker', 'worker');
  await waitForText('#login-refusal', 'lacks the root role');
  await submitLogin(page, 'root', 'root');
  await page.locator('#dashboard').waitFor();
});

test('the page of a frozen replica shows the age of its data', async (context) => {
  const { page, waitForText } = await openPage(context);
  const getRowColor = () => page.locator('#members .good').first().evaluate((cell) => getComputedStyle(cell).color);
  await page.goto(`${baseURL}/ui`);
  const servingColor = await getRowColor();
  process.kill(leaderPID, 'SIGSTOP');
  await waitForText('#health', /unknown.*The data is [4-9] s old/s);
  assert.notEqual(await getRowColor(), servingColor);
  process.kill(leaderPID, 'SIGCONT');
  await waitForText('#health', /degraded.*tolerates 1 more failure/s);
});

test('the page names the action without a quorum or a login', async (context) => {
  const { page, waitForText } = await openPage(context);
  await page.goto(`${baseURL}/ui`);
  process.kill(followerPIDs[0], 'SIGKILL');
  await waitForText('#health.warning', 'tolerates no further failure');
  await page.locator('#login-unavailable').waitFor({ state: 'hidden' });
  process.kill(followerPIDs[1], 'SIGKILL');
  await waitForText('#health.bad', /unavailable.*only 2 of 5 voters are reachable; a majority needs 1 more/s);
  await waitForText('#problems li', /unreachableAction: start the replica/);
  await page.locator('#login-unavailable').waitFor();
  await page.goto(`${joiningURL}/ui`);
  await waitForText('#health.bad', /is waiting to join a cluster.*quorate member add/s);
});
