// Uses the Coordination service through stubs that are generated from its .proto, without a package of Quorate.
// Usage: node coordination_test.js ENDPOINT
const assert = require('node:assert/strict');
const path = require('node:path');
const { promisify } = require('node:util');
const grpc = require('@grpc/grpc-js');
const protoLoader = require('@grpc/proto-loader');

const endpoint = process.argv[2];
const protoPath = path.join(__dirname, '../../../../api/coordinationpb/coordination.proto');
const { Coordination } = grpc.loadPackageDefinition(protoLoader.loadSync(protoPath, { longs: String, enums: String })).quorate.v1;
const stub = new Coordination(endpoint, grpc.credentials.createInsecure());
const call = (method, request) => promisify(stub[method]).call(stub, request);
const encode = (text) => Buffer.from(text);

async function postJSON(route, request) {
  const response = await fetch(`http://${endpoint}/v3/${route}`, { method: 'POST', body: JSON.stringify(request) });
  return response.json();
}

async function grantLease() {
  return (await postJSON('lease/grant', { TTL: 60 })).ID;
}

async function testJobRunsUnderSemaphore() {
  const lease = await grantLease();
  const { contender: worker } = await call('Claim', { name: encode('node/jobs'), lease });
  assert.equal(worker.state, 'CONTENDER_STATE_WAITING');
  const grant = call('Wait', worker);
  await call('Submit', { name: encode('node/jobs'), items: [{ id: encode('1'), value: encode('frame') }] });
  const { job } = await grant;
  assert.equal(String(job.item.value), 'frame');

  const request = { name: encode('node/licences'), share: { capacity: 3, weight: 2 } };
  const { contender: licence } = await call('Acquire', { ...request, lease });
  const { contender: waiter } = await call('Acquire', { ...request, lease: await grantLease() });
  assert.deepEqual([licence.state, waiter.state], ['CONTENDER_STATE_GRANTED', 'CONTENDER_STATE_WAITING']);

  const operations = [{ requestPut: { key: encode('node/result'), value: encode('done') } }];
  const completion = { ...worker, itemRevision: job.itemRevision, operations, fences: [licence] };
  await call('Complete', completion);
  await assert.rejects(call('Complete', completion), { code: grpc.status.FAILED_PRECONDITION });
  const { kvs: [result] } = await postJSON('kv/range', { key: btoa('node/result') });
  assert.deepEqual([atob(result.value), result.version], ['done', '1']);
  await call('Release', licence);
  await call('Wait', waiter);
}

async function testBarrierAndCounter() {
  const arrive = (participant) => call('Arrive', { name: encode('node/barrier'), participant: encode(participant), participantCount: 2 });
  assert.ok(!(await arrive('a')).isOpen);
  assert.ok((await arrive('b')).isOpen);
  await call('Add', { key: encode('node/counter'), delta: 2 });
  assert.equal((await call('Add', { key: encode('node/counter'), delta: 3 })).value, '5');
}

Promise.all([testJobRunsUnderSemaphore(), testBarrierAndCounter()]).finally(() => stub.close());
