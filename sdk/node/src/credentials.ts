// Reads a client's authority, credential and revocations, and follows those files as they are renewed.
import {createPrivateKey, X509Certificate} from 'node:crypto';
import {existsSync, readFileSync} from 'node:fs';
import {dirname, join, parse, resolve} from 'node:path';
import {createSecureContext, type SecureContext} from 'node:tls';
import {isDeepStrictEqual} from 'node:util';

import {InvalidError} from './errors.js';
import {revokedIn} from './revocation.js';

const RELOAD_INTERVAL = 1000; // milliseconds
const TOKEN = /^verdict_([0-9a-f]{32})_(.+)_[A-Z2-7]{26}$/;
const CLIENT_URI = /(?:^|, )URI:verdict:\/\/([0-9a-f]{32})\/client\/([^,]+)/;

export interface Trust {
  context: SecureContext;
  /** Serial numbers and fingerprints. */
  revoked: readonly bigint[];
  authorities: X509Certificate[];
}

interface Credential {
  /** Both are empty unless it names them. */
  cluster: string;
  identity: string;
  token: string;
  cert?: string;
  key?: string;
}

/** The last good contents of the files. The identity never changes: a retry under another would lose to its own first try. */
export class Credentials {
  // If the credential names neither, a setting gives the cluster, and a node tells the identity.
  cluster: string;
  identity: string;
  trust: Trust;
  /** The newest, and then the one before it, for nodes that have yet to hear of the newest. */
  tokens: [string, ...string[]];
  /** Proposals and batches sent, less those that got 401. At zero there is no unknown identity to keep. */
  maybeAdmitted = 0;
  readonly #caFile: string | undefined;
  readonly #credentialFile: string | undefined;
  #authorities: string | undefined;
  #credential: Credential;
  #passedOver?: Credential;
  /** Since the revocations were last read. */
  #hasWarned = false;
  #readAt = performance.now();

