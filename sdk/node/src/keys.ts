// Draws the keys of proposals. Two processes with the same key would both be told that they won.
import {randomFillSync} from 'node:crypto';
import {closeSync, openSync, readSync} from 'node:fs';

import {UnavailableError} from './errors.js';

/**
 * Returns random UUIDs, straight from the kernel. Node's own come from a cache and a generator in the process's memory,
 * which every process that starts from one snapshot shares.
 */
export function drawKeys(count: number): string[] {
  const bytes = Buffer.alloc(16 * count);
  try {
    if (process.platform === 'win32') randomFillSync(bytes); // there Node has no way to the kernel's generator
    else if (count) fillFromKernel(bytes);
  } catch (cause) {
    throw new UnavailableError(`cannot draw a key: ${cause}`, {cause});
  }
  return Array.from({length: count}, (_, i) => {
    const at = 16 * i;
    bytes[at + 6] = (bytes[at + 6]! & 0x0f) | 0x40; // the version
    bytes[at + 8] = (bytes[at + 8]! & 0x3f) | 0x80; // the variant
    const hex = bytes.toString('hex', at, at + 16);
    return `${hex.slice(0, 8)}-${hex.slice(8, 12)}-${hex.slice(12, 16)}-${hex.slice(16, 20)}-${hex.slice(20)}`;
  });
}

function fillFromKernel(bytes: Buffer): void {
  const source = openSync('/dev/urandom', 'r'); // each time, since no descriptor survives a snapshot
  try {
    for (let filled = 0, got; filled < bytes.length; filled += got) {
      got = readSync(source, bytes, filled, bytes.length - filled, null);
      if (!got) throw new Error('/dev/urandom has ended');
    }
  } finally {
    closeSync(source);
  }
}
