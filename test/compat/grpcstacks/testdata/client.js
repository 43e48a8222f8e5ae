// Checks the test server with @grpc/grpc-js. Arguments: address [certificate path].
const assert = require('node:assert/strict');
const { randomBytes } = require('node:crypto');
const { once } = require('node:events');
const { readFileSync } = require('node:fs');
const grpc = require('@grpc/grpc-js');

const [address, certificatePath] = process.argv.slice(2);
const credentials = certificatePath ? grpc.credentials.createSsl(readFileSync(certificatePath)) : grpc.credentials.createInsecure();
// Node.js does not accept an IP address as a TLS server name; the certificate also names example.com.
const options = { 'grpc.max_receive_message_length': -1, 'grpc.enable_http_proxy': 0, 'grpc.ssl_target_name_override': 'example.com' };
const plainClient = new grpc.Client(address, credentials, options);
const gzipClient = new grpc.Client(address, credentials, { ...options, 'grpc.default_compression_algorithm': grpc.compressionAlgorithms.gzip });
const keepBytes = (bytes) => bytes;

function callMethod(name, request, { client = plainClient, metadata = new grpc.Metadata(), timeoutMs = 30000 } = {}) {
  return new Promise((resolve, reject) => {
    client.makeUnaryRequest(`/test/${name}`, keepBytes, keepBytes, Buffer.from(request), metadata, { deadline: Date.now() + timeoutMs },
      (error, response) => (error ? reject(error) : resolve(response)));
  });
}

async function openStream() {
  const stream = plainClient.makeBidiStreamRequest('/test/Stream', keepBytes, keepBytes);
  stream.write(Buffer.from('first'));
  assert.equal(String((await once(stream, 'data'))[0]), 'first');
  return stream;
}

async function runChecks() {
  const payloads = [0, 1, 16379, 16380, 65531, 3 << 20].map((size) => randomBytes(size));
  for (const payload of payloads) {
    assert.deepEqual(await callMethod('Echo', payload), payload);
    assert.deepEqual(await callMethod('Echo', payload, { client: gzipClient }), payload);
  }
  const echoStream = plainClient.makeBidiStreamRequest('/test/Stream', keepBytes, keepBytes);
  payloads.forEach((payload) => echoStream.write(payload));
  echoStream.end();
  assert.deepEqual(await echoStream.toArray(), payloads);

  const requests = Array.from({ length: 500 }, (_, index) => randomBytes(index * 50));
  assert.deepEqual(await Promise.all(requests.map((request) => callMethod('Echo', request))), requests);

  const metadata = new grpc.Metadata();
  metadata.set('token', 'value');
  metadata.set('key-bin', Buffer.from([0, 255]));
  assert.equal(String(await callMethod('GetMetadata', 'token', { metadata })), 'value');
  assert.deepEqual(await callMethod('GetMetadata', 'key-bin', { metadata }), Buffer.from([0, 255]));

  await assert.rejects(callMethod('Fail', '100% é'), { code: grpc.status.NOT_FOUND, details: '100% é' });
  await assert.rejects(callMethod('Absent', ''), { code: grpc.status.UNIMPLEMENTED });
  await assert.rejects(callMethod('Echo', Buffer.alloc(5 << 20)), { code: grpc.status.RESOURCE_EXHAUSTED });
  await assert.rejects(callMethod('Ignore', '', { timeoutMs: 500 }), { code: grpc.status.DEADLINE_EXCEEDED });

  const canceledStream = await openStream();
  const cancellation = once(canceledStream, 'error');
  canceledStream.cancel();
  assert.equal((await cancellation)[0].code, grpc.status.CANCELLED);
  while (String(await callMethod('CountStreams', '')) !== '0');

  const shutdown = once(await openStream(), 'error');
  await callMethod('ShutDown', '');
  assert.equal((await shutdown)[0].code, grpc.status.UNAVAILABLE);
  plainClient.close();
  gzipClient.close();
  console.log('passed');
}

runChecks();
