export type {Chain, Entry} from './chain.js';
export {Client} from './client.js';
export type {CallOptions, ClaimResult, Data, Decision, Listed, ListOptions, Page, Proposal, Update, WatchOptions} from './client.js';
export type {ClientOptions} from './settings.js';
export type {Election, Leader, Term} from './election.js';
export * from './errors.js';
export {idempotency} from './idempotency.js';
export type {Action, OnceOptions, Outcome} from './once.js';
