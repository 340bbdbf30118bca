// Retries, the renewal of the token, and resumable streams.

import {setTimeout as sleep} from 'node:timers/promises';

import {CervaneError, type ErrorDetail} from './errors.js';
import {
  type BusinessDay, decodeRecord, type Encoded, type Event, type Obligation, type Position, type StatementEntry,
} from './records.js';
import {Transport} from './transport.js';

const BATCH_SIZE = 2000;
const MIN_DELAY_MS = 100;
const MAX_DELAY_MS = 5000;
const DAY_POLL_MS = 1000;
/** The longest delay of a timer. */
const MAX_TIMER_MS = 2 ** 31 - 1;
const FIRST_PARTIAL_CURSOR = 2n ** 63n;
/** A repetition of these is harmless only with a requestId, which some of them lack. */
const UNREPEATABLE_METHODS = ['IssueToken', 'InjectFault', 'AddMember', 'AddMembers', 'RemoveMember', 'RevokeToken'];

export interface ClientOptions {
  /** The gateways, as HOST:PORT. */
  addresses: string[];
  token: string;
  caFile?: string;
  /** How long a call is retried. The default is a minute. */
  retryMs?: number;
  /** Gets each renewed token. Save it, because the first one expires. */
  onRenewal?: (token: string) => void;
}

interface EventBatch {ledger: number; cursor: string; clusterId: string; events: Encoded<Event>[]}
interface ListedDay {date: string; previousDate: string; phase: string; ledgers: Encoded<BusinessDay['ledgers'][0]>[]}
interface StatementPage {accounts: {ledger: number; entries: Encoded<StatementEntry>[]}[]; nextPageToken: string}
interface Renewal {token: string; identity: {expiresAtMs: string; renewableUntilMs: string}}

function getDelayMs(failureCount: number, error: CervaneError): number {
  return Math.max(error.retryAfterMs, Math.min(MIN_DELAY_MS * 2 ** failureCount, MAX_DELAY_MS) * (1 + Math.random()) / 2);
}

/** Returns error if it is the API's, and throws it otherwise. */
function requireApiError(error: unknown): CervaneError {
  if (error instanceof CervaneError) {
    return error;
  }
  throw error;
}

/** A connection to the gateways. It renews its token until close(). */
export class Client {
  readonly #transport: Transport;
  readonly #retryMs: number;
  #token: string;
  #isClosed = false;

  constructor({addresses, token, caFile, retryMs = 60_000, onRenewal}: ClientOptions) {
    this.#transport = new Transport(addresses, caFile);
    this.#token = token;
    this.#retryMs = retryMs;
    void this.#renewToken(onRenewal);
  }

  /** Uses CERVANE_ADDRESS, CERVANE_TOKEN and CERVANE_CA_FILE, like the command line. */
  static fromEnvironment(): Client {
    const {CERVANE_ADDRESS = '', CERVANE_TOKEN = '', CERVANE_CA_FILE} = process.env;
    return new Client({addresses: CERVANE_ADDRESS.split(','), token: CERVANE_TOKEN, caFile: CERVANE_CA_FILE});
  }

  /** Stops the renewals, and closes the connections. */
  close(): void {
    this.#isClosed = true;
    this.#transport.close();
  }

