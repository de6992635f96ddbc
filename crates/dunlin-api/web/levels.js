// Which lines are errors and warnings. One table serves the colour of a line and the counts of the histogram.

/**
 * A line's level is the first of these that has a non-empty value. Python's `levelname` precedes `level`, since its numbers
 * have another scale than those below.
 */
export const LEVEL_FIELDS = ["levelname", "level", "log.level", "severity_text", "severity"];

/** The numbers are those of syslog, of pino and Bunyan, and of Monolog. */
const LEVEL_CLASSES = {
  error: {
    prefixes: ["err", "fatal", "crit", "alert", "emerg", "panic", "severe"],
    numbers: ["0", "1", "2", "3", "50", "60", "400", "500", "550", "600"],
  },
  warning: { prefixes: ["warn"], numbers: ["4", "40", "300"] },
};

/** @param {string} json A level or an array of levels, as it is stored. */
export function classifyLevel(json) {
  const levels = [JSON.parse(json)]
    .flat(Number.POSITIVE_INFINITY)
    .map((level) => String(level).toLowerCase());
  const match = Object.entries(LEVEL_CLASSES).find(([, { prefixes, numbers }]) =>
    levels.some((level) => numbers.includes(level) || prefixes.some((prefix) => level.startsWith(prefix))),
  );
  return match?.[0] ?? "normal";
}

/**
 * A `filters` aggregation with the disjoint buckets `error` and `warning`.
 * @param {string[][]} fields For each of `LEVEL_FIELDS` that the indexes have, the field with its texts, and then any with
 *   its numbers. The former is empty for an alias of a numeric field.
 */
export function createLevelAggregation(fields) {
  const presenceClauses = fields.map(([textField]) => ({ wildcard: { [textField]: "?*" } }));
  const [error, warning] = Object.values(LEVEL_CLASSES).map(({ prefixes, numbers }) => {
    const pattern = { value: `(${prefixes.join("|")}).*|${numbers.join("|")}`, case_insensitive: true };
    const should = fields.map(([textField, ...numberFields], index) => ({
      bool: {
        should: [
          { regexp: { [textField]: pattern } },
          ...numberFields.map((field) => ({
            query_string: { fields: [field], query: numbers.join(" OR "), lenient: true },
          })),
        ],
        minimum_should_match: 1,
        must_not: presenceClauses.slice(0, index),
      },
    }));
    return { bool: { should } };
  });
  return { filters: { filters: { error, warning: { bool: { filter: warning, must_not: error } } } } };
}
