// Retries, the renewal of the token, and resumable streams.

import {setTimeout as sleep} from 'node:timers/promises';

import {CervaneError, markResent, type WriteResult} from './errors.js';
import {type EventBatch, finishBatch, FIRST_PARTIAL_CURSOR, LedgerSilences, startBatch, StreamRequests} from './following.js';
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
const READ_METHOD = /^(Get|List|Check)/;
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

export interface FollowOptions {
  /** Follows only that day's ledgers, and ends after the day's last payment. */
  untilDay?: BusinessDay;
  participant?: string;
  /**
   * Gets the position whenever it has advanced, which it also does without events. Store it here too, or it expires
   * while the member has none. A promise is awaited.
   */
  onProgress?: (position: Position) => unknown;
}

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
    this.#token = token.trim();
    if (/[^ -~]/.test(this.#token)) {
      throw new TypeError('token has a control character or one outside ASCII');
    }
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
    for (let failureCount = 0; !this.#isClosed;) {
      let delayMs;
      try {
        const {token, identity} = await this.#transport.callMethod<Renewal>('RenewToken', this.#token, {});
        if (token !== this.#token) {
          this.#token = token;
          // The callback may throw, or return a promise that rejects.
          Promise.resolve(token).then(onRenewal)
            .catch((cause) => process.emitWarning(`onRenewal has failed, and the renewals continue: ${cause}`));
        }
        if (Number(identity.expiresAtMs) >= Number(identity.renewableUntilMs)) {
          return;
        }
        delayMs = Math.min(Math.max((Number(identity.expiresAtMs) - Date.now()) / 2, MIN_DELAY_MS), MAX_TIMER_MS);
        failureCount = 0;
      } catch (cause) {
        const error = requireApiError(cause);
        if (!error.retryable && error.code !== 'UNKNOWN' && error.code !== 'INTERNAL') {
          return; // A gateway has refused the token. The next call reports the cause.
        }
        delayMs = getDelayMs(failureCount++, error);
      }
      await sleep(delayMs, undefined, {ref: false});
    }
  }

  #isRetryable(error: CervaneError, usedToken: string): boolean {
    return error.retryable || (error.code === 'UNAUTHENTICATED' && usedToken !== this.#token);
  }

  /**
   * Calls any unary method with JSON messages, and retries it for retryMs while that is safe. After an attempt that may
   * have applied, the error of the call or of an item is its verdict or UNAVAILABLE.
   */
  async callMethod<Response>(method: string, request: object): Promise<Response> {
    const {response, isUncertain} = await this.#retryCall<Response & WriteResult>(method, request);
    if (isUncertain) {
      markResent(response);
    }
    return response;
  }

  /** isUncertain is true if an earlier attempt may have applied. */
  async #retryCall<Response>(method: string, request: {requestId?: string; request_id?: string; obligations?: unknown}) {
    const deadlineMs = performance.now() + this.#retryMs;
    const isRepeatable = !UNREPEATABLE_METHODS.includes(method) || Boolean(request.requestId || request.request_id);
    for (let failureCount = 0, isUncertain = false; ; failureCount++) {
      const token = this.#token;
      const startedAtMs = performance.now();
      try {
        return {response: await this.#transport.callMethod<Response>(method, token, request), isUncertain};
      } catch (cause) {
        const error = requireApiError(cause);
        isUncertain ||= error.hasExpiredWithin(performance.now() - startedAtMs) && !READ_METHOD.test(method);
        const isSafe = this.#isRetryable(error, token) && (isRepeatable || !error.mayHaveApplied);
        if (!isSafe || this.#isClosed || performance.now() > deadlineMs) {
          throw isUncertain ? error.keepUncertainty() : error;
        }
        isUncertain ||= error.mayHaveApplied && !READ_METHOD.test(method);
        await sleep(getDelayMs(failureCount, error));
      }
    }
  }

  /**
   * Posts the debts, and returns the error of each, or undefined once it is posted. Repeating the call is harmless.
   * If it throws, any of them may have been posted.
   */
  async postObligations(obligations: Obligation[]): Promise<(CervaneError | undefined)[]> {
    const errors: (CervaneError | undefined)[] = [];
    for (let batchSize = BATCH_SIZE; errors.length < obligations.length;) {
      const batch = obligations.slice(errors.length, errors.length + batchSize);
      try {
        errors.push(...await this.#postBatch(batch, errors.length));
      } catch (cause) {
        if (requireApiError(cause).code !== 'BATCH_TOO_LARGE' || batch.length === 1) {
          throw cause;
        }
        batchSize = Math.floor(batch.length / 2);
      }
    }
    return errors;
  }

  /** firstIndex is the caller's index of the first of obligations. */
  async #postBatch(obligations: Obligation[], firstIndex: number): Promise<(CervaneError | undefined)[]> {
    const items: {post: Obligation; index: number; isUncertain?: boolean; error?: CervaneError}[] =
      obligations.map((post, offset) => ({post, index: firstIndex + offset}));
    const deadlineMs = performance.now() + this.#retryMs;
    for (let failureCount = 0, sent = items; ; failureCount++) {
      const request = {obligations: sent.map(({post}) => post)};
      const {response, isUncertain} = await this.#retryCall<WriteResult>('PostObligations', request).catch((cause) => {
        const error = requireApiError(cause);
        const renumber = (text: string) =>
          text.replace(/(?<=obligations\[)\d+/, (offset) => String(sent[Number(offset)]?.index ?? offset));
        [error.stack, error.message] = [renumber(error.stack ?? ''), renumber(error.message)];
        throw items.some((item) => item.isUncertain) ? error.keepUncertainty() : error;
      });
      if (response.results?.length !== sent.length) {
        throw CervaneError.fromStatus({message: `result_count=${response.results?.length}, expected ${sent.length}`});
      }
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

  /** Yields each event after position at least once, across failures, and advances position past the processed ones. */
  async* followEvents(position: Position, {untilDay, participant, onProgress}: FollowOptions = {}): AsyncGenerator<Event> {
    const isFinished = () => this.#isClosed || untilDay?.ledgers.every(({ledger, lastCursor}) => {
      const cursor = BigInt(position.cursors[ledger] ?? 0);
      return lastCursor <= cursor && cursor < FIRST_PARTIAL_CURSOR;
    });
    const selectedLedgers = untilDay?.ledgers.map(({ledger}) => ledger);
    const [silences, requests] = [new LedgerSilences(), new StreamRequests()];
    let networkLedgers: number[] | undefined;
    for (let failureCount = 0; !isFinished(); failureCount++) {
      const token = this.#token;
      try {
        if (position.startTimeMs || !selectedLedgers) {
          networkLedgers ??= (await this.#transport.callMethod<{ledgers: {ledger: number}[]}>('GetNetwork', token, {}))
            .ledgers.map(({ledger}) => ledger);
        }
        const ledgers = selectedLedgers ?? networkLedgers ?? [];
        silences.beginStream(selectedLedgers ?? [...ledgers, ...Object.keys(position.cursors).map(Number)]);
        const request = {participant, ledgers: selectedLedgers, ...requests.buildRequest(position, ledgers)};
        const batches = this.#transport.readStream<EventBatch>(
          'StreamFlatEvents', token, request, requests.acceptResponse.bind(requests), silences.checkBatch.bind(silences),
        );
        for await (const batch of batches) {
          failureCount = 0;
          startBatch(position, batch);
          yield* batch.events.map(decodeRecord<Event>);
          finishBatch(position, batch);
          if (networkLedgers?.every((ledger) => ledger in position.cursors)) {
            // Any ledger that is added later starts at its first event.
            delete position.startTimeMs;
          }
          await onProgress?.(position);
          if (isFinished()) {
            return;
          }
        }
      } catch (cause) {
        const error = requireApiError(cause);
        // A stream ends with the token that opened it.
        if (!this.#isRetryable(error, token)) {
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
