// Polls the cluster's status, whichever page is open, and keeps recent rates.

import {callApi} from './api.js';
import {session} from './session.js';

/** @import {ClusterStatus, Cycle} from './types.js' */

export const WINDOW_MS = 120_000;
const POLL_INTERVAL_MS = 1000;
/** Polls that are further apart yield a gap instead of a rate. */
const MAX_SAMPLE_INTERVAL_MS = 5000;
const LATENCY_SAMPLE_SIZE = 200;

/**
 * Rates are per second since the preceding sample. A value is undefined if it was not measured.
 * @typedef {{timeMs: number, settled?: number, unsettled?: number, posted?: number, discharged?: number, p50Ms?: number, p99Ms?: number}} Sample
 */

/** @typedef {{status: ClusterStatus, requestedAtMs: number}} TimedStatus */

export const monitor = {
  /** @type {Sample[]} */
  samples: [],
  /** @type {ClusterStatus | undefined} */
  status: undefined,
  /** @type {Promise<TimedStatus> | undefined} The latest finished poll, or the first one. */
  result: undefined,
};

/**
 * Sums the growth of a counter over the groups that answered both times, so
 * that a group's absence or return is no step in the rate. It is undefined if none did.
 * @template Status
 * @param {{status?: Status}[]} before
 * @param {{status?: Status}[]} after
 * @param {(status: Status) => number} getCounter
 */
function sumGrowth(before, after, getCounter) {
  const increments = after.flatMap(({status}, index) => {
    const previous = before[index]?.status;
    return status && previous ? [Math.max(0, getCounter(status) - getCounter(previous))] : [];
  });
  return increments.length > 0 ? increments.reduce((sum, increment) => sum + increment) : undefined;
}

/**
 * @param {ClusterStatus} before
 * @param {ClusterStatus} after
 * @param {Cycle[]} recentCycles The latest settled cycles, newest first.
 * @returns {Sample}
 */
function createSample(before, after, recentCycles) {
  const intervalMs = Math.max(after.timeMs - before.timeMs, 1);
  if (intervalMs > MAX_SAMPLE_INTERVAL_MS) {
    return {timeMs: after.timeMs};
  }
  /** @param {number | undefined} count */
  const getRate = (count) => count && 1000 * count / intervalMs;
  /** @param {boolean} isSettled */
  const countOutcomes = (isSettled) => sumGrowth(before.shards, after.shards, ({outcomes}) => outcomes
    .filter(({status}) => (status === 'CYCLE_STATUS_SETTLED') === isSettled)
    .reduce((sum, {count}) => sum + count, 0));
  const settledCount = countOutcomes(true);
  const latenciesMs = recentCycles
    .slice(0, settledCount ?? 0)
    .map((cycle) => cycle.finishedAtMs - cycle.submittedAtMs)
    .sort((a, b) => a - b);
  return {
    timeMs: after.timeMs,
    settled: getRate(settledCount),
    unsettled: getRate(countOutcomes(false)),
    posted: getRate(sumGrowth(before.ledgers, after.ledgers, (status) => status.postedObligationCount)),
    discharged: getRate(sumGrowth(before.ledgers, after.ledgers, (status) => status.dischargedObligationCount)),
    p50Ms: latenciesMs[Math.floor(latenciesMs.length * 0.5)],
    p99Ms: latenciesMs[Math.floor(latenciesMs.length * 0.99)],
  };
}

/** @returns {Promise<TimedStatus>} */
async function readStatus() {
  const requestedAtMs = Date.now();
  const status = await callApi('GetClusterStatus');
  // A ledger can be added to a running cluster.
  session.network.ledgers = status.ledgers.map(({description}) => description);
  if (monitor.status) {
    const request = {selection: 'CYCLE_SELECTION_RECENT', status: 'CYCLE_STATUS_SETTLED', limit: LATENCY_SAMPLE_SIZE,
      allowPartial: true};
    const recentCycles = status.shards.some((shard) => shard.status)
      ? await callApi('ListCycles', request).then(({cycles}) => cycles, () => [])
      : [];
    monitor.samples = [...monitor.samples, createSample(monitor.status, status, recentCycles)]
      .filter((sample) => sample.timeMs >= status.timeMs - WINDOW_MS);
  }
  monitor.status = status;
  return {status, requestedAtMs};
}

/** Polls until the page is unloaded. A hidden tab costs the cluster nothing. */
export async function runMonitor() {
  for (;;) {
    const interval = new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    if (!document.hidden || !monitor.result) {
      const poll = readStatus();
      monitor.result ??= poll;
      await Promise.allSettled([poll]);
      monitor.result = poll;
    }
    await interval;
  }
}

/** Resolves to the latest status, or rejects with the latest poll's error. */
export function getClusterStatus() {
  return monitor.result ?? readStatus();
}
