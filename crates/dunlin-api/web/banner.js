// The banner has the latest message, and the labels of the incomplete results that are on the page.
// Invariant: only the code that replaces a result changes its label, so no message hides it.

import { createElement, getElement } from "./dom.js";

/** @type {{severity: string, element: HTMLElement} | undefined} */
let message;
/** @type {Map<string, HTMLElement>} By the part of the page that they describe. */
const labels = new Map();

function renderBanner() {
  const banner = getElement("banner");
  const children = [...(message ? [message.element] : []), ...labels.values()];
  banner.className = message?.severity ?? "warning";
  banner.replaceChildren(...children);
  banner.hidden = children.length === 0;
}

/**
 * @param {"error" | "warning"} severity
 * @param {string} title
 * @param {(Node | string)[]} detail
 */
export function createNotice(severity, title, ...detail) {
  return createElement("div", severity, createElement("strong", "", title), " ", ...detail);
}

/**
 * @param {"error" | "warning"} severity
 * @param {string} title
 * @param {string} detail
 * @param {string} [bannerId] Another banner, which has no labels.
 * @returns {HTMLElement} The message.
 */
export function showBanner(severity, title, detail, bannerId) {
  const element = createNotice(severity, title, detail);
  if (bannerId) {
    Object.assign(getElement(bannerId), { className: severity, hidden: false }).replaceChildren(element);
  } else {
    message = { severity, element };
    renderBanner();
  }
  return element;
}

/**
 * @param {"lines" | "fields"} part
 * @param {HTMLElement | undefined} label Undefined if `part` is complete.
 */
export function setResultLabel(part, label) {
  if (label) labels.set(part, label);
  else labels.delete(part);
  renderBanner();
}

export function hideMessage() {
  message = undefined;
  renderBanner();
}

/** For a retry that succeeded. A warning stays. */
export function hideErrorMessage() {
  if (message?.severity === "error") hideMessage();
}

export function clearBanner() {
  labels.clear();
  hideMessage();
}
