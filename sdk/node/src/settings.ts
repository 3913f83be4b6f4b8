// What a client is told when it is made: its endpoints, its credentials and its cluster.
import {isIPv6} from 'node:net';
import {domainToASCII} from 'node:url';

import {Credentials} from './credentials.js';
import {InvalidError} from './errors.js';

const DEV_ENDPOINTS = '127.0.0.1:7400,127.0.0.1:7402,127.0.0.1:7404';
const ENDPOINT = /^(?:https?:\/\/)?(?:\[(.+)\]|([^\s:/@?#]+)):(\d+)\/?$/;

/** Each option defaults to a variable of the environment, as on the command line. */
export interface ClientOptions {
  /** Some nodes, as HOST:PORT. By default VERDICT_ENDPOINTS, or else those of `verdict dev`. */
  endpoints?: readonly string[];
  // TLS is off since it needs the cluster's files. Turn it on for every cluster that has it. It gains secrecy and an identity;
  // its cost was not measured in this package (journal/who-may-decide.md).
  /** The file of the authority to trust, which turns TLS on. By default VERDICT_CA. */
  ca?: string;
  /** The file with a certificate and its key, or with a token. By default VERDICT_CREDENTIAL. */
  credential?: string;
  /** The id in the cluster file. Needed with endpoints, unless the credential names it. By default VERDICT_CLUSTER. */
  cluster?: string;
}

/** An endpoint. Its host is in ASCII, and without brackets. */
export interface Place {
  host: string;
  port: number;
}

export class Settings {
  readonly endpoints: Place[];
  readonly credentials: Credentials | undefined;
  /** For `verdict dev` alone, empty until its first answer. */
  cluster: string;

  constructor(options: ClientOptions) {
    const {env} = process;
    const endpoints = options.endpoints ?? (env.VERDICT_ENDPOINTS || DEV_ENDPOINTS).split(/[\s,]+/).filter(Boolean);
    if (!endpoints.length) throw new InvalidError('there are no endpoints; give the HOST:PORT of at least one node');
    this.endpoints = [...new Map(endpoints.map(placeOf).map(place => [`${place.host} ${place.port}`, place])).values()];

    const ca = options.ca || env.VERDICT_CA;
    const credential = options.credential || env.VERDICT_CREDENTIAL;
    const secure = ca || credential || endpoints.some(endpoint => endpoint.startsWith('https://'));
    this.credentials = secure ? new Credentials(ca, credential) : undefined;

    const named = this.credentials?.cluster ?? '';
    this.cluster = options.cluster || env.VERDICT_CLUSTER || named;
    if (!this.cluster && (options.endpoints || env.VERDICT_ENDPOINTS)) {
      throw new InvalidError('the client does not know its cluster; set VERDICT_CLUSTER, or the option cluster, to the id on the line `cluster:` of the cluster file');
    }
    if (typeof this.cluster !== 'string' || !/^([0-9a-f]{32})?$/.test(this.cluster)) {
      throw new InvalidError("a cluster's id is 32 hex digits in lower case; copy it from the cluster file");
    }
    if (named && named !== this.cluster) {
      throw new InvalidError(`the credential is for cluster ${named}, but VERDICT_CLUSTER or the option cluster says ${this.cluster}; correct one of them`);
    }
    if (this.credentials) this.credentials.cluster = this.cluster;
  }

  /** Returns those to try, in order. The empty one is not sent. */
  tokens(): readonly [string, ...string[]] {
    return this.credentials?.tokens ?? [''];
  }
}

function placeOf(endpoint: string): Place {
  const [, address = '', name = '', port] = ENDPOINT.exec(endpoint) ?? [];
  const host = isIPv6(address) ? address : domainToASCII(name);
  if (!host || Number(port) >= 1 << 16) throw new InvalidError(`cannot read the endpoint "${endpoint}"; write HOST:PORT, with an IPv6 address in brackets`);
  return {host, port: Number(port)};
}
