// A cycle's legs, drawn as a ring and on a timeline.

import {createBadge, createElement, createMutedText, createSvgElement} from '../dom.js';
import {formatDuration, getEnumName, shortenText} from '../format.js';
import {session} from '../session.js';
import {getTone} from './tables.js';

/** @import {Cycle, Leg, LegStatus} from '../types.js' */

/**
 * A leg that the token may not see, or whose ledger is silent, has no leg or no status.
 * @typedef {{index: number, leg?: Leg, status?: LegStatus, stateName: string, timeoutMs: number}} LegView
 */

/** The time after a cycle's final timeout by which its escrows are released. */
const RELEASE_BOUND_MS = 30_000;

/** @param {Cycle} cycle @returns {LegView[]} */
export function listLegViews(cycle) {
  const hopCount = Math.max(cycle.hopCount, cycle.legs.length);
  return Array.from({length: hopCount}, (_, index) => {
    const status = cycle.legStatuses.find(({legIndex}) => legIndex === index);
    return {
      index,
      leg: cycle.legs[index]?.payer ? cycle.legs[index] : undefined,
      status,
      stateName: status?.awaitedLedgers.length ? 'OVERDUE' : getEnumName(status?.state ?? ''),
      timeoutMs: Number(cycle.legTimeoutsMs[index] ?? 0),
    };
  });
}

/** Reports whether cycle comes from its ledgers alone, without the coordinator's times. @param {Cycle} cycle */
export function isDerived(cycle) {
  return cycle.submittedAtMs === 0;
}

/** A payer is also known as the payee of the preceding leg. @param {LegView[]} views */
function listPayers(views) {
  return views.map(({leg, index}) => leg?.payer ?? views.at(index - 1)?.leg?.payee ?? '');
}

const RING = {centerX: 260, centerY: 190, radius: 150};

/** @param {number} angle Radians clockwise from the top. @param {number} radius */
function getRingPoint(angle, radius = RING.radius) {
  return {x: RING.centerX + radius * Math.sin(angle), y: RING.centerY - radius * Math.cos(angle)};
}

/** @param {LegView} view @param {LegView[]} views */
function drawRingLeg({index, leg, stateName}, views) {
  const step = 2 * Math.PI / views.length;
  const [angle, nodeGap, tone] = [index * step, 0.1, getTone(stateName)];
  const [node, start, end] = [angle, angle + nodeGap, angle + step - 1.5 * nodeGap].map((value) => getRingPoint(value));
  const [name, label] = [getRingPoint(angle, RING.radius + 20), getRingPoint(angle + step / 2, RING.radius - 42)];
  const payers = listPayers(views);
  const side = Math.round(Math.sin(angle) * 100);
  return createSvgElement('g', {class: tone},
    createSvgElement('path', {class: leg?.setOff ? 'line dashed' : 'line',
      d: `M${start.x} ${start.y}A${RING.radius} ${RING.radius} 0 0 1 ${end.x} ${end.y}`}),
    createSvgElement('path', {class: 'solid', d: 'M8 0L-3 -5.5V5.5Z',
      transform: `translate(${end.x} ${end.y}) rotate(${(angle + step - nodeGap) * 180 / Math.PI})`}),
    createSvgElement('circle', {class: 'node', cx: node.x, cy: node.y, r: 7}),
    createSvgElement('text', {x: name.x, y: name.y + 4, 'text-anchor': ['end', 'middle', 'start'][Math.sign(side) + 1],
      'font-weight': 600},
      shortenText(payers[index], 12, payers), createSvgElement('title', {}, payers[index])),
    createSvgElement('text', {class: 'muted', x: label.x, y: label.y - 2, 'text-anchor': 'middle'}, leg
      ? `ledger ${leg.ledger}` : `leg ${index}`),
    createSvgElement('text', {class: 'toned', x: label.x, y: label.y + 11, 'text-anchor': 'middle'}, stateName));
}

/** @param {LegView[]} views @param {string} amountText */
function drawRing(views, amountText) {
  return createSvgElement('svg', {class: 'figure ring', viewBox: '0 0 520 380', role: 'img',
    'aria-label': 'The ring of payments'},
    ...views.map((view) => drawRingLeg(view, views)),
    createSvgElement('text', {x: RING.centerX, y: RING.centerY + 4, 'text-anchor': 'middle', 'font-weight': 600},
      amountText));
}

