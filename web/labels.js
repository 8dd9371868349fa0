// Shortens names for the tiles and the heat map's edges. Real names often differ only in the middle
// or at the end, so a label keeps the parts that tell its name from the others in view.

const BREVITIES = [{ longest: 8, nearest: 1 }, { longest: 3, nearest: 2 }, { longest: 1, nearest: 0 }];

function firstDifference(name, other) {
  let index = 0;
  while (index < name.length - 1 && name[index] === other[index]) ++index;
  return index;
}

// Adds the word around `index` to `kept`. Of one over `longest`, it adds only the nearest characters.
function keepWord(name, index, kept, { longest, nearest }) {
  const isInWord = (at) => at >= 0 && at < name.length && !"-_.".includes(name[at]);
  let [first, last] = [index, index];
  while (isInWord(first - 1)) --first;
  while (isInWord(last + 1)) ++last;
  if (last - first >= longest) [first, last] = [Math.max(first, index - nearest), Math.min(last, index + nearest)];
  for (let at = first; at <= last; ++at) kept.add(at);
}

const spell = (name, kept) =>
  name.split("").map((letter, at) => (kept.has(at) ? letter : "…")).join("").replace(/…+/g, "…");

// Keeps what tells `name` from `others`, and then as much of its end as fits.
function label(name, others, fits) {
  if (fits(name)) return name;
  let kept;
  for (const brevity of BREVITIES) {
    kept = new Set();
    for (const other of others) {
      if (other !== name) keepWord(name, firstDifference(name, other), kept, brevity);
    }
    if (fits(spell(name, kept))) break;
  }
  while (kept.size > 0 && !fits(spell(name, kept))) kept.delete(Math.min(...kept));
  let text = spell(name, kept);
  for (let at = name.length - 1; at >= 0 && fits(spell(name, kept.add(at))); --at) {
    text = spell(name, kept);
  }
  return text;
}

function tally(texts) {
  const counts = new Map();
  for (const text of texts) counts.set(text, (counts.get(text) ?? 0) + 1);
  return counts;
}

// The longest first.
const endsOf = (name) => [...name.matchAll(/(?<=.)[-_.]/g)].map(({ index }) => name.slice(index));

// Cuts the words that most of the names that do not fit end in, such as a domain.
function withoutSharedEnd(names, fits) {
  const long = names.filter((name) => !fits(name));
  const counts = tally(long.flatMap(endsOf));
  const cut = names.map((name) => {
    const shared = !fits(name) && endsOf(name).find((end) => counts.get(end) > Math.max(1, long.length / 2));
    return shared ? `${name.slice(0, -shared.length)}…` : name;
  });
  const uses = tally(cut);
  return cut.map((text, index) => (uses.get(text) === 1 ? text : names[index]));
}

// `fits(text)` says whether there is room. Only names that end alike affect each other's labels.
export function shorten(whole, fits) {
  const names = withoutSharedEnd(whole, fits);
  const ends = names.map((name) => label(name, [], fits));
  const uses = tally(ends);
  const alike = names.filter((_, index) => uses.get(ends[index]) > 1);
  return ends.map((end, index) => (uses.get(end) === 1 ? end : label(names[index], alike, fits)));
}
