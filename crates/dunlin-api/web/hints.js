// Explains the likely mistakes of a search.

import { fetchJson } from "./api.js";
import { createElement } from "./dom.js";
import { formatTime } from "./format.js";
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
  const { hits } = await fetchJson(`/${encodeURIComponent(state.index)}/_search`, signal, body);
  const [newestTime, from, to] = [hits.hits[0]?.sort[0], parseTime(state.from), parseTime(state.to)];
  if (!(newestTime < from)) return "";
  const range = { from: formatTime(newestTime + 1 - (to - from)), to: formatTime(newestTime + 1) };
  const link = createElement("a", "", `The newest line is from ${formatTime(newestTime)}. Show that time.`);
  return Object.assign(link, { href: createFragment(range) });
}

/**
 * @param {State} state
 * @param {Map<string, string>} fields From `fetchFields`. Empty if they are unknown.
 * @param {number} shardCount The shards that the search covered.
 * @param {number} lineCount
 */
export function listHints(state, fields, shardCount, lineCount) {
  if (shardCount === 0) return [`No index matches "${state.index}".`];
  // Phrases and ranges hold no operator and no field name.
  const syntax = state.query.replace(/\\.|"(\\.|[^"])*"|[[{].*?[\]}]/g, "_");
  const hints = [...syntax.matchAll(/(?<=^|\s)(and|or|not)(?=\s)/g)].map(
    ([word]) => `"${word}" is searched as a word. The operator is ${word.toUpperCase()}.`,
  );
  const clauses = syntax.replace(/_exists_:([^\s)]+)/g, "$1:");
  // With these operators, a misspelled field changes the result without emptying it.
  const isSuspect = lineCount === 0 || /\b(OR|NOT)\b|(^|[\s(])[!-]\S/.test(syntax);
  for (const [, name] of clauses.matchAll(/(?:^|[\s(])[+!-]?([@\p{L}][\p{L}\d_.-]*):(?!\/\/|:)/gu)) {
    const prefix = `${name.replace(/\.keyword$/, "")}.`;
    if (isSuspect && fields.size > 0 && ![...fields.keys()].some((field) => `${field}.`.startsWith(prefix))) {
      hints.push(`"${state.index}" has no field "${name}".`);
    }
  }
  return [...new Set(hints)];
}
