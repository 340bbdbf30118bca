// The writes of a page that is not an obligation's. A panel accepts one at a time, and shows its result.

import {createButton, createElement, createNotice, patchChildren} from '../dom.js';
import {ApiError, getErrorMessage} from '../errors.js';
import {requestRefresh} from '../refresh.js';
import {session} from '../session.js';
import {deleteUnfinishedWrite, executeWrite, isRepeatable, loadUnfinishedWrite} from '../writes.js';

/** @import {Tone} from '../types.js' */
/** @import {Write, WriteKey} from '../writes.js' */

/** These replace the messages of errors.js, which speak of debts. @type {Record<string, string>} */
const MESSAGES = {
  ERROR_CODE_CURRENCY_MISMATCH: 'The two ledgers have different currencies.',
  ERROR_CODE_ID_CONFLICT: 'That ID has been used with other terms.',
  ERROR_CODE_OBLIGATION_CLOSED: 'The trade is already settled or cancelled.',
};

/** A panel outlives its page, because its write goes on. @type {Map<string, WritePanel>} */
const panels = new Map();

/**
 * Every button is always shown, so that a second click never reaches another one.
 * @param {WriteKey} key
 * @param {AbortController | undefined} retries Set while the write is being sent.
 * @param {Record<'stop' | 'repeat' | 'discard', () => void>} handlers
 */
export function createUnfinishedWriteControls(key, retries, {stop, repeat, discard}) {
  const write = loadUnfinishedWrite(key);
  return write && createElement('div', {class: 'row'},
    createButton('stop', 'Stop retrying', stop, retries?.signal.aborted ?? true),
    createButton('repeat', 'Send it again', repeat, Boolean(retries) || !isRepeatable(write)),
    createButton('discard', 'Discard it', discard, Boolean(retries)));
}

/**
 * @param {string} name
 * @param {string} label
 * @param {Record<string, string>} attributes
 */
export function createInput(name, label, attributes = {required: ''}) {
  return createElement('input', {name, 'aria-label': label, placeholder: label, autocomplete: 'off', size: 15, ...attributes});
}

/** @param {string} name @param {string} label */
export function createLedgerSelect(name, label) {
  return createElement('select', {name, 'aria-label': label, required: ''}, createElement('option', {value: ''}, label),
    ...session.network.ledgers.map(({currency}, index) =>
      createElement('option', {value: index + 1}, `${label} ${index + 1} (${currency})`)));
}

export class WritePanel {
  element = createElement('div', {role: 'status'});
  /** @type {AbortController | undefined} */
  #retryController;
  #name;
  #describeResult;

  /**
   * Shows the write that a reload or a sign-out has interrupted, if any, and sends nothing.
   * @param {string} name
   * @param {(result: object) => [Tone, string]} describeResult
   */
  constructor(name, describeResult) {
    this.#name = name;
    this.#describeResult = describeResult;
    this.#showUnknownResult();
  }

  /** @param {Tone} tone @param {string} text */
  showNotice(tone, text) {
    patchChildren(this.element, createElement('div', {},
      createUnfinishedWriteControls(this.#name, this.#retryController, {
        stop: () => this.#retryController?.abort(),
        repeat: () => this.#sendWrite(),
        discard: () => {
          deleteUnfinishedWrite(this.#name);
          this.showNotice('warning', 'The request is discarded. An earlier attempt may still apply.');
        },
      }), createNotice(tone, text)));
  }

  #showUnknownResult() {
    const write = loadUnfinishedWrite(this.#name);
    if (write) {
      this.showNotice('warning', `${write.description}: result unknown. It may have applied, and this tab no longer sends it.`);
    }
  }

  /**
   * Returns false, and sends nothing, while another write is unfinished or if the user declines.
   * @param {Write['method']} method
   * @param {Write['fields'] & Record<string, unknown>} fields
   * @param {string} description
   */
  startWrite(method, fields, description) {
    const isStarted = !loadUnfinishedWrite(this.#name) && confirm(`${description}?`);
    if (isStarted) {
      this.#sendWrite({method, fields, description, startedAtMs: Date.now()});
    }
    return isStarted;
  }

  /** @param {Write | null} write */
  async #sendWrite(write = loadUnfinishedWrite(this.#name)) {
    if (!write) {
      return;
    }
    this.#retryController = new AbortController();
    const attempts = executeWrite(this.#name, write, this.#retryController.signal, (error) => this.showNotice('warning',
      `${write.description}: no result yet. ${getErrorMessage(error)} Retrying; it applies at most once.`));
    this.showNotice('info', `${write.description}…`);
    const [outcome] = await Promise.allSettled([attempts]);
    this.#retryController = undefined;
    if (outcome.status === 'rejected') {
      const code = outcome.reason instanceof ApiError ? outcome.reason.detail.code : undefined;
      this.showNotice('bad', `${write.description}: refused. ${MESSAGES[code ?? ''] ?? getErrorMessage(outcome.reason)}`);
    } else if (outcome.value) {
      const [tone, text] = this.#describeResult(outcome.value);
      this.showNotice(tone, `${write.description}: ${text}.`);
    }
    this.#showUnknownResult();
    requestRefresh();
  }

  /** Returns the signed-in member's panel with name. @param {ConstructorParameters<typeof WritePanel>} parameters */
  static openPanel(...parameters) {
    const id = JSON.stringify([session.identity.subject, parameters[0]]);
    const panel = panels.get(id) ?? new WritePanel(...parameters);
    panels.set(id, panel);
    return panel;
  }
}
