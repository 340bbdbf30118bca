// Single attempts of the Connect protocol, over HTTP/1.1.

import type {IncomingMessage, OutgoingHttpHeaders} from 'node:http';
import {request} from 'node:https';
import {Readable} from 'node:stream';
import {text} from 'node:stream/consumers';

import {CervaneError, type RpcStatus} from './errors.js';
import {Gateways} from './gateways.js';

/** The silence after which a gateway is probed. A stream reports progress every 5 s. */
const CALL_PROBE_DELAY_MS = 1000;
const STREAM_PROBE_DELAY_MS = 6000;
const MAX_REQUEST_BYTES = 8 << 20;
/** A body is written in parts, so that a slow upload does not count as silence. */
const BODY_PART_BYTES = 64 << 10;
const END_OF_STREAM_FLAG = 2;
const ENVELOPE_BYTES = 5;
/** The codes of a failed verification of a certificate, which no retry cures. */
const CERTIFICATE_ERROR = /CERT|SIGNATURE/;

function encodeJson(message: object): Buffer {
  return Buffer.from(JSON.stringify(message, (_, value) => (typeof value === 'bigint' ? String(value) : value)));
}

function* splitBody(body: Buffer): Generator<Buffer> {
  for (let start = 0; start < body.length; start += BODY_PART_BYTES) {
    yield body.subarray(start, start + BODY_PART_BYTES);
  }
}

function parseFailure(httpStatus: number, body: string): CervaneError {
  try {
    const status: RpcStatus = JSON.parse(body);
    if (typeof status.code === 'string') {
      return CervaneError.fromStatus(status);
    }
  } catch {
    // A proxy has sent the body.
  }
  if (httpStatus === 413) {
    return new CervaneError({code: 'BATCH_TOO_LARGE', message: 'a proxy has refused the request with HTTP status=413'});
  }
  const code = httpStatus === 429 || httpStatus >= 500 ? 'unavailable' : 'unimplemented';
  return CervaneError.fromStatus({code, message: `HTTP status=${httpStatus}, body=${body.slice(0, 200)}`});
}

/** An attempt's gateway, and whether its caller is waiting for the response. */
interface Attempt {index: number; isWaiting: boolean}

/** Uses one gateway until it fails, and then the next. */
export class Transport {
  readonly #gateways: Gateways;
  #isClosed = false;

  constructor(addresses: string[], caFile?: string) {
    this.#gateways = new Gateways(addresses, caFile);
  }

  close(): void {
    this.#isClosed = true;
    this.#gateways.agent.destroy();
  }

  /** Returns the request to the first gateway that completes a handshake, with nothing sent yet. */
  async #openRequest(attempt: Attempt, method: string, headers: OutgoingHttpHeaders, probeDelayMs: number) {
    const {addresses, agent} = this.#gateways;
    const failures = new Map<number, NodeJS.ErrnoException>();
    attempt.index = this.#gateways.currentIndex;
    do {
      const url = `https://${addresses[attempt.index]}/cervane.v1.ClearingService/${method}`;
      const outgoing = request(url, {method: 'POST', agent, headers});
      const getProbeDelayMs = () => (outgoing.writableEnded ? probeDelayMs : CALL_PROBE_DELAY_MS);
      this.#gateways.monitorCall(attempt.index, outgoing, getProbeDelayMs, () => attempt.isWaiting);
      try {
        await new Promise((resolve, reject) => outgoing.on('error', reject).on('socket',
          (socket) => (outgoing.reusedSocket ? resolve(socket) : socket.once('secureConnect', resolve))));
        return outgoing;
      } catch (cause) {
        failures.set(attempt.index, cause as Error);
        this.#gateways.leaveGateway(attempt.index);
        attempt.index = this.#gateways.currentIndex;
      }
    } while (!failures.has(attempt.index) && !this.#isClosed);
    const untrustedCount = [...failures.values()].filter(({code}) => CERTIFICATE_ERROR.test(code ?? '')).length;
    const message = [...failures].map(([index, cause]) => `address=${addresses[index]}: ${cause}`).join('; ');
    throw CervaneError.fromStatus({code: untrustedCount === addresses.length ? 'failed_precondition' : 'unavailable', message});
  }

