// Usage: node ui_partition_test.js CERTIFICATE_DIRECTORY URL LINK...
// Isolating the bridge ports LINK separates the replicas from each other, but not from the browser.
const { execFileSync } = require('node:child_process');
const { test } = require('node:test');
const { openPage } = require('./page.js');

const [directory, origin, ...links] = process.argv.slice(2);
const setIsolation = (value) => links.forEach((link) => execFileSync('bridge', ['link', 'set', 'dev', link, 'isolated', value]));

test('the page works with a client certificate and follows a partition', async (context) => {
  const clientCertificates = [{ origin, certPath: `${directory}/root-client.crt`, keyPath: `${directory}/root-client.key` }];
  const { page, waitForText } = await openPage(context, { clientCertificates, ignoreHTTPSErrors: true });
  await page.goto(origin);
  await waitForText('#health.good', /healthy.*tolerates 2 more failures/s);
  await page.locator('#dashboard').waitFor();
  setIsolation('on');
  await waitForText('#health.bad', /quorate-1, quorate-2, quorate-3, quorate-4: unreachable.*repair its network/s);
  await waitForText('#locks-note', 'The locks cannot be read');
  setIsolation('off');
  await waitForText('#health.good', 'healthy');
});
