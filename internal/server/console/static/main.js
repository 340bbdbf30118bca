// Signs in, draws the header and shows the page that the URL's fragment names.

import {getToken, setToken} from './api.js';
import {createElement, createLink, createNotice, escapeBidiControls, getRoute, setChildren} from './dom.js';
import {getErrorMessage, hasErrorCode} from './errors.js';
import {runMonitor} from './monitor.js';
import {createActionsPage} from './pages/actions.js';
import {createAttentionPage} from './pages/attention.js';
import {createCyclePage} from './pages/cycle.js';
import {createApprovalsPage, createWithdrawalsPage, openApprovalPanel, openWithdrawalPanel} from './pages/funding.js';
import {createLiquidityPage, openMovePanel} from './pages/liquidity.js';
import {createCyclesPage, createObligationsPage} from './pages/lists.js';
import {createObligationPage} from './pages/obligation.js';
import {createOverviewPage} from './pages/overview.js';
import {createParticipantPage} from './pages/participant.js';
import {createSearchPage} from './pages/search.js';
import {createShortfallsPage} from './pages/shortfalls.js';
import {createTradesPage} from './pages/trades.js';
import {restorePosition, switchPosition} from './position.js';
import {runSections} from './refresh.js';
import {isParticipant, loadSession, session} from './session.js';
import {ActionPanel, writeNotices} from './widgets/actions.js';
import {openTradePanel} from './widgets/trade-controls.js';
import {WritePanel, pageWriteNotices} from './widgets/write-panel.js';

/** @import {Page} from './types.js' */

const SESSION_RETRY_INTERVAL_MS = 1000;

/** @type {Map<string, (parameters: URLSearchParams) => Page>} */
const PAGES = new Map([
  ['cycles', createCyclesPage],
  ['cycle', createCyclePage],
  ['obligations', createObligationsPage],
  ['obligation', createObligationPage],
  ['trades', createTradesPage],
  ['liquidity', createLiquidityPage],
  ['participant', createParticipantPage],
  ['attention', createAttentionPage],
  ['shortfalls', createShortfallsPage],
  ['actions', createActionsPage],
  ['withdrawals', createWithdrawalsPage],
  ['approvals', createApprovalsPage],
  ['search', createSearchPage],
]);

function createHomePage() {
  return isParticipant() ? createParticipantPage(new URLSearchParams({id: session.identity.subject}))
    : createOverviewPage();
}

function signOut() {
  setToken('');
  location.reload();
}

/** @param {string} message Why the last token was refused, if one was. */
function showSignIn(message) {
  const input = createElement('input', {type: 'password', name: 'token', required: '', autocomplete: 'off',
    'aria-label': 'Token', placeholder: 'Bearer token'});
  const form = createElement('form', {class: 'card sign-in'},
    createElement('div', {}, createElement('h1', {}, 'Cervane console')),
    createElement('p', {class: 'muted'}, 'Paste a token from ', createElement('code', {}, 'cervane token issue'),
      '. It stays in this tab.'),
    message !== '' && createNotice('bad', message),
    input,
    createElement('button', {class: 'primary'}, 'Sign in'));
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    // A character that is invalid in a header would make fetch fail like an outage.
    setToken(encodeURI(input.value.trim()));
    location.reload();
  });
  setChildren(document.body, [form]);
  input.focus();
}

function createHeader() {
  const input = createElement('input',
    {type: 'search', required: '', 'aria-label': 'Search', placeholder: 'Cycle, debt, invoice or participant ID'});
  const search = createElement('form', {role: 'search'}, input);
  search.addEventListener('submit', (event) => {
    event.preventDefault();
    location.hash = getRoute('search', {id: input.value.trim()});
  });
  const signOutButton = createElement('button', {}, 'Sign out');
  signOutButton.addEventListener('click', signOut);
  return createElement('header', {},
    createElement('span', {class: 'brand'}, createElement('img', {src: 'icon.svg', alt: '', width: 24, height: 24}),
      'Cervane'),
    createElement('nav', {},
      createLink('', {}, isParticipant() ? 'Position' : 'Overview'),
      createLink('cycles', {}, 'Cycles'),
      createLink('obligations', {}, 'Obligations'),
      createLink('trades', {}, 'Trades'),
      createLink('liquidity', {}, 'Liquidity'),
      createLink('attention', {}, 'Overdue and in doubt'),
      !isParticipant() && createLink('shortfalls', {}, 'Shortfalls'),
      createLink('withdrawals', {}, 'Withdrawals'),
      !isParticipant() && createLink('approvals', {}, 'Approvals'),
      createLink('actions', {}, 'Operator actions')),
    search,
    createElement('span', {}, `${session.identity.subject} · ${session.identity.role.replace('TOKEN_ROLE_', '').toLowerCase()}`),
    signOutButton);
}

/** @param {HTMLElement} main */
function showPage(main) {
  const [, name = '', query = ''] = location.hash.match(/^#\/([^?]*)\??(.*)$/) ?? [];
  const page = (PAGES.get(name) ?? createHomePage)(new URLSearchParams(query));
  document.title = `${escapeBidiControls(page.title)} · Cervane`;
  for (const link of document.querySelectorAll('nav a')) {
    link.ariaCurrent = link.getAttribute('href') === getRoute(name) ? 'page' : null;
  }
  const position = switchPosition(main, name);
  setChildren(main, page.controls ?? []);
  restorePosition(main, position, runSections(main, page));
  ActionPanel.renderWriteNotices();
  WritePanel.renderWriteNotices();
}

/** Moves a token from the fragment, which is never sent to a server, out of the address bar. */
function takeTokenFromLocation() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token');
  if (token && !location.hash.startsWith('#/')) {
    setToken(encodeURI(token));
    history.replaceState(null, '', location.pathname);
    return true;
  }
  return false;
}

/** Retries until the gateway accepts or refuses the token, and reports whether it was accepted. */
async function openSession() {
  for (;;) {
    try {
      await loadSession();
      return true;
    } catch (error) {
      if (hasErrorCode(error, 'unauthenticated')) {
        showSignIn(getErrorMessage(error));
        return false;
      }
      setChildren(document.body, [createElement('main', {},
        createNotice('warning', getErrorMessage(error), ' Retrying.'))]);
      await new Promise((resolve) => setTimeout(resolve, SESSION_RETRY_INTERVAL_MS));
    }
  }
}

async function startConsole() {
  takeTokenFromLocation();
  addEventListener('hashchange', () => takeTokenFromLocation() && location.reload());
  if (getToken() === '') {
    showSignIn('');
    return;
  }
  if (!await openSession()) {
    return;
  }
  if (isParticipant()) {
    ActionPanel.restorePanels();
  } else {
    runMonitor();
  }
  [openMovePanel, openTradePanel, openWithdrawalPanel, openApprovalPanel].forEach((openPanel) => openPanel());
  const main = createElement('main', {tabindex: -1});
  setChildren(document.body, [createHeader(), writeNotices, pageWriteNotices, main]);
  addEventListener('hashchange', () => showPage(main));
  showPage(main);
}

startConsole();
