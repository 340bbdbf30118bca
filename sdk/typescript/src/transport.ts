// Single attempts of the Connect protocol, over HTTP/1.1.

import {readFileSync} from 'node:fs';
import type {IncomingMessage} from 'node:http';
import {Agent, request} from 'node:https';
import {text} from 'node:stream/consumers';

import {CervaneError, type RpcStatus} from './errors.js';

/** A gateway answers a call, and reports progress on a stream, well within this. */
const TIMEOUT_MS = 20_000;
const END_OF_STREAM_FLAG = 2;
const ENVELOPE_BYTES = 5;
/** The codes of a failed verification of a certificate, which no retry cures. */
const CERTIFICATE_ERROR = /CERT|SIGNATURE/;

function encodeJson(message: object): Buffer {
  return Buffer.from(JSON.stringify(message, (_, value) => (typeof value === 'bigint' ? String(value) : value)));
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
  const code = httpStatus === 429 || httpStatus >= 500 ? 'unavailable' : 'unimplemented';
  return CervaneError.fromStatus({code, message: `HTTP status=${httpStatus}, body=${body.slice(0, 200)}`});
}

/** Uses one gateway until it fails, and then the next. */
export class Transport {
  readonly #addresses: string[];
  readonly #agent: Agent;
  #addressIndex: number;

  constructor(addresses: string[], caFile?: string) {
    if (addresses.length === 0 || !addresses.every((address) => URL.canParse(`https://${address}`))) {
      throw new TypeError(`addresses=${JSON.stringify(addresses)}, expected at least one HOST:PORT`);
    }
    this.#addresses = addresses;
    this.#addressIndex = Math.floor(Math.random() * addresses.length);
    this.#agent = new Agent({keepAlive: true, ca: caFile ? readFileSync(caFile) : undefined});
  }

  close(): void {
    this.#agent.destroy();
  }

  async #sendRequest(index: number, method: string, token: string, contentType: string, body: Buffer) {
    const response = await new Promise<IncomingMessage>((resolve, reject) => {
      const url = `https://${this.#addresses[index]}/cervane.v1.ClearingService/${method}`;
      const headers = {'Authorization': `Bearer ${token}`, 'Content-Type': contentType};
      const outgoing = request(url, {method: 'POST', agent: this.#agent, headers, timeout: TIMEOUT_MS}, resolve);
      outgoing.on('timeout', () => outgoing.destroy(new Error('the gateway is silent'))).on('error', reject).end(body);
    });
    if (response.statusCode !== 200) {
      throw parseFailure(response.statusCode ?? 0, await text(response));
    }
    return response;
  }

  /** Returns the error to report for a failure of the gateway with index. */
  #recordFailure(index: number, cause: unknown): CervaneError {
    const code = CERTIFICATE_ERROR.test((cause as {code?: string}).code ?? '') ? 'failed_precondition' : 'unavailable';
    const error = cause instanceof CervaneError ? cause
      : CervaneError.fromStatus({code, message: `address=${this.#addresses[index]}: ${cause}`});
    if (error.code === 'UNAVAILABLE') {
      this.#addressIndex = (index + 1) % this.#addresses.length;
    }
    return error;
  }

  /** Returns the response of a unary method. */
  async callMethod<Response>(method: string, token: string, message: object): Promise<Response> {
    const [index, body] = [this.#addressIndex, encodeJson(message)];
    try {
      return JSON.parse(await text(await this.#sendRequest(index, method, token, 'application/json', body)));
    } catch (cause) {
      throw this.#recordFailure(index, cause);
    }
  }

  /** Yields the messages of an endless stream, until it fails. */
  async* readStream<Response>(method: string, token: string, message: object): AsyncGenerator<Response> {
    const [index, body, envelope] = [this.#addressIndex, encodeJson(message), Buffer.alloc(ENVELOPE_BYTES)];
    envelope.writeUInt32BE(body.length, 1);
    let buffer = Buffer.alloc(0);
    try {
      const framed = Buffer.concat([envelope, body]);
      for await (const chunk of await this.#sendRequest(index, method, token, 'application/connect+json', framed)) {
        buffer = Buffer.concat([buffer, chunk]);
        while (buffer.length >= ENVELOPE_BYTES && buffer.length >= ENVELOPE_BYTES + buffer.readUInt32BE(1)) {
          const [flags, end] = [buffer.readUInt8(0), ENVELOPE_BYTES + buffer.readUInt32BE(1)];
          const received = JSON.parse(buffer.toString('utf8', ENVELOPE_BYTES, end));
          buffer = buffer.subarray(end);
          if (flags & END_OF_STREAM_FLAG) {
            throw CervaneError.fromStatus(received.error ?? {});
          }
          yield received;
        }
      }
      throw new Error('the stream has ended');
    } catch (cause) {
      throw this.#recordFailure(index, cause);
    }
  }
}
