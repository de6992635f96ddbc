// Explains the likely mistakes of a search.

/** @import { State } from "./state.js" */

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
  for (const [, name] of syntax.matchAll(/(?:^|[\s(])[+!-]?([@\p{L}][\p{L}\d_.-]*):/gu)) {
    if (lineCount === 0 && fields.size > 0 && !fields.has(name.replace(/\.keyword$/, ""))) {
      hints.push(`"${state.index}" has no field "${name}".`);
    }
  }
  return [...new Set(hints)];
}
