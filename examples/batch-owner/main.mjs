// The same in Node, with nothing but fetch.
//
//	node examples/batch-owner/main.mjs 2027-01-04 worker-b
import {randomUUID} from 'node:crypto';
import {setTimeout as sleep} from 'node:timers/promises';

const endpoints = (process.env.VERDICT_ENDPOINTS || '127.0.0.1:7400').split(',');

// propose goes round the nodes, always with the same key, until one has the decision.
async function propose(slot, value, key) {
  for (let attempt = 0; attempt < 30; attempt++) {
    let status, body;
    try {
      const response = await fetch(`http://${endpoints[attempt % endpoints.length]}/v1/slots/${encodeURIComponent(slot)}`, {
        method: 'PUT', body: value, headers: {'Idempotency-Key': key}, signal: AbortSignal.timeout(3000),
      });
      [status, body] = [response.status, await response.text()];
    } catch {
      // No answer. The proposal may have won all the same, and the key will tell.
    }
    if (status === 200 || status === 201) return {decided: body, won: status === 201};
    if (status < 500 && status !== 429) throw new Error(body);
    await sleep(50 * attempt);
  }
  throw new Error(`the proposal for ${slot} may still win: ask again with the key ${key}`);
}

// The key names this one attempt. With the worker's name for a key, two runs of one worker would both settle.
const [batch, worker, key = randomUUID()] = process.argv.slice(2);
if (!worker) throw new Error('usage: main.mjs BATCH WORKER [KEY of an attempt to resume]');
console.error('if this run fails, resume it with the key', key);
const {decided, won} = await propose(`batch/${batch}/owner`, worker, key);
console.log(won ? `${worker} settles batch ${batch}` : `${worker} leaves batch ${batch} to ${decided}`);
