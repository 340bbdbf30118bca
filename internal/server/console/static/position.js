// Keeps the scroll offset and the keyboard focus across navigation, which rebuilds the page.

/** @typedef {{offsetY: number, focusKey?: string}} Position */

/** By the ID in the state of each history entry. @type {Map<string, Position>} */
const positions = new Map();

/** The history entry whose page is shown. */
let shownEntry = {id: '', pageName: ''};

/** A new page resets the inputs of forms and actions, so a restored focus there would act on other values. */
const RESTORED_CONTROLS = 'a, button[name=refresh], :is(input, select):not(form *)';

history.scrollRestoration = 'manual';

/** Identifies a control among the renderings of a page. @param {Element} element */
function getFocusKey(element) {
  return element.getAttribute('name') ?? element.getAttribute('href') ?? '';
}

/**
 * Records the position on the page in main, which is about to be replaced.
 * @param {HTMLElement} main
 * @param {string} pageName The page that replaces it.
 * @returns {Position} The position on that page: where it was left, or else its top, with the same control focused.
 */
export function switchPosition(main, pageName) {
  const focused = document.activeElement;
  const focusKey = focused && main.contains(focused) ? getFocusKey(focused) : undefined;
  positions.set(shownEntry.id, {offsetY: scrollY, focusKey});
  if (!history.state) {
    history.replaceState(crypto.randomUUID(), '');
  }
  const isSamePage = pageName === shownEntry.pageName;
  shownEntry = {id: history.state, pageName};
  return positions.get(shownEntry.id) ?? {offsetY: 0, focusKey: isSamePage ? focusKey : focusKey && ''};
}

/** The focus of a control that is absent goes to main. @param {HTMLElement} main @param {Position} position */
function restoreFocus(main, {focusKey}) {
  if (focusKey !== undefined && [document.body, main].some((element) => element === document.activeElement)) {
    const controls = /** @type {HTMLElement[]} */ ([...main.querySelectorAll(RESTORED_CONTROLS)]);
    (controls.find((control) => getFocusKey(control) === focusKey) ?? main).focus({preventScroll: true});
  }
}

/**
 * Applies position to the new page in main, unless the user scrolls, moves the focus or navigates while it loads.
 * @param {HTMLElement} main
 * @param {Position} position
 * @param {Promise<unknown>} loading
 */
export async function restorePosition(main, position, loading) {
  const entry = shownEntry;
  scrollTo(0, 0);
  restoreFocus(main, position);
  await loading;
  if (entry === shownEntry) {
    restoreFocus(main, position);
    scrollTo(0, scrollY || position.offsetY);
  }
}
