// Which certificates are revoked. internal/cluster/access/revocation.go has the same rules, for Go.
import {createHash, X509Certificate} from 'node:crypto';
import type {DetailedPeerCertificate} from 'node:tls';

import type {Trust} from './credentials.js';

// After the key comes a list in brackets, or lines with dashes up to the next key, or the fields of an identity of that name.
const KEY = /^(?:---)? *["']?revoked["']?(?: *:| )|[{,]\s*(?:revoked *:\s|["']revoked["'] *:)/im;
const LIST = /^(?:\s*\[([^\]]*)\] *[\n,}]| *(?:~|null|Null|NULL)? *((?:\n\s*-.*)*)\n\s*(?:[^\s:-][^\s:]* *:\s|\.\.\.)| *\{\s*(?:\}|\w+: )|\s*(?:~|null|Null|NULL)?\s*[,}])/;
/** Of P-224, P-256, P-384 and P-521. */
const CURVE_ORDERS = [
  0xffffffffffffffffffffffffffff16a2e0b8f03e13dd29455c5c2a3dn,
  0xffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551n,
  0xffffffffffffffffffffffffffffffffffffffffffffffffc7634d81f4372ddf581a0db248b0a77aecec196accc52973n,
  0x1fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffa51868783bf2f966b7fcc0148f709a5d03bb5c9b8899c47aebb6fb71e91386409n,
];
const [SEQUENCE, INTEGER, BIT_STRING] = [0x30, 0x02, 0x03];

export function revokedIn(accessFile: string): bigint[] {
  return accessFile.replace(/#.*|[^\S\n]/g, ' ').split(KEY).slice(1).flatMap(rest => {
    const list = LIST.exec(`${rest}\nend: `);
    if (!list) throw new Error('revoked is no list; write revoked: [SERIAL, SERIAL]');
    return ((list[1] ?? list[2])?.match(/[\w:]+/g) ?? []).map(serial => BigInt(`0x${serial.replaceAll(':', '')}`));
  });
}

/** A path may end at the first authority that is trusted, so this goes on to those of the authorities that have signed that one. */
export function isRevoked(leaf: DetailedPeerCertificate, {revoked, authorities}: Trust): boolean {
  if (!revoked.length) return false;
  const path = new Set([leaf]);
  for (const certificate of path) path.add(certificate.issuerCertificate ?? certificate);
  const chain = new Set([...path].map(({raw}) => new X509Certificate(raw)));
  for (const certificate of chain) {
    for (const each of authorities) if (each.subject === certificate.issuer && certificate.verify(each.publicKey)) chain.add(each);
  }
  return [...chain].flatMap(each => [each.serialNumber.replace('-', ''), ...fingerprints(each.raw)]).some(hex => revoked.includes(BigInt(`0x${hex}`)));
}

/**
 * Returns each that a certificate may have been issued with.
 * Its holder can change its signature without any key: by encoding it anew, and in ECDSA by turning (r, s) into (r, n - s).
 */
function fingerprints(certificate: Buffer): string[] {
  const [content] = elements(certificate, SEQUENCE);
  const [signed] = elements(content, SEQUENCE);
  const signatures = elements(content, BIT_STRING).map(bits => bits.subarray(1));
  const [r, s] = elements(elements(signatures[0], SEQUENCE)[0], INTEGER).map(bytes => BigInt(`0x0${bytes.toString('hex')}`));
  const twins = r && s ? [s, ...CURVE_ORDERS.filter(n => n > s).map(n => n - s)].map(each => encode(SEQUENCE, integer(r), integer(each))) : [];
  const start = [signed, elements(signed, SEQUENCE)[0]].flatMap(part => (part ? [encode(SEQUENCE, part)] : [])); // the second is the algorithm
  const forms = [...signatures, ...twins].map(signature => encode(SEQUENCE, ...start, encode(BIT_STRING, Buffer.of(0), signature)));
  return [certificate, ...forms].map(form => createHash('sha256').update(form).digest('hex'));
}

/** Returns the contents of those of some elements of DER that have the tag. */
function elements(der: Buffer | undefined, tag: number): Buffer[] {
  const found = [];
  while (der && der.length >= 2) {
    const start = 2 + Math.max(der[1]! - 0x80, 0);
    const end = start + (start > 2 ? der.subarray(2, start).reduce((length, byte) => 256 * length + byte, 0) : der[1]!);
    if (der[0] === tag) found.push(der.subarray(start, end));
    der = der.subarray(end);
  }
  return found;
}

function encode(tag: number, ...parts: Buffer[]): Buffer {
  const content = Buffer.concat(parts);
  const length = bytesOf(content.length);
  return Buffer.concat([content.length < 0x80 ? Buffer.of(tag) : Buffer.of(tag, 0x80 + length.length), length, content]);
}

function integer(number: bigint): Buffer {
  const bytes = bytesOf(number);
  return encode(INTEGER, Buffer.alloc(bytes[0]! < 0x80 ? 0 : 1), bytes);
}

function bytesOf(number: number | bigint): Buffer {
  const hex = number.toString(16);
  return Buffer.from(hex.length % 2 ? `0${hex}` : hex, 'hex');
}
