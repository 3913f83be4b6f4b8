// A shop behind the middleware, in Express: see idempotency_test.go. In Express 4 the body's parser comes first, and in Express 5 second.
import {EventEmitter, once} from 'node:events';
import {stat} from 'node:fs';
import {connect, createServer} from 'node:net';
import {pipeline, Readable} from 'node:stream';
import {setTimeout as sleep} from 'node:timers/promises';
import {Client, idempotency} from 'verdict-client';

const [name, port] = process.argv.slice(2);
const {default: express} = await import(name);
const app = express().disable('x-powered-by');
const bank = async order => (await fetch(`${process.env.BANK}?order=${order}`)).text();
const echo = createServer(socket => socket.pipe(socket)).listen(0, '127.0.0.1');
await once(echo, 'listening');
const pooled = connect(echo.address().port, '127.0.0.1');
const hangUpOf = ({socket}) => socket.closed || new Promise(resolve => socket.once('close', resolve));
const overdue = []; // one timer serves them all
setInterval(() => overdue.splice(0).forEach(answer => answer()), 10);
let requests = 0;
app.use((req, res, next) => {
  res.set('x-request', `${++requests}`);
  if (req.get('session')) res.append('set-cookie', req.get('session'));
  const timeOut = () => (res.headersSent ? req.query.by && res.end() : res.status(Number(req.query.status ?? 503)).send('timed out'));
  const timers = {timer: () => setTimeout(timeOut), immediate: () => setImmediate(timeOut), sweep: () => overdue.push(timeOut), log: () => stat('.', timeOut)};
  if (req.query.timeout) bank(req.query.timeout).then(timers[req.query.by] ?? timeOut);
  if (req.query.log) res.once('close', () => bank(req.query.log));
  if (req.query.compress) { // which has the listeners of drain listen to a stream of its own
    const {on} = res;
    const own = new EventEmitter();
    res.on = (event, listener) => (event === 'drain' ? own.on(event, listener) : on.call(res, event, listener));
    res.write = new Proxy(res.write, {apply: (...call) => (Reflect.apply(...call), true)});
  }
  next();
});
const keyed = idempotency(new Client(), 'keys/', req => req.get('customer'));
const parse = express.raw({type: () => true, limit: '20mb'});
const lookUp = (req, res, next) => (req.query.lookup ? Promise.all([bank(req.query.lookup), hangUpOf(req)]).then(() => sleep(20)).then(next) : next());
app.use('/inner', keyed, (req, res, next) => { // as connect-timeout does on one route
  bank(req.query.inner).then(() => setTimeout(() => (req.query.by ? res.status(504).end() : ((req.timedout = true), next({status: 503})))));
  next();
});
app.use('/late', keyed, lookUp, parse);
app.use(name === 'express4' ? [parse, keyed, keyed] : [keyed, keyed, parse]);
app.all('/:how', async (req, res, next) => {
  const {how} = req.params;
  if (how === 'begun') res.write('half');
  const run = await bank(req.query.order);
  if (req.query.outlast) await hangUpOf(req).then?.(() => sleep(20));
  const body = Buffer.concat([Buffer.from(run), Buffer.isBuffer(req.body) ? req.body : Buffer.alloc(0)]);
  if (res.headersSent) return;
  if (how === 'crash') return next(new Error('crash'));
  const headers = {'x-run': run, 'set-cookie': ['a=1', 'b=2'], 'content-type': 'application/octet-stream'};
  if (how === 'break') return res.writeHead(201, headers).write(body, () => next(new Error('break')));
  if (how === 'stream') return Readable.from([body, body, body]).pipe(res.writeHead(201, headers));
  if (how === 'cut') return res.writeHead(201, {...headers, 'content-length': 1000}).end(body);
  if (how === 'batch') {
    for (let i = 0; i < 100; i++) await sleep(2, res.write(Buffer.alloc(10_000)));
    return bank(`${req.query.order}-end`).then(() => res.end());
  }
  if (how === 'piped') { // tells the bank of ORDER-half and ORDER-end as its source is read, and of ORDER-done after a pipeline
    async function* parts() {
      for (let i = 0; i < 20; i++) {
        if (i === 10) await bank(`${req.query.order}-half`).then(() => hangUpOf(req));
        yield await sleep(2, 'p'.repeat(Number(req.query.size)));
      }
      await bank(`${req.query.order}-end`);
    }
    if (req.query.through === 'pipe') return Readable.from(parts()).pipe(res);
    return pipeline(req.query.through === 'generator' ? parts : Readable.from(parts()), res, error => error || bank(`${req.query.order}-done`));
  }
  if (how === 'afterthought') return res.status(201).set(headers).send(body), next(new Error('afterthought'));
  if (how === 'trailer') return res.writeHead(201, {trailer: 'outcome'}).write(body), res.addTrailers({outcome: 'declined'}), res.end();
  if (how === 'pooled') return pooled.once('data', () => res.status(503).send('not charged')).write('?');
  if (how === 'queued') return pooled.once('data', () => process.nextTick(() => res.status(402).send('declined'))).write('?');
  if (how === 'delayed') return pooled.once('data', () => setTimeout(() => res.status(201).send('paid'))).write('?');
  if (how === 'endless') return pipeline(Readable.from((async function* () { for (;;) yield 'row'; })()), res, () => bank(`${req.query.order}-closed`));
  if (how === 'drained') {
    for (let i = 0; i < 100; i++) if (!res.write(Buffer.alloc(10_000))) await once(res, 'drain');
    return bank(`${req.query.order}-end`).then(() => res.end());
  }
  if (how === 'stepped') {
    let steps = 0;
    const step = i => {
      steps++;
      if (i === 20) return bank(`${req.query.order}-${steps}`).then(() => res.end());
      if (res.write(Buffer.alloc(10_000))) return step(i + 1);
      res.on('drain', function next() {
        res.off('drain', next);
        step(i + 1);
      });
    };
    return step(0);
  }
  if (how === 'cookie') return res.append('set-cookie', 'a=1').end();
  if (how === 'file') return res.sendFile(process.argv[1], {dotfiles: 'allow'});
  if (how === 'pipeline') return pipeline(new Readable({read() { this.destroy(new Error('broken')); }}), res, () => {});
  res.status(Number(how) || 201).set(headers).send(body);
});
app.listen(Number(port), '127.0.0.1');
