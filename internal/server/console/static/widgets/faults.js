// The demo's controls for killing, pausing and partitioning nodes.

import {callApi} from '../api.js';
import {createButton, createElement, createMutedText} from '../dom.js';
import {isResultUnknown} from '../errors.js';
import {formatDuration} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {session} from '../session.js';

const ACTIONS = [['kill', 'Kill'], ['pause', 'Pause'], ['partition', 'Partition']];
const DURATIONS_MS = [5000, 15_000, 60_000, 300_000];

const ERROR_DISPLAY_MS = 10_000;

/** @typedef {'requested' | 'active' | 'unknown' | 'refused'} FaultState */
/** @typedef {{description: string, state: FaultState, endMs: number, note?: string}} Fault */

/** The latest fault that this tab has requested for each target. @type {Map<string, Fault>} */
const faults = new Map();

/** The gateway is no target: it serves this page. */
function listTargets() {
  return [
    ['coordinator/leader', 'the coordinator leader'],
    ['coordinator', 'every coordinator'],
    ['finder', 'the active finder'],
    ...session.network.ledgers.flatMap(({ledger}) => [
      [`ledger/${ledger}/leader`, `the leader of ledger ${ledger}`],
      [`ledger/${ledger}/follower`, `a follower of ledger ${ledger}`],
      [`ledger/${ledger}`, `all of ledger ${ledger}`],
    ]),
  ];
}

/** @param {{action: string, target: string, durationMs: number}} request @param {string} description */
async function injectFault(request, description) {
  const earlier = faults.get(request.target);
  // A target such as a leader would now be another replica, whose loss can cost the group its quorum.
  if (earlier && earlier.state !== 'refused' && earlier.endMs > Date.now()) {
    earlier.note = 'Until it ends, this target takes no other fault.';
    requestRefresh();
    return;
  }
  /** @type {Fault} */
  const fault = {description, state: 'requested', endMs: Infinity};
  faults.set(request.target, fault);
  requestRefresh();
  try {
    await callApi('InjectFault', request);
    Object.assign(fault, {state: 'active', endMs: Date.now() + request.durationMs});
  } catch (error) {
    Object.assign(fault, isResultUnknown(error)
      ? {state: 'unknown', endMs: Date.now() + request.durationMs + ERROR_DISPLAY_MS}
      : {state: 'refused', endMs: Date.now() + ERROR_DISPLAY_MS, note: /** @type {Error} */ (error).message});
  }
  requestRefresh();
}

/** @param {Fault} fault */
function describeFault({description, state, endMs, note = ''}) {
  const remainingText = `${Math.ceil((endMs - Date.now()) / 1000)} s`;
  const texts = {
    requested: 'requested.',
    active: `ends in ${remainingText}.`,
    unknown: `Result unknown. The fault may still start, and last for ${remainingText}.`,
    refused: 'refused.',
  };
  return `${description}: ${texts[state]} ${note}`;
}

/** Lists the faults of this tab that have not ended. */
export function renderFaults() {
  return [...faults.values()].filter(({endMs}) => endMs > Date.now())
    .map((fault) => createMutedText(describeFault(fault)));
}

export function createFaultControls() {
  const target = createElement('select', {name: 'target', 'aria-label': 'Target'},
    ...listTargets().map(([value, label]) => createElement('option', {value}, label)));
  const duration = createElement('select', {name: 'duration', 'aria-label': 'Duration'},
    ...DURATIONS_MS.map((value) => createElement('option', {value}, `for ${formatDuration(value)}`)));
  duration.selectedIndex = 1;
  const buttons = ACTIONS.map(([action, label]) => createButton(action, label, () => injectFault(
    {action, target: target.value, durationMs: Number(duration.value)}, `${label} ${target.selectedOptions[0].text}`)));
  return createElement('section', {class: 'row'}, createElement('h2', {}, 'Inject a fault'), target, duration,
    ...buttons);
}
