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
 * @param {"error" | "warning"} severity
 * @param {string} title
 * @param {string} detail
 * @param {string} bannerId
 */
export function showBanner(severity, title, detail, bannerId = "banner") {
  const banner = getElement(bannerId);
  banner.className = severity;
  banner.replaceChildren(createElement("strong", "", title), " ", detail);
  banner.hidden = false;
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

export function hideBanner() {
  getElement("banner").hidden = true;
}

/** For a retry that succeeded. A warning about the shown result stays. */
export function hideErrorBanner() {
  if (getElement("banner").className === "error") hideBanner();
}

/** A browser drops a click if its element moves or is replaced before the button is released. */
export function isPointerDown() {
  return getElement("logs-view").matches(":active");
}
