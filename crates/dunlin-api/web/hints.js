// Explains the likely mistakes of a search.

import { createIndexPath, fetchJson } from "./api.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";
import RULES from "./hint_rules.json" with { type: "json" };
import { createSort, parseTime } from "./search.js";
import { createFragment } from "./state.js";

/** @import { State } from "./state.js" */

/**
 * A link to the newest lines of the indexes, if all of their lines precede the time range, as those of an old file do.
 * @param {State} state
 * @param {AbortSignal} signal
 */
export async function createTimeRangeHint(state, signal) {
  const body = { size: 1, sort: createSort("desc"), _source: false, track_total_hits: false };
  const { hits } = await fetchJson(createIndexPath(state.index, "_search"), signal, body);
  const [newestTime, from, to] = [hits.hits[0]?.sort[0], parseTime(state.from), parseTime(state.to)];
  if (newestTime === null || !(newestTime < from)) return "";
  const range = { from: formatTime(newestTime + 1 - (to - from)), to: formatTime(newestTime + 1) };
  const link = createElement("a", "", `The newest line is from ${formatTime(newestTime)}. Show that time.`);
  return Object.assign(link, { href: createFragment(range) });
}

/**
 * Phrases and ranges hold no operator and no field name.
 * @param {string} query
 */
function maskLiterals(query) {
  return query.replace(new RegExp(RULES.literal, "gu"), (literal) => "_".repeat(literal.length));
}

/**
 * Returns the groups of each match of `pattern` outside the literals of `query`, with any literal that they span.
 * @param {string} query
 * @param {string} pattern
 */
function listMatches(query, pattern) {
  return [...maskLiterals(query).matchAll(new RegExp(pattern, "dgu"))].map(({ indices = [] }) =>
    indices.map((range) => query.slice(...range)),
  );
}

/**
 * @param {string} name As a query spells it.
 * @param {Map<string, string>} fields From `fetchFields`.
 */
function hasField(name, fields) {
  const prefix = `${name.replaceAll("\\", "").replace(/\.keyword$/, "")}.`;
  return [...fields.keys()].some((field) => `${field}.`.startsWith(prefix));
}

/**
 * @param {string} query
 * @param {Map<string, string>} fields From `fetchFields`. Empty if they are unknown.
 */
export function listUnknownFields(query, fields) {
  const names = listMatches(query, RULES.fieldName).map(([, name]) => name);
  return names.filter((name) => fields.size > 0 && !hasField(name, fields));
}

/**
 * Whether a group has both `OR` and an explicit or implicit `AND`.
 * @param {string} syntax From `maskLiterals`.
 * @returns {boolean}
 */
function hasMixedOperators(syntax) {
  const innerGroup = /\(([^()]*)\)/.exec(syntax);
  const tokens = (innerGroup?.[1] ?? syntax).replace(/:\s+/g, ":").match(/\S+/g) ?? [];
  const orCount = tokens.filter((token) => /^(OR|\|\|)$/.test(token)).length;
  const operandCount = tokens.filter((token) => !/^(OR|AND|NOT|\|\||&&)$/.test(token)).length;
  if (orCount > 0 && operandCount > orCount + 1) return true;
  return innerGroup !== null && hasMixedOperators(syntax.replace(innerGroup[0], "_"));
}

/**
 * @param {State} state
 * @param {Map<string, string>} fields From `fetchFields`. Empty if they are unknown.
 * @param {number} shardCount The shards that the search covered.
 * @param {number} lineCount
 */
export function listHints(state, fields, shardCount, lineCount) {
  if (shardCount === 0) return [`No index matches "${state.index}".`];
  const syntax = maskLiterals(state.query);
  const hints = RULES.rules.flatMap(({ pattern, hint, mayBeText }) =>
    listMatches(state.query, pattern)
      .filter(([, name]) => !mayBeText || lineCount === 0 || hasField(name, fields))
      .map((groups) => hint.replace(/\$(\d)/g, (_, index) => groups[index])),
  );
  if (hasMixedOperators(syntax)) {
    hints.push("OR makes the clauses beside it optional. Use parentheses, as in a (b OR c).");
  }
  const wordlessPhrase = /([@\p{L}][\p{L}\d_.-]*):\s*("[^"\p{L}\p{N}\p{Extended_Pictographic}]*")/gu;
  for (const [, name, phrase] of state.query.matchAll(wordlessPhrase)) {
    const exactName = fields.get(name);
    if (exactName === undefined || exactName === name) continue;
    const advice = exactName ? ` Use ${exactName}:${phrase}.` : "";
    hints.push(`${name}:${phrase} has no word to search for in a text field.${advice}`);
  }
  // With these operators, a misspelled field changes the result without emptying it.
  const isSuspect = lineCount === 0 || /\b(OR|NOT)\b|(^|[\s(])[!-]\S/.test(syntax);
  for (const name of isSuspect ? listUnknownFields(state.query, fields) : []) {
    hints.push(`"${state.index}" has no field "${name}".`);
  }
  return [...new Set(hints)];
}