  async #sendRequest(attempt: Attempt, method: string, token: string, body: Buffer, isStream: boolean) {
    if (body.length > MAX_REQUEST_BYTES) {
      throw new CervaneError({code: 'BATCH_TOO_LARGE', message: `request_bytes=${body.length}, expected at most ${MAX_REQUEST_BYTES}`});
    }
    const contentType = isStream ? 'application/connect+json' : 'application/json';
    const headers = {'Authorization': `Bearer ${token}`, 'Content-Type': contentType, 'Content-Length': body.length};
    const outgoing = await this.#openRequest(attempt, method, headers, isStream ? STREAM_PROBE_DELAY_MS : CALL_PROBE_DELAY_MS);
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      Readable.from(splitBody(body)).pipe(outgoing.on('response', resolve).on('error', reject));
    });
    if (response.statusCode !== 200) {
      // Behind a load balancer, only a new connection reaches another gateway.
      outgoing.shouldKeepAlive = false;
      throw parseFailure(response.statusCode ?? 0, await text(response));
    }
    return response;
  }

  /** Returns the error to report for a failure of the gateway with index. */
  #recordFailure(index: number, cause: unknown): CervaneError {
    const error = cause instanceof CervaneError ? cause
      : CervaneError.fromStatus({message: `address=${this.#gateways.addresses[index]}: ${cause}`});
    if (error.code === 'UNAVAILABLE' || error.code === 'UNKNOWN') {
      this.#gateways.leaveGateway(index);
    }
    return error;
  }

  /** Returns the response of a unary method. */
  async callMethod<Response>(method: string, token: string, message: object): Promise<Response> {
    const [attempt, body] = [{index: 0, isWaiting: true}, encodeJson(message)];
    try {
      return JSON.parse(await text(await this.#sendRequest(attempt, method, token, body, false)));
    } catch (cause) {
      throw this.#recordFailure(attempt.index, cause);
    }
  }

  /**
   * Yields the messages of an endless stream, until it fails. checkMessage first gets each one with the duration of the
   * wait for it. Its error counts as the gateway's. acceptResponse is called when the response headers arrive. If it
   * returns false, nothing is yielded.
   */
  async* readStream<Response>(
    method: string, token: string, message: object, acceptResponse: () => boolean,
    checkMessage: (message: Response, waitedMs: number) => void,
  ): AsyncGenerator<Response> {
    const [attempt, body, envelope] = [{index: 0, isWaiting: true}, encodeJson(message), Buffer.alloc(ENVELOPE_BYTES)];
    envelope.writeUInt32BE(body.length, 1);
    let [buffer, waitStartMs] = [Buffer.alloc(0), performance.now()];
    try {
      const response = await this.#sendRequest(attempt, method, token, Buffer.concat([envelope, body]), true);
      if (!acceptResponse()) {
        response.destroy();
        return;
      }
      for await (const chunk of response) {
        buffer = Buffer.concat([buffer, chunk]);
        while (buffer.length >= ENVELOPE_BYTES && buffer.length >= ENVELOPE_BYTES + buffer.readUInt32BE(1)) {
          const [flags, end] = [buffer.readUInt8(0), ENVELOPE_BYTES + buffer.readUInt32BE(1)];
          const received = JSON.parse(buffer.toString('utf8', ENVELOPE_BYTES, end));
          buffer = buffer.subarray(end);
          if (flags & END_OF_STREAM_FLAG) {
            throw CervaneError.fromStatus(received.error ?? {});
          }
          checkMessage(received, performance.now() - waitStartMs);
          attempt.isWaiting = false;
          yield received;
          [attempt.isWaiting, waitStartMs] = [true, performance.now()];
        }
      }
      throw new Error('the stream has ended');
    } catch (cause) {
      throw this.#recordFailure(attempt.index, cause);
    }
  }
}
