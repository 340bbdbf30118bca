// The rules of a stream of flat events: how its position advances, and when it leaves its gateway.

import {CervaneError} from './errors.js';
import type {Encoded, Event, Position} from './records.js';

export const FIRST_PARTIAL_CURSOR = 2n ** 63n;
/** In a partial cursor, these bits hold the cursor before its log entry. */
const CURSOR_MASK = 2n ** 46n - 1n;
const MIN_SILENCE_MS = 12_000;
const MAX_SILENCE_FACTOR = 8;
const FIRST_START_MARGIN_MS = 50;
const START_MARGIN_FACTOR = 4;

export interface EventBatch {ledger: number; cursor: string; clusterId: string; timeMs?: string; events: Encoded<Event>[]}

/**
 * Builds a follower's requests. A gateway subtracts startAgeMs from the request's arrival time, so startAgeMs includes
 * a margin that must cover the request's delay.
 */
export class StreamRequests {
  #marginMs = FIRST_START_MARGIN_MS;
  #latestArrivalMs = Infinity;

  /** Returns the fields of the request that resumes ledgers at position. */
  buildRequest({cursors, clusterId, startTimeMs}: Position, ledgers: number[]): object {
    const request = {afterCursors: cursors, clusterId};
    this.#latestArrivalMs = Infinity;
    if (!startTimeMs || ledgers.every((ledger) => ledger in cursors)) {
      return request;
    }
    this.#latestArrivalMs = Date.now() + this.#marginMs;
    return {...request, fromTip: true, startAgeMs: Math.max(Math.ceil(this.#latestArrivalMs - startTimeMs), 1)};
  }

  /** Returns whether the response headers have arrived within the margin. If not, increases the margin. */
  acceptResponse(): boolean {
    if (Date.now() < this.#latestArrivalMs) {
      return true;
    }
    this.#marginMs *= START_MARGIN_FACTOR;
    return false;
  }
}

/** Records that the events of batch are about to be processed. Throws if a started log entry has been undone. */
export function startBatch(position: Position, {ledger, cursor, events: [firstEvent]}: EventBatch): void {
  const entryCursor = BigInt(firstEvent?.cursor ?? (BigInt(cursor) & CURSOR_MASK) + BigInt(cursor) / FIRST_PARTIAL_CURSOR);
  const startedCursor = BigInt(position.startedCursors?.[ledger] ?? 0);
  const keptCursor = BigInt(position.cursors[ledger] ?? 0) & CURSOR_MASK;
  if (keptCursor < startedCursor && startedCursor < entryCursor) {
    delete position.startedCursors?.[ledger];
    position.cursors[ledger] = String(keptCursor);
    const message = `a restore or an accepted loss has undone the events of ledger=${ledger} after cursor=${keptCursor}`;
    throw new CervaneError({code: 'CURSOR_EXPIRED', message, backupCursor: String(keptCursor)});
  }
  if (firstEvent && entryCursor > startedCursor) {
    (position.startedCursors ??= {})[ledger] = firstEvent.cursor;
  }
}

/** Advances position past batch. */
export function finishBatch(position: Position, {ledger, cursor, clusterId}: EventBatch): void {
  position.cursors[ledger] = cursor;
  position.clusterId = clusterId;
  if (BigInt(position.startedCursors?.[ledger] ?? 0) <= (BigInt(cursor) & CURSOR_MASK)) {
    delete position.startedCursors?.[ledger];
  }
}

/** Notices a stream that lacks the progress of a ledger. Its timeout doubles, because it may be down for all gateways. */
export class LedgerSilences {
  readonly #timeoutMs = MIN_SILENCE_MS * (1 + Math.random() / 2);
  readonly #factors = new Map<number, number>();
  #silentMs = new Map<number, number>();
  #newestTimeMs = 0;

  /** Starts to time each of ledgers. */
  beginStream(ledgers: number[]): void {
    this.#silentMs = new Map(ledgers.map((ledger) => [ledger, 0]));
    this.#newestTimeMs = 0;
  }

  /** Throws if another ledger than that of batch has been silent for its timeout. */
  checkBatch(batch: EventBatch, waitedMs: number): void {
    const hasEvents = batch.events.length > 0;
    // A report queues behind a backlog, whose transfer counts only as far as it advances the newest time.
    const timeMs = hasEvents && this.#newestTimeMs === 0 ? 0 : Number(batch.timeMs ?? 0);
    const elapsedMs = hasEvents ? Math.min(waitedMs, Math.max(timeMs - this.#newestTimeMs, 0)) : waitedMs;
    this.#newestTimeMs = Math.max(this.#newestTimeMs, timeMs);
    this.#silentMs.forEach((silentMs, ledger) => this.#silentMs.set(ledger, silentMs + elapsedMs));
    this.#silentMs.set(batch.ledger, 0);
    this.#factors.delete(batch.ledger);
    for (const [ledger, silentMs] of this.#silentMs) {
      const factor = this.#factors.get(ledger) ?? 1;
      if (silentMs > this.#timeoutMs * factor) {
        this.#factors.set(ledger, Math.min(2 * factor, MAX_SILENCE_FACTOR));
        throw CervaneError.fromStatus({message: `the gateway reports nothing of ledger=${ledger}`});
      }
    }
  }
}
