// Numbers, writing direction and names for a catalogue's language tag, which the browser may not accept.

/** @typedef {(value: number | null, unit?: string) => string} Format */

const RIGHT_TO_LEFT_SCRIPTS = ["Adlm", "Arab", "Hebr", "Nkoo", "Rohg", "Syrc", "Thaa"];

/** @param {string} tag */
function parse(tag) {
  try {
    return new Intl.Locale(tag);
  } catch {
    return null;
  }
}

/**
 * @param {string} tag
 * @returns {Format}
 */
export const formatFor = (tag) => (value, unit) =>
  value?.toLocaleString(parse(tag) ?? "en", {
    style: unit ? "unit" : "decimal",
    unit,
    maximumFractionDigits: unit ? 1 : 2,
  }) ?? "–";

/** @param {string} tag */
export const directionOf = (tag) =>
  RIGHT_TO_LEFT_SCRIPTS.includes(parse(tag)?.maximize().script ?? "") ? "rtl" : "ltr";

/**
 * In the language itself.
 * @param {string} tag
 */
export function languageName(tag) {
  const name = parse(tag)?.baseName;
  return (name && new Intl.DisplayNames([name], { type: "language" }).of(name)) ?? tag;
}
