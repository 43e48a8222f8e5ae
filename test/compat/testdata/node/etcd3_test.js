// Usage: node etcd3_test.js HOST:PORT...
const assert = require('node:assert/strict');
const { once } = require('node:events');
const { after, test } = require('node:test');
const { Etcd3, EtcdLockFailedError, SortOrder, SortTarget } = require('etcd3');

const client = new Etcd3({ hosts: process.argv.slice(2) });
after(() => client.close());

test('keys, ranges and namespaces', async () => {
  const namespace = client.namespace('config/');
  await namespace.put('a').value('1');
  await namespace.put('b').value('2');
  assert.equal(await client.get('config/a').string(), '1');
  assert.deepEqual(await namespace.getAll().strings(), { a: '1', b: '2' });
  assert.deepEqual(await namespace.getAll().sort(SortTarget.Key, SortOrder.Descend).limit(1).keys(), ['b']);
  assert.equal((await namespace.put('a').value('3').getPrevious()).value.toString(), '1');
  assert.equal((await namespace.delete().all()).deleted, '2');
});

test('software transactions lose no update', async () => {
  const incrementCounter = () => client.stm({ retries: 100 }).transact(async (transaction) => {
    await transaction.put('counter').value((await transaction.get('counter').number()) + 1);
  });
  await Promise.all(Array.from({ length: 10 }, incrementCounter));
  assert.equal(await client.get('counter').number(), 10);
});

test('a watch sees a leased key come and go', async () => {
  const watcher = await client.watch().prefix('workers/').withPreviousKV().create();
  const [put, deleted] = [once(watcher, 'put'), once(watcher, 'delete')];
  const lease = client.lease(10);
  await lease.put('workers/1').value('idle');
  assert.equal((await put)[0].value.toString(), 'idle');
  assert.equal((await lease.keepaliveOnce()).TTL, '10');
  await lease.revoke();
  assert.equal((await deleted)[1].value.toString(), 'idle');
  await watcher.cancel();
});

test('a lock excludes a second holder', async () => {
  const lock = await client.lock('job').acquire();
  await assert.rejects(client.lock('job').acquire(), EtcdLockFailedError);
  await lock.release();
  assert.equal(await client.lock('job').do(() => 'done'), 'done');
});

test('an election passes to the next candidate', async () => {
  const election = client.election('scheduler');
  const first = await election.campaign('first').wait();
  const second = client.election('scheduler').campaign('second');
  const secondElected = second.wait();
  await second.getCampaignKey();
  const observer = await election.observe();
  assert.equal(observer.leader(), 'first');
  const changed = once(observer, 'change');
  await first.resign();
  await secondElected;
  assert.deepEqual(await changed, ['second']);
  await observer.cancel();
  await second.resign();
});

test('cluster and maintenance calls', async () => {
  assert.equal((await client.cluster.memberList({})).members.length, process.argv.length - 2);
  assert.match((await client.maintenance.status()).version, /^3\.7\./);
});
