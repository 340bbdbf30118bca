// The writes of a page that is not an obligation's. A panel accepts one at a time, and shows its result.

import {createButton, createElement, createLink, createNotice, patchChildren, requestConfirmation} from '../dom.js';
import {getErrorMessage} from '../errors.js';
import {requestRefresh} from '../refresh.js';
import {session} from '../session.js';
import {deleteUnfinishedWrite, executeWrite, isRepeatable, loadUnfinishedWrite} from '../writes.js';

/** @import {Tone} from '../types.js' */
/** @import {Write, WriteKey} from '../writes.js' */

/** @typedef {[Tone, string]} Outcome */

/**
 * @typedef {object} PanelOptions
 * @property {(result: object, write: Write) => Outcome} describeResult
 * @property {(error: unknown, write: Write) => Outcome} describeRefusal
 * @property {boolean} [keepsFailures] Every outcome but a success stays until the user dismisses it.
 */

/** Shows, on every page, the writes of other pages that are unfinished or whose result the user has not seen. */
export const pageWriteNotices = createElement('aside', {'aria-live': 'polite'});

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

/** A date input shows no placeholder. @param {string} name @param {string} label @param {Record<string, string>} attributes */
export function createDateInput(name, label, attributes = {}) {
  return createElement('label', {class: 'row muted'}, label, createInput(name, label, {type: 'date', ...attributes}));
}

/** @param {string} name @param {string} label */
export function createLedgerSelect(name, label) {
  return createElement('select', {name, 'aria-label': label, required: ''}, createElement('option', {value: ''}, label),
    ...session.network.ledgers.map(({currency}, index) =>
      createElement('option', {value: index + 1}, `${label} ${index + 1} (${currency})`)));
}

export class WritePanel {
  element = createElement('div', {role: 'status', class: 'results'});
  /** @type {AbortController | undefined} */
  #retryController;
  /** @type {Outcome | undefined} */
  #notice;
  /** @type {Outcome[]} */
  #failures = [];
  /** The outcome of a write that ended while another page was shown. @type {Outcome | undefined} */
  #unseenOutcome;
  /** True if the user has started a write while another was unfinished. */
  #hasUnsentWrite = false;
  #name;
  #options;

  /**
   * Shows the write that a reload or a sign-out has interrupted, if any, and sends nothing.
   * @param {string} name That of its page.
   * @param {PanelOptions} options
   */
  constructor(name, options) {
    this.#name = name;
    this.#options = options;
    this.#showUnknownResult();
  }

  /** @param {Tone} tone @param {string} text */
  showNotice(tone, text) {
    this.#notice = [tone, text];
    this.#renderNotices();
  }

  #renderNotices() {
    const dismissFailures = () => {
      this.#failures = [];
      this.#renderNotices();
    };
    patchChildren(this.element, createElement('div', {},
      createUnfinishedWriteControls(this.#name, this.#retryController, {
        stop: () => this.#retryController?.abort(),
        repeat: () => this.#sendWrite(),
        discard: () => {
          deleteUnfinishedWrite(this.#name);
          this.showNotice('warning', 'The request is discarded. An earlier attempt may still apply.');
        },
      }), this.#notice && createNotice(...this.#notice),
      this.#hasUnsentWrite && createNotice('bad', 'Your last request was not sent, because an earlier one had no result yet.'),
      ...this.#failures.map((failure) => createNotice(...failure)),
      this.#failures.length > 0 && createElement('div', {}, createButton('dismiss', 'Dismiss', dismissFailures))));
    WritePanel.renderWriteNotices();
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
   * @param {{warning?: string, handleResult?: () => void}} options The question ends with warning.
   */
  startWrite(method, fields, description, {warning, handleResult} = {}) {
    const unfinished = loadUnfinishedWrite(this.#name);
    this.#hasUnsentWrite = Boolean(unfinished);
    this.#renderNotices();
    const isStarted = !unfinished && requestConfirmation(`${description}?${warning ? `\n\n${warning}` : ''}`);
    if (isStarted) {
      this.#sendWrite({method, fields, description, startedAtMs: Date.now()}, handleResult);
    }
    return isStarted;
  }

  /** @param {Write | null} write @param {() => void} [handleResult] */
  async #sendWrite(write = loadUnfinishedWrite(this.#name), handleResult = undefined) {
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
      this.#showOutcome(write, this.#options.describeRefusal(outcome.reason, write));
    } else if (outcome.value) {
      this.#showOutcome(write, this.#options.describeResult(outcome.value, write));
      handleResult?.();
    }
    this.#showUnknownResult();
    requestRefresh();
  }

  /** @param {Write} write @param {Outcome} outcome */
  #showOutcome({description}, [tone, text]) {
    this.#notice = [tone, `${description}: ${text}`];
    this.#unseenOutcome = this.element.isConnected ? undefined : this.#notice;
    if (this.#options.keepsFailures && ['bad', 'warning'].includes(tone)) {
      this.#failures.unshift(this.#notice);
      this.#notice = undefined;
    }
    this.#renderNotices();
  }

  /** Updates pageWriteNotices. */
  static renderWriteNotices() {
    patchChildren(pageWriteNotices, createElement('div', {}, ...[...panels.values()].flatMap((panel) => {
      if (panel.element.isConnected) {
        panel.#unseenOutcome = undefined;
        return [];
      }
      const notice = loadUnfinishedWrite(panel.#name) ? panel.#notice : panel.#unseenOutcome;
      return notice ? [createNotice(notice[0], createLink(panel.#name, {}, panel.#name), `: ${notice[1]}`)] : [];
    })));
  }

  /** Returns the panel with name. @param {ConstructorParameters<typeof WritePanel>} parameters */
  static openPanel(...parameters) {
    const panel = panels.get(parameters[0]) ?? new WritePanel(...parameters);
    panels.set(parameters[0], panel);
    return panel;
  }
}
