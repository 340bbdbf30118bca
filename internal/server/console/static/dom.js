// Element constructors. Strings only ever become text nodes or attribute values.

/** @import {Child, Tone} from './types.js' */

const MAX_UNWRAPPED_ID_LENGTH = 16;
const RIGHT_TO_LEFT_RUN = /[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc]+(?: +[\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefc]+)*/g;

/** Shows each character that would reorder the text around it as its escape. @param {string} text */
export function escapeBidiControls(text) {
  return text.replace(/[\p{Bidi_Control}\u2028\u2029]/gu, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, '0')}`);
}

/** A left-to-right mark keeps an amount from changing sides with the name before it. @param {string} question */
export function requestConfirmation(question) {
  return confirm(escapeBidiControls(question).replace(RIGHT_TO_LEFT_RUN, '$&\u200e'));
}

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
    return child instanceof Node ? child : escapeBidiControls(String(child));
  }));
}

/** Nodes with different keys may have different event listeners or meanings. @param {Node} node */
function getNodeKey(node) {
  const attribute = node instanceof HTMLOptionElement ? 'value' : 'name';
  return `${node.nodeName} ${node instanceof Element ? node.getAttribute(attribute) : node.nodeValue}`;
}

/** @param {Element} target @param {Element} source */
function patchAttributes(target, source) {
  target.getAttributeNames().filter((name) => !source.hasAttribute(name))
    .forEach((name) => target.removeAttribute(name));
  [...source.attributes].filter(({name, value}) => target.getAttribute(name) !== value)
    .forEach(({name, value}) => target.setAttribute(name, value));
}

/**
 * Makes the children of target equal to those of source. It keeps each node whose key is
 * unchanged, so that a refresh disturbs no input, selection, focus or click. A kept node also
 * keeps its first event listeners, which must therefore not refer to other nodes.
 * @param {Node} target
 * @param {Node} source
 */
export function patchChildren(target, source) {
  const current = [...target.childNodes];
  const expected = [...source.childNodes];
  expected.forEach((node, index) => {
    const kept = current[index];
    if (!kept) {
      target.appendChild(node);
    } else if (getNodeKey(kept) !== getNodeKey(node)) {
      kept.replaceWith(node);
    } else if (kept instanceof Element && node instanceof Element) {
      const selectedValue = kept instanceof HTMLSelectElement ? kept.value : undefined;
      patchAttributes(kept, node);
      patchChildren(kept, node);
      // If its option is gone, nothing is selected.
      if (kept instanceof HTMLSelectElement && kept.value !== selectedValue) {
        kept.value = selectedValue ?? '';
      }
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

/** An ID of any length, which wraps instead of widening a table. @param {string} id */
export function createIdText(id) {
  return id.length > MAX_UNWRAPPED_ID_LENGTH ? createElement('span', {class: 'long-id'}, id) : id;
}

/**
 * @param {string} name
 * @param {string} label
 * @param {() => void} handleClick The second click of a double click is ignored.
 * @param {boolean} isDisabled A disabled button keeps the keyboard focus.
 */
export function createButton(name, label, handleClick, isDisabled = false) {
  const button = createElement('button', {name, type: 'button', 'aria-disabled': String(isDisabled)}, label);
  button.addEventListener('click', (event) => event.detail <= 1 && button.ariaDisabled !== 'true' && handleClick());
  return button;
}

/**
 * @param {string} name
 * @param {(form: HTMLFormElement) => void} handleSubmit Reads its inputs from form, with getFormInput.
 * @param {...Child} children
 */
export function createForm(name, handleSubmit, ...children) {
  const form = createElement('form', {name, class: 'row'}, ...children);
  form.addEventListener('submit', (event) => {
    event.preventDefault();
    handleSubmit(form);
  });
  return form;
}

/** @param {HTMLFormElement} form @param {string} name */
export function getFormInput(form, name) {
  return /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
}
