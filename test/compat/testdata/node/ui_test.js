// Usage: node ui_test.js LEADER_URL LEADER_NAME MARKUP
// The cluster has one dead replica, and MARKUP is part of a lock's name and of a stalled watcher's key.
const assert = require('node:assert/strict');
const { execFileSync } = require('node:child_process');
const { test } = require('node:test');
const { chromium } = require('playwright-core');

const [baseURL, leaderName, markup] = process.argv.slice(2);
const key = Buffer.from('load').toString('base64');

async function callAPI(path, request) {
  const response = await fetch(`${baseURL}/v3/${path}`, { method: 'POST', body: JSON.stringify(request) });
  assert.equal(response.status, 200, await response.text());
}

async function runLoad(signal) {
  while (!signal.aborted) {
    await Promise.all([callAPI('kv/put', { key }), callAPI('kv/range', { key }), callAPI('kv/range', { key })]);
  }
}

async function submitLogin(page, user, password) {
  await page.getByLabel('User').fill(user);
  await page.getByLabel('Password').fill(password);
  await page.getByRole('button').click();
}

test('the page shows the cluster and requires the root role', async (context) => {
  const executablePath = execFileSync('sh', ['-c', 'command -v chromium'], { encoding: 'utf8' }).trim();
  const browser = await chromium.launch({ executablePath, args: ['--disable-quic'] });
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1280, height: 900 } });
  const errors = [];
  page.on('pageerror', (error) => errors.push(error.message));
  page.on('console', (message) => message.text().includes('Content Security Policy') && errors.push(message.text()));
  const waitForText = (selector, text) => page.locator(selector).filter({ hasText: text }).first().waitFor();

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
  await waitForText('#locks tr', /^schedulerqueue.*<b>host-1<\/b>\d+2$/);
  assert.equal(await page.locator('img, #locks b').count(), 0);
  await waitForText('#rate-chart li', /Reads [1-9]/);
  await waitForText('#latency-chart li', /Write p99 \d/);
  await page.locator('#rate-chart path[d*="L"]').first().waitFor({ state: 'attached' });
  if (process.env.UI_SCREENSHOT) {
    await waitForText('#rate-chart text', /2[1-9] s ago/);
    await page.screenshot({ path: process.env.UI_SCREENSHOT, fullPage: true });
  }
  stopLoad.abort();
  await load;

  await page.getByLabel('Key prefix').fill('jobs/');
  await page.locator('#locks tr', { hasText: 'scheduler' }).waitFor({ state: 'detached' });

  for (const name of ['root', 'worker']) {
    await callAPI('auth/role/add', { name });
    await callAPI('auth/user/add', { name, password: name });
    await callAPI('auth/user/grant', { user: name, role: name });
  }
  await callAPI('auth/enable', {});
  await page.locator('#dashboard').waitFor({ state: 'hidden' });
  await submitLogin(page, 'root', 'wrong');
  await waitForText('#login-error', 'wrong');
  await submitLogin(page, 'worker', 'worker');
  await waitForText('#status', 'permission denied');
  await submitLogin(page, 'root', 'root');
  await page.locator('#dashboard').waitFor();
  assert.deepEqual(errors, []);
});