  constructor(ca: string | undefined, credential: string | undefined) {
    // Links stay unresolved, since Kubernetes renews a Secret by swapping one.
    this.#caFile = ca && resolve(ca);
    this.#credentialFile = credential && resolve(credential);
    try {
      this.#authorities = readAuthorities(this.#caFile);
      this.#credential = readCredential(this.#credentialFile);
      this.trust = trustOf(this.#authorities, this.#credential, readRevoked(this.#caFile));
    } catch (cause) {
      throw new InvalidError(`cannot load the authority ${ca}, the access.yaml beside it or the credential ${credential}: ${cause}`, {cause});
    }
    this.cluster = this.#credential.cluster;
    this.identity = this.#credential.identity;
    this.tokens = [this.#credential.token];
  }

  lacksIdentity(): boolean {
    return Boolean(this.#credentialFile) && !this.identity;
  }

  reloadIfDue(): void {
    if (performance.now() >= this.#readAt + RELOAD_INTERVAL) this.reload();
  }

  /** Takes up each file by itself, so that one that is missing or half written holds up no other. */
  reload(): void {
    this.#readAt = performance.now();
    try {
      const {revoked} = this.trust;
      const more = readRevoked(this.#caFile).filter(serial => !revoked.includes(serial));
      if (more.length) this.trust = {...this.trust, revoked: [...revoked, ...more]};
      this.#hasWarned = false;
    } catch (error) {
      if (!this.#hasWarned) process.emitWarning(`Verdict's client keeps the revocations that it has, and cannot read any more from access.yaml: ${error}`);
      this.#hasWarned = true;
    }
    unlessUnreadable(() => this.#use(readAuthorities(this.#caFile), this.#credential));
    unlessUnreadable(() => {
      const renewed = readCredential(this.#credentialFile);
      const isOurs = ['', this.cluster].includes(renewed.cluster) && (this.identity ? ['', this.identity].includes(renewed.identity) : !this.maybeAdmitted);
      if (isOurs && !renewed.token === !this.#credential.token) {
        this.#use(this.#authorities, renewed);
      } else if (![this.#credential, this.#passedOver].some(known => isDeepStrictEqual(known, renewed))) {
        this.#passedOver = renewed;
        process.emitWarning(`Verdict's client keeps its earlier credential until it is restarted: ${this.#credentialFile} is not known to be of the same cluster, identity and kind`);
      }
    });
  }

  #use(authorities: string | undefined, credential: Credential): void {
    if (authorities !== this.#authorities || credential.cert !== this.#credential.cert) {
      this.trust = trustOf(authorities, credential, this.trust.revoked);
    }
    // Until the identity is known, the two tokens may be of different ones.
    if (credential.token !== this.tokens[0]) this.tokens = this.identity ? [credential.token, this.tokens[0]] : [credential.token];
    this.#authorities = authorities;
    this.#credential = credential;
  }
}

function unlessUnreadable(takeUp: () => void): void {
  try {
    takeUp();
  } catch {
    // The last good contents stay in force.
  }
}

function read(file: string): string {
  const text = new TextDecoder().decode(readFileSync(file)); // which drops a byte order mark
  if (text.includes('\0')) throw new Error(`${file} is binary or UTF-16; save it as text in UTF-8, and a certificate or key as PEM`);
  return text;
}

/** Returns the blocks of PEM whose label matches, and nothing of the text around them. */
function blocks(text: string, label: string): string[] {
  const found = text.matchAll(new RegExp(`-----BEGIN (${label})-----([^-]+)-----END`, 'g'));
  return Array.from(found, ([, name, body]) => `-----BEGIN ${name}-----\n${body!.trim().replace(/\s+/g, '\n')}\n-----END ${name}-----\n`);
}

function readAuthorities(file: string | undefined): string | undefined {
  if (!file) return undefined;
  const certificates = blocks(read(file), 'CERTIFICATE').join('');
  if (!certificates) throw new Error(`${file} holds no certificate in PEM`);
  return certificates;
}

/** Returns the list `revoked` of the access file beside the authority's. A client need not have that, nor the right to read a node's. */
function readRevoked(caFile: string | undefined): bigint[] {
  try {
    return caFile ? revokedIn(read(join(dirname(caFile), 'access.yaml'))) : [];
  } catch (error) {
    if (['ENOENT', 'EACCES', 'EPERM'].includes((error as NodeJS.ErrnoException).code!)) return [];
    throw error;
  }
}

function readCredential(file: string | undefined): Credential {
  if (!file) return {cluster: '', identity: '', token: ''};
  let text = read(file).trim();
  if (/^[!-~]+$/.test(text)) {
    const [, cluster = '', identity = ''] = TOKEN.exec(text) ?? [];
    return {cluster, identity, token: text};
  }
  const cert = leafFirst(blocks(text, 'CERTIFICATE').map(block => new X509Certificate(block))).join('');
  if (!cert) throw new Error(`${file} holds neither a token, which is one word of ASCII, nor a certificate in PEM`);
  const stem = join(dirname(file), parse(file).name);
  for (const beside of [`${stem}.key`, `${stem}-key.pem`]) if (!text.includes('PRIVATE KEY-----') && existsSync(beside)) text = read(beside);
  if (/BEGIN ENCRYPTED|Proc-Type: *4,ENCRYPTED/.test(text)) throw new Error('the key is encrypted; decrypt it with `openssl pkey`');
  const [key] = blocks(text, '(?:RSA |EC )?PRIVATE KEY');
  if (!key) throw new Error(`there is no private key in ${file}, nor in ${stem}.key`);
  const [, cluster = '', identity = ''] = CLIENT_URI.exec(new X509Certificate(cert).subjectAltName ?? '') ?? [];
  return {cluster, identity, token: '', cert, key};
}

/** Puts each certificate before its issuer, as TLS sends them. */
function leafFirst(certificates: X509Certificate[]): X509Certificate[] {
  const issuers = new Map(certificates.map(({subject, issuer}) => [subject, issuer]));
  const depth = ({subject}: X509Certificate): number => {
    const names = new Set([subject]);
    for (const name of names) names.add(issuers.get(name) ?? name);
    return names.size;
  };
  return certificates.toSorted((a, b) => depth(b) - depth(a));
}

function trustOf(ca: string | undefined, {cert, key}: Credential, revoked: readonly bigint[]): Trust {
  if (cert && key && !new X509Certificate(cert).checkPrivateKey(createPrivateKey(key))) throw new Error('the key does not match the first certificate');
  // As in the other clients, an intermediate may be the authority. Node knows that option since 20.18.
  const options = {ca, cert, key, minVersion: 'TLSv1.3', allowPartialTrustChain: true} as const;
  return {context: createSecureContext(options), revoked, authorities: blocks(ca ?? '', 'CERTIFICATE').map(block => new X509Certificate(block))};
}