  async #renewToken(onRenewal?: (token: string) => void): Promise<void> {
    while (!this.#isClosed) {
      let delayMs;
      try {
        const {token, identity} = await this.#transport.callMethod<Renewal>('RenewToken', this.#token, {});
        if (token !== this.#token) {
          this.#token = token;
          onRenewal?.(token);
        }
        if (Number(identity.expiresAtMs) >= Number(identity.renewableUntilMs)) {
          return;
        }
        delayMs = Math.min(Math.max((Number(identity.expiresAtMs) - Date.now()) / 2, MIN_DELAY_MS), MAX_TIMER_MS);
      } catch (cause) {
        const error = requireApiError(cause);
        if (!error.retryable) {
          return; // The next call reports the cause.
        }
        delayMs = getDelayMs(2, error);
      }
      await sleep(delayMs, undefined, {ref: false});
    }
  }

  /** Calls any unary method with JSON messages, and retries it for retryMs while that is safe. */
  async callMethod<Response>(method: string, request: object): Promise<Response> {
    return (await this.#retryCall<Response>(method, request)).response;
  }

  /** isUncertain is true if an earlier attempt may have applied. */
  async #retryCall<Response>(method: string, request: {requestId?: string; obligations?: unknown}) {
    const deadlineMs = performance.now() + this.#retryMs;
    const isRepeatable = !UNREPEATABLE_METHODS.includes(method) || Boolean(request.requestId);
    for (let failureCount = 0, isUncertain = false; ; failureCount++) {
      try {
        return {response: await this.#transport.callMethod<Response>(method, this.#token, request), isUncertain};
      } catch (cause) {
        const error = requireApiError(cause);
        if (!error.retryable || this.#isClosed || performance.now() > deadlineMs || (error.mayHaveApplied && !isRepeatable)) {
          throw isUncertain ? error.keepUncertainty() : error;
        }
        isUncertain ||= error.mayHaveApplied;
        await sleep(getDelayMs(failureCount, error));
      }
    }
  }

  /**
   * Posts the debts, and returns the error of each, or undefined once it is posted. Repeating the call is harmless.
   * If it throws, any of them may have been posted.
   */
  async postObligations(obligations: Obligation[]): Promise<(CervaneError | undefined)[]> {
    const errors = [];
    for (let start = 0; start < obligations.length; start += BATCH_SIZE) {
      errors.push(...await this.#postBatch(obligations.slice(start, start + BATCH_SIZE)));
    }
    return errors;
  }

  async #postBatch(obligations: Obligation[]): Promise<(CervaneError | undefined)[]> {
    const items: {post: Obligation; isUncertain?: boolean; error?: CervaneError}[] = obligations.map((post) => ({post}));
    const deadlineMs = performance.now() + this.#retryMs;
    for (let failureCount = 0, sent = items; ; failureCount++) {
      const {response, isUncertain} = await this.#retryCall<{results: {error?: ErrorDetail}[]}>(
        'PostObligations', {obligations: sent.map(({post}) => post)});
      for (const [index, item] of sent.entries()) {
        const detail = response.results[index]?.error;
        item.error = detail ? new CervaneError(detail) : undefined;
        item.isUncertain ||= isUncertain || item.error?.mayHaveApplied;
      }
      sent = sent.filter(({error}) => error?.retryable);
      if (!sent[0]?.error || performance.now() > deadlineMs) {
        return items.map((item) => (item.isUncertain ? item.error?.keepUncertainty() : item.error));
      }
      await sleep(getDelayMs(failureCount, sent[0].error));
    }
  }

  /**
   * Yields each event after position at least once, across failures, and advances position past the processed ones.
   * With untilDay, it follows only that day's ledgers, and ends after the day's last payment.
   */
  async* followEvents(
    position: Position, {untilDay, participant}: {untilDay?: BusinessDay; participant?: string} = {},
  ): AsyncGenerator<Event> {
    const isFinished = () => this.#isClosed || untilDay?.ledgers.every(({ledger, lastCursor}) => {
      const cursor = BigInt(position.cursors[ledger] ?? 0);
      return lastCursor <= cursor && cursor < FIRST_PARTIAL_CURSOR;
    });
    const ledgers = untilDay?.ledgers.map(({ledger}) => ledger);
    for (let failureCount = 0; !isFinished(); failureCount++) {
      const token = this.#token;
      const request = {participant, ledgers, afterCursors: position.cursors, clusterId: position.clusterId};
      try {
        for await (const batch of this.#transport.readStream<EventBatch>('StreamFlatEvents', token, request)) {
          failureCount = 0;
          yield* batch.events.map(decodeRecord<Event>);
          position.cursors[batch.ledger] = batch.cursor;
          position.clusterId = batch.clusterId;
          if (isFinished()) {
            return;
          }
        }
      } catch (cause) {
        const error = requireApiError(cause);
        // A stream ends with the token that opened it.
        if (!error.retryable && (error.code !== 'UNAUTHENTICATED' || token === this.#token)) {
          throw error;
        }
        await sleep(getDelayMs(failureCount, error));
      }
    }
  }

  /** Returns the business day with date, as YYYY-MM-DD, once it is closed. */
  async waitForDay(date: string): Promise<BusinessDay> {
    for (;;) {
      const {days: [day]} = await this.callMethod<{days: ListedDay[]}>('ListDays', {fromDate: date, limit: 1});
      if (day && day.date !== date) {
        throw new CervaneError({code: 'NOT_FOUND', message: `date=${date} was skipped; the next close has date=${day.date}`});
      }
      if (day?.phase === 'DAY_PHASE_CLOSED') {
        return {date, previousDate: day.previousDate, ledgers: day.ledgers.map(decodeRecord<BusinessDay['ledgers'][0]>)};
      }
      await sleep(DAY_POLL_MS);
    }
  }

  /** Yields the entries of a closed day's final statement. */
  async* iterateStatement(date: string, participant?: string): AsyncGenerator<StatementEntry> {
    let pageToken = '';
    do {
      const page = await this.callMethod<StatementPage>('GetDayStatement', {participant, fromDate: date, pageToken});
      for (const {ledger, entries} of page.accounts) {
        yield* entries.map((entry) => decodeRecord<StatementEntry>({...entry, ledger}));
      }
      pageToken = page.nextPageToken;
    } while (pageToken);
  }
}
