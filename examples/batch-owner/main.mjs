// The same in Node.
//
//	node examples/batch-owner/main.mjs 2027-01-04 worker-b
import {randomUUID} from 'node:crypto';
import {Client} from 'verdict-client';

// The key names this one attempt. With the worker's name for a key, two runs of one worker would both settle.
const [batch, worker, key = randomUUID()] = process.argv.slice(2);
if (!worker) throw new Error('usage: main.mjs BATCH WORKER [KEY of an attempt to resume]');
console.error('if this run fails, resume it with the key', key);

const {value, won} = await new Client().propose(`batch/${batch}/owner`, worker, {key});
console.log(won ? `${worker} settles batch ${batch}` : `${worker} leaves batch ${batch} to ${value}`);
