// Renders a page's sections periodically, and reports their failures and their age in one notice.

import {createElement, createNotice, patchChildren} from './dom.js';
import {ApiError, getErrorMessage, hasErrorCode} from './errors.js';
import {formatDuration} from './format.js';
import {loadSession} from './session.js';

/** @import {Page, SectionRenderer} from './types.js' */

/**
 * @typedef {object} Section
 * @property {HTMLElement} content
 * @property {SectionRenderer} render
 * @property {number} dataTimeMs When the data that is shown was requested, or 0.
 * @property {boolean} isPaused
 * @property {string} errorMessage
 */

const REFRESH_INTERVAL_MS = 2000;
const AGE_INTERVAL_MS = 500;
/** The age from which a periodic section is stale. Two reads that each wait for an unreachable ledger take less. */
const MAX_DATA_AGE_MS = 7000;

const refreshRequests = new EventTarget();
let refreshRequestCount = 0;

/** A touch leaves an element hovered until the next one. */
let isPointerMouse = true;
addEventListener('pointerover', (event) => {
  isPointerMouse = event.pointerType === 'mouse';
});

/** Renders every section of the current page without waiting for its interval. */
export function requestRefresh() {
  refreshRequestCount++;
  refreshRequests.dispatchEvent(new Event('refresh'));
}

/** @param {boolean} isPeriodic If false, only requestRefresh ends the wait. */
async function waitForRefresh(isPeriodic) {
  const controller = new AbortController();
  do {
    await new Promise((resolve) => {
      refreshRequests.addEventListener('refresh', resolve, {signal: controller.signal});
      if (isPeriodic) {
        setTimeout(resolve, REFRESH_INTERVAL_MS);
      }
    });
  } while (document.hidden);
  controller.abort();
}

/**
 * Reports whether an update would change the rows of a table that is under the mouse or has keyboard focus.
 * @param {Element} content
 * @param {Element} update
 */
function changesActiveRows(content, update) {
  /** @param {Element} root */
  const getTargets = (root) => [...root.querySelectorAll('tbody a')].map((link) => link.getAttribute('href')).join();
  const isActive = content.querySelector('tbody a:focus-visible') ??
    (isPointerMouse && content.querySelector('tbody:hover a'));
  return Boolean(isActive) && getTargets(content) !== getTargets(update);
}

/**
 * Greys out each section that has failed or has had no answer for long, and gives the age of the oldest.
 * @param {HTMLElement} container
 * @param {Section[]} sections
 * @param {boolean} isSnapshot
 */
function showStaleness(container, sections, isSnapshot) {
  const stale = sections.filter(({errorMessage, dataTimeMs, isPaused}) => errorMessage !== '' ||
    (!isSnapshot && !isPaused && dataTimeMs !== 0 && Date.now() - dataTimeMs > MAX_DATA_AGE_MS));
  for (const section of sections) {
    section.content.classList.toggle('stale', stale.includes(section));
    section.content.classList.toggle('paused', section.isPaused);
  }
  const ageMs = Date.now() - Math.min(...stale.map(({dataTimeMs}) => dataTimeMs || Infinity));
  const hasOldData = ageMs !== -Infinity;
  const messages = [...new Set(stale.map(({errorMessage}) => errorMessage).filter(Boolean))];
  // An overlay does not move the content.
  container.className = hasOldData ? 'overlay' : '';
  patchChildren(container, createElement('div', {}, stale.length > 0 && createNotice('bad',
    messages.join(' ') || 'Waiting for an answer.',
    hasOldData && createElement('span', {'aria-live': 'off'}, ` The grey data is ${formatDuration(ageMs)} old.`))));
}

/** After a failure, the section keeps its last content. @param {Section} section @param {boolean} isSnapshot */
async function renderSection(section, isSnapshot) {
  const data = {timeMs: Date.now()};
  try {
    const update = createElement('div', {}, ...await section.render(data));
    section.isPaused = !isSnapshot && changesActiveRows(section.content, update);
    if (!section.isPaused) {
      patchChildren(section.content, update);
      section.dataTimeMs = data.timeMs;
    }
    section.errorMessage = '';
  } catch (error) {
    if (hasErrorCode(error, 'unauthenticated')) {
      location.reload();
    }
    if (!(error instanceof ApiError)) {
      // The data may name a ledger that was added after the sign-in. The next refresh shows it, or repeats this.
      loadSession().catch(() => undefined);
    }
    section.errorMessage = getErrorMessage(error);
  }
  section.content.dataset.rendered = 'true';
}

/**
 * Appends the sections of page to main, and refreshes them until they are removed.
 * @param {HTMLElement} main
 * @param {Page} page
 * @returns {Promise<unknown>} Resolves once each section has been rendered or has failed.
 */
export function runSections(main, {sections: parts, isSnapshot = false}) {
  const notice = createElement('div', {role: 'alert'});
  /** @type {Section[]} */
  const sections = [];
  main.append(notice, ...parts.map((part) => {
    if (part instanceof HTMLElement) {
      return part;
    }
    const content = createElement('div');
    sections.push({content, render: part, dataTimeMs: 0, isPaused: false, errorMessage: ''});
    return content;
  }));
  // Ends the loops of the preceding page.
  requestRefresh();
  const ageTimer = setInterval(() =>
    (notice.isConnected ? showStaleness(notice, sections, isSnapshot) : clearInterval(ageTimer)), AGE_INTERVAL_MS);
  /** @param {Section} section @param {(value?: unknown) => void} handleRender */
  async function refreshSection(section, handleRender) {
    while (section.content.isConnected) {
      const handledCount = refreshRequestCount;
      await renderSection(section, isSnapshot);
      showStaleness(notice, sections, isSnapshot);
      handleRender();
      if (handledCount === refreshRequestCount) {
        await waitForRefresh(!isSnapshot || section.errorMessage !== '');
      }
    }
  }
  return Promise.all(sections.map((section) => new Promise((resolve) => refreshSection(section, resolve))));
}
