// A caller that hangs up must not stop a handler halfway, since the retry needs its work and its response.
import type {IncomingMessage, ServerResponse} from 'node:http';
import type {Readable} from 'node:stream';

import {isInHandler} from './answerer.js';

/** For so many milliseconds after a hang-up a response that has begun may go on. Some streams end only when their response closes. */
const STREAM_PATIENCE = 10_000;

/** Hides a hang-up from the request until its body has been read. Node would destroy the body, and a parser skips a request whose socket has ended. */
export function keepBody(req: IncomingMessage): void {
  if (req.readableEnded) return;
  const {socket, destroy} = req;
  req.destroy = error => (socket.destroyed && !req.readableEnded ? req : destroy.call(req, error));
  Object.defineProperty(socket, 'readable', {configurable: true, get: () => true, set: () => {}});
  req.once('end', () => Reflect.deleteProperty(socket, 'readable'));
}

/** Returns what emits `drain`, also to the listeners that compression has moved to a stream of its own. */
function trackDrains(res: ServerResponse): () => void {
  type Listener = ((...args: any[]) => void) & {listener?: unknown}; // `once` wraps the caller's
  const {on, removeListener} = res;
  const moved = new Set<Listener>();
  res.on = (event: string, listener: Listener) => {
    const result = Reflect.apply(on, res, [event, listener]);
    if (event === 'drain' && !res.rawListeners(event).includes(listener)) moved.add(listener);
    return result;
  };
  res.off = res.removeListener = (event: string, listener: Listener) => {
    for (const each of event === 'drain' ? moved : []) if (each === listener || each.listener === listener) moved.delete(each);
    return Reflect.apply(removeListener, res, [event, listener]);
  };
  return () => {
    const waiting = [...moved].filter(listener => !res.rawListeners('drain').includes(listener)); // compression gives them back if it declines
    res.emit('drain');
    for (const listener of waiting) listener.call(res);
  };
}

/**
 * Hides a hang-up from the response until that has ended or run out of patience, and drops what is written meanwhile. Its closing would stop every pipe into it.
 * Outer steps are told at once. It calls `fail` if the response will not end, or may not. It returns what emits `drain`.
 */
export function keepResponse({socket}: IncomingMessage, res: ServerResponse, fail: () => void): () => void {
  const emitDrain = trackDrains(res);
  const {emit, write, end} = res;
  const {destroy} = socket;
  const [outer, sources] = [res.rawListeners('close') as (() => void)[], new Set<Readable>()];
  let [isHidden, isOver, isDraining] = [false, false, false];
  let patience: NodeJS.Timeout | undefined;
  const stopHiding = (): boolean => {
    const wasHidden = isHidden;
    [isHidden, isOver] = [false, true];
    clearInterval(patience);
    return wasHidden;
  };
  const giveUp = (): void => {
    fail();
    if (stopHiding()) process.nextTick(() => Object.assign(res, {destroyed: true, _closed: true}).emit('close'));
  };

  const drain = (): void => {
    isDraining = false;
    emitDrain();
    for (const source of sources) source.resume();
  };

  res.emit = (event: string | symbol, ...args: any[]) => {
    if (event !== 'close' || isOver) return Reflect.apply(emit, res, [event, ...args]);
    isHidden = true;
    Object.assign(res, {destroyed: false, _closed: false});
    for (const listener of outer.filter(each => res.rawListeners('close').includes(each))) listener.call(res.off('close', listener));
    if (res.headersSent && !sources.size) fail(); // a handler that writes by hand may have watched the socket, and stop without a word
    patience ??= setInterval(() => (res.headersSent || sources.size) && giveUp(), STREAM_PATIENCE).unref();
    drain();
    return true;
  };
  res.write = (...args: any[]) => {
    if (!isHidden) return Reflect.apply(write, res, args);
    if (typeof args.at(-1) === 'function') setImmediate(args.at(-1));
    if (!isDraining) setImmediate(drain); // a source that never waits would keep the event loop from all other requests
    isDraining = true;
    return false;
  };
  res.end = (...args: any[]) => {
    if (!isOver) socket.destroy = destroy; // the connection may serve other requests
    if (stopHiding()) process.nextTick(() => res.emit('finish')); // on which Node closes it
    return Reflect.apply(end, res, args);
  };
  res.on('pipe', source => sources.add(source.once('close', () => {
    if (sources.delete(source) && socket.destroyed && !source.readableEnded) giveUp(); // as sendFile does
  })));
  res.on('unpipe', source => sources.delete(source) && isHidden && !source.readableEnded && giveUp());
  res.destroy = new Proxy(res.destroy, {apply: (...call) => (giveUp(), Reflect.apply(...call))});
  // Express destroys the connection of a handler that fails once its response has begun, even if the caller has hung up.
  socket.destroy = error => {
    if (res.headersSent && (isInHandler(res) || isHidden && !sources.size)) giveUp();
    return destroy.call(socket, error);
  };
  return emitDrain;
}
