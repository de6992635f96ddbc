// Builds the page. A string only ever becomes a text node or an attribute value, never markup.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {(Node | string)[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @param {string} text
 * @param {string} label The accessible name and the tooltip.
 * @param {() => void} handleClick
 */
export function createSmallButton(text, label, handleClick) {
  const button = createElement("button", "small", text);
  Object.assign(button, { type: "button", title: label, ariaLabel: label, onclick: handleClick });
  return button;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * The button is disabled while `action` runs.
 * @param {string} id
 * @param {(button: HTMLElement) => Promise<void>} action Reports its own errors.
 */
export function bindButton(id, action) {
  const button = getInput(id);
  button.onclick = async () => {
    const text = button.textContent;
    button.disabled = true;
    await action(button);
    Object.assign(button, { disabled: false, textContent: text });
  };
}

/**
 * A page that is served over plain HTTP by another host has no `navigator.clipboard`.
 * @param {string} text
 */
export async function copyText(text) {
  if (navigator.clipboard) return navigator.clipboard.writeText(text);
  const input = document.body.appendChild(
    Object.assign(createElement("input", "offscreen"), { value: text }),
  );
  const focusedElement = /** @type {HTMLElement | null} */ (document.activeElement);
  input.select();
  const isCopied = document.execCommand("copy");
  input.remove();
  focusedElement?.focus();
  if (!isCopied) throw new Error("The browser refused access to the clipboard.");
}

/** A browser drops a click if its element moves or is replaced before the button is released. */
export function isPointerDown() {
  return getElement("logs-view").matches(":active");
}
