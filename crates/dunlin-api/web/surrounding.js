// The lines before and after one line. The server chooses the fields that identify its writer, unless the user has.

import { createIndexPath, fetchJson, showError } from "./api.js";
import { createElement, createSmallButton } from "./dom.js";
import { flattenSource } from "./format.js";
import { readState } from "./state.js";

/** @import { Hit } from "./lines.js" */
/** @typedef {{fields: Record<string, string[]>, complete: boolean, before: Hit[], after: Hit[]}} SurroundingLines */

/**
 * @param {Hit} hit
 * @param {SurroundingLines} response
 * @param {(names: string[]) => void} selectFields
 */
function createHeading(hit, { fields, complete }, selectFields) {
  const names = Object.keys(fields);
  const chips = Object.entries(fields).map(([name, values]) =>
    createElement(
      "span",
      "chip",
      createElement("span", "value", `${name} = ${values.join(", ")}`),
      createSmallButton("×", `Show any ${name}`, () => selectFields(names.filter((other) => other !== name))),
    ),
  );
  const otherNames = flattenSource(hit.sourceText)
    .filter(([name, json]) => !names.includes(name) && !/^(null$|\{)/.test(json))
    .map(([name]) => name);
  const options = [...new Set(otherNames)].map((name) => new Option(name, name));
  const select = createElement("select", "", new Option("Add a field…", ""), ...options);
  select.ariaLabel = "Add a field that surrounding lines must share";
  select.onchange = () => selectFields([...names, select.value]);
  const title = `${hit._index} · oldest first · ${names.length > 0 ? "lines with" : "all writers"}`;
  const warning = complete
    ? ""
    : createElement("span", "warning", "Incomplete: too many other lines had to be read.");
  return createElement("div", "gap muted context-heading", title, ...chips, select, warning);
}

/**
 * @param {Hit} hit
 * @param {(hit: Hit) => HTMLElement} createLine
 */
export function createSurroundingLinesButton(hit, createLine) {
  const button = createElement("button", "", "Show surrounding lines");
  const container = createElement("div", "context");
  let controller = new AbortController();
  /** @type {string[] | undefined} */
  let selectedFields;
  /** @param {string[] | undefined} fields */
  const loadLines = async (fields) => {
    controller.abort();
    controller = new AbortController();
    const { signal } = controller;
    try {
      // The path has the page's index expression, since an API key may name only an alias.
      const path = createIndexPath(readState().index, "_surrounding_lines");
      const timestamp = Number.isSafeInteger(hit.sort[0]) ? hit.sort[0] : undefined;
      /** @type {SurroundingLines} */
      const response = await fetchJson(path, signal, { index: hit._index, id: hit._id, timestamp, fields });
      const lines = [...response.before, hit, ...response.after].map(createLine);
      lines[response.before.length].classList.add("current");
      container.replaceChildren(createHeading(hit, response, loadLines), ...lines);
      button.before(container);
      button.textContent = "Reload surrounding lines";
      selectedFields = fields;
    } catch (error) {
      if (!signal.aborted) showError("Cannot load the surrounding lines.", error);
    }
  };
  button.onclick = () => loadLines(selectedFields);
  return button;
}
