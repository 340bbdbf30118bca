// Element constructors. Strings only ever become text nodes or attribute values.

/** @import {Child, Tone} from './types.js' */

/**
 * @template {Element} Target
 * @param {Target} element
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  setChildren(element, children);
  return element;
}

/**
 * An absent child becomes a comment, so that its siblings keep their indices when it appears.
 * @param {Element} element
 * @param {Child[]} children
 */
export function setChildren(element, children) {
  element.replaceChildren(...children.map((child) => {
    if (child === false || child === null || child === undefined) {
      return new Comment();
    }
    return child instanceof Node ? child : String(child);
  }));
}

/**
 * Makes the children of target equal to those of source, and keeps the nodes
 * that are unchanged, so that a refresh disturbs no selection, focus or click.
 * It does not copy event listeners.
 * @param {Node} target
 * @param {Node} source
 */
export function patchChildren(target, source) {
  const current = [...target.childNodes];
  const expected = [...source.childNodes];
  expected.forEach((node, index) => {
    if (index >= current.length) {
      target.appendChild(node);
    } else if (current[index].cloneNode().isEqualNode(node.cloneNode())) {
      patchChildren(current[index], node);
    } else {
      current[index].replaceWith(node);
    }
  });
  current.slice(expected.length).forEach((node) => node.remove());
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...Child} children
 */
export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

/** @param {...Child} children */
export function createMutedText(...children) {
  return createElement('span', {class: 'muted'}, ...children);
}

/** @param {Tone} tone @param {string} text */
export function createBadge(tone, text) {
  return createElement('span', {class: `badge ${tone}`}, text);
}

/** @param {Tone} tone @param {...Child} children */
export function createNotice(tone, ...children) {
  return createElement('p', {class: `notice ${tone}`}, ...children);
}

/** @param {string} title @param {Child} aside Shown opposite the title. @param {...Child} children */
export function createCard(title, aside, ...children) {
  return createElement('section', {class: 'card'},
    createElement('div', {class: 'row'}, createElement('h2', {}, title), aside), ...children);
}

/** @param {string} title @param {...Child} badges */
export function createHeading(title, ...badges) {
  return createElement('div', {class: 'row'}, createElement('h1', {}, title), ...badges);
}

/** @param {[string, Child][]} fields Those without a value are left out. */
export function createFieldList(fields) {
  return createElement('dl', {}, ...fields
    .filter(([, value]) => value)
    .flatMap(([name, value]) => [createElement('dt', {}, name), createElement('dd', {}, value)]));
}

/**
 * @template Row
 * @param {{title: string, isNumeric?: boolean, getCell: (row: Row) => Child | Child[]}[]} columns
 * @param {Row[]} rows
 * @param {string} emptyText
 */
export function createTable(columns, rows, emptyText = 'None.') {
  if (rows.length === 0) {
    return createMutedText(emptyText);
  }
  const attributes = columns.map((column) => ({class: column.isNumeric ? 'numeric' : ''}));
  const header = createElement('tr', {},
    ...columns.map((column, index) => createElement('th', attributes[index], column.title)));
  const body = rows.map((row) => createElement('tr', {},
    ...columns.map((column, index) => createElement('td', {...attributes[index], 'data-title': column.title},
      ...[column.getCell(row) ?? '–'].flat()))));
  return createElement('div', {class: 'scroll'},
    createElement('table', {}, createElement('thead', {}, header), createElement('tbody', {}, ...body)));
}

/** @param {string} page @param {Record<string, string>} parameters */
export function getRoute(page, parameters = {}) {
  const query = String(new URLSearchParams(parameters));
  return `#/${page}${query ? `?${query}` : ''}`;
}

/** @param {string} page @param {Record<string, string>} parameters @param {...Child} children */
export function createLink(page, parameters, ...children) {
  return createElement('a', {href: getRoute(page, parameters)}, ...children);
}

/** @param {string} name @param {string} label @param {() => void} handleClick The second click of a double click is ignored. */
export function createButton(name, label, handleClick) {
  const button = createElement('button', {name, type: 'button'}, label);
  button.addEventListener('click', (event) => event.detail <= 1 && handleClick());
  return button;
}
