// The demo's controls for killing, pausing and partitioning nodes.

import {callApi} from '../api.js';
import {createElement, createMutedText, getErrorMessage} from '../dom.js';
import {formatDuration} from '../format.js';
import {session} from '../session.js';

const ACTIONS = [['kill', 'Kill'], ['pause', 'Pause'], ['partition', 'Partition']];
const DURATIONS_MS = [5000, 15_000, 60_000, 300_000];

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

export function createFaultControls() {
  const target = createElement('select', {name: 'target', 'aria-label': 'Target'},
    ...listTargets().map(([value, label]) => createElement('option', {value}, label)));
  const duration = createElement('select', {name: 'duration', 'aria-label': 'Duration'},
    ...DURATIONS_MS.map((value) => createElement('option', {value}, `for ${formatDuration(value)}`)));
  duration.selectedIndex = 1;
  const result = createMutedText();
  result.role = 'status';
  const buttons = ACTIONS.map(([action, label]) => {
    const button = createElement('button', {name: action}, label);
    button.addEventListener('click', async () => {
      const description = `${label} ${target.selectedOptions[0].text} ${duration.selectedOptions[0].text}`;
      try {
        await callApi('InjectFault', {action, target: target.value, durationMs: duration.value});
        result.textContent = `${description}: started.`;
      } catch (error) {
        result.textContent = `${description}: ${getErrorMessage(error)}`;
      }
    });
    return button;
  });
  return createElement('section', {class: 'row'}, createElement('h2', {}, 'Inject a fault'), target, duration, ...buttons, result);
}
