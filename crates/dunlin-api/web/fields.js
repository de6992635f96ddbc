// The list of fields, with the most frequent values of those that are open.

import { createElement, createSmallButton, getElement } from "./dom.js";
import { formatCount } from "./format.js";
import { addColumn, addFilter, updateState } from "./state.js";

/** @typedef {{buckets: {key: unknown, key_as_string?: string, doc_count: number}[], sum_other_doc_count: number, missingCount: number, field: string}} Terms */

const MAX_LISTED_FIELD_COUNT = 500;

export const openFields = new Set(["level", "log.level", "severity_text", "service", "service.name"]);

/**
 * @param {string} field
 * @param {string} value
 * @param {typeof addFilter} applyFilter
 */
export function createFilterButtons(field, value, applyFilter = addFilter) {
  return createElement(
    "span",
    "actions",
    createSmallButton("+", `Only ${field}: ${value}`, () => applyFilter({ field, value, isExcluded: false })),
    createSmallButton("−", `Exclude ${field}: ${value}`, () =>
      applyFilter({ field, value, isExcluded: true }),
    ),
  );
}

/**
 * @param {Terms} terms
 * @param {number} lineCount
 */
function createBreakdown(terms, lineCount) {
  const rows = terms.buckets.map((bucket) => {
    const value = bucket.key_as_string ?? String(bucket.key);
    const label = createElement("span", "value", value);
    label.title = value;
    const count = createElement("span", "muted", formatCount(bucket.doc_count));
    const row = createElement("div", "term", label, createFilterButtons(terms.field, value), count);
    row.style.setProperty("--share", `${(100 * bucket.doc_count) / lineCount}%`);
    return row;
  });
  const otherCount = terms.sum_other_doc_count;
  const notes = [
    otherCount > 0 ? `${formatCount(otherCount)} with other values` : rows.length ? "" : "No values",
    terms.missingCount > 0 ? `${formatCount(terms.missingCount)} with no indexed value` : "",
  ];
  return createElement(
    "div",
    "breakdown",
    ...rows,
    ...notes.map((note) => createElement("div", "muted", note)),
  );
}

/**
 * @param {Map<string, string>} fields From `fetchFields`.
 * @param {Map<string, Terms>} breakdowns
 * @param {number} lineCount
 * @param {() => void} refresh Fetches the breakdowns of `openFields`.
 */
export function renderFields(fields, breakdowns, lineCount, refresh) {
  const names = [...fields.keys()]
    .filter((name) => fields.get(name))
    .sort((left, right) => Number(breakdowns.has(right)) - Number(breakdowns.has(left)));
  const items = names.slice(0, MAX_LISTED_FIELD_COUNT).map((name) => {
    const terms = breakdowns.get(name);
    const button = createElement("button", "field", name);
    button.ariaExpanded = String(terms !== undefined);
    button.onclick = () => {
      if (terms) openFields.delete(name);
      else openFields.add(name);
      refresh();
    };
    const actions = createElement(
      "span",
      "actions",
      name === "_index" ? "" : createSmallButton("⊞", `Show the column ${name}`, () => addColumn(name)),
      createSmallButton("▥", `Split the histogram by ${name}`, () => updateState({ split: name })),
    );
    return createElement(
      "div",
      "",
      createElement("div", "field-row", button, actions),
      terms ? createBreakdown(terms, lineCount) : "",
    );
  });
  const omittedCount = names.length - items.length;
  const note = omittedCount > 0 ? `${formatCount(omittedCount)} more fields are not listed.` : "";
  getElement("fields").replaceChildren(...items, createElement("div", "muted", note));
}
