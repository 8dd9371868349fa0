// Shortens names for the heat map's edges. Real names often differ only in the middle or at the
// end, so a label keeps the parts that tell its name from the others in view.

const LONGEST_WORD = 8;

function firstDifference(name, other) {
  let index = 0;
  while (index < name.length - 1 && name[index] === other[index]) ++index;
  return index;
}

// Adds the word around `index` to `kept`, or only its nearest characters if it is long.
function keepWord(name, index, kept) {
  const isInWord = (at) => at >= 0 && at < name.length && !"-_.".includes(name[at]);
  let [first, last] = [index, index];
  while (isInWord(first - 1)) --first;
  while (isInWord(last + 1)) ++last;
  if (last - first >= LONGEST_WORD) [first, last] = [Math.max(first, index - 1), Math.min(last, index + 1)];
  for (let at = first; at <= last; ++at) kept.add(at);
}

const spell = (name, kept) =>
  name.split("").map((letter, at) => (kept.has(at) ? letter : "…")).join("").replace(/…+/g, "…");

// Keeps what tells `name` from `others`, and then as much of its end as fits.
function label(name, others, fits) {
  if (fits(name)) return name;
  const kept = new Set();
  for (const other of others) {
    if (other !== name) keepWord(name, firstDifference(name, other), kept);
  }
  let text = spell(name, kept);
  for (let at = name.length - 1; at >= 0 && fits(spell(name, kept.add(at))); --at) {
    text = spell(name, kept);
  }
  return text;
}

// `fits(text)` says whether there is room. A label may be longer if nothing less would do.
export function shorten(names, fits) {
  const ends = names.map((name) => label(name, [], fits));
  return new Set(ends).size === new Set(names).size ? ends : names.map((name) => label(name, names, fits));
}
