// The demo's controls for killing, pausing and partitioning nodes.

import {callApi} from '../api.js';
import {createButton, createElement, createMutedText} from '../dom.js';
import {getErrorMessage, isVerdict} from '../errors.js';
import {formatDuration} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {session} from '../session.js';

const ACTIONS = [['kill', 'Kill'], ['pause', 'Pause'], ['partition', 'Partition']];
const DURATIONS_MS = [5000, 15_000, 60_000, 300_000];

const ERROR_DISPLAY_MS = 10_000;

/** @typedef {'requested' | 'active' | 'unknown' | 'refused'} FaultState */
/** @typedef {{description: string, state: FaultState, endMs: number, note?: string}} Fault */

const FAULTS_KEY = 'cervane.faults';

/** Returns the latest fault that a tab of this browser has requested for each target. @returns {Record<string, Fault>} */
function loadFaults() {
  return JSON.parse(localStorage.getItem(FAULTS_KEY) ?? '{}');
}

/** @param {string} target @param {Fault} fault */
function saveFault(target, fault) {
  localStorage.setItem(FAULTS_KEY, JSON.stringify({...loadFaults(), [target]: fault}));
  requestRefresh();
}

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

/**
 * Replaces a target that selects a node by its state with that node's name. The request has no ID, so a
 * resend by the browser or a proxy would otherwise select a second node.
 * @param {string} target
 * @returns {Promise<string | undefined>} Undefined if no reachable node is in that state.
 */
async function resolveTarget(target) {
  if (!/^finder$|\/(leader|follower)$/.test(target)) {
    return target;
  }
  const {ledgers, shards, finders} = await callApi('GetClusterStatus');
  if (target === 'finder') {
    return finders.find(({status}) => status?.active)?.name;
  }
  const group = target === 'coordinator/leader' ? shards.find(({shard}) => shard === 1)
    : ledgers.find(({description}) => target.startsWith(`ledger/${description.ledger}/`));
  // A deposed leader may not know it yet, so the highest term prevails.
  return group?.replicas.filter(({reachable, leader}) => reachable && leader === target.endsWith('/leader'))
    .sort((first, second) => second.term - first.term)[0]?.name;
}

/** @param {{action: string, target: string, durationMs: number}} request @param {string} description */
async function injectFault(request, description) {
  const {target, durationMs} = request;
  const earlier = loadFaults()[target];
  // A target such as a leader would now be another replica, whose loss can cost the group its quorum.
  if (earlier && earlier.state !== 'refused' && earlier.endMs > Date.now()) {
    saveFault(target, {...earlier, note: 'Until it ends, this target takes no other fault.'});
    return;
  }
  // This entry remains if the tab is reloaded before the response.
  saveFault(target, {description, state: 'requested', endMs: Date.now() + durationMs + ERROR_DISPLAY_MS});
  /** @param {string} note */
  const saveRefusal = (note) =>
    saveFault(target, {description, state: 'refused', endMs: Date.now() + ERROR_DISPLAY_MS, note});
  let resolvedTarget;
  try {
    resolvedTarget = await resolveTarget(target);
    if (!resolvedTarget) {
      saveRefusal('No reachable node has that role at the moment.');
      return;
    }
    await callApi('InjectFault', {...request, target: resolvedTarget});
    saveFault(target, {...loadFaults()[target], state: 'active', endMs: Date.now() + durationMs});
  } catch (error) {
    if (!resolvedTarget) {
      saveRefusal(getErrorMessage(error));
    } else if (isVerdict(error)) {
      saveRefusal(/** @type {Error} */ (error).message);
    } else {
      saveFault(target, {description, state: 'unknown', endMs: Date.now() + durationMs + ERROR_DISPLAY_MS});
    }
  }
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

/** Lists the faults of this browser that have not ended. */
export function renderFaults() {
  return Object.values(loadFaults()).filter(({endMs}) => endMs > Date.now())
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
