// One HOST:PORT. Each address of the host is a node of its own, so one that fails is passed over like any other.
import {lookup} from 'node:dns';
import {isIP} from 'node:net';

import {Node, PROBE_INTERVAL} from './node.js';
import type {Place, Settings} from './settings.js';

const LOOKUP_INTERVAL = 1000; // milliseconds, for a name of which some addresses serve, and some do not

export class Endpoint {
  nodes: Node[] = [];
  /** Infinite while no other lookup is to begin. */
  #lookedUp = Infinity;
  #lookupTrouble = 'the resolver has not answered';
  #closed = false;

  constructor(private readonly place: Place, private readonly settings: Settings) {
    if (isIP(place.host)) this.nodes = [new Node(place, place.host, settings)];
    else this.#lookedUp = -Infinity;
  }

  /** Replaces connections that were made with older files, probes, and looks the name up again if an address does not serve. */
  tend(): void {
    let serving = 0;
    this.nodes.forEach((node, i) => {
      if (node.isOutdated()) {
        node.close();
        node = this.nodes[i] = new Node(this.place, node.ip, this.settings);
      }
      node.probeIfDue();
      if (node.usable() && !node.suspect) serving++;
    });
    if (serving < Math.max(this.nodes.length, 1) && performance.now() >= this.#lookedUp + (serving ? LOOKUP_INTERVAL : PROBE_INTERVAL)) this.#lookUp();
  }

  #lookUp(): void {
    this.#lookedUp = Infinity;
    lookup(this.place.host, {all: true}, (error, addresses) => {
      this.#lookedUp = performance.now();
      if (error) this.#lookupTrouble = error.message; // the known addresses stay
      if (error || this.#closed) return;
      const fresh = new Set(addresses.map(({address}) => address));
      this.nodes = this.nodes.filter(node => {
        const stays = fresh.delete(node.ip) || (node.usable() && !node.suspect);
        if (!stays) node.close();
        return stays;
      });
      for (const ip of fresh) this.nodes.push(new Node(this.place, ip, this.settings));
      this.tend();
    });
  }

  isMisdirected(): boolean {
    return this.nodes.some(node => node.cluster) && this.nodes.every(node => node.hasBeenTried && node.cluster !== this.settings.cluster);
  }

  troubles(): string[] {
    if (!this.nodes.length) return [`${this.place.host}:${this.place.port}: ${this.#lookupTrouble}`];
    return this.nodes.filter(node => !node.usable()).map(node => node.trouble);
  }

  close(): void {
    this.#closed = true;
    for (const node of this.nodes) node.close();
  }
}
