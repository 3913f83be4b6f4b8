// Makes the calls that the conformance suite asks for: see driver_test.go.
import {execFile, execFileSync} from 'node:child_process';
import {createInterface} from 'node:readline';
import {promisify} from 'node:util';
import * as verdict from 'verdict-client';

const client = new verdict.Client();
const calls = new Map();

function say(number, results) {
  const words = results.map(([kind, ...fields]) => [kind, ...fields.map(f => (Buffer.isBuffer(f) ? f : Buffer.from(`${f}`)).toString('hex'))]);
  process.stdout.write(`${[number, ...words].join('\t')}\n`);
}

function describe(result) {
  if (Buffer.isBuffer(result)) return ['value', result];
  if (result === 'end') return [result];
  if (Array.isArray(result)) return result;
  if ('winner' in result) return ['listed', result.slot, result.value, result.winner, result.key, result.at.getTime()];
  if ('won' in result) return [result.won ? 'won' : 'lost', result.value];
  if ('ran' in result) return [result.ran ? 'ran' : 'replayed', result.value, result.fence];
  if (result instanceof verdict.ResultLostError) return ['ResultLost', result.fence];
  if (result instanceof verdict.AbandonError) return ['Abandoned'];
  if (result instanceof verdict.NotRecordedError) return ['NotRecorded', result.fence, result.value ?? ''];
  if (result instanceof verdict.FailedError) return ['Failed', result.reason, result.fence];
  return [result.name.replace(/Error$/, ''), result.key ?? result.fence ?? result.message];
}

async function act(number, name, fence) {
  const ending = new Promise(resolve => (calls.get(number).end = resolve));
  say(number, [['running', fence]]);
  const [how, value] = await ending;
  const results = {return: value, nothing: undefined, object: {receipt: 7}, surrogate: '\ud800'};
  if (`${how}` in results) return results[how];
  if (`${how}` === 'wait in vain') return client.wait('never', {timeout: 1000});
  if (`${how}` === 'fail unprintably') throw Object.assign(new verdict.FinalFailureError(), {message: Object.create(null)});
  if (`${how}` === "lose a step's result") await client.once(`${name}/step`, '', () => Buffer.alloc(65_001));
  if (`${how}` === 'run') return (await promisify(execFile)('sh', ['-c', `${value}`])).stdout;
  if (`${how}` === 'run and block') return execFileSync('sh', ['-c', `${value}`]);
  const error = {
    'abandon': new verdict.AbandonError(),
    'fail': new verdict.FinalFailureError(`${value}`),
    'release': new verdict.NothingHappenedError(`${value}`),
    'time out': new DOMException('', 'TimeoutError'),
    'cancel': AbortSignal.abort().reason,
    'interrupt': Object.assign(new Error(), {code: 'ECONNABORTED'}),
    'no answer': new verdict.UnavailableError('the client is closed'),
  }[how] ?? new Error(`${value}`);
  if (`${value}` === 'nested') await client.once(`${name}/step`, '', () => Promise.reject(error));
  if (`${value}` === 'wrapped') throw new Error('no payment', {cause: error});
  throw `${value}` === 'among others' ? new AggregateError([new Error(), error], 'no payment') : error;
}

async function list(prefix, options) {
  const all = ['end'];
  for await (const decision of client.list(prefix, options)) all.push(decision);
  return all;
}

async function follow(updates, last) {
  let events = [];
  let until = Infinity;
  for await (const {decisions, retired, conflicts, cursor, complete} of updates) {
    events = events.concat(decisions, retired.map(({prefix}) => ['retired', prefix]), conflicts.map(slot => ['conflict', slot]));
    until = decisions.find(({slot}) => slot === last)?.at ?? until;
    if (!last || complete > until) return [['cursor', cursor], ...events];
  }
}

async function callChain(chain, options, [op, a, b, c]) {
  const entries = all => [['entries', ...all.flatMap(({number, value}) => [number, value])]];
  if (`${op}` === 'append') return [['number', await chain.append(a, {...options, key: `${b}`, after: c.length ? Number(c) : undefined})]];
  if (`${op}` === 'trim') return [['number', await chain.trim(Number(a), options)]];
  if (`${op}` === 'head') return entries([await chain.head(options)]);
  if (`${op}` === 'read') return entries(await chain.read(Number(a), {...options, limit: Number(b)}));
  const all = [];
  for await (const entry of chain.follow(Number(a))) if (all.push(entry) === Number(b)) return entries(all);
}

async function callElection(number, election, options, [op, a, b]) {
  const leaders = all => [['leaders', ...all.flatMap(({term, held, holder}) => [term, held, holder])]];
  if (`${op}` === 'leader') return leaders([await election.leader(options)]);
  if (`${op}` === 'observe') {
    const all = [];
    for await (const leader of election.observe()) if (all.push(leader) === Number(a)) return leaders(all);
  }
  const term = await election.campaign(`${a}`, {...options, lease: Number(b)});
  const resigning = new Promise(resolve => (calls.get(number).end = () => resolve(term.resign())));
  const over = new Promise(resolve => term.signal.addEventListener('abort', () => setImmediate(resolve)));
  say(number, [['running', term.number]]);
  await Promise.race([resigning, over]);
  return [['over', term.held]];
}

function invoke(number, op, options, args) {
  switch (op) {
    case 'propose':
      return client.propose(`${args[0]}`, args[1], {...options, key: `${args[2]}`});
    case 'proposeMany':
      return client.proposeMany(args.flatMap((slot, i) => (i % 2 ? [] : {slot: `${slot}`, value: args[i + 1]})), options);
    case 'readMany':
      return client.readMany(args.map(String), options);
    case 'list':
      return list(`${args[0]}`, {...options, since: new Date(Number(args[1]))});
    case 'retired':
      return client.listPage(`${args[0]}`, options).then(page => [['retired', ...page.retired.map(({prefix}) => prefix)]]);
    case 'watch':
      return follow(client.watch(`${args[0]}`, {...options, cursor: `${args[1]}`, fromNow: args[2].length > 0}), `${args[3]}`);
    case 'claim':
      return client.claim(`${args[0]}`, args.slice(2).map(String), {...options, key: `${args[1]}`}).then(r => [[r.won ? 'won' : 'lost', r.name, r.owner]]);
    case 'holder':
      return client.holder(`${args[0]}`, options).then(Buffer.from);
    case 'chain':
      return callChain(client.chain(`${args[0]}`), options, args.slice(1));
    case 'election':
      return callElection(number, client.election(`${args[0]}`), options, args.slice(1));
    case 'once':
    case 'onceNow':
      return client.once(`${args[0]}`, args[1], fence => act(number, args[0], fence), {
        ...options, takeOver: Number(args[2]) || undefined, takeOverAfter: args[3] && Number(args[3]), wait: op === 'once',
      });
    default:
      return client[op](`${args[0]}`, options);
  }
}

createInterface({input: process.stdin}).on('line', async line => {
  const [number, op, timeout, ...words] = line.split('\t');
  const args = words.map(word => Buffer.from(word, 'hex'));
  if (op === 'end') return calls.get(number).end(args);
  if (op === 'close') {
    await client.close();
    return say(number, [['closed']]);
  }
  if (op === 'cancel') return calls.get(number).abort.abort();
  const abort = new AbortController();
  calls.set(number, {abort});
  const result = await invoke(number, op, {timeout: Number(timeout), signal: abort.signal}, args).catch(error => error);
  calls.delete(number);
  say(number, (Array.isArray(result) ? result : [result]).map(describe));
});