/** The ring as a vertical list, which needs no scaling. @param {LegView[]} views */
function drawChain(views) {
  const payers = listPayers(views);
  /** @param {number} index */
  const createPayer = (index) => createElement('strong', {}, payers[index] || 'another member');
  return createElement('div', {class: 'chain'},
    ...views.flatMap(({index, leg, stateName}) => [
      createPayer(index),
      createElement('div', {class: `${getTone(stateName)}${leg?.setOff ? ' dashed' : ''}`},
        createMutedText(`↓ ${leg ? `ledger ${leg.ledger}` : `leg ${index}`} `),
        stateName !== '' && createBadge(getTone(stateName), stateName)),
    ]),
    createPayer(0));
}

/** The style sheet shows whichever drawing fits the width. @param {LegView[]} views @param {string} amountText */
export function drawPayments(views, amountText) {
  return createElement('div', {class: 'payments'}, drawRing(views, amountText), drawChain(views));
}

/** In pixels. Horizontal positions are percentages, so the text is never scaled. */
const TIMELINE = {top: 26, rowHeight: 46};

/** @param {LegView} view */
function describeEscrow({leg, status}) {
  if (leg?.setOff) {
    return 'set-off, no escrow';
  }
  if (!status?.lockedAtMs) {
    return '';
  }
  return status.releasedAtMs ? `in escrow for ${formatDuration(status.releasedAtMs - status.lockedAtMs)}` : 'in escrow';
}

/**
 * Draws each leg's claim window and, if the coordinator's clock has timed it, the cycle's end. Escrow
 * times come from ledger clocks, which are skewed, so only their durations are shown.
 * @param {Cycle} cycle
 * @param {LegView[]} views
 */
export function drawTimeline(cycle, views) {
  const startMs = isDerived(cycle) ? cycle.firstTimeoutMs - session.network.firstTimeoutMs : cycle.submittedAtMs;
  const progressMs = isDerived(cycle) ? startMs : cycle.finishedAtMs || Date.now();
  const boundMs = cycle.firstTimeoutMs + (views.length - 1) * cycle.staggerMs + RELEASE_BOUND_MS;
  const bottom = TIMELINE.top + views.length * TIMELINE.rowHeight;
  /** @param {number} timeMs */
  const getPercent = (timeMs) => 100 * Math.max(0, timeMs - startMs) / (Math.max(boundMs, progressMs) - startMs);
  /** @param {number} timeMs */
  const formatElapsed = (timeMs) => `+${formatDuration(timeMs - startMs)}`;
  /** @param {number} timeMs @param {string} tone @param {string} label @param {number} labelY */
  function drawMarker(timeMs, tone, label, labelY) {
    const x = `${getPercent(timeMs)}%`;
    return createSvgElement('g', {class: tone},
      createSvgElement('line', {class: 'line dashed', x1: x, x2: x, y1: TIMELINE.top - 8, y2: bottom}),
      createSvgElement('text', {class: 'toned', x, y: labelY, 'text-anchor': getPercent(timeMs) < 50 ? 'start' : 'end'},
        label));
  }

  const rows = views.map((view) => {
    const {index, leg, stateName, timeoutMs} = view;
    const y = TIMELINE.top + index * TIMELINE.rowHeight;
    return createSvgElement('g', {class: getTone(stateName)},
      createSvgElement('text', {x: 10, y: y + 12}, leg ? `Leg ${index} · ledger ${leg.ledger}` : `Leg ${index}`,
        createSvgElement('tspan', {class: 'muted'}, ` · timeout ${formatElapsed(timeoutMs)}`)),
      createSvgElement('rect', {class: 'area', y: y + 18, width: `${getPercent(timeoutMs)}%`, height: 20, rx: 3}),
      createSvgElement('text', {class: 'toned', x: 10, y: y + 32}, describeEscrow(view)));
  });
  return createSvgElement('svg',
    {class: 'figure timeline', height: bottom + 20, role: 'img', 'aria-label': 'The legs’ timeouts'},
    ...rows,
    drawMarker(boundMs, 'neutral', `release bound ${formatElapsed(boundMs)}`, TIMELINE.top - 14),
    !isDerived(cycle) && drawMarker(progressMs, 'info',
      cycle.finishedAtMs ? `finished ${formatElapsed(progressMs)}` : 'now', bottom + 14));
}
