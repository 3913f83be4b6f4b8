// Which nodes can answer a call for a slot without passing it on. It is only a hint: any node serves any slot.
// api/openapi.yaml describes the table, at /v1/placement.
import type {Node, Request, Response} from './node.js';

export const LEAST_NODES = 6; // fewer are a small cluster, a few nodes of a large one, or balancers
const CALLS_PER_UPDATE = 64;
const UPDATE_INTERVAL = 1000; // milliseconds
const SPARE_CALLS = 8; // that a node may have in flight beyond twice the others' mean

export class Placement {
  #version = -1;
  #calls = 0;
  #nextUpdate = -Infinity;
  #groups: number[][] = [];
  #orders: number[][] = [];
  #avoid = new Set<number>();

  /** Returns a proposal's home, or a read's replicas. Returns none if any is not among the nodes, since that may be the nearest. */
  bestFor({method, slot}: Request, nodes: Node[]): Node[] {
    if (!slot || !this.#groups.length) return [];
    const name = Buffer.from(slot);
    const seats = pick(this.#groups, xxh64(name));
    const ranked = method === 'PUT' && this.#orders.length > 0;
    const holders = ranked ? pick(this.#orders, scramble(name)).map(seat => seats[seat]!) : seats;
    const wanted = holders.filter(id => !this.#avoid.has(id)).slice(0, ranked ? 1 : undefined);
    const best = nodes.filter(node => wanted.includes(node.id));
    if (!wanted.every(id => best.some(node => node.id === id))) return [];
    const total = nodes.reduce((sum, node) => sum + node.inFlight, 0); // a silent or slow node stops getting calls before anything has noticed it
    return best.filter(node => (node.inFlight - SPARE_CALLS) * (nodes.length - 1) <= 2 * (total - node.inFlight));
  }

  /** Now and then asks the node that is to get a call for the table. No call waits for that. */
  countCall(node: Node, token: string): void {
    if (++this.#calls < CALLS_PER_UPDATE || node.id < 0 || performance.now() < this.#nextUpdate) return;
    [this.#calls, this.#nextUpdate] = [0, performance.now() + UPDATE_INTERVAL];
    node.send({method: 'GET', path: `/v1/placement?known=${this.#version}`, inDoubt: 0}, Infinity, token, response => this.#update(response));
  }

  #update(response: Response | undefined): void {
    if (response?.status !== 200) return;
    try {
      const table: {version: number; avoid: number[]; groups?: number[][]; orders: number[][]} = JSON.parse(response.body.toString());
      this.#avoid = new Set(table.avoid);
      if (!table.groups) return;
      const numbers = (rows: number[][]): number[][] => rows.map(row => row.map(Number));
      [this.#version, this.#groups, this.#orders] = [Number(table.version), numbers(table.groups), numbers(table.orders)];
    } catch {
      // What is not a table changes nothing.
    }
  }
}

function pick(rows: number[][], hash: bigint): number[] {
  return rows[Number(hash % BigInt(rows.length))]!;
}

const [P1, P2, P3, P4, P5] = [0x9e3779b185ebca87n, 0xc2b2ae3d27d4eb4fn, 0x165667b19e3779f9n, 0x85ebca77c2b2ae63n, 0x27d4eb2f165667c5n];
const wrap = (x: bigint): bigint => BigInt.asUintN(64, x);
const rotate = (x: bigint, bits: bigint): bigint => wrap(x << bits) | (wrap(x) >> (64n - bits));
const round = (lane: bigint, word: bigint): bigint => wrap(rotate(lane + word * P2, 31n) * P1);

function xxh64(data: Buffer): bigint {
  let [h, at] = [P5, 0];
  if (data.length >= 32) {
    let lanes = [P1 + P2, P2, 0n, -P1];
    for (; at + 32 <= data.length; at += 32) lanes = lanes.map((lane, i) => round(lane, data.readBigUInt64LE(at + 8 * i)));
    h = [1n, 7n, 12n, 18n].reduce((sum, bits, i) => sum + rotate(lanes[i]!, bits), 0n);
    for (const lane of lanes) h = wrap((h ^ round(0n, lane)) * P1 + P4);
  }
  h += BigInt(data.length);
  for (; at + 8 <= data.length; at += 8) h = rotate(h ^ round(0n, data.readBigUInt64LE(at)), 27n) * P1 + P4;
  for (; at + 4 <= data.length; at += 4) h = rotate(h ^ (BigInt(data.readUInt32LE(at)) * P1), 23n) * P2 + P3;
  for (; at < data.length; at++) h = rotate(h ^ (BigInt(data[at]!) * P5), 11n) * P1;
  h = wrap(h);
  h = wrap((h ^ (h >> 33n)) * P2);
  h = wrap((h ^ (h >> 29n)) * P3);
  return h ^ (h >> 32n);
}

/** FNV-1a, with the finaliser of SplitMix64. */
function scramble(data: Buffer): bigint {
  let h = 0xcbf29ce484222325n;
  for (const byte of data) h = wrap((h ^ BigInt(byte)) * 0x100000001b3n);
  h = wrap((h ^ (h >> 30n)) * 0xbf58476d1ce4e5b9n);
  h = wrap((h ^ (h >> 27n)) * 0x94d049bb133111ebn);
  return h ^ (h >> 31n);
}
