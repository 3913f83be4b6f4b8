// Express gives all steps one response object. So only the asynchronous context of a write can show that it is an outer step's, such as a timeout's.
import {AsyncLocalStorage, executionAsyncResource} from 'node:async_hooks';
import {subscribe} from 'node:diagnostics_channel';
import type {IncomingMessage, ServerResponse} from 'node:http';

/** Whose work a context is: that of the steps before the middleware, or that of a handler. It holds no request, since a pooled connection may keep it. */
type Work = {isHandler: boolean};
const context = new AsyncLocalStorage<Work | undefined>();
const [outerWork, handlerWork] = [new WeakMap<ServerResponse, Work>(), new WeakMap<ServerResponse, Work>()];

let isFollowing = false;

/** Marks the context of each request that has a key from its arrival, which is before any step can set a timer. */
export function followRequests(): void {
  if (isFollowing) return;
  isFollowing = true;
  subscribe('http.server.request.start', message => {
    const {request, response} = message as {request: IncomingMessage; response: ServerResponse};
    if (request.headers['idempotency-key'] !== undefined) context.enterWith(outerWork.set(response, {isHandler: false}).get(response));
  });
}

export const runHandler = (res: ServerResponse, handler: () => void): void => context.run(handlerWork.set(res, {isHandler: true}).get(res), handler);

export const isInHandler = (res: ServerResponse): boolean => handlerWork.has(res) && context.getStore() === handlerWork.get(res);

/**
 * Says whether an answer with this status, written now, may be another step's. A wrong no stores a false result, and a wrong yes only a vague one.
 * But a handler's callback loses its context in a connection or a queue that requests share, and that is common.
 */
export function mayBeOuter(res: ServerResponse, status: number): boolean {
  const [work, resource] = [context.getStore(), executionAsyncResource()];
  const [isConnection, isTimer] = ['getAsyncId' in resource, 'refresh' in resource];
  // A timeout may also stand behind the middleware. The package connect-timeout leaves a mark.
  if ((res.req as {timedout?: unknown}).timedout === true || (isTimer && [408, 503, 504].includes(status))) return true;
  const [isOfOuterStep, isOutage] = [work !== undefined && work === outerWork.get(res), status >= 500 || status === 408];
  if (isInHandler(res)) return false;
  if (isConnection) return isOfOuterStep && isOutage;
  if (isTimer && !work?.isHandler) return isOfOuterStep || status >= 400 || Boolean((resource as {_repeat?: number})._repeat);
  // A pool may have connected for an outer step of this very request, and a handler's success may then come in that context.
  return isOutage || (isOfOuterStep && status >= 400);
}
