// Express middleware that runs a handler at most once for each Idempotency-Key. docs/once.md has the rules.
import {createHash} from 'node:crypto';
import type {IncomingMessage, OutgoingHttpHeaders, ServerResponse} from 'node:http';
import {unescape} from 'node:querystring';

import {followRequests, isInHandler, mayBeOuter, runHandler} from './answerer.js';
import type {Client} from './client.js';
import {InProgressError, MismatchError, NothingHappenedError, ReleasedError, RetiredError, SealedError, UnfinishedError} from './errors.js';
import {keepBody, keepResponse} from './hangup.js';
import {MAX_BODY} from './once.js';

const MAX_REQUEST = 16 << 20;
const KEY = /^("?)([!#-+\--~]{1,255})\1$/; // it has no comma, since repeated headers are joined with one
const BOUNDARY = /^multipart\/.*;\s*boundary="?([^";]{1,256})(?:[";]|$)/i;
const UNSTORED = ['connection', 'content-length', 'date', 'keep-alive', 'trailer', 'transfer-encoding'];

/** The name for which a request is being served. It would meet its own claim if it passed the middleware again. */
const serving = new WeakMap<IncomingMessage, string>();

type Request = IncomingMessage & {originalUrl?: string; body?: unknown};
type Customer = string | null | undefined;

/**
 * Gives every retry the first response, and keeps its records under a prefix such as `payments/keys/`. `customer` names the authenticated
 * caller of a request, or returns nothing to refuse it. A replay does not reach the handler, so it must not take a caller's word.
 */
export function idempotency<R extends Request>(
  client: Client, prefix: string, customer: (request: R) => Customer | Promise<Customer>,
): (request: R, response: ServerResponse, next: (error?: unknown) => void) => void {
  if (typeof prefix !== 'string' || !prefix || typeof customer !== 'function') {
    throw new TypeError('give a client, a prefix, and a function that names the customer of a request');
  }
  followRequests();
  async function serve(req: R, res: ServerResponse, next: () => void): Promise<void> {
    const key = KEY.exec(`${req.headers['idempotency-key']}`)?.[2];
    if (!key) return send(res, problem(400, 'Send one Idempotency-Key of 1 to 255 visible ASCII characters, without commas or quotes inside.'));
    const who = (await customer(req)) ?? '';
    if (typeof who !== 'string') throw new TypeError(`name the customer by a string, not by this ${typeof who}`); // all objects print alike
    if (!who) return send(res, problem(403, 'A request with an Idempotency-Key must be authenticated.'));
    const name = `${prefix}${hash(who)}/${hash(key)}`;
    if (serving.get(req) === name) return next();
    // After a hang-up, a parser would find no body. And an outer timeout may have answered.
    const isTooLate = (): boolean => (!req.readableEnded && !req.socket.readable) || res.headersSent;
    if (isTooLate()) return;
    const body = await bodyOf(req);
    if (!body || body.length > MAX_REQUEST) return send(res, problem(413, 'The body is too large for a request with an Idempotency-Key.'));
    let release: (() => void) | undefined;
    const claim = ([request, ...others]: Buffer[]): Promise<{value: Buffer}> => client.once(name, request!, () => new Promise(store => {
      if (isTooLate()) throw new NothingHappenedError('the caller has hung up, or has been answered');
      serving.set(req, name);
      keepBody(req);
      release = holdBack(req, res, store);
      runHandler(res, next);
    }), {wait: false}).catch(error => (error instanceof MismatchError && others.length ? claim(others) : Promise.reject(error)));
    try {
      const {value} = await claim(await formsOf(client, name, req, body));
      if (!release && !res.headersSent) send(res.setHeader('idempotent-replayed', 'true'), value);
    } catch (error) {
      if (release) console.error(`the response of ${name} may not be stored, so its retries may get 409: ${error}`);
      else if (!(error instanceof ReleasedError)) send(res, refusal(name, error));
    }
    serving.delete(req);
    release?.();
  }
  return (req, res, next) => {
    if (req.headers['idempotency-key'] === undefined || ['GET', 'HEAD', 'OPTIONS'].includes(req.method!)) next();
    else serve(req, res, next).catch(error => next(error || new Error('the customer cannot be named')));
  };
}

const hash = (text: string): string => createHash('sha256').update(text).digest('hex').slice(0, 32);

function refusal(name: string, error: unknown): Buffer {
  if (error instanceof InProgressError) return problem(409, 'A request with this Idempotency-Key is in progress. Retry with the same key.');
  if (error instanceof MismatchError) return problem(422, 'This Idempotency-Key belongs to another request.');
  if (error instanceof SealedError || error instanceof RetiredError || error instanceof UnfinishedError) {
    return problem(410, 'This Idempotency-Key can no longer be used. An earlier request with it may have been carried out.');
  }
  console.error(`the Idempotency-Key of ${name} cannot be checked: ${error}`);
  return problem(503, 'The Idempotency-Key cannot be checked just now. Retry with the same key.');
}

/** Returns the body, and leaves it for the handler, or returns nothing if it is too large. After a parser, it returns what that has made of it. */
async function bodyOf(req: Request): Promise<Buffer | undefined> {
  if (req.readableEnded) {
    if (req.body === undefined || /^multipart\//i.test(req.headers['content-type'] ?? '')) {
      throw new Error('the body has been read, and is not in req.body; put the idempotency middleware before whatever reads it');
    }
    return Buffer.isBuffer(req.body) ? req.body : Buffer.from(JSON.stringify(req.body, (_, value) => (typeof value === 'bigint' ? `${value}` : value)));
  }
  const chunks: Buffer[] = req.readableLength ? [req.read()] : [];
  let size = chunks[0]?.length ?? 0;
  // To read to the end would end the stream for the handler. So the rest is taken on its way in, and put back before the end is told.
  const {push, complete} = req;
  if (!complete) {
    await new Promise<void>((resolve, reject) => {
      req.once('close', () => reject(Object.assign(new Error('the body is incomplete'), {status: 400})));
      req.push = (chunk: Buffer | null) => {
        if (!chunk) resolve();
        else if ((size += chunk.length) <= MAX_REQUEST) chunks.push(chunk);
        return true;
      };
    });
    req.push = push;
  }
  const body = Buffer.concat(chunks);
  if (body.length) req.unshift(body);
  if (!complete) req.push(null);
  return size > MAX_REQUEST ? undefined : body;
}

/**
 * Returns the bytes by which a request may be known. They must never change. An upload gets a new boundary each time that it is built. So a slot
 * keeps the first, and later tries are known as if they had that. Release 0.4.0 knows a request only by its own bytes, and decides no such slot.
 */
async function formsOf(client: Client, name: string, req: Request, body: Buffer): Promise<Buffer[]> {
  const [path, ...query] = (req.originalUrl ?? req.url!).split('?');
  const line = Buffer.from(`${req.method}\n${unescape(path!)}\n${query.join('?')}\n`);
  const own = Buffer.concat([line, body]);
  const boundary = body.length ? BOUNDARY.exec(req.headers['content-type'] ?? '')?.[1] : undefined;
  if (!boundary) return [own];
  const delimiter = `--${boundary}`;
  const first = await client.propose(`${name}/once/boundary`, Buffer.from(delimiter, 'latin1')).then(
    ({value}) => value.toString('latin1'), error => (error instanceof SealedError || error instanceof RetiredError ? delimiter : Promise.reject(error)));
  if (first === delimiter) return [own];
  const parts = body.toString('latin1').split(delimiter);
  return parts.some(part => part.includes(first)) ? [own] : [Buffer.concat([line, Buffer.from(parts.join(first), 'latin1')]), own]; // such a part would pass for two
}

/** A response is stored as this and its body. That must never change. Its trailers are among the lines, and a line `trailer` names each. */
function head(status: number, headers: OutgoingHttpHeaders): Buffer {
  const lines = Object.entries(headers).flatMap(([name, values]) => (UNSTORED.includes(name) ? [] : [values].flat().map(value => `${name}: ${value}`)));
  return Buffer.from([status, ...lines, '', ''].join('\r\n'), 'latin1');
}

function problem(status: number, detail: string): Buffer {
  const headers = {'content-type': 'application/problem+json', ...(status === 409 || status === 503 ? {'retry-after': '1'} : {})};
  return Buffer.concat([head(status, headers), Buffer.from(JSON.stringify({status, detail}))]);
}

const cookiesIn = (headers: OutgoingHttpHeaders): string[] => [headers['set-cookie'] ?? []].flat();

/** These replace any headers of their names, which may repeat. */
function setHeaders(res: ServerResponse, headers: [string, string][]): void {
  for (const [name] of headers) res.removeHeader(name);
  for (const [name, value] of headers) res.appendHeader(name, value);
}

function send(res: ServerResponse, stored: Buffer): void {
  if (res.headersSent) return; // by an outer timeout
  const end = stored.indexOf('\r\n\r\n');
  const [status, ...lines] = stored.toString('latin1', 0, end).split('\r\n');
  const outer = cookiesIn(res.getHeaders()).map(cookie => `set-cookie: ${cookie}`);
  const fields = [...outer, ...lines].map(line => line.split(/: (.*)/s, 2) as [string, string]);
  const isTrailer = ([name]: [string, string]): boolean => fields.some(([other, value]) => other.toLowerCase() === 'trailer' && value === name);
  setHeaders(res, fields.filter(field => !isTrailer(field)));
  res.addTrailers(fields.filter(isTrailer));
  res.statusCode = Number(status);
  res.end(stored.subarray(end + 4));
}

/** Keeps a response from its caller until the returned function is called. It gives what to store once the response has ended, or has outgrown a record. */
function holdBack(req: IncomingMessage, res: ServerResponse, store: (stored: Buffer) => void): () => void {
  const fail = (): void => store(problem(500, 'The request with this Idempotency-Key failed, and may have been carried out. It is not run again.'));
  const emitDrain = keepResponse(req, res, fail);
  const {writeHead, flushHeaders, write, end, addTrailers} = res;
  const outer = structuredClone({...res.getHeaders()}); // outer middleware has set these, and will set them again
  const parts: Buffer[] = []; // the head, and then the body
  let [size, isHeld, hasEnded, stated, trailers] = [0, true, false, NaN, ''];
  const tooLarge = (): void => store(problem(500,
    `The request with this Idempotency-Key was answered with status ${res.statusCode}, but that response is too large to replay. It may not have been carried out in full.`));
  const add = (part: Buffer): void => {
    parts.push(part);
    if ((size += part.length) > MAX_BODY) tooLarge();
  };
  const take = ([chunk, encoding]: any[]): void => {
    res.flushHeaders();
    if (!chunk || typeof chunk === 'function' || hasEnded) return;
    add(typeof chunk === 'string' ? Buffer.from(chunk, typeof encoding === 'string' ? encoding as BufferEncoding : 'utf8') : Buffer.copyBytesFrom(chunk));
  };

  res.writeHead = (status: number, ...rest: any[]) => { // which sends nothing by itself
    const given = rest.find(each => typeof each === 'object') ?? {};
    const flat = Array.isArray(given) ? (Array.isArray(given[0]) ? given.flat() : given) : Object.entries(given).flat();
    setHeaders(res, flat.flatMap((name, i) => (i % 2 ? [] : [[name, flat[i + 1]] as [string, string]])));
    const own = Object.fromEntries(Object.entries(res.getHeaders()).filter(([name, value]) => `${value}` !== `${outer[name]}`));
    own['set-cookie'] = cookiesIn(own).filter(cookie => !cookiesIn(outer).includes(cookie));
    if (mayBeOuter(res, status)) fail(); // nobody knows what the handler does, which can no longer say
    if (status !== 204 && status !== 304) stated = Number(res.getHeader('content-length'));
    Reflect.apply(writeHead, res, [status, ...rest.filter(each => typeof each === 'string')]);
    add(head(res.statusCode, own));
    return res;
  };
  res.flushHeaders = () => {
    if (!isHeld) flushHeaders.call(res);
    else if (!res.headersSent) res.writeHead(res.statusCode);
  };
  res.write = (...args: any[]) => {
    if (!isHeld) return Reflect.apply(write, res, args);
    take(args);
    if (typeof args.at(-1) === 'function') process.nextTick(args.at(-1));
    return size <= MAX_BODY;
  };
  res.end = (...args: any[]) => {
    if (!isHeld) return Reflect.apply(end, res, args);
    take(args);
    if (typeof args.at(-1) === 'function') res.once('finish', args.at(-1));
    hasEnded = true;
    const [start = Buffer.alloc(0), ...body] = parts;
    if (mayBeOuter(res, 200) || !Number.isNaN(stated) && stated !== size - start.length) fail(); // a replay would pass a cut body for whole
    else if (size + trailers.length > MAX_BODY) tooLarge();
    else store(Buffer.concat([start.subarray(0, -2), Buffer.from(`${trailers}\r\n`, 'latin1'), ...body]));
    return res;
  };
  res.addTrailers = given => {
    addTrailers.call(res, given); // which checks them
    const fields: [string, unknown][] = Array.isArray(given) ? given : Object.entries(given);
    trailers = fields.map(([name, values]) => `trailer: ${name}\r\n${[values].flat().map(value => `${name}: ${value}\r\n`).join('')}`).join('');
  };
  // If a handler fails once its response has ended, that is given before Express destroys the connection, as it would be without a key.
  const {socket} = req;
  const {destroy} = socket;
  let isToBeClosed = false;
  socket.destroy = error => {
    if (hasEnded && !error && isInHandler(res)) isToBeClosed = true;
    else destroy.call(socket, error);
    return socket;
  };
  return () => {
    isHeld = false;
    socket.destroy = destroy;
    if (isToBeClosed) res.once('finish', () => socket.destroy());
    const body = Buffer.concat(parts.splice(0).slice(1));
    if (hasEnded) Reflect.apply(end, res, [body]);
    else if (Reflect.apply(write, res, [body])) emitDrain();
  };
}
