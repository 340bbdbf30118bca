// A cycle's legs, drawn as a ring and on a timeline.

import {createSvgElement} from '../dom.js';
import {formatDuration, getEnumName, shortenText} from '../format.js';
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
      timeoutMs: cycle.firstTimeoutMs + (hopCount - 1 - index) * cycle.staggerMs,
    };
  });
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
  const payers = views.map((view) => view.leg?.payer ?? views.at(view.index - 1)?.leg?.payee ?? '');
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
export function drawRing(views, amountText) {
  return createSvgElement('svg', {class: 'figure ring', viewBox: '0 0 520 380', role: 'img',
    'aria-label': 'The ring of payments'},
    ...views.map((view) => drawRingLeg(view, views)),
    createSvgElement('text', {x: RING.centerX, y: RING.centerY + 4, 'text-anchor': 'middle', 'font-weight': 600},
      amountText));
}

const TIMELINE = {left: 112, right: 600, top: 30, rowHeight: 38};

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
 * Draws each leg's claim window and the cycle's end, on the coordinator's clock. Escrow times
 * come from ledger clocks, which are skewed, so only their durations are shown.
 * @param {Cycle} cycle
 * @param {LegView[]} views
 */
export function drawTimeline(cycle, views) {
  const isFinished = cycle.finishedAtMs !== 0;
  const startMs = cycle.submittedAtMs ||
    Math.min(cycle.firstTimeoutMs, ...views.map(({status}) => status?.lockedAtMs || Infinity));
  const boundMs = views[0].timeoutMs + RELEASE_BOUND_MS;
  const endMs = Math.max(boundMs, cycle.finishedAtMs || Date.now());
  const bottom = TIMELINE.top + views.length * TIMELINE.rowHeight;
  /** @param {number} timeMs */
  const getX = (timeMs) => TIMELINE.left + (TIMELINE.right - TIMELINE.left) * Math.max(0,
    timeMs - startMs) / (endMs - startMs);
  /** @param {number} timeMs @param {string} tone @param {string} label @param {number} labelY */
  const drawMarker = (timeMs, tone, label, labelY) => createSvgElement('g', {class: tone},
    createSvgElement('line', {class: 'line dashed', x1: getX(timeMs), x2: getX(timeMs), y1: TIMELINE.top - 8,
      y2: bottom}),
    createSvgElement('text', {class: 'toned', x: getX(timeMs), y: labelY,
      'text-anchor': getX(timeMs) < TIMELINE.right / 2 ? 'start' : 'end'}, label));

  const rows = views.map((view) => {
    const {index, leg, stateName, timeoutMs} = view;
    const y = TIMELINE.top + index * TIMELINE.rowHeight;
    return createSvgElement('g', {class: getTone(stateName)},
      createSvgElement('text', {x: 0, y: y + 15}, leg ? `Leg ${index} · ledger ${leg.ledger}` : `Leg ${index}`),
      createSvgElement('rect', {class: 'area', x: TIMELINE.left, y, width: getX(timeoutMs) - TIMELINE.left, height: 22,
        rx: 3}),
      createSvgElement('text', {class: 'toned', x: TIMELINE.left + 10, y: y + 15}, describeEscrow(view)),
      createSvgElement('text', {class: 'muted', x: getX(timeoutMs), y: y + 33, 'text-anchor': 'end'},
        `+${formatDuration(timeoutMs - startMs)}`));
  });
  return createSvgElement('svg', {class: 'figure', viewBox: `0 0 606 ${bottom + 20}`, role: 'img',
    'aria-label': 'The legs’ timeouts'},
    ...rows,
    drawMarker(boundMs, 'neutral', `release bound +${formatDuration(boundMs - startMs)}`, TIMELINE.top - 14),
    drawMarker(cycle.finishedAtMs || Date.now(), 'info', isFinished
      ? `finished +${formatDuration(cycle.finishedAtMs - startMs)}` : 'now', bottom + 14));
}
