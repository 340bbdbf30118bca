// The selection of a gateway, and the connections to it.

import {readFileSync} from 'node:fs';
import type {ClientRequest} from 'node:http';
import {Agent, request} from 'node:https';
import {createSecureContext, type SecureContext} from 'node:tls';

import {findProxy, openTunnel} from './proxy.js';

/** A gateway answers a call, and reports progress on a stream, well within this. */
const TIMEOUT_MS = 20_000;
const PROBE_TIMEOUT_MS = 1250;
/** Silence is counted in steps, so that a pause of this process does not pass for one of the gateway. */
const SILENCE_STEP_MS = 250;
/** This is half of a gateway's timeout, so that no request crosses its close. */
const MAX_IDLE_MS = 60_000;

/** Reads caFile for each connection, and uses a proxy if one applies. */
class ReloadingAgent extends Agent {
  readonly #caFile?: string;
  #context?: SecureContext;

  constructor(caFile?: string) {
    super({keepAlive: true, timeout: MAX_IDLE_MS, maxCachedSessions: 0});
    this.#caFile = caFile;
    this.#loadAuthorities();
  }

  #loadAuthorities(): void {
    if (this.#caFile) {
      const ca = readFileSync(this.#caFile, 'utf8');
      if (!ca.includes('-----END')) {
        throw new TypeError(`caFile=${this.#caFile} holds no PEM certificate`);
      }
      this.#context = createSecureContext({ca});
    }
  }

  override createConnection(...[options, callback]: Parameters<Agent['createConnection']>) {
    try {
      this.#loadAuthorities();
    } catch {
      // While the file is missing or being rewritten, its previous content stays in use.
    }
    const [host, port] = [options.host ?? '', Number(options.port)];
    const [proxy, tlsOptions] = [findProxy(host, port), {...options, secureContext: this.#context}];
    if (!proxy) {
      return super.createConnection(tlsOptions, callback);
    }
    const finish = callback as (error: Error | null, socket?: unknown) => void;
    openTunnel(proxy, host, port)
      .then((socket) => finish(null, super.createConnection(Object.assign(tlsOptions, {socket}))), finish);
    return undefined;
  }
}

/** The addresses, of which calls use that at currentIndex. */
export class Gateways {
  readonly addresses: string[];
  readonly agent: Agent;
  currentIndex: number;

  constructor(addresses: string[], caFile?: string) {
    this.addresses = addresses.map((address) => address.trim());
    if (addresses.length === 0 || !this.addresses.every((address) => URL.canParse(`https://${address}`))) {
      throw new TypeError(`addresses=${JSON.stringify(addresses)}, expected at least one HOST:PORT`);
    }
    this.currentIndex = Math.floor(Math.random() * addresses.length);
    this.agent = new ReloadingAgent(caFile);
  }

  /** Selects the gateway after that at index. Concurrent failures of one gateway advance currentIndex once. */
  leaveGateway(index: number): void {
    if (this.currentIndex === index) {
      this.currentIndex = (index + 1) % this.addresses.length;
    }
  }

  /** Resolves with index if that gateway is ready and answers at once, and rejects otherwise. */
  #probeGateway(index: number): Promise<number> {
    return new Promise((resolve, reject) => {
      const options = {method: 'HEAD', agent: this.agent, signal: AbortSignal.timeout(PROBE_TIMEOUT_MS)};
      request(`https://${this.addresses[index]}/readyz`, options, (response) => {
        if ((response.resume().statusCode ?? 0) < 502) {
          resolve(index);
        }
        reject(new Error('the gateway is not ready'));
      }).on('error', reject).end();
    });
  }

  /** Returns the index of another gateway that answers, unless that at index answers too. */
  async #findReplacement(index: number): Promise<number | undefined> {
    const otherIndexes = [...this.addresses.keys()].filter((otherIndex) => otherIndex !== index);
    return this.#probeGateway(index).then(() => undefined,
      () => Promise.any(otherIndexes.map((otherIndex) => this.#probeGateway(otherIndex))).catch(() => undefined));
  }

  /** Makes outgoing fail once its gateway is silent while another one answers. Silence counts only while isWaiting. */
  monitorCall(index: number, outgoing: ClientRequest, getProbeDelayMs: () => number, isWaiting: () => boolean): void {
    let [silentMs, previousByteCount] = [0, 0];
    const countBytes = () => (outgoing.socket?.bytesRead ?? 0) + (outgoing.socket?.bytesWritten ?? 0);
    const checkSilence = async () => {
      const byteCount = countBytes();
      silentMs = isWaiting() && (silentMs === 0 || byteCount === previousByteCount) ? silentMs + SILENCE_STEP_MS : 0;
      previousByteCount = byteCount;
      if (silentMs >= TIMEOUT_MS) {
        outgoing.destroy(new Error(`the gateway has been silent for ${TIMEOUT_MS} ms`));
      } else if (this.addresses.length > 1 && [1, 2, 4, 8, 16].includes(silentMs / getProbeDelayMs())) {
        const otherIndex = await this.#findReplacement(index);
        if (otherIndex !== undefined && !outgoing.destroyed && countBytes() === byteCount) {
          this.currentIndex = otherIndex;
          outgoing.destroy(new Error(`the gateway is silent, while address=${this.addresses[otherIndex]} answers`));
        }
      }
    };
    const timer = setInterval(checkSilence, SILENCE_STEP_MS).unref();
    outgoing.on('close', () => clearInterval(timer));
  }
}
