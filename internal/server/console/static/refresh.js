// Renders a page's sections periodically, and reports their failures in one notice.

import {getErrorMessage, hasErrorCode} from './api.js';
import {createElement, createNotice, patchChildren} from './dom.js';
import {formatDuration} from './format.js';

/** @import {Child, Page} from './types.js' */

/** @typedef {{content: HTMLElement, renderedAtMs: number, errorMessage: string}} Section */

const REFRESH_INTERVAL_MS = 2000;
const refreshRequests = new EventTarget();

/** Renders every section of the current page without waiting for its interval. */
export function requestRefresh() {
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
 * Reports whether an update would change the rows of a table that is hovered or has keyboard focus.
 * @param {Element} content
 * @param {Element} update
 */
function changesActiveRows(content, update) {
  /** @param {Element} root */
  const getTargets = (root) => [...root.querySelectorAll('tbody a')].map((link) => link.getAttribute('href')).join();
  return content.querySelector('tbody:hover a, tbody a:focus-visible') !== null &&
    getTargets(content) !== getTargets(update);
}

/** @param {HTMLElement} container @param {Section[]} sections */
function showErrors(container, sections) {
  const failed = sections.filter(({errorMessage}) => errorMessage !== '');
  const staleSinceMs = Math.min(...failed.map(({renderedAtMs}) => renderedAtMs || Infinity));
  const isStale = staleSinceMs !== Infinity;
  const messages = [...new Set(failed.map(({errorMessage}) => errorMessage))];
  // An overlay does not move the content.
  container.className = isStale ? 'overlay' : '';
  patchChildren(container, createElement('div', {}, messages.length > 0 && createNotice('bad',
    messages.join(' '), isStale && ` The grey data is ${formatDuration(Date.now() - staleSinceMs)} old.`)));
}

/**
 * After a failure, the section keeps its last content, marked as stale.
 * @param {Section} section
 * @param {() => Child[] | Promise<Child[]>} render
 * @param {boolean} isSnapshot
 */
async function renderSection(section, render, isSnapshot) {
  try {
    const update = createElement('div', {}, ...await render());
    const isPaused = !isSnapshot && changesActiveRows(section.content, update);
    if (!isPaused) {
      patchChildren(section.content, update);
      section.renderedAtMs = Date.now();
    }
    section.content.className = isPaused ? 'paused' : '';
    section.errorMessage = '';
  } catch (error) {
    if (hasErrorCode(error, 'unauthenticated')) {
      location.reload();
    }
    section.content.className = 'stale';
    section.errorMessage = getErrorMessage(error);
  }
  section.content.dataset.rendered = 'true';
}

/** Appends the sections of page to main, and refreshes them until they are removed. @param {HTMLElement} main @param {Page} page */
export function runSections(main, {sections: renderers, isSnapshot = false}) {
  const errors = createElement('div', {role: 'alert'});
  const sections = renderers.map(() => ({content: createElement('div'), renderedAtMs: 0, errorMessage: ''}));
  main.append(errors, ...sections.map(({content}) => content));
  // Ends the loops of the preceding page.
  requestRefresh();
  sections.forEach(async (section, index) => {
    while (section.content.isConnected) {
      await renderSection(section, renderers[index], isSnapshot);
      showErrors(errors, sections);
      await waitForRefresh(!isSnapshot || section.errorMessage !== '');
    }
  });
}
