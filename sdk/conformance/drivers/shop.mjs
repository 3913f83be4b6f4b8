// A shop behind the middleware, in Express: see idempotency_test.go. In Express 4 the body's parser comes first, and in Express 5 second.
import {once} from 'node:events';
import {pipeline, Readable} from 'node:stream';
import {Client, idempotency} from 'verdict-client';

const [name, port] = process.argv.slice(2);
const {default: express} = await import(name);
const app = express().disable('x-powered-by');
let requests = 0;
app.use((req, res, next) => {
  res.set('x-request', `${++requests}`);
  if (req.get('session')) res.append('set-cookie', req.get('session'));
  next();
});
const both = [idempotency(new Client(), 'keys/', req => req.get('customer')), express.raw({type: () => true, limit: '20mb'})];
app.use(name === 'express4' ? both.reverse() : both);
app.all('/:how', async (req, res, next) => {
  const {how} = req.params;
  const run = await (await fetch(`${process.env.BANK}?order=${req.query.order}`)).text();
  if (req.query.outlast && !res.destroyed) await once(res, 'close');
  const body = Buffer.concat([Buffer.from(run), Buffer.isBuffer(req.body) ? req.body : Buffer.alloc(0)]);
  if (how === 'crash') return next(new Error('crash'));
  const headers = {'x-run': run, 'set-cookie': ['a=1', 'b=2'], 'content-type': 'application/octet-stream'};
  if (how === 'break') return res.writeHead(201, headers).write(body, () => next(new Error('break')));
  if (how === 'stream') return Readable.from([body, body, body]).pipe(res.writeHead(201, headers));
  if (how === 'cookie') return res.append('set-cookie', 'a=1').end();
  if (how === 'file') return res.sendFile(process.argv[1], {dotfiles: 'allow'});
  if (how === 'pipeline') return pipeline(Readable.from([body]), res, () => {});
  res.status(Number(how)).set(headers).send(body);
});
app.listen(Number(port), '127.0.0.1');
