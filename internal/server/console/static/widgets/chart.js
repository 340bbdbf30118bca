// A line chart of the monitor's samples.

import {createCard, createElement, createSvgElement} from '../dom.js';
import {WINDOW_MS} from '../monitor.js';

/** @import {Sample} from '../monitor.js' */
/** @import {Tone} from '../types.js' */

/** @typedef {{name: string, tone: Tone, getValue: (sample: Sample) => number | undefined}} Series */

const PLOT = {left: 52, right: 412, top: 8, bottom: 132};

/** Returns the smallest of 2, 4, 10, 20, 40, ... that is at least value. @param {number} value */
function getAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return magnitude * ([2, 4].find((step) => step * magnitude >= value) ?? 10);
}

/** Returns the time that the x axis spans, which grows with the samples. @param {Sample[]} samples */
function getSpanMs(samples) {
  const coveredMs = (samples.at(-1)?.timeMs ?? 0) - (samples[0]?.timeMs ?? 0);
  return [WINDOW_MS / 4, WINDOW_MS / 2].find((spanMs) => spanMs >= coveredMs) ?? WINDOW_MS;
}

/**
 * @param {Series} series
 * @param {Sample[]} samples
 * @param {number} maximum
 */
function drawSeries(series, samples, maximum) {
  const endMs = samples.at(-1)?.timeMs ?? 0;
  let isDrawing = false;
  const commands = samples.map((sample) => {
    const value = series.getValue(sample);
    const command = isDrawing ? 'L' : 'M';
    isDrawing = value !== undefined;
    const x = PLOT.right - (PLOT.right - PLOT.left) * (endMs - sample.timeMs) / getSpanMs(samples);
    // "h0" makes a sample without neighbours visible as a dot.
    return value === undefined ? '' : `${command}${x.toFixed(1)} ${(PLOT.bottom - (PLOT.bottom - PLOT.top) * value / maximum).toFixed(1)}h0`;
  });
  return createSvgElement('path', {class: `line ${series.tone}`, 'stroke-linecap': 'round', d: commands.join('')});
}

/**
 * @param {string} title
 * @param {Sample[]} samples
 * @param {Series[]} seriesList
 * @param {(value: number) => string} formatValue
 */
export function createChart(title, samples, seriesList, formatValue) {
  const maximum = getAxisMaximum(Math.max(0,
    ...seriesList.flatMap((series) => samples.map((sample) => series.getValue(sample) ?? 0))));
  const grid = [0, 0.5, 1].flatMap((share) => {
    const y = PLOT.bottom - (PLOT.bottom - PLOT.top) * share;
    return [
      createSvgElement('line', {class: 'grid', x1: PLOT.left, x2: PLOT.right, y1: y, y2: y}),
      createSvgElement('text', {class: 'muted', x: PLOT.left - 6, y: y + 4, 'text-anchor': 'end'},
        formatValue(maximum * share)),
    ];
  });
  const legend = createElement('span', {class: 'row'},
    ...seriesList.map((series) => createElement('span', {class: `legend ${series.tone}`}, series.name)));
  return createCard(title, legend, createSvgElement('svg',
    {class: 'figure', viewBox: '0 0 416 152', role: 'img', 'aria-label': title},
    ...grid,
    createSvgElement('text', {class: 'muted', x: PLOT.left, y: 149}, `${getSpanMs(samples) / 1000} s ago`),
    createSvgElement('text', {class: 'muted', x: PLOT.right, y: 149, 'text-anchor': 'end'}, 'now'),
    ...seriesList.map((series) => drawSeries(series, samples, maximum)).reverse()));
}
